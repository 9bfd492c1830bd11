package root

import (
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	cutInterval = 5 * time.Millisecond
	// commitTimeout is how long a leader waits for the entry of a change to apply.
	commitTimeout = 2 * time.Second
	// maxCommitCount bounds the changes that a leader waits for.
	maxCommitCount = 256
)

// proposer holds the state that only a leader uses.
type proposer struct {
	// Other goroutines use only these three fields. hasNewPositions covers the current interval.
	isCutScheduled, hasNewPositions atomic.Bool
	// intervalFactor is the result of aggregator.GetIntervalFactor.
	intervalFactor atomic.Int64
	// isRetryDue is set if positions may be unproposed although none arrives.
	isRetryDue bool
	// firstRound is the first round of Service.received that this leader has not proposed.
	firstRound uint64
	reports    []cut.Report
	encoder    state.ReportEncoder

	collectedAt time.Duration
	// isCreationTimeFinal ends the look-ups of proposeCreationTime.
	isCreationTimeFinal bool
	// isCollecting is set from lookupStartedAt until the cuts of the next floors have been read.
	isCollecting    bool
	lookupStartedAt time.Duration

	commits []commit
}

// commit is a request that waits for the entry of its change.
type commit struct {
	request    *request
	change     *state.Change
	proposedAt time.Duration
}

// HandleLeadershipChange implements multiraft.Machine. Entries may have been lost,
// so every position that is not yet applied is proposed again.
func (m *machine) HandleLeadershipChange() {
	m.proposer.firstRound = 0
	m.resetEntryClock()
	m.recoveryOrder.handleLeadershipChange()
	m.failCommits("the root leader changed")
	m.service.config.OnLeaderChange()
	m.scheduleCut()
}

// scheduleCut requests a Flush at the next multiple of the interval if this replica leads.
// It is safe for concurrent use.
func (m *machine) scheduleCut() {
	if !m.group.IsLeader() || m.proposer.isCutScheduled.Swap(true) {
		return
	}
	interval := cutInterval * time.Duration(max(m.proposer.intervalFactor.Load(), 1))
	m.group.GetLoop().PostAfter(interval-m.getElapsed()%interval, m.finishInterval)
}

// IsFlushScheduled implements multiraft.PeriodicMachine.
func (m *machine) IsFlushScheduled() bool { return m.proposer.isCutScheduled.Load() }

// finishInterval starts the next interval at once under load, so that no summary wakes the loop.
func (m *machine) finishInterval() {
	m.proposer.isCutScheduled.Store(false)
	if m.proposer.hasNewPositions.Swap(false) {
		m.scheduleCut()
	}
	if !m.isClosed {
		m.group.RequestFlush()
	}
}

// Flush implements multiraft.Machine. It proposes the positions that rose since the
// last proposal, without waiting for earlier entries.
func (m *machine) Flush() {
	now, isValid := m.prepareEntryTime()
	pending := &m.proposer
	if pending.isRetryDue = m.group.IsLeader(); !isValid || !pending.isRetryDue {
		return
	}
	reports, nextRound := m.service.takeReports(pending.reports[:0], pending.firstRound)
	pending.reports = reports
	if entry := pending.encoder.EncodeEntry(m.state, now, reports); entry != nil && m.group.Propose(entry) != nil {
		return
	}
	pending.firstRound, pending.isRetryDue = nextRound, false
}

// servePrepare completes change with what its entry needs from the state and the cut
// log. Whether the change succeeds is decided only when the entry is applied.
func (m *machine) servePrepare(incoming *request, change *state.Change) {
	if m.refuseWithoutLeader(incoming) || m.refuseUnsafeChange(incoming, change) {
		return
	}
	finish := func() {
		if change.CreatePin != nil {
			if err := m.state.CheckPinIsDecidable(change.CreatePin); err != nil {
				incoming.sendError(err)
				return
			}
		}
		change.PinChangeCount = m.state.PinChangeCount
		if change.IsCellRecovery() {
			change.ID[preparedIndexWord] = m.state.Index
		}
		m.respondOnWorker(incoming, change.Encode)
	}
	pin := change.CreatePin
	switch {
	case change.HasStoredResult() && !m.hasCaughtUp:
		incoming.sendError(newUnavailable("the root replica on node %d is catching up", m.service.config.Endpoint.GetNodeID()))
	case change.IsCellRecovery():
		// The index of a lagging replica would precede an earlier barrier.
		m.confirmRead(incoming, finish)
	case change.Retention != nil && change.Retention.CreateSchedule != nil:
		m.prepareSchedule(incoming, change.Retention.CreateSchedule, finish)
	case pin == nil || pin.SourcePin != "" || pin.AsOf != 0:
		finish()
	case pin.CutNumber == 0:
		m.waitForCut(incoming, cut.Query{}, finish)
	default:
		m.waitForCut(incoming, cut.Query{MinNumber: pin.CutNumber}, func() {
			m.findByNumber(pin.CutNumber, func(found *cut.Cut, err *cutlinev1.Error) {
				if err == nil {
					pin.SetCut(m.state, found)
				} else if err.Code != cutlinev1.ErrorCode_ERROR_CODE_EXPIRED {
					incoming.sendError(err)
					return
				}
				finish()
			})
		})
	}
}

