package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/checker"
)

// formatPolicyPrefix returns a prefix in the middle of the scenario's cell.
func (s *scenario) formatPolicyPrefix() string { return formatKey(s.cell, "policy/") }

func (s *scenario) getPolicyKeys() keyspace.Range {
	return keyspace.NewPrefixRange([]byte(s.formatPolicyPrefix()))
}

func (s *scenario) setRetention(prefix string, retention time.Duration, previous *checker.Window) *checker.Window {
	return Await(s.Cluster, func(done func(*checker.Window)) {
		s.NewClient("scenario", s.Nodes...).SetRetention(prefix, retention, previous, func(window *checker.Window, err error) {
			s.requireSuccess(err)
			done(window)
		})
	})
}

// writePolicies changes the policies and their neighbors, and returns a cut and a time after each round.
func (s *scenario) writePolicies(roundCount int, gateways ...*Node) (targets []Target) {
	for round := range roundCount {
		s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 8<<10, gateways...))
		s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "quota"), 8<<10, gateways...))
		key := fmt.Sprint(s.formatPolicyPrefix(), round%4)
		write := s.requireAcknowledged(s.putKey(key, gateways...))
		if round%3 == 2 {
			write = s.requireAcknowledged(s.deleteKey(key, gateways...))
		}
		targets = append(targets, Target{Cut: s.waitForContainingCut(write, gateways...).Number}, Target{AsOf: write.Revision})
		s.Scheduler.RunFor(200 * time.Millisecond)
	}
	return targets
}

// requirePolicies scans each policy at targets on each of its replicas. Finish compares the rows.
func (s *scenario) requirePolicies(targets ...Target) {
	for _, cell := range s.ListCells() {
		if keys := cell.Range.Intersect(s.getPolicyKeys()); !keys.IsEmpty() {
			for _, member := range s.ListReplicaNodes(cell.ID) {
				for _, target := range targets {
					s.requireScan(target, keys, member)
				}
			}
		}
	}
}

func (s *scenario) scanKeys(target Target, keys keyspace.Range) *checker.SnapshotRead {
	return Await(s.Cluster, func(done func(*checker.SnapshotRead)) {
		s.NewClient("scenario", s.Nodes...).Scan(ScanOptions{Target: target, Keys: keys}, done)
	})
}

// listPositions returns the positions of target, of whose cut the History has an observation.
func (s *scenario) listPositions(target Target) []checker.RangePosition {
	if target.Cut == 0 {
		return []checker.RangePosition{{Position: target.AsOf}}
	}
	return s.History.Cuts[slices.IndexFunc(s.History.Cuts, func(cut *checker.CutObservation) bool { return cut.Number == target.Cut && len(cut.Ranges) > 0 })].Ranges
}

// deletePinsAt deletes the pins of the load that by chance have the position of target for
// some of keys. No other pin may keep target readable.
func (s *scenario) deletePinsAt(target Target, keys keyspace.Range) {
	convertRange := func(part checker.RangePosition) keyspace.Range {
		return keys.Intersect(keyspace.Range{Start: []byte(part.Start), End: []byte(part.End)})
	}
	s.workload.pins = slices.DeleteFunc(s.workload.pins, func(pin *checker.Pin) bool {
		for _, pinned := range s.listPositions(Target{Cut: pin.Cut, AsOf: pin.AsOf}) {
			for _, awaited := range s.listPositions(target) {
				if pinned.Position == awaited.Position && convertRange(pinned).Overlaps(convertRange(awaited)) {
					s.NewClient("scenario", s.Nodes...).DeletePin(pin, func(error) {})
					return true
				}
			}
		}
		return false
	})
}

func (s *scenario) waitForExpiry(target Target, keys keyspace.Range) {
	s.WaitUntil(RecoveryTimeout, fmt.Sprintf("%v has expired at %+v", keys, target), func() bool {
		s.deletePinsAt(target, keys)
		s.Scheduler.RunFor(200 * time.Millisecond)
		return s.scanKeys(target, keys).Outcome == checker.OutcomeExpired
	})
	s.Scheduler.RunFor(2 * time.Second) // Every node syncs once a second.
}

func (s *scenario) getStatus(gateway *Node) *cutlinev1.Status {
	status, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Status, error)) {
		running.Gateway.GetStatus(attemptTimeout, respond)
	})
	s.requireSuccess(err)
	return status
}

