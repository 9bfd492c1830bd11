package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const smallReserveBytes = 2 << 20

func newSmallDiskOptions() scenarioOptions {
	options := newClockOptions(1)
	options.Budgets.DiskReserveBytes = smallReserveBytes
	options.Tuning.LogSegmentBytes = 64 << 10
	return options
}

// writeHistory puts putCount values of 32 KiB, and requires that each is acknowledged.
func (s *scenario) writeHistory(putCount int, gateway *Node) {
	for index := range putCount {
		s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), 32<<10, gateway))
		s.Scheduler.RunFor(100 * time.Millisecond)
	}
}

// pauseFollower writes more than the disk of one follower can hold.
func (s *scenario) pauseFollower() (leader, paused, other *Node) {
	leader, followers := s.getRoles(s.cell.ID)
	followers[0].SetDiskCapacity(smallReserveBytes + 1<<20)
	s.writeHistory(200, leader)
	s.require(s.countLogLines("no space left") == 0, "a write failed with ENOSPC")
	return leader, followers[0], followers[1]
}

func TestFollowerOutsideQuorumKeepsFreeSpace(t *testing.T) {
	runScenario(t, newSmallDiskOptions(), func(s *scenario) {
		_, paused, _ := s.pauseFollower()
		paused.ClearDiskFaults()
		s.waitForHealth()
	})
}

// The follower has space for its backlog, because only other files have taken it below the limit of the pause.
func TestPausedFollowerResumesWhenQuorumNeedsIt(t *testing.T) {
	for name, loseOther := range map[string]func(s *scenario, leader, other *Node){
		"other_is_down": func(_ *scenario, _, other *Node) { other.Kill() },
		// The paused follower sees two live voters with space.
		"leader_cannot_reach_other": func(s *scenario, leader, other *Node) { s.blockLinks([]*Node{leader}, []*Node{other}) },
	} {
		t.Run(name, func(t *testing.T) {
			options := newSmallDiskOptions()
			options.Budgets.DiskReserveBytes, options.Tuning.RetainedLogBytes = 64<<20, 64<<20
			runScenario(t, options, func(s *scenario) {
				leader, followers := s.getRoles(s.cell.ID)
				followers[0].SetDiskCapacity(options.Budgets.DiskReserveBytes / 8)
				s.Scheduler.RunFor(time.Second)
				s.writeHistory(10, leader)
				s.require(s.countLogLines("pausing the followers") > 0, "no follower has paused")
				loseOther(s, leader, followers[1])
				s.WaitUntil(RecoveryTimeout, "a delete is acknowledged", func() bool {
					return isAcknowledgedWrite(s.deleteKey(formatKey(s.cell, 0), leader))
				})
			})
		})
	}
}

// The paused follower sees two live voters with space. Only the leader knows that it needs this one.
func TestPausedFollowerResumesWithoutStallWhileLeaderNeedsIt(t *testing.T) {
	options := newSmallDiskOptions()
	options.Budgets.DiskReserveBytes, options.Tuning.RetainedLogBytes, options.seedCount = 64<<20, 64<<20, 2
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		const keyCount = 160
		for index := range keyCount {
			s.requireAcknowledged(s.putKey(formatKey(s.cell, index), leader))
		}
		followers[0].SetDiskCapacity(options.Budgets.DiskReserveBytes / 8)
		s.Scheduler.RunFor(time.Second)
		s.blockLinks([]*Node{leader}, followers[1:])
		stallCount, acknowledgedAt := 0, s.Scheduler.GetTime()
		for index := range keyCount {
			s.Scheduler.RunFor(500 * time.Millisecond)
			if !isAcknowledgedWrite(s.deleteKey(formatKey(s.cell, index), leader)) {
				continue
			}
			if s.Scheduler.GetTime()-acknowledgedAt > 2500*time.Millisecond {
				stallCount++
			}
			acknowledgedAt = s.Scheduler.GetTime()
		}
		s.require(stallCount == 0, "the cell has stalled %d times in over 80 s", stallCount)
		s.require(s.Scheduler.GetTime() == acknowledgedAt, "the last delete has failed")
	})
}

