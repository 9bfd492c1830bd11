package simulation

import (
	"path"
	"strings"
	"testing"
	"time"
)

// measureCopy returns the directory of the running copy of the cell on receiver, and the size of its files.
func (s *scenario) measureCopy(receiver *Node, previous string) (storePath string, byteCount int64) {
	for _, file := range receiver.Machine.GetDisk().ListFiles() {
		if parent := path.Dir(file.Path); strings.Contains(file.Path, formatGroupPath(s.cell.ID)) && parent != previous {
			storePath, byteCount = parent, byteCount+file.Size
		}
	}
	return storePath, byteCount
}

func TestInterruptedCopyResumes(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, interruptedBytes = 1 << 20, 5 << 20
	for _, fault := range []string{"source_power_loss", "receiver_kill", "receiver_power_loss"} {
		t.Run(fault, func(t *testing.T) {
			options := newShortLogOptions()
			options.Retention = time.Minute
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				leader, followers := s.getRoles(s.cell.ID)
				receiver := followers[0]
				receiver.Kill()
				ownPath, _ := s.measureCopy(receiver, "")
				s.writeHistory(250, leader)
				s.Scheduler.RunFor(failoverTimeout)
				s.limitLinksTo(receiver, bytesPerSecond)
				receiver.Start()
				var copyPath string
				s.WaitUntil(RecoveryTimeout, "most of the copy has arrived", func() bool {
					var byteCount int64
					copyPath, byteCount = s.measureCopy(receiver, ownPath)
					return byteCount >= interruptedBytes
				})
				switch fault {
				case "source_power_loss":
					restartNodes(leader)
				case "receiver_kill":
					receiver.Kill()
					receiver.Start()
				case "receiver_power_loss":
					receiver.PowerLoss()
					_, durableBytes := s.measureCopy(receiver, ownPath)
					s.require(durableBytes > 0, "no byte of the copy has survived the power loss")
					receiver.Start()
					s.WaitUntil(RecoveryTimeout, "the copy continues", func() bool {
						// The last chunk of a damaged file removes it, shortly before that is logged.
						_, byteCount := s.measureCopy(receiver, ownPath)
						if byteCount < durableBytes/2 {
							s.Scheduler.RunFor(100 * time.Millisecond)
							s.require(s.countLogLines("the resumed file has a wrong checksum") > 0, "the copy has kept %d of %d bytes", byteCount, durableBytes)
							return true
						}
						return byteCount > durableBytes
					})
				}
				s.WaitUntil(RecoveryTimeout, "the copy is installed", func() bool {
					if s.countInstalledCheckpoints(receiver, s.cell.ID) > 0 {
						return true
					}
					storePath, byteCount := s.measureCopy(receiver, ownPath)
					// A power loss may damage the unsynced start of a file, which is then copied again.
					isKept := storePath == copyPath && byteCount >= interruptedBytes/2
					s.require(isKept || fault == "receiver_power_loss", "the copy has %d bytes in %q", byteCount, storePath)
					return false
				})
				s.Finish(0)
			})
		})
	}
}

// A batch of 1 MiB outlasts all attempts of its call on this link.
func TestRepairFinishesOverSlowLink(t *testing.T) {
	options := newShortLogOptions()
	options.Retention, options.seedCount = time.Hour, 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		followers[0].Kill()
		s.writeHistory(60, leader)
		s.limitLinksTo(followers[0], 100<<10)
		followers[0].Start()
		s.WaitUntil(time.Minute, "the copy is installed", func() bool { return s.countInstalledCheckpoints(followers[0], s.cell.ID) > 0 })
	})
}

// startLaggingFollower starts a follower that needs a copy of 8 MiB, and limits the link from the leader to it.
func (s *scenario) startLaggingFollower(bytesPerSecond int64) (leader, receiver, other *Node) {
	s.StopLoad()
	leader, followers := s.getRoles(s.cell.ID)
	receiver, other = followers[0], followers[1]
	receiver.Kill()
	s.writeHistory(250, leader)
	s.Scheduler.RunFor(failoverTimeout)
	s.limitLink(leader, receiver, bytesPerSecond)
	receiver.Start()
	return leader, receiver, other
}

