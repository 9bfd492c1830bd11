package simulation

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

var restartCellCount = flag.Int("cells", 60, "number of cells of TestRestartsCauseFewElections")

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct{ isPaused, isIsolated, hasDuplicates bool }{
		"paused":                 {isPaused: true},
		"paused_with_duplicates": {isPaused: true, hasDuplicates: true},
		"paused_and_isolated":    {isPaused: true, isIsolated: true},
		"isolated":               {isIsolated: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
				key := formatKey(s.cell, "key")
				s.requireAcknowledged(s.putKey(key, s.Nodes...))
				if variant.hasDuplicates {
					s.duplicateMessages(600 * time.Millisecond)
					s.Scheduler.RunFor(300 * time.Millisecond)
				}
				deposed, followers := s.getRoles(s.cell.ID)
				client := s.NewClient("reader", deposed)
				// The confirmation round of this read is in flight at the pause.
				client.Get(key, func(*checker.Operation) {})
				s.Scheduler.RunFor(chooseDuration(s.random, 150*time.Microsecond, 500*time.Microsecond))
				if variant.isPaused {
					deposed.GetProcess().Pause()
				}
				if variant.isIsolated {
					s.partitionNodes(deposed)
				}
				write := s.waitForPut(failoverTimeout, key, s.waitForLeader(failoverTimeout, s.cell.ID, followers...))

				const readCount = 8
				var reads []*checker.Operation
				for range readCount {
					client.Get(key, func(read *checker.Operation) { reads = append(reads, read) })
					s.Scheduler.RunFor(time.Millisecond)
				}
				s.require(isLeader(deposed, s.cell.ID) && len(reads) == 0, "no read waits on a deposed leader; %d have ended", len(reads))
				deposed.GetProcess().Resume()
				s.WaitUntil(failoverTimeout, "the reads have ended", func() bool { return len(reads) == readCount })
				successCount := 0
				for _, read := range reads {
					if read.Outcome == checker.OutcomeOK {
						successCount++
						s.require(len(read.Rows) == 1 && read.Rows[0].Revision == write.Revision, "read %v after revision %d was acknowledged", read.Rows, write.Revision)
					}
				}
				s.require(variant.hasDuplicates || (successCount == 0) == variant.isIsolated, "%d of %d reads succeeded", successCount, readCount)
			})
		})
	}
}

func TestRetriedWritesApplyOnce(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		operations := []*cutlinev1.Operation{
			{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte(formatKey(s.cell, "counter")), Delta: 7},
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatKey(s.cell, "key")), Value: []byte("created"), IfRevision: new(int64(0))},
		}
		var writes []*checker.Operation
		for _, operation := range operations {
			// This sets the request ID and the deadline, which the retries repeat.
			writes = append(writes, s.requireAcknowledged(s.executeOperation(operation, s.Nodes...)))
		}
		retryWrite := func(index int, gateways []*Node) *cutlinev1.Result {
			return Await(s.Cluster, func(done func(*cutlinev1.Result)) {
				s.NewClient("retry", gateways...).startAttempt(operations[index], 2, done)
			})
		}
		requireFirstResults := func(gateways []*Node) {
			s.waitForPut(failoverTimeout, formatKey(s.cell, "probe"), gateways...)
			for index, write := range writes {
				result := retryWrite(index, gateways)
				s.require(result.Error == nil && result.Revision == write.Revision && result.Counter == write.Counter, "a retry of %+v returned %v", write, result)
			}
		}
		leader, followers := s.getRoles(s.cell.ID)
		leader.PowerLoss()
		requireFirstResults(followers)
		restartNodes(s.Nodes...)
		requireFirstResults(s.Nodes)
		// After a flush, a restart finds the results in the checkpoint.
		s.Scheduler.RunFor(s.config.Tuning.FlushInterval)
		restartNodes(s.Nodes...)
		requireFirstResults(s.Nodes)

		s.Scheduler.RunFor(writeLifetime)
		for index, write := range writes {
			result := retryWrite(index, s.Nodes)
			s.require(result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "an expired retry of %+v returned %v", write, result)
			s.requireValue(write, s.Nodes...)
		}
	})
}

func TestStalledDiskLosesLeadership(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		group       directory.GroupID
		regionCount int
		timeout     time.Duration
	}{
		"cell": {directory.FirstCellID, 1, 2500 * time.Millisecond},
		"root": {rootID, 3, 4500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: Config{RegionCount: variant.regionCount}, seedCount: 2}, func(s *scenario) {
				stalled, followers := s.getRoles(variant.group)
				stalled.SetDiskStalled(true)
				successor := s.waitForLeader(variant.timeout, variant.group, followers...)
				s.require(!isLeader(stalled, variant.group), "%s leads with a stalled disk", stalled.Identity.Name)
				write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), successor)
				s.waitForContainingCut(write, successor)
				// The appends that were queued in the old term now reach the disk.
				stalled.SetDiskStalled(false)
				s.waitForHealth()
				s.requireValue(write, stalled)
			})
		})
	}
}

