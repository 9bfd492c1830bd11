package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

var shortRetention = Config{Retention: 2 * time.Second, Tuning: node.Tuning{FlushInterval: 300 * time.Millisecond}}

// waitForCollection overwrites a large value until a scan at asOf has expired on each of members.
func (s *scenario) waitForCollection(asOf int64, members ...*Node) {
	for _, member := range members {
		s.WaitUntil(RecoveryTimeout, fmt.Sprintf("%s has collected time %d", member.Identity.Name, asOf), func() bool {
			s.putRandomValue(formatKey(s.cell, "large"), 4<<10, member)
			s.Scheduler.RunFor(200 * time.Millisecond)
			return s.scanReplica(Target{AsOf: asOf}, getScenarioRange(s.cell), member).Outcome == checker.OutcomeExpired
		})
	}
}

func TestPinRacesCollection(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, seedCount: 3}, func(s *scenario) {
		var pinned []Target
		expiredCount, pendingCount := 0, 0
		// Each pin is requested at another distance from the expiry of its snapshot.
		for age := s.config.Retention / 2; age < 2*s.config.Retention; age += 125 * time.Millisecond {
			write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
			for _, target := range []Target{{Cut: s.waitForContainingCut(write, s.Nodes...).Number}, {AsOf: write.Revision}} {
				name := fmt.Sprintf("race-%d-%d", target.Cut, target.AsOf)
				pendingCount++
				s.Scheduler.Schedule(age, func() {
					s.NewClient("pinner", s.Nodes...).CreatePin(name, target, func(_ *checker.Pin, err error) {
						if pendingCount--; err == nil {
							target.Pin = name
							pinned = append(pinned, target)
						} else {
							s.require(checker.ClassifyError(err) == checker.OutcomeExpired, "pin %s failed: %v", name, err)
							expiredCount++
						}
					})
				})
			}
		}
		unpinned := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
		s.WaitUntil(RecoveryTimeout, "all pin requests have ended", func() bool { return pendingCount == 0 })
		s.require(len(pinned) > 0 && expiredCount > 0, "%d pins succeeded and %d expired; expected both outcomes", len(pinned), expiredCount)
		s.waitForCollection(unpinned.Revision, s.Nodes...)
		for _, target := range pinned {
			for _, member := range s.Nodes {
				s.requireScan(target, s.cell.Range, member)
			}
		}
	})
}

func TestLongScanRacesCollection(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, seedCount: 3}, func(s *scenario) {
		var write *checker.Operation
		for index := range 24 {
			write = s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), s.config.Tuning.PageBytes, s.Nodes...))
		}
		// Each replica collects at another time, and one not at all.
		s.Nodes[1].GetProcess().SetExecutorDelay("merge", 2*time.Second)
		s.Nodes[2].GetProcess().SetExecutorStalled("merge", true)
		targets := []Target{{Cut: s.waitForContainingCut(write, s.Nodes...).Number}, {AsOf: write.Revision - 1}}
		counts, pendingCount := map[checker.Outcome]int{}, 0
		for index, pageDelay := range []time.Duration{1, 50, 100, 200, 400, 800} {
			for _, member := range s.Nodes {
				pendingCount++
				options := ScanOptions{Target: targets[index%2], Keys: s.cell.Range, Replica: member.Identity.Name, PageDelay: pageDelay * time.Millisecond}
				s.NewClient("scanner", member).Scan(options, func(read *checker.SnapshotRead) {
					pendingCount--
					counts[read.Outcome]++
					s.require(read.Outcome == checker.OutcomeOK || read.Outcome == checker.OutcomeExpired, "a scan ended as %s: %s", read.Outcome, read.Error)
				})
			}
		}
		s.waitForCollection(write.Revision-1, s.Nodes[:2]...)
		s.WaitUntil(time.Minute, "the scans have ended", func() bool { return pendingCount == 0 })
		s.require(counts[checker.OutcomeOK] > 0 && counts[checker.OutcomeExpired] > 0, "the scans ended as %v; expected both outcomes", counts)
	})
}

