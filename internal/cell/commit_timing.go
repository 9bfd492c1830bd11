package cell

import (
	"math"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A deadline is computed from the time of its entry, which precedes replication, and a TTL runs from the commit.
//
//  1. Each replica keeps, in the index entry of a deadline, how long after its revision it has applied the write. An
//     apply follows the commit, so this commit delay is an upper bound. It is unknown for a loaded record.
//  2. A leader expires a record once its deadline and that delay have passed (SelectExpiry).
//  3. The grace period limits the delay, which is far too long on a replica that has restarted or lagged. It is
//     minGracePeriod, unless a leader has reported a longer commit of a deadline that may still be live.
//  4. If a leader fails before its report, its successor reports its own delays for the unreported writes. Apply limits
//     them to the measured time since the first of those writes, so neither an outage nor a further election adds to them.
//
// The delays of step 1 differ between replicas, and no result of Apply depends on them.

const (
	// TimingTolerance, in microseconds, is the part of ExpiryDelay that no clock offset needs.
	TimingTolerance = 50_000
	// minGracePeriod, in microseconds, covers the commits that no report mentions.
	minGracePeriod = 200_000
	// UnknownTime is the commit delay of a loaded record, and the apply time of a node without cluster time.
	UnknownTime = maxTime
	// graceRetention, in microseconds, keeps a reported grace period after its end. It exceeds ExpiryDelay, the lead of
	// a revision and any step of the clock that the cell has yet to learn.
	graceRetention = 10_000_000
	// maxUntrackedDelay, in microseconds, limits the grace period until a cell has applied its first report.
	maxUntrackedDelay = maxEntryInterval
)

// CommandReportCommits states that the writes through a revision are committed, and how slow the slowest was. Only a
// leader proposes it. It needs directory.FeatureLevelExpiryGrace.
const CommandReportCommits cutlinev1.OperationType = 48

// gracePeriod states that no write of a deadline through lastDeadline took longer than length to commit.
type gracePeriod struct{ length, lastDeadline int64 }

func (g *gracePeriod) extendPeriod(other gracePeriod) {
	g.length = max(g.length, other.length)
	g.lastDeadline = max(g.lastDeadline, other.lastDeadline)
}

func (g *gracePeriod) getLength(deadline int64) int64 {
	if deadline > g.lastDeadline {
		return 0
	}
	return g.length
}

// graceState is replicated. Its times are measured times, and it is zero until the first CommandReportCommits.
type graceState struct {
	isEnabled bool
	reported  gracePeriod
	// unreported describes the writes of deadlines that no report covers. It is zero if there is none.
	unreported struct{ firstTime, lastRevision, lastDeadline int64 }
}

func (s *graceState) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBool(buffer, s.isEnabled)
	for _, field := range s.listFields() {
		buffer = codec.AppendInt(buffer, *field)
	}
	return buffer
}

func readGraceState(reader *codec.Reader) graceState {
	state := graceState{isEnabled: reader.ReadBool()}
	for _, field := range state.listFields() {
		*field = reader.ReadInt()
	}
	return state
}

func (s *graceState) listFields() []*int64 {
	return []*int64{
		&s.reported.length, &s.reported.lastDeadline,
		&s.unreported.firstTime, &s.unreported.lastRevision, &s.unreported.lastDeadline,
	}
}

// commitTiming is what one replica has observed.
type commitTiming struct {
	// applyTime is the cluster time of the current Apply.
	applyTime int64
	// ttlRevision is that of the last transaction that has started a TTL, whose deadline may equal the previous one.
	ttlRevision int64
	// ttlAge is the transaction.getTTLAge of that transaction.
	ttlAge int64
	// slowCommits covers the delays above minGracePeriod through slowRevision, until a report does.
	slowCommits  gracePeriod
	slowRevision int64
	// lastDelayedDeadline is at least the deadline of each index entry that has a commit delay.
	lastDelayedDeadline int64
}

// SetApplyTime sets the cluster time at which the following entries are applied, or UnknownTime.
func (c *Cell) SetApplyTime(clusterTime int64) { c.timing.applyTime = clusterTime }