// deleteBehindBacklog pauses a follower with 2 MiB free, puts backlogCount values, and deletes all 6.25 MiB of its cell.
// It reports whether the follower then frees space.
func (s *scenario) deleteBehindBacklog(backlogCount int) (isFreed bool) {
	const keyCount, freeBytes = 200, 2 << 20
	// The pins of the load would retain the deleted values.
	s.StopLoad()
	for _, pin := range s.workload.pins {
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes...).DeletePin(pin, done) }))
	}
	leader, followers := s.getRoles(s.cell.ID)
	disk := followers[0].Machine.GetDisk()
	s.writeHistory(keyCount, leader)
	s.Scheduler.RunFor(20 * time.Second)
	followers[0].SetDiskCapacity(freeBytes)
	usedBytes := disk.GetUsedBytes()
	s.Scheduler.RunFor(time.Second)
	s.writeHistory(backlogCount, leader)
	s.require(s.countLogLines("pausing the followers") > 0, "no follower has paused")
	for index := range keyCount {
		s.requireAcknowledged(s.deleteKey(formatKey(s.cell, index), leader))
	}
	return s.Scheduler.RunUntil(time.Minute, func() bool { return disk.GetUsedBytes() < usedBytes-freeBytes })
}

func newLongLogOptions() scenarioOptions {
	options := newSmallDiskOptions()
	options.Budgets.DiskReserveBytes, options.Tuning.RetainedLogBytes = 10<<20, 64<<20
	options.Retention, options.seedCount = 5*time.Second, 2
	return options
}

func TestPausedFollowerFreesDeletedData(t *testing.T) {
	runScenario(t, newLongLogOptions(), func(s *scenario) {
		s.require(s.deleteBehindBacklog(2), "the follower has not freed the deleted data")
	})
}

// Entries apply in order, and the leader offers no copy while it retains them.
func TestKnownBugPausedFollowerNeedsSpaceForBacklogBeforeDeletes(t *testing.T) {
	runSeeds(t, newLongLogOptions(), func(s *scenario) {
		s.require(!s.deleteBehindBacklog(200), "the follower has freed the deleted data, so the bug is fixed")
	})
}

func TestPausedFollowerIsReplaced(t *testing.T) {
	runScenario(t, newSmallDiskOptions(), func(s *scenario) {
		_, paused, _ := s.pauseFollower()
		s.AddNode(paused.RegionIndex, paused.Identity.Zone)
		s.WaitUntil(2*time.Minute, "the replica has moved", func() bool { return !s.GetMembership(s.cell.ID).HasNode(paused.GetID()) })
		s.waitForDeletion(paused, s.cell.ID)
	})
}

// A WAL that waits for space cannot write the tombstone, and a power loss then restores the replica without its files.
func TestRemovedReplicaFreesItsFilesWithoutWAL(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		removed := followers[0]
		removed.GetProcess().SetExecutorDelay("wal", time.Hour)
		s.moveReplica(s.cell.ID, removed, s.findSubstitute(removed))
		s.waitForDeletion(removed, s.cell.ID)
		removed.PowerLoss()
		removed.Start()
		s.waitForHealth()
		s.waitForDeletion(removed, s.cell.ID)
	})
}

// startCopyBeyondFreeSpace restarts a follower behind the retained log, with less free space than the history of its cell.
func (s *scenario) startCopyBeyondFreeSpace() (lagging *Node) { return s.startCopyOntoSmallDisk(200) }