func TestReadsAtRetentionBoundary(t *testing.T) {
	t.Parallel()
	// The history is: put, put, delete, put, delete.
	const writeCount = 5
	isDelete := func(index int) bool { return index == 2 || index == 4 }
	for boundaryIndex := range writeCount {
		t.Run(fmt.Sprintf("write=%d", boundaryIndex), func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
				var writes []*checker.Operation
				for index := range writeCount {
					writeKey := s.putKey
					if isDelete(index) {
						writeKey = s.deleteKey
					}
					writes = append(writes, s.requireAcknowledged(writeKey(formatKey(s.cell, "key"), s.Nodes...)))
				}
				boundary := writes[boundaryIndex].Revision
				s.requireSuccess(s.createPin("boundary", Target{AsOf: boundary}, s.Nodes...))
				s.waitForCollection(boundary+1, s.Nodes...)
				restartNodes(s.Nodes...)
				s.waitForHealth()
				for _, member := range s.Nodes {
					rows := s.requireScan(Target{AsOf: boundary, Pin: "boundary"}, getScenarioRange(s.cell), member).Rows
					s.require(isDelete(boundaryIndex) && len(rows) == 0 || !isDelete(boundaryIndex) && len(rows) == 1 && rows[0].Revision == boundary,
						"%s returns %v at revision %d", member.Identity.Name, rows, boundary)
					// Finish compares the rows of a successful scan with the history.
					for _, asOf := range []int64{boundary - 1, boundary + 1} {
						read := s.scanReplica(Target{AsOf: asOf}, getScenarioRange(s.cell), member)
						s.require(read.Outcome == checker.OutcomeOK || read.Outcome == checker.OutcomeExpired, "the scan at %d ended as %s: %s", asOf, read.Outcome, read.Error)
					}
				}
			})
		})
	}
}

func TestAbandonedPinAndIsolatedCellDoNotBlockCollection(t *testing.T) {
	config := shortRetention
	config.RegionCount = 3
	runScenario(t, scenarioOptions{Config: config, meanDelay: 150 * time.Millisecond}, func(s *scenario) {
		const pinTTL, valueBytes, writesPerWindow = 6 * time.Second, 8 << 10, 70
		isolated, gateway := s.cell, s.Nodes[0]
		s.cell = s.Initial.Cells[0]
		s.partitionNodes(s.ListReplicaNodes(isolated.ID)...)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), gateway))
		target := Target{Cut: s.waitForContainingCut(write, gateway).Number}
		_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
			running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: "abandoned", Snapshot: target.getSnapshot(), TtlMs: uint64(pinTTL.Milliseconds())}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.Scheduler.RunFor(2 * s.config.Retention)
		s.requireScan(target, s.cell.Range, gateway)

		var peakSizes [3]int64
		for window := range peakSizes {
			for range writesPerWindow {
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), valueBytes, gateway))
				s.Scheduler.RunFor(100 * time.Millisecond)
				peakSizes[window] = max(peakSizes[window], sumFileBytes(gateway, formatGroupPath(s.cell.ID)))
			}
		}
		s.require(peakSizes[2]-peakSizes[1] < valueBytes*writesPerWindow/2, "the history keeps growing; peak sizes are %v", peakSizes)
		s.require(findPosition(s.getLatestCut(gateway).Lagging, isolated) > 0, "cell %d does not lag", isolated.ID)
		err = s.getPinError("abandoned", gateway)
		s.require(checker.ClassifyError(err) == checker.OutcomeNotFound, "a lookup of the expired pin returned %v", err)
		read := s.scanReplica(target, s.cell.Range, gateway)
		s.require(read.Outcome == checker.OutcomeExpired, "a scan at the cut of the expired pin ended as %s: %s", read.Outcome, read.Error)
	})
}
