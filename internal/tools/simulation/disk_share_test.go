package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	shareReserveBytes = 4 << 20
	shareFreeBytes    = 16 << 20
	shareValueBytes   = 64 << 10
)

func newDiskShareOptions() scenarioOptions {
	config := Config{Retention: time.Hour, Budgets: node.Budgets{DiskReserveBytes: shareReserveBytes}}
	return scenarioOptions{Config: config, seedCount: 1}
}

func TestOverwritesOfPrefixLeaveDiskSpaceToOthers(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runSeeds(t, newDiskShareOptions(), func(s *scenario) {
				s.StopLoad()
				prefix := s.startLimitedPrefix(0)
				s.setQuota(prefix, 2*shareValueBytes)
				leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
				limited := map[string]*Node{"leader": leader, "follower": followers[0]}[role]
				limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes)
				acceptedBytes := 0
				for range 2 * shareFreeBytes / shareValueBytes {
					if s.putRandomValue(prefix+"key", shareValueBytes, leader).Outcome == checker.OutcomeOK {
						acceptedBytes += shareValueBytes
					}
					s.Scheduler.RunFor(50 * time.Millisecond)
				}
				freeBytes := limited.GetRunning().GetUsage().DiskFreeBytes - shareReserveBytes
				s.require(freeBytes > shareFreeBytes/4 && acceptedBytes > shareFreeBytes/4,
					"overwrites of %d bytes leave %d of %d bytes; expected about half each", acceptedBytes, freeBytes, shareFreeBytes)
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "other"), shareValueBytes, leader))
				deletion := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(prefix + "key")}
				s.require(len(s.executeBatch(leader, deletion)) == 1, "the prefix refuses a delete")

				s.setQuota(prefix, shareFreeBytes)
				s.Scheduler.RunFor(3 * time.Second)
				s.requireAcknowledged(s.putRandomValue(prefix+"key", shareValueBytes, leader))
			})
		})
	}
}

func TestFilesFromBeforeSplitDoNotCountAgainstPrefix(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		for index := range 2 * shareFreeBytes / shareValueBytes {
			// These keys lie on both sides of the prefix.
			key := formatKey(s.cell, fmt.Sprintf("%c%d", "az"[index%2], index))
			s.requireAcknowledged(s.putRandomValue(key, shareValueBytes, s.Nodes...))
			s.Scheduler.RunFor(20 * time.Millisecond)
		}
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		for _, limited := range s.Nodes {
			limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes/2)
		}
		s.Scheduler.RunFor(time.Second)
		s.requireAcknowledged(s.putRandomValue(prefix+"key", shareValueBytes, s.Nodes...))
	})
}

// overwriteKey puts values of totalBytes to one key of prefix, and returns the size of the acknowledged ones.
func (s *scenario) overwriteKey(prefix string, totalBytes int, gateway *Node) (acceptedBytes int) {
	for range totalBytes / shareValueBytes {
		if s.putRandomValue(prefix+"key", shareValueBytes, gateway).Outcome == checker.OutcomeOK {
			acceptedBytes += shareValueBytes
		}
		s.Scheduler.RunFor(50 * time.Millisecond)
	}
	return acceptedBytes
}

func (s *scenario) requireDiskSpaceForOthers(limited *Node) {
	freeBytes := limited.GetRunning().GetUsage().DiskFreeBytes - shareReserveBytes
	s.require(freeBytes > shareFreeBytes/4, "overwrites leave %d of %d bytes; expected about half", freeBytes, shareFreeBytes)
}

func TestFullFollowerOrMirrorDoesNotStopPutsOfPrefix(t *testing.T) {
	for _, role := range []string{"follower", "mirror"} {
		for _, freeBytes := range []int64{shareReserveBytes / 2, shareReserveBytes + shareFreeBytes/8} {
			t.Run(fmt.Sprint(role, "-", freeBytes), func(t *testing.T) {
				options := newDiskShareOptions()
				options.RegionCount = 3
				runSeeds(t, options, func(s *scenario) {
					s.StopLoad()
					if role == "mirror" {
						s.MirrorPrefix("r02", "r01")
					}
					prefix := s.startLimitedPrefix(0)
					s.setQuota(prefix, 2*shareValueBytes)
					cell := s.FindCell([]byte(prefix)).ID
					leader, followers := s.getRoles(cell)
					limited := followers[0]
					if role == "mirror" {
						limited = s.findMirror(cell)
					}
					s.overwriteKey(prefix, shareFreeBytes/2, leader)
					limited.SetDiskCapacity(freeBytes)
					s.Scheduler.RunFor(time.Second)
					acceptedBytes := s.overwriteKey(prefix, shareFreeBytes/4, leader)
					s.require(acceptedBytes == shareFreeBytes/4, "the prefix accepts %d of %d bytes", acceptedBytes, shareFreeBytes/4)
				})
			})
		}
	}
}