func (s *scenario) listPins() []*cutlinev1.Pin {
	response, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.ListPinsResponse, error)) {
		running.Root.ListPins(attemptTimeout, func(pins []*cutlinev1.Pin, err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			running.Gateway.MeasurePins(pins, attemptTimeout, respond)
		})
	})
	s.requireSuccess(err)
	return response.Pins
}

func TestPrefixRetentionAcrossSplitMoveAndRestart(t *testing.T) {
	config := shortRetention
	config.NodesPerRegion = 4
	runScenario(t, scenarioOptions{Config: config, seedCount: 3, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		s.setRetention(s.formatPolicyPrefix(), time.Hour, nil)
		targets := s.writePolicies(10, s.Nodes...)
		s.waitForExpiry(targets[len(targets)-1], getScenarioRange(s.cell))
		s.requirePolicies(targets...)

		s.splitAt(s.formatPolicyPrefix()+"2", s.Nodes...)
		targets = append(targets, s.writePolicies(5, s.Nodes...)...)
		s.waitForHealth()
		child := s.FindCell([]byte(s.formatPolicyPrefix() + "2"))
		members := s.ListReplicaNodes(child.ID)
		spare := excludeNodes(s.Nodes, members...)[0]
		source := members[slices.IndexFunc(members, func(member *Node) bool { return member.Identity.Zone == spare.Identity.Zone })]
		s.require(s.RequestMove(child.ID, source, spare), "the move of cell %d did not start", child.ID)
		s.WaitUntil(RecoveryTimeout, "the replica has moved", func() bool { return s.IsHealthy() && !slices.Contains(s.ListReplicaNodes(child.ID), source) })
		s.waitForExpiry(targets[len(targets)-1], getScenarioRange(s.cell))
		s.requirePolicies(targets...)

		// Without the root, a restarted node knows no floor, so only its files tell what is missing.
		restartNodes(s.Nodes...)
		s.waitForHealth()
		s.requirePolicies(targets...)
		s.scanKeys(targets[1], getScenarioRange(s.cell))
	})
}

func TestLongWindowDoesNotKeepItsNeighbors(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: time.Second}, func(s *scenario) {
		const roundCount, roundBytes = 100, 16 << 10
		s.setRetention(s.formatPolicyPrefix(), time.Hour, nil)
		s.writePolicies(roundCount/2, s.Nodes...)
		path := formatGroupPath(s.cell.ID)
		size, fileCount := sumFileBytes(s.Nodes[0], path), len(listFiles(s.Nodes[0], path))
		targets := s.writePolicies(roundCount, s.Nodes...)
		s.deletePins()
		s.Scheduler.RunFor(s.config.Retention)
		growth, addedCount := sumFileBytes(s.Nodes[0], path)-size, len(listFiles(s.Nodes[0], path))-fileCount
		s.require(growth < roundCount*roundBytes/8 && addedCount < roundCount/4, "%d bytes were written; the history grew by %d bytes and %d files", roundCount*roundBytes, growth, addedCount)
		s.requirePolicies(targets[:20]...)
	})
}

func TestRuleIsLengthenedShortenedAndDeleted(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, seedCount: 2, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		prefix, keys := s.formatPolicyPrefix(), s.getPolicyKeys()
		collected := s.writePolicies(1, s.Nodes...)[1]
		s.waitForExpiry(collected, keys)
		window := s.setRetention(prefix, 12*time.Second, nil)
		s.Scheduler.RunFor(2 * time.Second)
		read := s.scanKeys(collected, keys)
		s.require(read.Outcome == checker.OutcomeExpired, "after the rule, the scan of collected history ended as %s", read.Outcome)

		older := s.writePolicies(3, s.Nodes...)
		s.Scheduler.RunFor(4 * time.Second)
		window = s.setRetention(prefix, time.Hour, window)
		s.Scheduler.RunFor(20 * time.Second)
		s.requirePolicies(older...)

		newer := s.writePolicies(3, s.Nodes...)
		window = s.setRetention(prefix, 16*time.Second, window)
		s.waitForExpiry(older[len(older)-1], keys)
		s.requirePolicies(newer...)
		// A pin of the prefix succeeds while one of all keys is too late.
		err := s.createPin("all", newer[0], s.Nodes...)
		s.require(checker.ClassifyError(err) == checker.OutcomeExpired, "a pin of all keys returned %v", err)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("scenario", s.Nodes...).CreateLimitedPin("policies", newer[0], keys, func(_ *checker.Pin, err error) { done(err) })
		}))

		s.setRetention(prefix, 0, window)
		s.waitForExpiry(newer[len(newer)-1], keys)
		pinned := Target{Cut: newer[0].Cut, Pin: "policies"}
		s.requirePolicies(pinned)
		read = s.scanKeys(pinned, s.cell.Range)
		s.require(read.Outcome == checker.OutcomeInvalid, "a scan beyond the keys of a pin ended as %s", read.Outcome)
		oldestCut := s.getStatus(s.Nodes[0]).Retention.OldestCut
		s.require(oldestCut > newer[len(newer)-2].Cut, "the cut log still starts at cut %d", oldestCut)
	})
}

