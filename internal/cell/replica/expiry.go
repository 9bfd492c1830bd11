package replica

import (
	"encoding/binary"
	"iter"
	"math"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// expiryTimePerRecord limits the leaders of a node to 50,000 expiries per second together.
	expiryTimePerRecord = 20 * time.Microsecond
	// maxUnusedRateAge bounds the records that one pass of a loop proposes, and so the time for which their apply stops that loop.
	maxUnusedRateAge = 100 * time.Millisecond
	// maxRoundRecordCount bounds the records of one round of expiry commands. A round does not wait for the commits of its
	// commands, which would limit a cell to one batch per commit.
	maxRoundRecordCount = 256 * cell.DeletionBatchSize
	// maxReleasesPerTick bounds the ended leases that a leader offers to ReleaseLease at once.
	maxReleasesPerTick = 1024
	// maxReleaseCellsPerTick bounds the sum of the cell counts of those leases.
	maxReleaseCellsPerTick = 4096
)

// ExpiryConfig connects the leaders of a node to its clock and to its lease service. Without it,
// nothing expires.
type ExpiryConfig struct {
	// FindStepAfter is clock.Cluster.FindStepAfter.
	FindStepAfter func(clusterTime int64) (clock.Step, bool)
	// ReleaseLease starts to delete the keys of an ended lease, and then the lease. It must not block,
	// may postpone the lease, and returns the number of cells that it has examined. A leader repeats the call until
	// the lease is gone. recoveryVersion is that of a directory in which the leader's epoch is current.
	ReleaseLease func(id int64, ended lease.Lease, recoveryVersion uint64) (cellCount int)
	// AdvanceBarrier continues the barrier of the recoveries through recoveryVersion, and reports whether it
	// is complete. It must not block.
	AdvanceBarrier func(recoveryVersion uint64) (isComplete bool)
	// RepairAttachments makes each live lease record its attachments, which are in cellKeys, and deletes
	// the keys of absent leases. It must not block, and calls done on any goroutine.
	RepairAttachments func(attachments []lease.Attachment, cellKeys keyspace.Range, done func(lease.RepairOutcome))
	// ShouldDiscardValues, if set, returns cell.ExpirySelection.DiscardsValues for the cell that owns key. It must not block.
	ShouldDiscardValues func(key []byte) bool
}

var namespaceKeys = keyspace.NewPrefixRange([]byte(keyspace.NamespaceRoot))

// expiryState belongs to the event loop.
type expiryState struct {
	owner *replica
	// isBusy is set while a command is scheduled or proposed, which pendingCount counts.
	isBusy       bool
	pendingCount int
	// unscheduledSizes has the number of due records of each command that the round has yet to schedule.
	unscheduledSizes []int
	// hasKeys is set if the round has counted a record that is no lease.
	hasKeys bool
	// roundTime is the cluster time at which the round has counted its records.
	roundTime int64
	// roundStartedAt is the elapsed time of that count.
	roundStartedAt time.Duration
	// hasFailed is set once a command of the round has failed.
	hasFailed bool
	// nextLeaseID rotates through the ended leases, so that those of an unavailable cell starve no other.
	nextLeaseID int64
	repair      attachmentRepair
	timing      expiryTiming
	stalls      stallDetector
}

func (r *replica) leadsExpiries() bool { return r.cell.HasExpiries() && r.mayProposeLeaseCommands() }

func (r *replica) mayProposeLeaseCommands() bool {
	return r.config.Expiry.ReleaseLease != nil && r.group.IsLeader() && !r.isClosed.Load()
}

// tickExpiry starts the work that is due. It also repeats whatever has failed.
func (r *replica) tickExpiry() {
	hasWork := r.cell.HasExpiries() || r.awaitsBarrier()
	if !hasWork || !r.mayProposeLeaseCommands() {
		return
	}
	cluster := r.findCurrentDirectory()
	if cluster == nil {
		return
	}
	r.settleRecovery(cluster)
	if r.leadsExpiries() {
		r.releaseEndedLeases(cluster.RecoveryVersion)
		r.scheduleExpiry()
		r.repairAttachments()
		r.migrateLegacyLocks()
	}
}

// releaseEndedLeases starts with the first attempts, which must not wait for a rotation through blocked leases.
func (r *replica) releaseEndedLeases(recoveryVersion uint64) {
	r.offerLeases(r.cell.TakeNewlyEndedLeases(), recoveryVersion)
	r.expiry.nextLeaseID = r.offerLeases(r.cell.ScanEndedLeases(r.expiry.nextLeaseID), recoveryVersion)
}

