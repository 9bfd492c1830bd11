package replica

import (
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The atomic fields of quotaState are safe for concurrent use.
type quotaState struct {
	// size is as of the last tick, split or merge, and lacks FileBytes, IsLeader and IsFrozen.
	size    atomic.Pointer[CellSize]
	refusal atomic.Pointer[cutlinev1.Error]
	// fastGrowth is the last request of RefuseGrowth.
	fastGrowth atomic.Pointer[timedRefusal]
	diskShare  atomic.Pointer[diskShareRefusals]
	pause      atomic.Pointer[diskSharePause]
	// unpurgedBytes is the size of the records in the table that belong to children, which count them too.
	unpurgedBytes int64
}

type timedRefusal struct {
	err   *cutlinev1.Error
	endAt time.Duration
}

// CellSize is what a replica counts against the quotas of its keys.
type CellSize struct {
	ID        directory.GroupID
	Range     keyspace.Range
	SizeBytes int64
	// FileBytes is an upper bound of the result of Manager.MeasureFiles.
	FileBytes int64
	IsLeader  bool
	// IsFrozen is set while another cell may absorb this one.
	IsFrozen bool
	// LastAbsorbedID is the right cell of the last merge that SizeBytes includes, or 0.
	LastAbsorbedID directory.GroupID
}

func (r *replica) publishSize() {
	keys, sizeBytes := r.cell.GetRange(), r.cell.GetRecordBytes()-r.quota.unpurgedBytes
	if last := r.quota.size.Load(); last == nil || last.SizeBytes != sizeBytes || !last.Range.Equal(keys) {
		r.quota.size.Store(&CellSize{ID: r.id, Range: keys, SizeBytes: sizeBytes, LastAbsorbedID: r.findLastAbsorbedCell()})
	}
}

func (r *replica) findLastAbsorbedCell() directory.GroupID {
	for _, split := range slices.Backward(r.cell.ListSplits()) {
		if split.Merge != nil {
			return split.Child
		}
	}
	return 0
}

// ListSizes returns the size of each replica, by cell ID.
func (m *Manager) ListSizes() (sizes []CellSize) {
	for _, hosted := range m.registry.Load().sorted {
		size := *hosted.quota.size.Load()
		size.IsLeader, size.IsFrozen = hosted.group.IsLeader(), hosted.descriptor.Load().merge.IsFrozen()
		_, size.FileBytes = hosted.history.GetFileUsage()
		sizes = append(sizes, size)
	}
	return sizes
}

// SetQuotaErrors makes each replica refuse growth with the result of checkQuotas for its keys, unless that is nil.
func (m *Manager) SetQuotaErrors(checkQuotas func(keyspace.Range) *cutlinev1.Error) {
	for _, hosted := range m.registry.Load().sorted {
		hosted.quota.refusal.Store(checkQuotas(m.GetRange(hosted.id)))
	}
}

// FindFastestGrowingCell returns the cell whose records grow by at least minRate bytes per second, and by twice as much
// as all others together. It returns 0 if there is none, or if no other cell has had a write in the last minute.
func (m *Manager) FindFastestGrowingCell(minRate float64) directory.GroupID {
	const dominanceFactor = 2
	var fastest Load
	totalRate, writtenCount := 0.0, 0
	for _, load := range m.ListLoads() {
		totalRate += max(0, load.GrowthRate)
		if load.lastWriteAt > max(0, m.config.Clock.GetElapsed()-time.Minute) {
			writtenCount++
		}
		if load.GrowthRate > fastest.GrowthRate {
			fastest = load
		}
	}
	if fastest.GrowthRate < max(minRate, dominanceFactor*(totalRate-fastest.GrowthRate)) || writtenCount < 2 {
		return 0
	}
	return fastest.Cell
}

// RefuseGrowth makes the replica of the cell with id, if there is one, refuse growth with err for duration.
func (m *Manager) RefuseGrowth(id directory.GroupID, duration time.Duration, err *cutlinev1.Error) {
	if hosted := m.registry.Load().byID[id]; hosted != nil {
		hosted.quota.fastGrowth.Store(&timedRefusal{err: err, endAt: m.config.Clock.GetElapsed() + duration})
	}
}

// IsRefusingGrowth reports whether the cells that this node leads refuse puts for lack of space.
func (m *Manager) IsRefusingGrowth() bool {
	return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil
}

// checkGrowth returns an error if this node or a follower that the quorum needs lacks space.
func (r *replica) checkGrowth() *cutlinev1.Error {
	if r.config.CheckGrowth != nil {
		if err := r.config.CheckGrowth(); err != nil {
			return err
		}
	}
	if r.config.HasFullPeer != nil && r.config.HasFullPeer() {
		return r.config.CheckQuorumGrowth(r.group.GetMembership())
	}
	return nil
}

// checkQuota returns an error if a quota is reached, or during RefuseGrowth. An advance takes space only for its
// result, which no quota counts.
func (r *replica) checkQuota(operation *cutlinev1.Operation) *cutlinev1.Error {
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
		return nil
	}
	refusal := r.quota.refusal.Load()
	if timed := r.quota.fastGrowth.Load(); refusal == nil && timed != nil && r.config.Clock.GetElapsed() < timed.endAt {
		refusal = timed.err
	}
	if refusal != nil && r.cell.OnlyReplacesNamespaceValues(operation) {
		return nil
	}
	return refusal
}

// fitsWithoutGrowth reports whether operation needs no space in memory, and the disks have space for its history.
func (r *replica) fitsWithoutGrowth(operation *cutlinev1.Operation) bool {
	hasDiskSpace := r.config.HasDiskSpace
	return hasDiskSpace != nil && hasDiskSpace(r.group.GetMembership()) && r.cell.OnlyReplacesRows(operation)
}
