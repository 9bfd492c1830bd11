package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

var crashKinds = map[string]environment.CrashKind{"kill": environment.CrashKill, "power_loss": environment.CrashPowerLoss}

// requireEqualReplicas requires that all replicas of the cell return the same rows after a new write.
func (s *scenario) requireEqualReplicas() {
	target := Target{AsOf: s.waitForPut(failoverTimeout, formatKey(s.cell, "probe"), s.Nodes...).Revision}
	var expected []checker.Row
	for _, member := range s.ListReplicaNodes(s.cell.ID) {
		rows := s.requireScan(target, s.cell.Range, member).Rows
		s.require(expected == nil || slices.Equal(rows, expected), "the rows on %s differ at %+v", member.Identity.Name, target)
		expected = rows
	}
}

// isCaughtUp reports whether member serves a write that is acknowledged during the call.
func (s *scenario) isCaughtUp(member *Node) bool {
	write := s.waitForPut(failoverTimeout, formatKey(s.cell, "probe"), excludeNodes(s.Nodes, member)...)
	return s.scanReplica(Target{AsOf: write.Revision}, getScenarioRange(s.cell), member).Outcome == checker.OutcomeOK
}

// outrunLog stops follower, and writes more than the leader's log retains for it.
func (s *scenario) outrunLog(follower *Node) {
	follower.Kill()
	for range 8 {
		s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), s.config.Tuning.RetainedLogBytes/16, excludeNodes(s.Nodes, follower)...))
		s.Scheduler.RunFor(150 * time.Millisecond)
	}
}

func TestCrashAtEveryOperationOfApplyAndFlush(t *testing.T) {
	t.Parallel()
	for name, kind := range crashKinds {
		t.Run(name, func(t *testing.T) {
			config := Config{Tuning: node.Tuning{FlushInterval: 100 * time.Millisecond, PageBytes: 16 << 10}}
			runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
				// The operations cover at least one whole flush from the append of an entry on.
				const operationCount = 48
				flushCount := 0
				for crashAt := 1; crashAt <= operationCount; crashAt++ {
					victim := s.Nodes[crashAt%len(s.Nodes)]
					process, files := victim.GetProcess(), listFiles(victim, formatGroupPath(s.cell.ID))
					victim.Machine.GetDisk().ArmCrash(crashAt, kind)
					s.stepUntil(failoverTimeout, "the armed crash has occurred", func() bool { return !process.IsAlive() })
					if !slices.Equal(files, listFiles(victim, formatGroupPath(s.cell.ID))) {
						flushCount++
					}
					victim.Start()
					s.waitForHealth()
					s.WaitUntil(failoverTimeout, "the victim has caught up", func() bool { return s.isCaughtUp(victim) })
					s.requireEqualReplicas()
				}
				s.require(flushCount >= operationCount/4, "only %d of %d crashes came during or after a flush", flushCount, operationCount)
			})
		})
	}
}

func TestCrashAtEveryOperationOfCheckpointInstallation(t *testing.T) {
	t.Parallel()
	for name, kind := range crashKinds {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{meanDelay: 100 * time.Millisecond}, func(s *scenario) {
				_, followers := s.getRoles(s.cell.ID)
				victim, crashCount := followers[1], 0
				s.outrunLog(victim)
				// The installation is complete once the first checkpoint has been deleted.
				isInstalled := func() bool { return len(listFiles(victim, formatGroupPath(s.cell.ID)+"1/")) == 0 }
				isCopying := func() bool {
					return len(listFiles(victim, formatGroupPath(s.cell.ID))) > len(listFiles(victim, formatGroupPath(s.cell.ID)+"1/"))
				}
				for crashAt := 1; !isInstalled(); crashAt++ {
					victim.Machine.GetDisk().ArmCrash(crashAt, kind)
					victim.Start()
					process := victim.GetProcess()
					s.stepUntil(failoverTimeout, "the armed crash has occurred", func() bool { return process == nil || !process.IsAlive() })
					if isCopying() {
						crashCount++
					}
				}
				s.require(crashCount >= 8, "only %d crashes interrupted a copy", crashCount)
				victim.Start()
				s.WaitUntil(failoverTimeout, "the victim has caught up", func() bool { return s.isCaughtUp(victim) })
				s.requireEqualReplicas()
			})
		})
	}
}