func TestPrefixRefusesPutsWithoutMajorityWithinDiskShare(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		for _, limited := range followers {
			limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes)
		}
		acceptedBytes := s.overwriteKey(prefix, 2*shareFreeBytes, leader)
		s.require(acceptedBytes > shareFreeBytes/4 && acceptedBytes < shareFreeBytes, "the prefix accepts %d bytes", acceptedBytes)
		for _, limited := range followers {
			s.requireDiskSpaceForOthers(limited)
		}
		s.requireAcknowledged(s.deleteKey(prefix+"key", leader))
	})
}

// fillDiskWithOtherData leaves freeBytes on the disk of limited, which is less than a tenth of its capacity.
func (s *scenario) fillDiskWithOtherData(limited *Node, freeBytes int64) {
	filler, err := limited.GetProcess().GetFileSystem().Create("/filler")
	s.require(err == nil, "the creation of the filler has the error %v", err)
	err = errors.Join(filler.Preallocate(0, 20*freeBytes), filler.Close())
	s.require(err == nil, "the allocation of the filler has the error %v", err)
	limited.SetDiskCapacity(freeBytes)
}

// pauseFollowerOfPrefix writes for several retention windows, each of which exceeds the share on the first follower.
func (s *scenario) pauseFollowerOfPrefix() (prefix string, leader *Node, followers []*Node) {
	s.StopLoad()
	prefix = s.startLimitedPrefix(0)
	s.setQuota(prefix, 2*shareValueBytes)
	leader, followers = s.getRoles(s.FindCell([]byte(prefix)).ID)
	s.fillDiskWithOtherData(followers[0], shareReserveBytes+shareFreeBytes)
	for range 16 {
		acceptedBytes := s.overwriteKey(prefix, shareFreeBytes/4, leader)
		s.require(acceptedBytes == shareFreeBytes/4, "the prefix accepts %d of %d bytes", acceptedBytes, shareFreeBytes/4)
		s.requireDiskSpaceForOthers(followers[0])
	}
	s.require(len(leader.GetGroup(s.FindCell([]byte(prefix)).ID).GetLaggingVoters()) == 1, "the follower has not paused")
	return prefix, leader, followers
}

func TestFollowerThatPausedForDiskShareResumes(t *testing.T) {
	options := newDiskShareOptions()
	options.Retention = 10 * time.Second
	t.Run("expired history", func(t *testing.T) {
		runSeeds(t, options, func(s *scenario) {
			prefix, leader, _ := s.pauseFollowerOfPrefix()
			group := leader.GetGroup(s.FindCell([]byte(prefix)).ID)
			s.WaitUntil(RecoveryTimeout, "the follower has caught up", func() bool { return len(group.GetLaggingVoters()) == 0 })
		})
	})
	for _, fault := range []string{"dead leader", "dead follower", "broken link"} {
		t.Run(fault, func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				prefix, leader, followers := s.pauseFollowerOfPrefix()
				switch fault {
				case "dead leader":
					leader.Kill()
				case "dead follower":
					followers[1].Kill()
				default:
					s.blockLinks([]*Node{leader}, followers[1:])
				}
				start := s.Scheduler.GetTime()
				s.requireAcknowledged(s.deleteKey(prefix+"key", followers[0]))
				elapsed := s.Scheduler.GetTime() - start
				s.require(elapsed < failoverTimeout, "the delete takes %v; expected less than %v", elapsed, failoverTimeout)
			})
		})
	}
}