// offerLeases returns the successor of the last offered ID if it has reached a limit, and otherwise 0.
func (r *replica) offerLeases(endedLeases iter.Seq2[int64, lease.Lease], recoveryVersion uint64) (nextID int64) {
	leaseCount, cellCount := 0, 0
	for id, ended := range endedLeases {
		if !r.mustDelayRelease(id) {
			cellCount += r.config.Expiry.ReleaseLease(id, ended, recoveryVersion)
		}
		if leaseCount++; leaseCount == maxReleasesPerTick || cellCount >= maxReleaseCellsPerTick {
			return id + 1
		}
	}
	return 0
}

// scheduleExpiry starts a round for the records that are due.
func (r *replica) scheduleExpiry() {
	clusterTime, isValid := r.config.Clock.GetClusterTime()
	if r.expiry.isBusy || !isValid {
		return
	}
	_, hasStep := r.findUnknownStep()
	batchSizes, hasKeys := r.cell.ListDueBatchSizes(clusterTime, maxRoundRecordCount)
	if len(batchSizes) == 0 && !hasStep {
		return
	}
	r.expiry.unscheduledSizes, r.expiry.roundTime, r.expiry.hasKeys = batchSizes, clusterTime, hasKeys
	r.expiry.roundStartedAt = r.config.Clock.GetElapsed()
	r.loop.executor.PostAfter(r.reserveBatch(), r.proposeExpiry)
}

// scheduleBatch proposes the next command of the round at once if its part of the node's rate is due. A timer would
// limit the round to one command per pass of a busy loop.
func (r *replica) scheduleBatch() {
	if delay := r.reserveBatch(); delay > 0 {
		r.loop.executor.PostAfter(delay, r.proposeExpiry)
	} else {
		r.proposeExpiry()
	}
}

// reserveBatch reserves a part of the node's rate for the next command of the round, and returns its delay.
func (r *replica) reserveBatch() time.Duration {
	recordCount := 0
	if sizes := r.expiry.unscheduledSizes; len(sizes) > 0 {
		recordCount, r.expiry.unscheduledSizes = sizes[0], sizes[1:]
	}
	r.addPendingCommand()
	return r.manager.reserveExpiries(recordCount, r.expiry.roundStartedAt)
}

func (r *replica) addPendingCommand() {
	r.expiry.owner, r.expiry.isBusy = r, true
	r.expiry.pendingCount++
}

// reserveExpiries returns how long the expiry of recordCount records must wait for earlier ones. It may use
// the rate that the node has left unused since the elapsed time dueAt, up to maxUnusedRateAge ago.
//
// A batch that completes a key group takes up to 205 ms of the rate. Smaller ones do not wait for it, because they may end a lock.
func (m *Manager) reserveExpiries(recordCount int, dueAt time.Duration) time.Duration {
	now := m.config.Clock.GetElapsed()
	earliest, duration := max(dueAt, now-maxUnusedRateAge), time.Duration(recordCount)*expiryTimePerRecord
	start := reserveInterval(&m.expiriesReservedUntil, earliest, duration)
	if recordCount <= cell.DeletionBatchSize {
		start = reserveInterval(&m.smallBatchesReservedUntil, earliest, duration)
	}
	return max(start-now, 0)
}

// reserveInterval moves the elapsed time reservedUntil past an interval of duration that starts at or after earliest.
func reserveInterval(reservedUntil *atomic.Int64, earliest, duration time.Duration) (start time.Duration) {
	for {
		previous := reservedUntil.Load()
		start = max(time.Duration(previous), earliest)
		if reservedUntil.CompareAndSwap(previous, int64(start+duration)) {
			return start
		}
	}
}