// requireWriteWaitsForSync stalls the disks of the replicas that isSlow selects for
// duration, and requires that one write is acknowledged afterwards and not before.
func (s *scenario) requireWriteWaitsForSync(duration time.Duration, isSlow func(*Node) bool) {
	members := s.ListReplicaNodes(s.cell.ID)
	setStalled := func(isStalled bool) {
		for _, member := range members {
			member.SetDiskStalled(isStalled && isSlow(member))
		}
	}
	leader, _ := s.getRoles(s.cell.ID)
	setStalled(true)
	var write *checker.Operation
	s.NewClient("scenario", leader).Put(formatKey(s.cell, "stalled"), func(record *checker.Operation) { write = record })
	s.Scheduler.RunFor(duration)
	s.require(write == nil, "a write ended while a majority could not fsync: %+v", write)
	setStalled(false)
	s.stepUntil(failoverTimeout, "the write has ended", func() bool { return write != nil })
	s.requireAcknowledged(write)
}

func TestClusterLosesPowerWithSlowSync(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, seedCount: 2}, func(s *scenario) {
		const syncDelay = 80 * time.Millisecond
		s.duplicateMessages(20 * time.Millisecond)
		for round := range 3 {
			for index, slowed := range s.Nodes {
				slowed.Machine.GetDisk().SetDropsAllUnsynced(true)
				// One node in each region keeps a fast disk, and so runs ahead of a majority.
				slowed.SetDiskDelay(syncDelay * time.Duration(min(1, (index+round)%3)))
			}
			s.Scheduler.RunFor(500 * time.Millisecond)
			published := s.getLatestCut(s.Nodes...)
			s.requireWriteWaitsForSync(syncDelay, func(member *Node) bool { return (slices.Index(s.Nodes, member)+round)%3 != 0 })
			// A write can join a batch whose delay has begun, but three consecutive writes need
			// two fsyncs from one of the two slow disks.
			var write *checker.Operation
			startedAt := s.Scheduler.GetTime()
			for range 3 {
				write = s.waitForPut(failoverTimeout, formatKey(s.cell, round), s.ListReplicaNodes(s.cell.ID)...)
			}
			restartNodes(s.Nodes...)
			duration := s.Scheduler.GetTime() - startedAt
			s.require(duration >= syncDelay, "three writes were acknowledged within %v; an fsync takes %v", duration, syncDelay)
			s.waitForHealth()
			s.requireValue(write, s.ListReplicaNodes(s.cell.ID)...)
			for _, member := range s.ListReplicaNodes(s.cell.ID) {
				s.requireScan(Target{Cut: published.Number}, s.cell.Range, member)
			}
		}
	})
}

func TestAllReplicasTearWrites(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		for round := range 8 {
			write := s.waitForPut(failoverTimeout, formatKey(s.cell, round), s.Nodes...)
			var processes []*environment.Process
			for _, victim := range s.Nodes {
				// The next WAL batch takes a write and an fsync; the crash replaces the latter.
				victim.Machine.GetDisk().ArmCrash(2+round/4*s.random.IntN(4), environment.CrashPowerLoss)
				victim.isEnabled, processes = false, append(processes, victim.GetProcess())
			}
			s.putRandomValue(formatKey(s.cell, "torn"), 8*environment.SectorBytes, s.Nodes...)
			s.stepUntil(failoverTimeout, "every node has crashed", func() bool { return !slices.ContainsFunc(processes, (*environment.Process).IsAlive) })
			s.Heal()
			s.waitForHealth()
			s.requireValue(write, s.Nodes...)
		}
	})
}

func TestFailedSync(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		for _, substring := range []string{"/wal/", "/groups/"} {
			for skipCount := range 4 {
				victim, _ := s.getRoles(s.cell.ID)
				process, disk := victim.GetProcess(), victim.Machine.GetDisk()
				victim.InjectDiskFault(environment.Fault{Operations: environment.OperationSync, PathSubstring: substring, SkipCount: skipCount, FailureCount: 1})
				s.stepUntil(2*failoverTimeout, "an fsync has failed", func() bool { return !disk.HasFaults() })
				s.Scheduler.RunFor(10 * time.Millisecond)
				isFatal := substring == "/wal/"
				s.require(process.IsAlive() != isFatal, "after a failed fsync in %s, the process is alive: %t", substring, process.IsAlive())
				// A restart reads the pages that the failed fsync dropped; the power loss removes them.
				s.waitForHealth()
				write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), victim)
				restartNodes(s.Nodes...)
				s.waitForHealth()
				s.requireValue(write, victim)
			}
		}
	})
}