func TestPrefixKeepsDiskShareAfterFailoverOrSplit(t *testing.T) {
	for _, name := range []string{"follower/failover", "follower/split", "mirror/split"} {
		t.Run(name, func(t *testing.T) {
			options := newDiskShareOptions()
			options.RegionCount = 3
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				if name == "mirror/split" {
					s.MirrorPrefix("r02", "r01")
				}
				prefix := s.startLimitedPrefix(0)
				s.setQuota(prefix, 2*shareValueBytes)
				cell := s.FindCell([]byte(prefix)).ID
				leader, followers := s.getRoles(cell)
				limited := followers[0]
				if name == "mirror/split" {
					limited = s.findMirror(cell)
				}
				limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes)
				acceptedBytes := s.overwriteKey(prefix, shareFreeBytes, leader)
				if name == "follower/failover" {
					followers[1].Kill()
				} else {
					s.splitAt(prefix+"a", leader)
				}
				s.Scheduler.RunFor(RecoveryTimeout)
				s.requireDiskSpaceForOthers(limited)
				s.require(acceptedBytes > shareFreeBytes/4 && acceptedBytes < 3*shareFreeBytes/4,
					"the prefix accepts %d bytes; expected about half of %d", acceptedBytes, shareFreeBytes)
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "other"), shareValueBytes, leader))
				s.requireAcknowledged(s.deleteKey(prefix+"key", leader))
			})
		})
	}
}

// The lower capacity stands for the WAL and the flushes of a burst, which take space after the refusal has begun.
func TestStoppedPrefixResumesOnlyOnceFollowerReachesReserve(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		followers[0].SetDiskCapacity(shareReserveBytes + shareFreeBytes)
		s.overwriteKey(prefix, shareFreeBytes, leader)
		followers[0].SetDiskCapacity(shareReserveBytes + shareFreeBytes/16)
		s.Scheduler.RunFor(3 * time.Second)
		s.require(s.overwriteKey(prefix, shareValueBytes, leader) == 0, "the prefix accepts a put")
		followers[0].SetDiskCapacity(shareReserveBytes / 2)
		s.Scheduler.RunFor(time.Second)
		s.requireAcknowledged(s.putRandomValue(prefix+"key", shareValueBytes, leader))
	})
}

// The follower has paused on a nearly full disk, and gets less space than the history that it has missed.
func TestPausedFollowerWithInsufficientSpaceStaysPausedAndBoundsPrefix(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		s.fillDiskWithOtherData(followers[0], shareReserveBytes+shareFreeBytes)
		s.overwriteKey(prefix, shareFreeBytes, leader)
		freeBytes := followers[0].GetRunning().GetUsage().DiskFreeBytes
		err := followers[0].GetProcess().GetFileSystem().Remove("/filler")
		s.require(err == nil, "the removal of the filler has the error %v", err)
		followers[0].SetDiskCapacity(freeBytes)
		s.Scheduler.RunFor(10 * time.Second)
		s.requireDiskSpaceForOthers(followers[0])
		s.require(s.overwriteKey(prefix, shareValueBytes, leader) == 0, "the prefix accepts a put")
	})
}

func TestPausedFollowerKeepsDiskShareAfterFailover(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		s.fillDiskWithOtherData(followers[0], shareReserveBytes+shareFreeBytes)
		s.overwriteKey(prefix, shareFreeBytes, leader)
		s.requireDiskSpaceForOthers(followers[0])
		followers[1].Kill()
		s.Scheduler.RunFor(RecoveryTimeout)
		s.requireDiskSpaceForOthers(followers[0])
		cell := s.FindCell([]byte(prefix)).ID
		s.require(followers[0].GetGroup(cell).IsServingVoter() && followers[0].lacksHistory(cell), "the follower has not deferred the missed history")
		s.requireAcknowledged(s.deleteKey(prefix+"key", leader))
		followers[0].SetDiskCapacity(shareReserveBytes + 8*shareFreeBytes)
		s.WaitUntil(RecoveryTimeout, "the follower copies the history that fits", func() bool { return !followers[0].lacksHistory(cell) })
	})
}

// runBurst stops a prefix at the share of followers[0], which has otherBytes of other data, and then leaves that follower
// freeBytes, which stands for the flushes of a burst.
func (s *scenario) runBurst(otherBytes, freeBytes int64, isRestarted bool) (prefix string, leader *Node, followers []*Node) {
	s.StopLoad()
	prefix = s.startLimitedPrefix(0)
	s.setQuota(prefix, 2*shareValueBytes)
	leader, followers = s.getRoles(s.FindCell([]byte(prefix)).ID)
	if otherBytes > 0 {
		s.fillDiskWithOtherData(followers[0], otherBytes/20)
	}
	followers[0].SetDiskCapacity(shareReserveBytes + shareFreeBytes)
	s.overwriteKey(prefix, shareFreeBytes, leader)
	s.require(s.overwriteKey(prefix, shareValueBytes, leader) == 0, "the prefix accepts a put beyond its share")
	followers[0].SetDiskCapacity(freeBytes)
	if isRestarted {
		followers[0].Kill()
		followers[0].Start()
	}
	s.Scheduler.RunFor(5 * time.Second)
	return prefix, leader, followers
}