// A new replica has applied no membership that lists the other voter.
func TestFirstCopyLeavesSlowSource(t *testing.T) {
	runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
		_, receiver, _ := s.startLaggingFollower(128 << 10)
		receiver.Kill()
		receiver.Machine.GetDisk().Wipe()
		receiver.Start()
		s.WaitUntil(30*time.Second, "the copy is installed", func() bool { return s.countInstalledCheckpoints(receiver, s.cell.ID) > 0 })
		s.require(s.countLogLines("the source of a copy is slow") == 1, "the source has not changed once")
	})
}

func newSingleCopyOptions() scenarioOptions {
	options := newShortLogOptions()
	options.Retention, options.seedCount = time.Hour, 1
	return options
}

func TestCopyThatQuorumNeedsLeavesDeadSource(t *testing.T) {
	runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
		leader, receiver, other := s.startLaggingFollower(600 << 10)
		s.Scheduler.RunFor(12 * time.Second)
		s.require(s.countInstalledCheckpoints(receiver, s.cell.ID) == 0, "the copy has ended before the fault")
		leader.Kill()
		s.WaitUntil(5*time.Second, "the copy is installed", func() bool { return s.countInstalledCheckpoints(receiver, s.cell.ID) > 0 })
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), receiver, other)
	})
}

// At 128 KiB/s, the copy takes 63 s. On much slower links, a batch delays the pings until the source appears down.
func TestRepairSelectsFastestSource(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                string
		otherBytesPerSecond int64
		timeout             time.Duration
		changeCount         int
	}{
		{"faster", 10 << 20, 20 * time.Second, 1},
		{"equal", 128 << 10, 90 * time.Second, 1},
		{"slower", 70 << 10, 100 * time.Second, 2},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
				_, receiver, other := s.startLaggingFollower(128 << 10)
				s.limitLink(other, receiver, testCase.otherBytesPerSecond)
				s.WaitUntil(testCase.timeout, "the copy is installed", func() bool { return s.countInstalledCheckpoints(receiver, s.cell.ID) > 0 })
				changeCount := s.countLogLines("the source of a copy is slow")
				s.require(changeCount == testCase.changeCount, "%d changes of source, expected %d", changeCount, testCase.changeCount)
			})
		})
	}
}

// The link of the source slows down after 2 of 8 MiB. At 64 KiB/s, the rest takes 90 s.
func TestLateRepairLeavesSourceOnlyForFasterOne(t *testing.T) {
	t.Parallel()
	const slowBytesPerSecond = 64 << 10
	for _, testCase := range []struct {
		name                  string
		otherBytesPerSecond   int64
		slowDuration, timeout time.Duration
		changeCount           int
	}{
		{"faster", 10 << 20, time.Hour, 50 * time.Second, 1},
		{"equal", slowBytesPerSecond, time.Hour, 120 * time.Second, 0},
		{"faster_but_source_recovers", 256 << 10, 35 * time.Second, 60 * time.Second, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
				const initialBytesPerSecond = 256 << 10
				leader, receiver, other := s.startLaggingFollower(initialBytesPerSecond)
				s.limitLink(other, receiver, testCase.otherBytesPerSecond)
				ownPath, _ := s.measureCopy(receiver, "")
				s.WaitUntil(RecoveryTimeout, "a quarter of the copy has arrived", func() bool {
					_, byteCount := s.measureCopy(receiver, ownPath)
					return byteCount >= 2<<20
				})
				s.require(s.countLogLines("the source of a copy is slow") == 0, "the source has changed before the fault")
				s.limitLink(leader, receiver, slowBytesPerSecond)
				recoversAt := s.Scheduler.GetTime() + testCase.slowDuration
				s.WaitUntil(testCase.timeout, "the copy is installed", func() bool {
					if s.Scheduler.GetTime() >= recoversAt {
						s.limitLink(leader, receiver, 10<<20)
					}
					return s.countInstalledCheckpoints(receiver, s.cell.ID) > 0
				})
				changeCount := s.countLogLines("the source of a copy is slow")
				s.require(changeCount == testCase.changeCount, "%d changes of source, expected %d", changeCount, testCase.changeCount)
			})
		})
	}
}