type fileDamage func(disk *environment.Disk, file environment.FileEntry) error

// flipBits inverts one bit in each sector of file.
func flipBits(disk *environment.Disk, file environment.FileEntry) error {
	for offset := min(file.Size, environment.SectorBytes) / 2; offset < file.Size; offset += environment.SectorBytes {
		if err := disk.FlipBit(file.Path, 8*offset); err != nil {
			return err
		}
	}
	return nil
}

func truncateFile(disk *environment.Disk, file environment.FileEntry) error {
	return disk.TruncateFile(file.Path, min(file.Size/2, environment.SectorBytes))
}

// damageFiles applies damage to the files of victim whose paths match pattern.
func (s *scenario) damageFiles(victim *Node, pattern string, damage fileDamage) {
	victim.hasDamagedFiles = true
	expression, damagedCount := regexp.MustCompile(pattern), 0
	for _, file := range listFiles(victim, "") {
		if expression.MatchString(file.Path) {
			s.requireSuccess(damage(victim.Machine.GetDisk(), file))
			damagedCount++
		}
	}
	s.require(damagedCount > 0, "no file of %s matches %s", victim.Identity.Name, pattern)
}

func TestCorruptFileIsDetectedAndRebuilt(t *testing.T) {
	t.Parallel()
	for fileType, variant := range map[string]struct {
		pattern                                    string
		isNodeReplaced, isRootCopied, isCellCopied bool
	}{
		"identity":      {pattern: `/identity$`, isNodeReplaced: true},
		"wal_manifest":  {pattern: `/wal/manifest$`, isNodeReplaced: true},
		"wal_segment":   {pattern: `/wal/\d+`, isNodeReplaced: true},
		"root_manifest": {pattern: `/groups/1-\d+/manifest$`, isRootCopied: true},
		"cut_log":       {pattern: `/groups/1-.*\.data$`, isRootCopied: true},
		"cell_manifest": {pattern: `/groups/2-\d+/manifest$`, isCellCopied: true},
		"history":       {pattern: `/groups/2-.*\.data$`, isCellCopied: true},
	} {
		for damageName, damage := range map[string]fileDamage{"flipped": flipBits, "truncated": truncateFile} {
			t.Run(fileType+"/"+damageName, func(t *testing.T) {
				config := Config{Tuning: node.Tuning{FlushInterval: time.Second, SegmentCutCount: 8, ReportInterval: 50 * time.Millisecond}}
				runScenario(t, scenarioOptions{Config: config, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
					// The preferred leader campaigns first.
					victim := s.ListReplicaNodes(s.cell.ID)[0]
					originalID := victim.GetID()
					write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), victim))
					s.Scheduler.RunFor(time.Second)
					start := cutPower(s.Nodes)
					victim.MayLoseData = variant.isNodeReplaced
					s.damageFiles(victim, variant.pattern, damage)
					start()
					s.WaitUntil(RecoveryTimeout, "the damage has been repaired", func() bool {
						return s.IsHealthy() && (victim.GetID() != originalID) == variant.isNodeReplaced &&
							(s.countInstalledCheckpoints(victim, rootID) > 0) == (variant.isNodeReplaced || variant.isRootCopied) &&
							(s.countInstalledCheckpoints(victim, s.cell.ID) > 0) == (variant.isNodeReplaced || variant.isCellCopied)
					})
					s.waitForLeader(2*failoverTimeout, s.cell.ID, victim)
					s.requireValue(write, victim)
				})
			})
		}
	}
}