// linkMask has one bit for each directed link between memberCount replicas.
type linkMask struct {
	bits        uint64
	memberCount int
}

func (m linkMask) isBlocked(from, to int) bool {
	return from != to && m.bits>>(from*(m.memberCount-1)+(to-from+m.memberCount)%m.memberCount-1)&1 != 0
}

// hasCandidate reports whether some replica has two-way links to a majority.
func (m linkMask) hasCandidate() bool {
	for candidate := range m.memberCount {
		voteCount := 0
		for voter := range m.memberCount {
			if !m.isBlocked(candidate, voter) && !m.isBlocked(voter, candidate) {
				voteCount++
			}
		}
		if voteCount > m.memberCount/2 {
			return true
		}
	}
	return false
}

// hasConnectedMajority reports whether all links within some majority work.
func (m linkMask) hasConnectedMajority() bool {
	for subset := range uint(1) << m.memberCount {
		isConnected := bits.OnesCount(subset) > m.memberCount/2
		for from := range m.memberCount {
			for to := range m.memberCount {
				isConnected = isConnected && (subset>>from&1 == 0 || subset>>to&1 == 0 || !m.isBlocked(from, to))
			}
		}
		if isConnected {
			return true
		}
	}
	return false
}

// checkLinkFailures blocks the directed links between the replicas of group that the
// bits of mask select. It requires a stable leader if a replica has two-way links to a majority.
// Otherwise Raft permits no election, and the group must refuse requests.
func (s *scenario) checkLinkFailures(group directory.GroupID, mask uint64) (hasLeader bool) {
	members := s.ListReplicaNodes(group)
	links := linkMask{bits: mask, memberCount: len(members)}
	for from := range members {
		for to := range members {
			s.Network.SetBlocked(members[from].Machine, members[to].Machine, links.isBlocked(from, to))
		}
	}
	s.Logf("link mask %#b", mask)
	s.Scheduler.RunFor(500 * time.Millisecond)
	committedCount := s.getCommittedCount(group)
	hasCommitted := func() bool { return s.getCommittedCount(group) > committedCount }
	if links.hasCandidate() {
		hasLeader = s.Scheduler.RunUntil(failoverTimeout, hasCommitted)
		s.require(hasLeader, "mask %#b: group %d has an electable replica, but did not commit within %v", mask, group, failoverTimeout)
	}
	if !hasLeader {
		for _, member := range members {
			read := s.getKey(formatKey(s.cell, "key"), member)
			duration := time.Duration(read.Return - read.Call)
			s.require(group == rootID || read.Outcome != checker.OutcomeOK && duration < attemptTimeout, "mask %#b: a get ended as %s after %v", mask, read.Outcome, duration)
		}
		s.require(!hasCommitted(), "mask %#b: group %d committed without an electable replica", mask, group)
		return false
	}
	term := s.GetTerm(group)
	s.Scheduler.RunFor(3500 * time.Millisecond)
	committedCount = s.getCommittedCount(group)
	s.WaitUntil(1500*time.Millisecond, fmt.Sprintf("group %d still commits under mask %#b", group, mask), hasCommitted)
	// One further term is for the transfer to the preferred leader.
	s.require(s.GetTerm(group) <= term+1, "mask %#b: the term of group %d rose from %d to %d", mask, group, term, s.GetTerm(group))
	return true
}

func TestDirectedLinkFailures(t *testing.T) {
	t.Parallel()
	for name, variant := range map[string]struct {
		config               Config
		group                directory.GroupID
		linkCount, maskCount int
	}{
		"three_replicas": {Config{}, directory.FirstCellID, 6, 64},
		"five_replicas":  {Config{NodesPerRegion: 5, ReplicaCount: 5}, directory.FirstCellID, 20, 10},
		"regions":        {Config{RegionCount: 3}, rootID, 6, 8},
	} {
		t.Run(name, func(t *testing.T) {
			variant.config.Tuning.ReportInterval = 100 * time.Millisecond
			runScenario(t, scenarioOptions{Config: variant.config, meanDelay: 250 * time.Millisecond}, func(s *scenario) {
				var masks []uint64
				isConnected := func(mask uint64) bool {
					return linkMask{bits: mask, memberCount: len(s.ListReplicaNodes(variant.group))}.hasConnectedMajority()
				}
				for len(masks) < variant.maskCount || !slices.ContainsFunc(masks, isConnected) {
					if mask := s.random.Uint64N(1 << variant.linkCount); !slices.Contains(masks, mask) {
						masks = append(masks, mask)
					}
				}
				leaderCount := 0
				for _, mask := range masks {
					if s.checkLinkFailures(variant.group, mask) {
						leaderCount++
					}
					s.Network.Heal()
					s.waitForHealth()
				}
				s.require(leaderCount > 0, "none of the masks %b leaves an electable replica", masks)
			})
		})
	}
}