// startCopyOntoSmallDisk starts a follower with 4 MiB of free space that has 6.25 MiB of values, and has missed missedPutCount more.
func (s *scenario) startCopyOntoSmallDisk(missedPutCount int) (lagging *Node) {
	leader, followers := s.getRoles(s.cell.ID)
	s.writeHistory(200, leader)
	followers[0].Kill()
	s.writeHistory(missedPutCount, leader)
	s.Scheduler.RunFor(failoverTimeout)
	followers[0].SetDiskCapacity(2 * smallReserveBytes)
	followers[0].Start()
	return followers[0]
}

func newShortLogOptions() scenarioOptions {
	options := newSmallDiskOptions()
	options.Tuning.RetainedLogBytes, options.Tuning.FlushInterval = 64<<10, time.Second
	options.seedCount = 2
	return options
}

func TestCopyBeyondFreeSpaceWaitsWithoutFillingDisk(t *testing.T) {
	runScenario(t, newShortLogOptions(), func(s *scenario) {
		lagging := s.startCopyBeyondFreeSpace()
		disk := lagging.Machine.GetDisk()
		maxUsedBytes := disk.GetUsedBytes() + smallReserveBytes
		isFilled := s.Scheduler.RunUntil(20*time.Second, func() bool { return disk.GetUsedBytes() > maxUsedBytes })
		s.require(!isFilled, "the copy has used the disk reserve")
		s.require(s.countLogLines("could not load a checkpoint", "insufficient disk space") > 0, "no warning names the size of the copy")
		lagging.ClearDiskFaults()
		s.waitForHealth()
	})
}

func TestLaggingFollowerNeedsSpaceOnlyForMissedWrites(t *testing.T) {
	runSeeds(t, newShortLogOptions(), func(s *scenario) { s.waitForCopy(s.startCopyOntoSmallDisk(50), s.cell.ID) })
}

// The old checkpoint stays until the copy is installed, although the missed writes have superseded all of it.
func TestKnownBugLaggingFollowerNeedsSpaceForSecondCopy(t *testing.T) {
	runSeeds(t, newShortLogOptions(), func(s *scenario) {
		lagging := s.startCopyBeyondFreeSpace()
		s.Scheduler.RunFor(RecoveryTimeout)
		s.require(s.countInstalledCheckpoints(lagging, s.cell.ID) == 0, "the follower has caught up, so the bug is fixed")
	})
}

// No flush succeeds, so nothing truncates the WALs, which deletes and idle entries fill. Reads need a majority
// whose WALs are not stalled.
func TestKnownBugDisksWithoutFreeBlockStopReads(t *testing.T) {
	runSeeds(t, newSmallDiskOptions(), func(s *scenario) {
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), s.Nodes...)
		for _, member := range s.Nodes {
			member.SetDiskCapacity(0)
		}
		s.WaitUntil(10*time.Minute, "a get fails, as the known bug requires", func() bool {
			s.Scheduler.RunFor(time.Second)
			return s.getKey(string(write.Key), s.Nodes...).Outcome != checker.OutcomeOK
		})
		s.require(s.countLogLines("WAL cannot allocate a segment") > 0, "the get has failed although no WAL is full")
	})
}

// With copy-on-write, an overwrite of a preallocated block allocates, so it fails on a full disk.
func TestKnownBugFullCopyOnWriteDiskEndsNode(t *testing.T) {
	runSeeds(t, newSmallDiskOptions(), func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		full := followers[0]
		process := full.GetProcess()
		full.SetDiskCapacity(0)
		s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), leader))
		s.Scheduler.RunFor(time.Second)
		s.require(process.IsAlive(), "the node has ended although overwrites succeed")

		full.MayFail = true
		full.Machine.GetDisk().InjectFault(environment.Fault{Operations: environment.OperationWrite, Err: syscall.ENOSPC})
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader)
		s.Scheduler.RunFor(time.Second)
		s.require(!process.IsAlive(), "the node still runs, so the bug is fixed")

		full.ClearDiskFaults()
		full.Start()
		s.waitForHealth()
		s.requireValue(write, full)
	})
}