func TestThrottledCheckpointCopyConverges(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 256 << 10}}, seedCount: 2}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		follower := followers[1]
		s.outrunLog(follower)
		follower.Start()
		follower.GetProcess().SetExecutorDelay("recovery", 500*time.Millisecond)
		leader, _ := s.getRoles(s.cell.ID)
		files := listFiles(leader, formatGroupPath(s.cell.ID))
		s.WaitUntil(RecoveryTimeout, "the follower has caught up", func() bool { return s.isCaughtUp(follower) })
		s.require(!slices.Equal(files, listFiles(leader, formatGroupPath(s.cell.ID))), "the leader wrote no checkpoint during the copy")
		copyCount := s.countInstalledCheckpoints(follower, s.cell.ID)
		s.require(copyCount == 1, "the follower installed %d checkpoints; expected 1", copyCount)
	})
}

func TestStalledCheckpointCopyTimesOut(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Retention: 2 * time.Second}, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		follower := followers[1]
		s.outrunLog(follower)
		follower.Start()
		// A small copy is written in one task, so the stall must precede the response that grants its lease.
		s.stepUntil(failoverTimeout, "the follower has loaded its own checkpoint", func() bool {
			group := follower.GetGroup(s.cell.ID)
			return group != nil && group.IsServing()
		})
		follower.GetProcess().SetExecutorStalled("recovery", true)
		maxLogBytes := 2 * s.config.Tuning.LogTargetBytes
		for writtenBytes := int64(0); writtenBytes < 2*maxLogBytes; writtenBytes += 32 << 10 {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 32<<10, leader))
			s.Scheduler.RunFor(150 * time.Millisecond)
			s.require(sumFileBytes(leader, "/wal/") <= maxLogBytes, "the leader's WAL has %d bytes; the limit is %d", sumFileBytes(leader, "/wal/"), maxLogBytes)
		}
		s.require(s.countInstalledCheckpoints(follower, s.cell.ID) == 0, "the follower installed a copy during the stall")
		follower.GetProcess().SetExecutorStalled("recovery", false)
		s.WaitUntil(RecoveryTimeout, "the follower has caught up", func() bool { return s.isCaughtUp(follower) })
		s.require(s.countLogLines("node="+follower.Identity.Name, "has ended") > 0, "the lease of the stalled copy did not expire")
	})
}

// No replica can apply the entry, so the cluster cannot recover and Finish runs before it.
func TestFailedApplyStopsNode(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.Finish(0)
		s.StartLoad(50 * time.Millisecond)
		s.Scheduler.RunFor(time.Second)
		leader, _ := s.getRoles(rootID)
		for _, member := range s.Nodes {
			member.MayFail = true
		}
		group, process := leader.GetGroup(rootID), leader.GetProcess()
		s.invariants.injectedRootEntry = []byte{0xff}
		group.GetLoop().Post(func() { s.requireSuccess(group.Propose(s.invariants.injectedRootEntry)) })
		s.stepUntil(time.Second, "the leader has stopped", func() bool { return !process.IsAlive() })
		committedCount := s.getCommittedCount(rootID)
		s.Scheduler.RunFor(failoverTimeout)
		for _, member := range s.Nodes {
			stopCount := s.countLogLines(fmt.Sprintf("node %s stops: apply entry %d of group %d", member.Identity.Name, committedCount+1, rootID))
			s.require(stopCount >= 2, "%s stopped %d times at the entry; expected a stop after a restart too", member.Identity.Name, stopCount)
		}
		s.require(s.getCommittedCount(rootID) == committedCount, "a replica skipped the entry that it cannot apply")
		s.StopLoad()
		report := checker.Verify(&s.History, checker.Options{})
		// Without the root, the writes above the newest cut reach none. Nothing else may fail.
		newest, uncoveredCount := &checker.CutObservation{}, 0
		for _, cut := range s.History.Cuts {
			if cut.Outcome == checker.OutcomeOK && cut.Number > newest.Number {
				newest = cut
			}
		}
		for _, operation := range s.History.Operations {
			if isAcknowledgedWrite(operation) && operation.Revision > findPosition(newest.Ranges, s.cell) {
				uncoveredCount++
			}
		}
		s.require(report.ViolationCount == uncoveredCount && report.Promises[checker.PromiseCutInclusion].ViolationCount == uncoveredCount,
			"expected only %d writes without a cut:\n%s", uncoveredCount, report)
	})
}
