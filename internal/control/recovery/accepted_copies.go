package recovery

import (
	"log/slog"
	"slices"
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

// copyRecovery is the state of RecoverAcceptedCopies.
type copyRecovery struct {
	isLossAccepted, isRunning atomic.Bool
	// lastFailure belongs to the running attempt.
	lastFailure string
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
	recoverGroups := func(request *cutlinev1.RecoverRequest, next func()) {
		request.AcceptDataLoss = true
		attempt := s.newCommand(0, request, copyRecoveryTimeout, func(_ *cutlinev1.RecoverResponse, err error) {
			if err == nil {
				next()
				return
			}
			if err.Error() != s.copies.lastFailure {
				s.copies.lastFailure = err.Error()
				logger.Warn("the groups on confirmed copies cannot be recovered yet", "error", err)
			}
			s.copies.isRunning.Store(false)
		})
		attempt.survey.isLimitedToCopies = true
		attempt.start()
	}
	recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: true}}, func() {
		recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}}, func() {
			s.copies.isRunning.Store(false)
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
		return s.reports[voter.GetNode()].Copy.IsUnconfirmed && (found == nil || found.NeedsAllVoters)
	}
	lacksConsent := func(voter directory.ReplicaID) bool {
		return isCopy(voter) && !s.reports[voter.GetNode()].Copy.IsLossAccepted
	}
	return !membership.IsEpochStart() && membership.HasQuorum(isCopy) && !membership.HasQuorum(lacksConsent)
}
