package root

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	collectInterval = 500 * time.Millisecond
	// These bound the result of getFloorLookupTimeout.
	minFloorLookupTimeout = 5 * time.Second
	maxFloorLookupTimeout = time.Minute
	// summaryInterval bounds the age of the summary in a cached retention.
	summaryInterval = 10 * time.Second
	// legacyCreationMargin is the time before the first watermark at which releases up to v0.3 have recorded the creation
	// of a cluster of v0.1.
	legacyCreationMargin = 2 * time.Minute
)

// collectCuts periodically proposes what time has made due: the next pin of a schedule, the
// removal of expired pins, and for each window the newest cut that it has passed as a floor.
// The next run repairs any failure.
func (m *machine) collectCuts() {
	// On a follower, this call keeps the times of the other regions current for an election.
	now, isValid := m.prepareEntryTime()
	if !isValid || !m.group.IsLeader() || m.getElapsed()-m.proposer.collectedAt < collectInterval {
		return
	}
	m.proposer.collectedAt = m.getElapsed()
	for _, schedule := range m.state.Schedules {
		if schedule.NextTime > now {
			continue
		}
		zone, isExact := m.state.ResolveTimeZone(&schedule)
		if !isExact {
			m.service.config.Logger.Error("a schedule has an unknown time zone, and keeps its last UTC offset; create it again",
				"schedule", schedule.Name, "time_zone", schedule.TimeZone)
		}
		if planned, err := schedule.PlanPinInZone(schedule.NextTime, zone); err != nil {
			m.service.config.Logger.Error("no history is collected until the next pin of a schedule is planned", "schedule", schedule.Name, "error", err)
		} else {
			_ = m.group.Propose(state.EncodeChangeEntry(now, &state.Change{Retention: &state.RetentionChange{PlanPin: &planned}}))
		}
	}
	if m.state.HasExpiredPin(now) {
		_ = m.group.Propose(m.state.EncodeFloorEntry(now, m.state.Floor))
	}
	if m.proposer.isCollecting {
		// Only the leader raises floors, so its stalled read would stop collection on all nodes.
		if duration := m.getElapsed() - m.proposer.lookupStartedAt; duration >= m.getFloorLookupTimeout(now) {
			m.group.YieldLeadership(newUnavailable("the look-up of the next floor has not returned for %v", duration))
		}
		return
	}
	m.proposer.isCollecting, m.proposer.lookupStartedAt = true, m.getElapsed()
	m.proposeCreationTime(now)
	m.proposeFloors(now, m.state.ListDueExpiryTimes(now))
}

// proposeCreationTime completes the directory of a cluster that v0.1 created. That release stored no creation time, and its
// `init` returned only after the first watermark. An earlier time may belong to another cluster, so reads at it must fail.
// Once the first cut has expired, the floors are above that watermark.
func (m *machine) proposeCreationTime(now int64) {
	if m.proposer.isCreationTimeFinal || m.state.Directory.FeatureLevel < directory.FeatureLevelRaisedCreationTime ||
		m.state.Latest.Watermark == 0 || m.state.Floor.Watermark != 0 {
		return
	}
	m.findFirst(cut.Query{MinWatermark: 1}, func(first *cut.Cut, err *cutlinev1.Error) {
		if err != nil || m.isClosed {
			return
		}
		createdAt := m.state.Directory.CreatedAt
		isEstimated := createdAt == 0 || createdAt == first.Watermark-legacyCreationMargin.Microseconds()
		// The first cuts may be in a lost interval, and a cut of a later epoch then follows earlier writes.
		m.proposer.isCreationTimeFinal = !isEstimated || cut.SpansRecovery(0, first.Number)
		if !m.proposer.isCreationTimeFinal {
			_ = m.group.Propose(state.EncodeChangeEntry(now, &state.Change{CreationTime: first.Watermark}))
		}
	})
}