func TestRuleShorterThanDefault(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Retention: time.Minute}, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		// The load reads across the prefix, so the default window is no promise.
		s.History.Retention = 0
		s.setRetention(formatKey(s.cell, ""), time.Second, nil)
		s.setRetention(s.formatPolicyPrefix(), time.Minute, nil)
		targets := s.writePolicies(4, s.Nodes...)
		s.waitForExpiry(targets[len(targets)-1], keyspace.NewKeyRange([]byte(formatKey(s.cell, "quota"))))
		s.requirePolicies(targets...)
		s.requireScan(targets[0], keyspace.NewPrefixRange([]byte(GetKeyPrefix(s.cell)+"0")), s.Nodes[0])
	})
}

func TestPinShowsItsCost(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: time.Second}, func(s *scenario) {
		const neighborBytes = 3 * 16 << 10 // on all replicas
		targets := s.writePolicies(8, s.Nodes...)
		s.requireSuccess(s.createPin("all", targets[len(targets)-1], s.Nodes...))
		limited := s.writePolicies(8, s.Nodes...)[15]
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("scenario", s.Nodes...).CreateLimitedPin("limited", limited, s.getPolicyKeys(), func(_ *checker.Pin, err error) { done(err) })
		}))
		s.writePolicies(30, s.Nodes...)
		s.requireSuccess(s.createPin("future", Target{AsOf: s.GetTrueTime() + time.Second.Microseconds()}, s.Nodes...))
		sizes := map[string]uint64{}
		for _, pin := range s.listPins() {
			sizes[pin.Name] = pin.DiskBytes
		}
		s.require(sizes["all"] >= neighborBytes && sizes["all"] < 8*neighborBytes && sizes["future"] == 0 && sizes["limited"] > 0, "the pins cost %v", sizes)
		s.Scheduler.RunFor(2 * time.Second)
		s.requirePolicies(limited)
	})
}

// slowTuning suits scenarios that last many minutes.
var slowTuning = node.Tuning{ReportInterval: 500 * time.Millisecond, PageBytes: 16 << 10, FlushInterval: 30 * time.Second}

// The root is down at the scheduled time, and for longer than the window after it.
func TestScheduledAndFuturePinsSurviveRootOutage(t *testing.T) {
	config := Config{RegionCount: 3, Retention: 10 * time.Second, Tuning: slowTuning}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 5 * time.Second}, func(s *scenario) {
		schedule, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.PinSchedule, error)) {
			running.Root.CreatePinSchedule(&cutlinev1.PinSchedule{
				Name: "close", Period: cutlinev1.PinPeriod_PIN_PERIOD_HOURLY, TtlMs: uint64(time.Hour.Milliseconds()), TimeZone: findZoneNearFullHour(s),
				Range: &cutlinev1.KeyRange{Prefix: []byte(s.formatPolicyPrefix())},
			}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		waitUntilTime := func(offset time.Duration) {
			s.Scheduler.RunFor(time.Duration(schedule.NextTime-s.GetTrueTime())*time.Microsecond + offset)
		}
		future := Target{AsOf: schedule.NextTime + time.Second.Microseconds(), Pin: "future"}
		s.requireSuccess(s.createPin("future", Target{AsOf: future.AsOf}, s.Nodes...))
		waitUntilTime(-5 * time.Second)
		for regionIndex := range config.RegionCount {
			s.partitionNodes(s.ListRegionNodes(regionIndex)...)
		}
		members := s.ListReplicaNodes(s.cell.ID)
		before := s.requireAcknowledged(s.putKey(s.formatPolicyPrefix()+"key", members...))
		waitUntilTime(2 * time.Second)
		s.requireAcknowledged(s.putKey(s.formatPolicyPrefix()+"key", members...))
		s.Scheduler.RunFor(3 * config.Retention)
		s.Heal()
		s.waitForHealth()
		s.waitForExpiry(Target{AsOf: future.AsOf + 1}, s.getPolicyKeys())

		scheduled := slices.DeleteFunc(s.listPins(), func(pin *cutlinev1.Pin) bool { return pin.Schedule != "close" })
		s.require(len(scheduled) == 2 && scheduled[0].Snapshot.GetAsOf() == schedule.NextTime &&
			scheduled[1].Snapshot.GetAsOf() == schedule.NextTime+time.Hour.Microseconds(), "the schedule has the pins %v", scheduled)
		for _, target := range []Target{{AsOf: schedule.NextTime, Pin: scheduled[0].Name}, future} {
			for _, member := range members {
				rows := s.requireScan(target, s.getPolicyKeys(), member).Rows
				s.require(len(rows) == 1 && rows[0].Revision == before.Revision, "pin %s holds %v; expected revision %d", target.Pin, rows, before.Revision)
			}
		}
	})
}

