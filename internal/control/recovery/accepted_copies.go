package recovery

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// A majority of copied data directories may lack acknowledged writes and published cuts. Once an operator has accepted
// that, the nodes recover such groups by themselves, as the command would. The lost intervals then cover whatever the
// originals have done since the copies.

// copyRecoveryTimeout is that of one attempt.
const copyRecoveryTimeout = 30 * time.Second

// errOtherCopyIsFirst ends the attempts of all nodes but one. Their barriers at the root would make its recovery fail.
var errOtherCopyIsFirst = errors.New("a node with a lower ID recovers the groups on confirmed copies")

// copyRecovery is the state of RecoverAcceptedCopies.
type copyRecovery struct {
	isLossAccepted, isRunning atomic.Bool
	// lastFailure holds the string of GetCopyRecoveryFailure.
	lastFailure atomic.Value
	// witnessed has a witnessedEpoch as a key for each group that a command has planned since the start of this process.
	witnessed sync.Map
}

// witnessedEpoch has the cell 0 if a command of release 0.4 has not named its cells.
type witnessedEpoch struct {
	isRoot bool
	cell   directory.GroupID
	epoch  directory.Epoch
}

func (s *Service) recordWitnessedRecovery(pending Pending, cells []directory.GroupID) {
	if len(cells) == 0 {
		s.copies.witnessed.Store(witnessedEpoch{isRoot: pending.IsRoot(), epoch: pending.Epoch}, true)
	}
	for _, cell := range cells {
		s.copies.witnessed.Store(witnessedEpoch{cell: cell, epoch: pending.Epoch}, true)
	}
}

// HasWitnessedRecovery is multiraft.Config.HasWitnessedRecovery.
func (s *Service) HasWitnessedRecovery(group directory.GroupID, epoch directory.Epoch) bool {
	_, isNamed := s.copies.witnessed.Load(witnessedEpoch{cell: group, epoch: epoch})
	_, isImplied := s.copies.witnessed.Load(witnessedEpoch{isRoot: group == directory.RootGroupID, epoch: epoch})
	return isNamed || isImplied
}

// copyReport is zero unless a node runs on a copy that may be outdated.
type copyReport struct {
	IsUnconfirmed  bool `json:"is_unconfirmed,omitempty"`
	IsLossAccepted bool `json:"is_loss_accepted,omitempty"`
	// IsWaiting is set if the loss is accepted, and a group of the node has a majority of copies.
	IsWaiting bool `json:"is_waiting,omitempty"`
}

// IsLossAccepted reports whether RecoverAcceptedCopies has been called.
func (s *Service) IsLossAccepted() bool { return s.copies.isLossAccepted.Load() }

// GetCopyRecoveryFailure returns the error of the last attempt of RecoverAcceptedCopies, or "" if it had none.
func (s *Service) GetCopyRecoveryFailure() string {
	failure, _ := s.copies.lastFailure.Load().(string)
	return failure
}

func (s *Service) buildCopyReport() copyReport {
	if !s.config.Host.IsUnconfirmedCopy() {
		return copyReport{}
	}
	isWaiting := s.IsLossAccepted() && slices.ContainsFunc(s.config.Host.ListGroups(), (*multiraft.Group).NeedsConfirmedCopies)
	return copyReport{IsUnconfirmed: true, IsLossAccepted: s.IsLossAccepted(), IsWaiting: isWaiting}
}

// RecoverAcceptedCopies records that the writes since the copy of this node may be lost, and makes one attempt to
// recover the groups that wait for that. The node calls it periodically.
func (s *Service) RecoverAcceptedCopies(logger *slog.Logger) {
	s.copies.isLossAccepted.Store(true)
	if !s.buildCopyReport().IsWaiting || s.copies.isRunning.Swap(true) {
		return
	}
	finishStep := func(err error, next func()) {
		if err == nil {
			next()
			return
		}
		if errors.Is(err, errOtherCopyIsFirst) {
			s.copies.lastFailure.Store("")
		} else if s.copies.lastFailure.Swap(err.Error()) != err.Error() {
			logger.Warn("the groups on confirmed copies cannot be recovered yet", "error", err)
		}
		s.copies.isRunning.Store(false)
	}
	recoverGroups := func(request *cutlinev1.RecoverRequest, next func()) {
		request.AcceptDataLoss = true
		attempt := s.newCommand(0, request, copyRecoveryTimeout, func(_ *cutlinev1.RecoverResponse, err error) { finishStep(err, next) })
		attempt.survey.isLimitedToCopies = true
		attempt.start()
	}
	recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: true}}, func() {
		// A Pending holds back the restarted replicas of all cells, and only a leader of the root can resolve it.
		s.config.Root.GetCommittedDirectory(decisionTimeout, func(_ *directory.Directory, err error) {
			finishStep(err, func() {
				recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}}, func() {
					s.copies.lastFailure.Store("")
					s.copies.isRunning.Store(false)
				})
			})
		})
	})
}

// isFirstWaitingCopy reports whether no node with an ID below node waits for a recovery. Concurrent recoveries of the
// root would abort each other.
func (s *survey) isFirstWaitingCopy(node directory.NodeID) bool {
	for other, report := range s.reports {
		if other < node && report.Copy.IsWaiting {
			return false
		}
	}
	return true
}