func (m *machine) serveCommit(incoming *request, change *state.Change) {
	if change.IsCellRecovery() && m.group.IsLeader() {
		m.commitRecovery(incoming, change)
	} else {
		m.proposeChange(incoming, change)
	}
}

func (m *machine) proposeChange(incoming *request, change *state.Change) {
	if m.isStalled() {
		incoming.sendError(newUnavailable("the root leader on node %d has committed no entry for over %v",
			m.service.config.Endpoint.GetNodeID(), maxSilence))
		return
	}
	if m.group.IsLeader() && m.refuseUnsafeChange(incoming, change) {
		return
	}
	if m.group.IsLeader() {
		if err := m.checkSpellings(change); err != nil {
			incoming.sendError(err)
			return
		}
	}
	now, isValid := m.prepareEntryTime()
	if !isValid && (change.CreatePin != nil || change.Retention != nil || change.Restore != nil || len(change.RecoverCells) > 0) {
		incoming.sendError(newUnavailable("node %d has no valid cluster time", m.service.config.Endpoint.GetNodeID()))
		return
	}
	if !isValid {
		now = 0
	}
	if len(m.proposer.commits) >= maxCommitCount {
		incoming.sendError(newOverloaded())
	} else if err := m.group.Propose(state.EncodeChangeEntry(now, change)); err != nil {
		incoming.sendError(newUnavailable("propose on node %d: %v", m.service.config.Endpoint.GetNodeID(), err))
	} else {
		m.proposer.commits = append(m.proposer.commits, commit{request: incoming, change: change, proposedAt: m.getElapsed()})
		if change.IsRecoveryBarrier() {
			m.recoveryOrder.proposedBarrier = &change.ID
		}
	}
}

// finishCommits answers every attempt of the change that has result.
func (m *machine) finishCommits(result *state.Result) {
	m.proposer.commits = slices.DeleteFunc(m.proposer.commits, func(waiting commit) bool {
		if waiting.change.ID != result.ID {
			return false
		}
		waiting.request.response.rootIndex = m.state.Index
		switch {
		case result.Error != nil:
			waiting.request.sendError(result.Error)
		case result.Pin != nil:
			waiting.request.sendBody(marshalMessage(result.Pin.BuildMessage()))
		case waiting.change.Access != nil || waiting.change.Namespace != nil || waiting.change.Restore != nil ||
			waiting.change.LegacyRestoreTime != 0:
			waiting.request.sendBody(codec.AppendUint(nil, m.state.Directory.Version))
		case waiting.change.Join != nil || waiting.change.Placement != nil || len(waiting.change.RecoverCells) > 0 ||
			waiting.change.FinalizeUpgrade != 0:
			m.answerWithDirectory(directoryAnswer{request: waiting.request, rule: result.Rule})
		default:
			waiting.request.sendBody(nil)
		}
		return true
	})
}

func (m *machine) expireCommits() {
	for len(m.proposer.commits) > 0 && m.getElapsed()-m.proposer.commits[0].proposedAt >= commitTimeout {
		m.proposer.commits[0].request.sendError(newOutcomeUnknown("the change was not committed within %v", commitTimeout))
		m.proposer.commits = slices.Delete(m.proposer.commits, 0, 1)
	}
}

func (m *machine) failCommits(reason string) {
	for _, waiting := range m.proposer.commits {
		waiting.request.sendError(newOutcomeUnknown("%s before the change was applied", reason))
	}
	m.proposer.commits = nil
}