// findZoneNearFullHour returns the time zone in which an hour starts soonest, at least 15 s from now.
func findZoneNearFullHour(s *scenario) string {
	getNextTime := func(zone string) int64 {
		planned, err := (&state.Schedule{Period: cutlinev1.PinPeriod_PIN_PERIOD_HOURLY, TimeZone: zone}).PlanPin(s.GetTrueTime())
		s.requireSuccess(err)
		if planned.AsOf-s.GetTrueTime() < (15 * time.Second).Microseconds() {
			return planned.AsOf + time.Hour.Microseconds()
		}
		return planned.AsOf
	}
	return slices.MinFunc([]string{"UTC", "Asia/Kolkata", "Asia/Kathmandu"}, func(left, right string) int { return int(getNextTime(left) - getNextTime(right)) })
}

func TestTemporaryPinLastsOnlyWhileRenewed(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		const ttl = 6 * time.Second
		target := s.writePolicies(1, s.Nodes...)[0]
		_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
			running.Root.CreatePin(&cutlinev1.CreatePinRequest{Name: "hold", Snapshot: target.getSnapshot(), TtlMs: uint64(ttl.Milliseconds()), Temporary: true}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		renewPin := func() error {
			_, err := awaitRequest(s, chooseElement(s.random, s.Nodes), func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
				running.Root.RenewPin("hold", nil, attemptTimeout, respond)
			})
			return err
		}
		for range 5 {
			leader, _ := s.getRoles(rootID)
			restartNodes(leader)
			s.Scheduler.RunFor(ttl / 2)
			s.requireSuccess(renewPin())
		}
		s.waitForHealth()
		s.requirePolicies(target)
		s.waitForExpiry(target, s.getPolicyKeys())
		err = renewPin()
		s.require(checker.ClassifyError(err) == checker.OutcomeNotFound, "the renewal of an expired pin returned %v", err)
	})
}

func TestDiskPressureShrinksOnlyDefaultWindow(t *testing.T) {
	config := Config{Retention: 12 * time.Minute, Tuning: slowTuning, Budgets: node.Budgets{DiskReserveBytes: 64 << 20}}
	config.Budgets.MayShrinkRetention = true
	runScenario(t, scenarioOptions{Config: config, meanDelay: 5 * time.Second}, func(s *scenario) {
		s.History.Retention = state.MinShrunkWindow
		s.setRetention(s.formatPolicyPrefix(), config.Retention, nil)
		oldest := s.writePolicies(2, s.Nodes...)
		s.requireSuccess(s.createPin("audit", oldest[0], s.Nodes...))
		s.Scheduler.RunFor(90 * time.Second)
		recent := s.writePolicies(1, s.Nodes...)[0]
		s.Scheduler.RunFor(3*time.Minute + 50*time.Second)
		s.requireScan(oldest[3], s.cell.Range, s.Nodes[0])

		pressed := s.Nodes[1]
		pressed.SetDiskCapacity(config.Budgets.DiskReserveBytes * 3 / 2)
		s.Scheduler.RunFor(time.Minute)
		shrunk := s.getStatus(s.Nodes[0]).Retention
		window := time.Duration(shrunk.WindowMs) * time.Millisecond
		s.require(shrunk.ShrunkBy == pressed.Identity.Name && window >= state.MinShrunkWindow && window < state.MinShrunkWindow+2*state.ShrinkInterval, "the status has %v", shrunk)
		read := s.scanKeys(oldest[3], s.cell.Range)
		s.require(read.Outcome == checker.OutcomeExpired, "a scan of all keys 6 minutes ago ended as %s", read.Outcome)
		s.requireScan(recent, s.cell.Range, pressed)
		s.requireScan(Target{Cut: oldest[0].Cut, Pin: "audit"}, s.cell.Range, pressed)
		s.requirePolicies(oldest...)

		// The window grows again, so nothing more expires.
		pressed.ClearDiskFaults()
		s.Scheduler.RunFor(time.Minute)
		regrown := s.getStatus(s.Nodes[0]).Retention
		s.require(regrown.WindowMs > shrunk.WindowMs+30_000, "the status has %v after %v", regrown, shrunk)
		s.requireScan(recent, s.cell.Range, pressed)
	})
}

