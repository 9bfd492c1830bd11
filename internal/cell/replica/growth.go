package replica

import (
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// quotaState is safe for concurrent use.
type quotaState struct {
	// recordBytes is as of the last tick.
	recordBytes atomic.Int64
	refusal     atomic.Pointer[cutlinev1.Error]
}

// CellSize is what a replica counts against the quotas of its keys.
type CellSize struct {
	ID        directory.GroupID
	Range     keyspace.Range
	SizeBytes int64
	IsLeader  bool
}

// ListSizes returns the size of each replica, by cell ID.
func (m *Manager) ListSizes() (sizes []CellSize) {
	for _, hosted := range m.registry.Load().sorted {
		sizes = append(sizes, CellSize{
			ID: hosted.id, Range: m.GetRange(hosted.id),
			SizeBytes: hosted.quota.recordBytes.Load(), IsLeader: hosted.group.IsLeader(),
		})
	}
	return sizes
}

// SetQuotaErrors makes each replica refuse growth with the result of checkQuotas for its keys, unless that is nil.
func (m *Manager) SetQuotaErrors(checkQuotas func(keyspace.Range) *cutlinev1.Error) {
	for _, hosted := range m.registry.Load().sorted {
		hosted.quota.refusal.Store(checkQuotas(m.GetRange(hosted.id)))
	}
}

// IsRefusingGrowth reports whether the cells that this node leads refuse puts for lack of space.
func (m *Manager) IsRefusingGrowth() bool {
	return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil
}

// checkGrowth returns an error if a quota is reached, or this node or a follower that the quorum needs lacks space.
func (r *replica) checkGrowth() *cutlinev1.Error {
	if r.config.CheckGrowth != nil {
		if err := r.config.CheckGrowth(); err != nil {
			return err
		}
	}
	if r.config.HasFullPeer != nil && r.config.HasFullPeer() {
		if err := r.config.CheckQuorumGrowth(r.group.GetMembership()); err != nil {
			return err
		}
	}
	return r.quota.refusal.Load()
}

// fitsWithoutGrowth reports whether operation needs no space in memory, and the disks have space for its history.
func (r *replica) fitsWithoutGrowth(operation *cutlinev1.Operation) bool {
	hasDiskSpace := r.config.HasDiskSpace
	return hasDiskSpace != nil && hasDiskSpace(r.group.GetMembership()) && r.cell.OnlyReplacesRows(operation)
}