// During the restart of the fast source, the repair returns to the leader, from which it would take 63 s.
func TestRepairReturnsToRestartedFastSource(t *testing.T) {
	runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
		_, receiver, other := s.startLaggingFollower(128 << 10)
		s.limitLink(other, receiver, 1<<20)
		s.WaitUntil(RecoveryTimeout, "the source changes", func() bool { return s.countLogLines("the source of a copy is slow") == 1 })
		s.Scheduler.RunFor(3 * time.Second)
		other.Kill()
		s.Scheduler.RunFor(12 * time.Second)
		s.require(s.countInstalledCheckpoints(receiver, s.cell.ID) == 0, "the copy has ended before the restart")
		other.Start()
		s.WaitUntil(time.Minute, "the copy is installed", func() bool { return s.countInstalledCheckpoints(receiver, s.cell.ID) > 0 })
		changeCount := s.countLogLines("the source of a copy is slow")
		s.require(changeCount == 2, "%d changes of source, expected 2", changeCount)
	})
}

// The history of the cell grows by about 300 KiB/s, and the link carries 200. Each copy must end and keep its progress,
// so that the follower needs no more than the rest of the missed writes once they stop.
func TestCopiesEndWhileCellOutgrowsLink(t *testing.T) {
	runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
		const bytesPerSecond, putCount = 200 << 10, 600
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		receiver := followers[0]
		s.writeHistory(300, leader)
		receiver.Kill()
		s.writeHistory(50, leader)
		s.limitLinksTo(receiver, bytesPerSecond)
		startBytes := s.getReceivedBytes(receiver)
		receiver.Start()
		s.writeHistory(putCount, leader)
		s.require(s.countInstalledCheckpoints(receiver, s.cell.ID) > 0, "no copy has ended during the writes")
		s.WaitUntil(5*time.Minute, "the follower catches up without writes", func() bool { return s.isCaughtUp(receiver) })
		receivedBytes, limit := s.getReceivedBytes(receiver)-startBytes, int64(2*(50+putCount)*historyValueBytes)
		s.require(receivedBytes <= limit, "the follower has received %d bytes, expected at most %d", receivedBytes, limit)
	})
}

// The history of the cell grows by about 300 KiB/s, and the copy for a move is limited to 200.
func TestMoveEndsWhileCellOutgrowsItsBandwidth(t *testing.T) {
	options := newSingleCopyOptions()
	options.NodesPerRegion, options.Tuning.MoveBytesPerSecond = 6, 200<<10
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		target := s.findSubstitute(followers[0])
		first := s.writeNumberedValues(50, leader)
		s.RequestMove(s.cell.ID, followers[0], target)
		s.WaitUntil(2*time.Minute, "the target is a voter with the whole history", func() bool {
			s.writeNumberedValues(10, leader)
			return target.GetGroup(s.cell.ID) != nil && target.GetGroup(s.cell.ID).IsServingVoter() && !target.lacksHistory(s.cell.ID)
		})
		s.requireScan(first, getScenarioRange(s.cell), target)
	})
}

func (s *scenario) limitLinksTo(receiver *Node, bytesPerSecond int64) {
	for _, source := range s.Nodes {
		if source != receiver {
			s.limitLink(source, receiver, bytesPerSecond)
		}
	}
}

func (s *scenario) limitLink(source, receiver *Node, bytesPerSecond int64) {
	link := s.Network.GetLink(source.Machine, receiver.Machine)
	link.BytesPerSecond = bytesPerSecond
	s.Network.SetLink(source.Machine, receiver.Machine, link)
}
