package root

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// RecoverCells records recoveries, unless one of their cells is in that epoch already, and returns the directory.
func (c *Client) RecoverCells(
	recoveries []state.CellRecovery, timeout time.Duration, done func(*directory.Directory, error),
) {
	c.RecoverCellsAs(0, recoveries, timeout, done)
}

// RecoverCellsAs is RecoverCells, and names the principal with authorID in the audit log.
func (c *Client) RecoverCellsAs(
	authorID uint32, recoveries []state.CellRecovery, timeout time.Duration, done func(*directory.Directory, error),
) {
	change := state.Change{AuthorID: authorID, RecoverCells: recoveries}
	startCall(c, nil, timeout, newChange(change), directory.Decode, done)
}

// GetCommittedDirectory returns the directory after every entry that the leader had proposed before this call. A
// confirmed read would omit the uncommitted ones, so it commits a recovery into epoch 0, which every release ignores.
func (c *Client) GetCommittedDirectory(timeout time.Duration, done func(*directory.Directory, error)) {
	cluster := c.config.GetDirectory()
	membership := directory.Membership{Voters: []directory.ReplicaID{directory.NewReplicaID(cluster.Nodes[0].ID, 1)}}
	c.RecoverCells([]state.CellRecovery{{Cell: cluster.Cells[0].ID, Membership: membership}}, timeout, done)
}

// MergeLostChanges adds lost to the directory. It needs directory.FeatureLevelStrictApply.
func (c *Client) MergeLostChanges(lost *directory.LostChanges, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{MergeLostChanges: lost}, timeout, done)
}

// RecordLosses records the lost intervals of cells. It needs directory.FeatureLevelStrictApply.
func (c *Client) RecordLosses(reports []state.CellLosses, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{RecordLosses: reports}, timeout, done)
}

// MayKeepUncommitted implements multiraft.EpochMachine.
func (*machine) MayKeepUncommitted(proposal []byte) bool { return state.IsIndependentOfCuts(proposal) }

// BuildEpochEntries implements multiraft.EpochMachine.
func (m *machine) BuildEpochEntries(
	first directory.Membership, cluster *directory.Directory, uncommitted [][]byte,
) [][]byte {
	var pins state.SurvivingPins
	if stored := m.service.survivingPins.Load(); stored != nil {
		pins = *stored
	}
	return m.state.BuildRecoveryEntries(first, cluster, pins, uncommitted, m.service.epochAuthorID.Load(),
		m.service.epochCutOffset.Load())
}

// GetDirectory returns the last directory that a local replica has applied, or nil.
func (s *Service) GetDirectory() *directory.Directory { return s.cluster.Load() }

// PrepareEpoch passes the pins of the survivors, the principal of the recovery and state.RootRecovery.CutOffset to the
// next epoch that the local replica starts.
func (s *Service) PrepareEpoch(pins state.SurvivingPins, authorID uint32, cutOffset uint64) {
	s.epochCutOffset.Store(cutOffset)
	s.survivingPins.Store(&pins)
	s.epochAuthorID.Store(authorID)
}

// checkLostCuts returns an error if a recovery has skipped number, or if number precedes a restore.
func (m *machine) checkLostCuts(number uint64) *cutlinev1.Error {
	if err := apimodel.CheckCutExisted(m.state.Directory, number); err != nil {
		return err
	}
	lost, _ := directory.FindNextLostInterval(m.state.Directory.LostCuts, int64(number))
	if !lost.Contains(int64(number)) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"cut %d is in the lost interval of a recovery of the root, after cut %d and through cut %d",
		number, lost.After, lost.Through)
}

// findContaining is findFirst for the write of query.Key at query.MinPosition. A recovery raises the position of
// its cell above the lost writes, so a position alone does not show that a cut has the write.
func (m *machine) findContaining(query cut.Query, done cutCallback) {
	keys := keyspace.Range{Start: query.Key, End: append(slices.Clip(query.Key), 0)}
	if err := m.state.CheckLostRevision(keys, query.MinPosition); err != nil {
		done(nil, err)
		return
	}
	m.findFirst(query, done)
}