// hasAcceptedCopies reports whether all voters of group answer, a majority of them are copies that may be outdated, and
// no majority is without the consent of an operator.
func (s *survey) hasAcceptedCopies(group directory.GroupID, membership directory.Membership) bool {
	if slices.ContainsFunc(membership.ListVoters(), func(voter directory.ReplicaID) bool { return s.reports[voter.GetNode()] == nil }) {
		return false
	}
	isCopy := func(voter directory.ReplicaID) bool {
		found := s.findReplica(group, voter.GetNode())
		return s.reports[voter.GetNode()].Copy.IsUnconfirmed &&
			(found == nil || found.NeedsAllVoters || found.IsCopiedWithinEpoch || s.isFencedByUnstartedEpoch(found, membership))
	}
	lacksConsent := func(voter directory.ReplicaID) bool {
		return isCopy(voter) && !s.reports[voter.GetNode()].Copy.IsLossAccepted
	}
	if membership.IsEpochStart() {
		// The epoch needs a successor only if the original may have started it.
		source := s.findReplica(group, membership.Voters[0].GetNode())
		if source == nil || !source.IsCopiedWithinEpoch || max(source.Membership.GetEpoch(), source.NewestEpoch) != membership.GetEpoch() {
			return false
		}
		if !s.isLimitedToCopies {
			// The command of an operator is the consent.
			return membership.HasQuorum(isCopy)
		}
	}
	return membership.HasQuorum(isCopy) && !membership.HasQuorum(lacksConsent)
}

// isFencedByUnstartedEpoch reports whether survivor is fenced by an epoch of the root above membership, which no replica
// has started or can still start. A source that restarts before that start forgets its epoch.
func (s *survey) isFencedByUnstartedEpoch(survivor *replicaReport, membership directory.Membership) bool {
	mayLeadLaterEpoch := func(other *replicaReport) bool {
		return !other.IsFenced && !other.IsCopiedWithinEpoch &&
			max(other.NewestEpoch, directory.GetTermEpoch(other.LastTerm)) > membership.GetEpoch()
	}
	return survivor.Group == directory.RootGroupID && survivor.IsFenced && survivor.NewestEpoch > membership.GetEpoch() &&
		!slices.ContainsFunc(s.replicas[survivor.Group], mayLeadLaterEpoch)
}

// provenEntry is an entry that a majority of the voters of Group has received from the leader of its own term, and that
// every later leader therefore had.
type provenEntry struct {
	Group directory.GroupID `json:"group"`
	Term  uint64            `json:"term"`
	Index uint64            `json:"index"`
}

// commitTailsOfCopies reports whether it has found entries that the copies do not know to be committed. It then tells
// them, and calls done. A replica stores its commit index only with later entries, so the lost interval would otherwise
// start before the copies, and take their last pins.
func (c *command) commitTailsOfCopies(done func()) bool {
	if c.hasCommittedTails || !c.request.AcceptDataLoss {
		return false
	}
	var proven []provenEntry
	for _, group := range slices.Sorted(maps.Keys(c.survey.replicas)) {
		if entry, isNew := c.survey.findProvenEntry(group); isNew {
			proven = append(proven, entry)
		}
	}
	if c.hasCommittedTails = len(proven) > 0; c.hasCommittedTails {
		c.callNodes(slices.Sorted(maps.Keys(c.survey.reports)), &call{Commit: proven}, func(map[directory.NodeID][]byte) { done() })
	}
	return c.hasCommittedTails
}

// findProvenEntry returns the last proven entry of a group on accepted copies. isNew is false unless a replica with that
// entry has a lower commit index.
func (s *survey) findProvenEntry(group directory.GroupID) (proven provenEntry, isNew bool) {
	membership := s.getNewestMembership(group, directory.Membership{})
	if len(membership.Voters) == 0 || !s.hasAcceptedCopies(group, membership) {
		return proven, false
	}
	endsAfter := func(holder *replicaReport, entry provenEntry) bool {
		return holder != nil && holder.LastTerm == entry.Term && holder.LastIndex >= entry.Index
	}
	for _, survivor := range s.replicas[group] {
		last := provenEntry{Group: group, Term: survivor.LastTerm, Index: survivor.LastIndex}
		isHolder := func(voter directory.ReplicaID) bool {
			holder := s.findReplica(group, voter.GetNode())
			return endsAfter(holder, last) && holder.ID == voter && holder.Membership.GetEpoch() == membership.GetEpoch()
		}
		if last.Index > proven.Index && membership.HasQuorum(isHolder) {
			proven = last
		}
	}
	return proven, slices.ContainsFunc(s.replicas[group], func(holder *replicaReport) bool {
		return holder.NeedsAllVoters && endsAfter(holder, proven) && holder.CommitIndex < proven.Index
	})
}

func (s *Service) commitProvenEntries(entries []provenEntry) {
	for _, entry := range entries {
		if group := s.config.Host.GetGroup(entry.Group); group != nil {
			group.CommitProvenEntry(entry.Term, entry.Index)
		}
	}
	// The entries may be splits.
	clear(s.inspections)
}