func newBurstOptions() scenarioOptions {
	options := newDiskShareOptions()
	options.Tuning.LogSegmentBytes, options.Tuning.LogTargetBytes = 4<<20, 32<<20
	return options
}

func TestLogOfBurstDoesNotLiftDiskShare(t *testing.T) {
	runCase := func(t *testing.T, freeBytes int64, isRestarted bool) {
		runSeeds(t, newBurstOptions(), func(s *scenario) {
			prefix, leader, _ := s.runBurst(0, freeBytes, isRestarted)
			s.require(s.overwriteKey(prefix, shareValueBytes, leader) == 0, "the prefix accepts a put after the burst")
		})
	}
	t.Run("restart", func(t *testing.T) { runCase(t, shareReserveBytes+shareFreeBytes/16, true) })
	t.Run("reserve", func(t *testing.T) { runCase(t, 3*shareReserveBytes/4, false) })
}

// After this burst the follower counts as filled by other data, so the prefix resumes, and the follower pauses instead.
func TestFollowerKeepsDiskShareAfterBurstBesideOtherData(t *testing.T) {
	runSeeds(t, newBurstOptions(), func(s *scenario) {
		prefix, leader, followers := s.runBurst(shareFreeBytes, shareReserveBytes+shareFreeBytes/16, true)
		requireSpace := func() {
			freeBytes := followers[0].GetRunning().GetUsage().DiskFreeBytes
			s.require(freeBytes > shareReserveBytes, "the follower has %d free bytes; expected over its reserve of %d", freeBytes, shareReserveBytes)
		}
		for range 8 {
			s.require(s.overwriteKey(prefix, shareFreeBytes/4, leader) > 0, "the prefix has not resumed")
			requireSpace()
		}
		followers[1].Kill()
		s.Scheduler.RunFor(RecoveryTimeout)
		requireSpace()
		s.require(s.overwriteKey(prefix, shareValueBytes, leader) == 0, "the prefix accepts a put that needs the follower")
		s.requireAcknowledged(s.deleteKey(prefix+"key", leader))
		s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "other"), shareValueBytes, leader))
	})
}

func TestReturningFollowerKeepsDiskShare(t *testing.T) {
	t.Parallel()
	for _, hasSplit := range []bool{false, true} {
		t.Run(fmt.Sprint("split=", hasSplit), func(t *testing.T) {
			runSeeds(t, newDiskShareOptions(), func(s *scenario) {
				s.StopLoad()
				prefix := s.startLimitedPrefix(0)
				s.setQuota(prefix, 2*shareValueBytes)
				leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
				followers[0].SetDiskCapacity(shareReserveBytes + shareFreeBytes)
				followers[0].Kill()
				s.overwriteKey(prefix, shareFreeBytes/2, leader)
				if hasSplit {
					s.splitAt(prefix+"k", leader)
				}
				s.overwriteKey(prefix, shareFreeBytes/4, leader)
				followers[0].Start()
				s.Scheduler.RunFor(RecoveryTimeout)
				s.requireDiskSpaceForOthers(followers[0])
				replica := followers[0].GetGroup(s.FindCell([]byte(prefix + "key")).ID)
				s.require(replica != nil && replica.IsServingVoter(), "the follower does not vote")
			})
		})
	}
}

func TestNewMirrorKeepsDiskShare(t *testing.T) {
	options := newDiskShareOptions()
	options.RegionCount = 3
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		cell := s.FindCell([]byte(prefix)).ID
		leader, _ := s.getRoles(cell)
		s.overwriteKey(prefix, shareFreeBytes, leader)
		// The history fits, so the balancer selects such a node, but it exceeds half of the space.
		availableBytes := sumFileBytes(leader, formatGroupPath(cell))*5/4 + shareReserveBytes
		for _, candidate := range s.ListRegionNodes(1) {
			candidate.SetDiskCapacity(shareReserveBytes + availableBytes)
		}
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", leader).SetMirrors(prefix, []string{"r01"}, done) }))
		s.Scheduler.RunFor(RecoveryTimeout)
		s.require(len(s.GetMembership(cell).ListMirrors()) == 1, "the cell has no mirror")
		freeBytes := s.findMirror(cell).GetRunning().GetUsage().DiskFreeBytes - shareReserveBytes
		s.require(freeBytes > availableBytes/2, "the mirror leaves %d of %d bytes", freeBytes, availableBytes)
	})
}