func TestRestartsCauseFewElections(t *testing.T) {
	const (
		// A restart costs one term for the failover and one for the transfer back.
		maxTermsPerRestart = 4
		taskDuration       = 500 * time.Microsecond
	)
	config := Config{RegionCount: 3, CellsPerRegion: *restartCellCount / 3, Retention: time.Hour, Tuning: node.Tuning{
		ReportInterval: 50 * time.Millisecond, FlushInterval: time.Minute, LogSegmentBytes: 1 << 20, LogTargetBytes: 16 << 20,
	}}
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		slowEventLoops := func() {
			for _, slowed := range s.Nodes {
				slowed.GetProcess().SetExecutorDelay("raft", taskDuration)
			}
		}
		measureWriteCount := func() int {
			since := s.GetTimestamp()
			s.Scheduler.RunFor(2 * time.Second)
			return s.countAcknowledgedWrites(since)
		}
		slowEventLoops()
		baselineCount := measureWriteCount()
		for _, stopped := range [][]*Node{s.Nodes[:1], s.ListRegionNodes(1), s.Nodes} {
			terms := map[directory.GroupID]uint64{}
			for _, group := range s.ListGroups() {
				terms[group] = s.GetTerm(group)
			}
			start := cutPower(stopped)
			s.Scheduler.RunFor(time.Second)
			start()
			slowEventLoops()
			s.waitForHealth()
			s.Scheduler.RunFor(2 * time.Second)
			writeCount, electedCount := measureWriteCount(), 0
			for _, group := range s.ListGroups() {
				termCount := s.GetTerm(group) - terms[group]
				s.require(termCount <= maxTermsPerRestart, "a restart of %d nodes cost group %d %d terms", len(stopped), group, termCount)
				electedCount += int(min(1, termCount))
			}
			s.require(electedCount >= len(s.Initial.Cells)*len(stopped)/len(s.Nodes), "only %d groups had an election after a restart of %d nodes", electedCount, len(stopped))
			s.require(writeCount >= baselineCount/2, "%d writes succeeded after a restart of %d nodes, and %d before", writeCount, len(stopped), baselineCount)
		}
	})
}

func TestClockStepsAcrossFailover(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Retention: time.Minute}, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
		const year, maxClockError = 365 * 24 * time.Hour, 500 * time.Millisecond
		victim := s.ListReplicaNodes(s.cell.ID)[0]
		key := formatKey(s.cell, "key")
		previous := s.requireAcknowledged(s.putKey(key, victim))
		oldestCut := s.waitForContainingCut(previous, victim)
		for _, offset := range []time.Duration{3 * time.Second, -3 * time.Second, time.Hour, -time.Hour, 5 * year, -5 * year} {
			victim.Machine.StepClock(offset - victim.Machine.GetClockOffset())
			s.Scheduler.RunFor(300 * time.Millisecond)
			restartNodes(victim)
			s.waitForLeader(2*failoverTimeout, s.cell.ID, victim)
			s.waitForLeader(2*failoverTimeout, rootID, victim)
			write := s.waitForPut(failoverTimeout, key, victim)
			containing := s.waitForContainingCut(write, victim)
			for _, timestamp := range []int64{write.Revision, containing.SealedAt} {
				clockError := time.Duration(timestamp-s.GetTrueTime()) * time.Microsecond
				s.require(clockError.Abs() < maxClockError, "with offset %v, time %d is off by %v", offset, timestamp, clockError)
			}
			s.require(write.Revision > previous.Revision, "with offset %v, revision %d follows %d", offset, write.Revision, previous.Revision)
			s.requireScan(Target{Cut: oldestCut.Number}, s.cell.Range, victim)
			previous = write
		}
	})
}

// An election is interrupted at each of its steps. Its candidate may then have a later term
// than the leader, which keeps its majority and must learn of that term over a lossy link.
func TestInterruptedElectionLeavesNoReplicaBehind(t *testing.T) {
	const latency = 20 * time.Millisecond
	runScenario(t, scenarioOptions{seedCount: 4, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		for isolation := 250 * time.Millisecond; isolation < 450*time.Millisecond; isolation += latency / 2 {
			leader, followers := s.getRoles(s.cell.ID)
			for index, follower := range followers {
				s.Network.SetLink(follower.Machine, followers[1-index].Machine, environment.Link{Latency: latency})
			}
			s.partitionNodes(leader)
			s.Scheduler.RunFor(isolation)
			s.Network.Heal()
			s.blockLinks(followers[:1], followers[1:])
			s.Network.SetLink(followers[0].Machine, leader.Machine, environment.Link{Latency: time.Millisecond, LossProbability: 0.6})
			s.Scheduler.RunFor(time.Second)
			s.Network.Heal()
			s.ResetLinks()
			s.waitForHealth()
			s.Scheduler.RunFor(4 * time.Second)
		}
	})
}