// runLongCopyScenario restarts a follower with slow workers, which has missed 11 MiB of history. waitForCopy gets a
// function that waits while the cell is written.
func runLongCopyScenario(t *testing.T, level directory.FeatureLevel, waitForCopy func(s *scenario, follower *Node, writeUntil waitFunc)) {
	config := Config{Retention: time.Hour, Tuning: node.Tuning{RetainedLogBytes: 256 << 10, FlushBytes: 8 << 10}, FeatureLevel: level}
	runScenario(t, scenarioOptions{Config: config, meanDelay: time.Second}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		follower, others := followers[1], excludeNodes(s.Nodes, followers[1])
		follower.Kill()
		targets := s.writePolicies(700, others...)
		follower.Start()
		follower.GetProcess().SetExecutorDelay("recovery", 2*time.Second)
		waitForCopy(s, follower, func(timeout time.Duration, description string, condition func() bool) {
			s.WaitUntil(timeout, description, func() bool {
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 2<<10, others...))
				s.Scheduler.RunFor(500 * time.Millisecond)
				return condition()
			})
		})
		copyCount := s.countInstalledCheckpoints(follower, s.cell.ID)
		s.require(copyCount == 1, "the follower installed %d checkpoints; expected 1", copyCount)
		s.requirePolicies(targets[0], targets[len(targets)-1])
	})
}

type waitFunc func(timeout time.Duration, description string, condition func() bool)

// The leader's log reaches back for far less time than the copy of the history takes. This feature level defers no history.
func TestCopyOfLongHistoryConverges(t *testing.T) {
	runLongCopyScenario(t, directory.FeatureLevelDeferredHistory-1, func(s *scenario, follower *Node, writeUntil waitFunc) {
		startTime := s.Scheduler.GetTime()
		writeUntil(2*time.Minute, "the follower has installed a copy", func() bool { return s.countInstalledCheckpoints(follower, s.cell.ID) > 0 })
		s.require(s.Scheduler.GetTime()-startTime > 20*time.Second, "the copy took only %v", s.Scheduler.GetTime()-startTime)
		writeUntil(RecoveryTimeout, "the follower has caught up", func() bool { return s.isCaughtUp(follower) })
	})
}

// The follower catches up first. The copy of its older history then outlasts many flushes and merges of both ends.
func TestDeferredCopyOfLongHistoryConverges(t *testing.T) {
	runLongCopyScenario(t, directory.SupportedFeatureLevel, func(s *scenario, follower *Node, writeUntil waitFunc) {
		writeUntil(RecoveryTimeout, "the follower has caught up", func() bool { return s.isCaughtUp(follower) })
		// A background copy reads only 16 KiB for each task of such slow workers.
		slowUntil := s.Scheduler.GetTime() + 2*time.Minute
		writeUntil(3*time.Minute, "the workers have been slow for 2 minutes", func() bool { return s.Scheduler.GetTime() > slowUntil })
		s.require(follower.lacksAnyHistory() && s.isCaughtUp(follower), "the follower is not current, or its copy has ended")
		follower.GetProcess().SetExecutorDelay("recovery", 50*time.Millisecond)
		writeUntil(RecoveryTimeout, "the follower has the older history", func() bool { return !follower.lacksAnyHistory() })
		failureCount := s.countLogLines("could not copy the older history")
		s.require(failureCount == 0, "the log has %d failures of the copy", failureCount)
	})
}