// proposeFloors looks up one cut at a time, and then ends the run of collectCuts.
func (m *machine) proposeFloors(now int64, expiryTimes []int64) {
	if len(expiryTimes) == 0 || m.isClosed {
		m.proposer.isCollecting = false
		return
	}
	propose := func(floor *cut.Cut, err *cutlinev1.Error) {
		if err == nil && !m.isClosed && m.state.CanRaiseFloor(floor, now) {
			_ = m.group.Propose(m.state.EncodeFloorEntry(now, floor))
		}
		if err.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && !m.isClosed {
			// Only the leader raises floors, so its read errors would stop collection on all nodes.
			m.service.config.Logger.Warn("could not find the cut for the next floor", "error", err)
			m.group.YieldLeadership(err)
		}
		m.proposeFloors(now, expiryTimes[1:])
	}
	if m.state.Latest.SealedAt <= expiryTimes[0] {
		propose(m.state.Latest, nil)
	} else {
		m.findFloor(expiryTimes[0], propose)
	}
}

// findFloor is findSealedBy without a wait for the reads of clients. It returns the current floor if no later cut
// can be one.
func (m *machine) findFloor(expiryTime int64, done cutCallback) {
	finish := func(found *cut.Cut, err error) { done(found, m.convertLogError(err)) }
	query := cut.Query{MinNumber: m.state.Floor.Number, MinSealedAt: expiryTime + 1}
	m.log.FindFloor(query, func(successor *cut.Cut, err error) {
		switch {
		case err != nil:
			finish(nil, err)
		case successor.Number-1 <= m.state.Floor.Number || m.checkLostCuts(successor.Number-1) != nil:
			done(m.state.Floor, nil)
		default:
			m.log.FindFloor(cut.Query{MinNumber: successor.Number - 1}, finish)
		}
	})
}

// getFloorLookupTimeout returns how long a leader waits for the cuts of the next floors before it transfers its role.
// A transfer delays all cuts, whereas a late floor only lengthens the windows for a while.
func (m *machine) getFloorLookupTimeout(now int64) time.Duration {
	return min(max(m.state.GetDefaultWindow(now)/4, minFloorLookupTimeout), maxFloorLookupTimeout)
}

// retentionCache holds the encoded retention of each region for one state. Every node asks
// for it once a second, and it changes less often.
type retentionCache struct {
	key      retentionKey
	snapshot *state.State
	byRegion map[string]func() []byte
}

type retentionKey struct {
	retentionIndex, directoryVersion uint64
	summaryPeriod                    int64
}

// getRetentionEncoder returns a function, safe on a worker, that encodes the retention for the
// cells in the region of a node, or for all cells if the node is unknown. The function returns
// nothing if the node has that retention, which has the root index knownIndex.
func (m *machine) getRetentionEncoder(id directory.NodeID, knownIndex uint64) func() []byte {
	cache := &m.retentionCache
	key := retentionKey{m.state.RetentionIndex, m.state.Directory.Version, m.state.Time / summaryInterval.Microseconds()}
	if cache.key != key {
		*cache = retentionCache{key: key, snapshot: new(*m.state), byRegion: map[string]func() []byte{}}
	}
	snapshot, region := cache.snapshot, ""
	if knownIndex != 0 && knownIndex == snapshot.Index {
		return func() []byte { return nil }
	}
	if node := snapshot.Directory.GetNode(id); node != nil {
		region = node.Region
	}
	if cache.byRegion[region] == nil {
		cache.byRegion[region] = sync.OnceValue(func() []byte { return buildRegionRetention(snapshot, region).AppendTo(nil) })
	}
	return cache.byRegion[region]
}

func buildRegionRetention(snapshot *state.State, region string) *cut.Retention {
	var ranges []keyspace.Range
	for index := range snapshot.Directory.Cells {
		cell := &snapshot.Directory.Cells[index]
		if region == "" || cell.Region == region || snapshot.Directory.HasReplicaInRegion(cell.Membership, region) {
			ranges = append(ranges, cell.Range)
		}
	}
	return snapshot.BuildRetention().Restrict(ranges)
}

// ShrinkDefaultWindow reports that the disk of node is nearly full. It shortens the default
// window by one step, unless another report has just done so.
func (c *Client) ShrinkDefaultWindow(node string, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{Retention: &state.RetentionChange{ShrinkWindow: node}}, timeout, done)
}