// proposeExpiry proposes a step of the clock that the cell does not know, or else an expiry.
//
// The log shows only steps of more than 2 s. A smaller one would shorten every TTL unless it preceded
// the expiry in the log. The time of the command is therefore read before the steps, and the clock
// publishes a step before the time that follows it.
func (r *replica) proposeExpiry() {
	defer r.expiry.finishCommand(false)
	if !r.leadsExpiries() || r.expiry.hasFailed {
		r.expiry.hasFailed = true
		return
	}
	clusterTime, _ := r.config.Clock.GetClusterTime()
	if r.writes.lastEntryTime > r.getLastEntryTime() || !r.expiry.timing.hasOwnEntry {
		// The delay of an unapplied entry is not yet known. Its revision is above that of the cell, but its time may not be.
		clusterTime = min(clusterTime, r.cell.GetRevision()+cell.TimingTolerance)
	}
	// Leases come first, so those that have become due during the round would take the commands that were counted for keys.
	// The last command, and every second one before it, therefore omits them.
	if r.expiry.hasKeys && len(r.expiry.unscheduledSizes)%2 == 0 {
		clusterTime = min(clusterTime, r.expiry.roundTime)
	}
	step, hasStep := r.findUnknownStep()
	var operation *cutlinev1.Operation
	if hasStep {
		operation = r.newStepOperation(step)
	} else {
		operation = r.newExpireOperation(clusterTime)
	}
	r.addPendingCommand()
	r.acceptWrite(&Attempt{Cell: r.id, Operation: operation, Done: &r.expiry})
	if len(r.expiry.unscheduledSizes) > 0 && !hasStep {
		r.scheduleBatch()
	}
}

// newExpireOperation returns the command for the first records that are due at clusterTime.
func (r *replica) newExpireOperation(clusterTime int64) *cutlinev1.Operation {
	selection := r.cell.SelectExpiry(clusterTime)
	if r.cell.NeedsLegacyExpire() {
		arguments := lease.Arguments{Time: r.cell.FindLegacyExpiryTime(selection)}
		return r.newExpiryOperation(cutlinev1.OperationExpire, arguments.Encode())
	}
	if keys := r.cell.GetRange(); keys.Overlaps(namespaceKeys) && r.config.Expiry.ShouldDiscardValues != nil {
		selection.DiscardsValues = r.config.Expiry.ShouldDiscardValues(keys.Start)
	}
	return r.newExpiryOperation(cell.CommandExpire, selection.Encode())
}

// newStepOperation returns the command that excludes step from all TTLs.
func (r *replica) newStepOperation(step clock.Step) *cutlinev1.Operation {
	arguments := lease.Arguments{StepStart: step.Start, StepEnd: step.End}
	return r.newExpiryOperation(cutlinev1.OperationExpire, arguments.Encode())
}

func (r *replica) proposeLeaseCommand(operationType cutlinev1.OperationType, arguments *lease.Arguments) {
	r.addPendingCommand()
	r.acceptWrite(&Attempt{Cell: r.id, Operation: r.newExpiryOperation(operationType, arguments.Encode()), Done: &r.expiry})
}

func (r *replica) newExpiryOperation(operationType cutlinev1.OperationType, value []byte) *cutlinev1.Operation {
	clusterTime, _ := r.config.Clock.GetClusterTime()
	requestID := binary.LittleEndian.AppendUint64(make([]byte, cutlinev1.RequestIDBytes/2), r.random.Uint64())
	return &cutlinev1.Operation{
		Type:      operationType,
		Key:       r.cell.GetRange().Start,
		Value:     value,
		RequestId: requestID,
		Deadline:  clusterTime + cutlinev1.MaxTimeout.Microseconds(),
	}
}

// FinishAttempt implements Attempt.Done.
func (s *expiryState) FinishAttempt(result *cutlinev1.Result) { s.finishCommand(result.Error != nil) }

// finishCommand ends the round with its last command. A backlog continues without waiting for the next tick.
func (s *expiryState) finishCommand(hasFailed bool) {
	s.hasFailed = s.hasFailed || hasFailed
	if s.pendingCount--; s.pendingCount > 0 {
		return
	}
	if !s.hasFailed {
		s.owner.loop.executor.Post(s.owner.tickExpiry)
	}
	s.isBusy = false
	s.hasFailed = false
}

// getExpiryDeadline returns the elapsed time at which an idle cell needs its next tickExpiry.
func (r *replica) getExpiryDeadline(now time.Duration) time.Duration {
	if r.awaitsBarrier() {
		return now
	}
	if !r.leadsExpiries() {
		return math.MaxInt64
	}
	for range r.cell.ScanEndedLeases(0) {
		return now
	}
	deadline, exists := r.cell.GetNextDeadline()
	if !exists {
		return math.MaxInt64
	}
	clusterTime, _ := r.config.Clock.GetClusterTime()
	remaining := min(deadline+cell.ExpiryDelay-clusterTime, advanceInterval.Microseconds())
	return now + time.Duration(max(remaining, 0))*time.Microsecond
}
