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
					restartNodes(receiver)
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

// The history of the cell grows by about 300 KiB/s. Its writes do not wait for a replica that no majority needs.
func TestKnownBugCopyNeverEndsWhileCellOutgrowsIt(t *testing.T) {
	options := newShortLogOptions()
	options.Retention, options.seedCount = time.Hour, 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		receiver := followers[0]
		receiver.Kill()
		s.writeHistory(50, leader)
		s.limitLinksTo(receiver, 200<<10)
		receiver.Start()
		for range 30 {
			s.writeHistory(10, leader)
			s.require(!s.isCaughtUp(receiver), "the follower has caught up, so the bug is fixed")
		}
		s.WaitUntil(5*time.Minute, "the follower catches up without writes", func() bool { return s.isCaughtUp(receiver) })
	})
}

func (s *scenario) limitLinksTo(receiver *Node, bytesPerSecond int64) {
	for _, source := range s.Nodes {
		if source != receiver {
			link := s.Network.GetLink(source.Machine, receiver.Machine)
			link.BytesPerSecond = bytesPerSecond
			s.Network.SetLink(source.Machine, receiver.Machine, link)
		}
	}
}