// timeDeadline records that the current command writes deadline, and returns its commit delay.
func (c *Cell) timeDeadline(deadline int64) (commitDelay int64) {
	grace := &c.expiry.grace
	commitDelay = c.timing.applyTime - c.revision
	if age := c.timing.ttlAge; age > 0 && c.timing.ttlRevision == c.revision {
		// The home has committed before this revision. No report would cover that part of the delay.
		commitDelay += age
		if age > minGracePeriod {
			grace.reported.extendPeriod(gracePeriod{length: age, lastDeadline: deadline})
		}
	}
	if grace.isEnabled {
		// The exclusion of a stall or a step can have moved the measured time below that of an earlier write.
		measuredTime := c.revision - c.expiry.skippedTime
		if grace.unreported.lastRevision == 0 || c.hasCorrectedRules && measuredTime < grace.unreported.firstTime {
			grace.unreported.firstTime = measuredTime
		}
		grace.unreported.lastRevision = c.revision
		grace.unreported.lastDeadline = max(grace.unreported.lastDeadline, deadline)
	} else {
		commitDelay = min(commitDelay, maxUntrackedDelay)
	}
	if commitDelay <= TimingTolerance {
		return 0
	}
	if commitDelay > minGracePeriod {
		c.timing.slowCommits.extendPeriod(gracePeriod{length: commitDelay, lastDeadline: deadline})
		c.timing.slowRevision = c.revision
	}
	return commitDelay
}

// timeVersion returns the commit delay of c.version, or 0 if that has no new deadline.
func (c *Cell) timeVersion(previous *record.Record) (commitDelay int64) {
	expiry := &c.version.Expiry
	if expiry.ExpiresAt == 0 || expiry.Basis == endedLeaseBasis || *expiry == previous.Expiry && c.timing.ttlRevision != c.revision {
		return 0
	}
	return c.timeDeadline(expiry.Basis)
}

// assumeSlowCommits follows the loading of a state, whose unreported writes this replica has not timed.
func (c *Cell) assumeSlowCommits() {
	if unreported := c.expiry.grace.unreported; unreported.lastRevision != 0 {
		c.timing.slowCommits = gracePeriod{length: UnknownTime, lastDeadline: unreported.lastDeadline}
		c.timing.slowRevision = unreported.lastRevision
	}
}

// getGracePeriod returns an upper bound of the time that the write of deadline took to commit.
func (c *Cell) getGracePeriod(deadline int64) int64 {
	return max(minGracePeriod, c.expiry.grace.reported.getLength(deadline), c.timing.slowCommits.getLength(deadline))
}

// HasUnreportedCommits reports whether a CommandReportCommits would change the cell, and whether it would
// report a slow commit.
func (c *Cell) HasUnreportedCommits() (hasAny, hasSlow bool) {
	grace := &c.expiry.grace
	return !grace.isEnabled || grace.unreported.lastRevision != 0, c.timing.slowRevision != 0
}

// NewCommitReport returns a CommandReportCommits for all applied entries. It stores no result, and so needs no request ID.
func (c *Cell) NewCommitReport() *cutlinev1.Operation {
	buffer := codec.AppendInt(nil, c.revision)
	buffer = codec.AppendInt(buffer, c.timing.slowCommits.length)
	buffer = codec.AppendInt(buffer, c.timing.slowCommits.lastDeadline)
	return &cutlinev1.Operation{Type: CommandReportCommits, Value: buffer, Deadline: math.MaxInt64}
}

func decodeCommitReport(encoded []byte) (revision int64, slowCommits gracePeriod, _ error) {
	reader := codec.NewReader(encoded)
	revision = reader.ReadInt()
	slowCommits = gracePeriod{length: reader.ReadInt(), lastDeadline: reader.ReadInt()}
	return revision, slowCommits, reader.Finish()
}

// applyCommitReport executes a CommandReportCommits.
func (c *Cell) applyCommitReport(write *command) Outcome {
	revision, slowCommits, _ := decodeCommitReport(write.value) // readCommand has checked it.
	grace := &c.expiry.grace
	measuredTime := max(c.revision, c.expiry.skippedUntil) - c.expiry.skippedTime
	switch {
	case !grace.isEnabled:
		grace.isEnabled = true
		grace.reported = c.expiry.takeLegacyDelays()
		if c.expiry.isUsed() {
			// The entries between revision and this one may hold deadlines.
			grace.unreported.lastRevision = c.revision
		}
	case grace.unreported.lastRevision == 0:
		slowCommits.length = 0
	default:
		slowCommits.length = min(slowCommits.length, measuredTime-grace.unreported.firstTime)
	}
	if grace.reported.lastDeadline+grace.reported.length+graceRetention < measuredTime {
		grace.reported = gracePeriod{}
	}
	if slowCommits.length > minGracePeriod {
		grace.reported.extendPeriod(slowCommits)
	}
	if revision >= grace.unreported.lastRevision {
		grace.unreported = graceState{}.unreported
	} else {
		grace.unreported.firstTime = max(grace.unreported.firstTime, revision-c.expiry.skippedTime)
	}
	if revision >= c.timing.slowRevision {
		c.timing.slowCommits = gracePeriod{}
		c.timing.slowRevision = 0
	}
	return Outcome{revision: c.revision}
}
