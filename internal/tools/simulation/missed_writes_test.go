package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// The size of a value of writeHistory.
const historyValueBytes = 32 << 10

func (s *scenario) getReceivedBytes(receiver *Node) (byteCount int64) {
	for _, sender := range excludeNodes(s.Nodes, receiver) {
		byteCount += s.Network.GetSentBytes(sender.Machine, receiver.Machine)
	}
	return byteCount
}

func (s *scenario) waitForCopy(receiver *Node, group directory.GroupID) {
	s.WaitUntil(RecoveryTimeout, "the copy is installed", func() bool { return s.countInstalledCheckpoints(receiver, group) > 0 })
}

// writeNumberedValues overwrites ten keys with putCount values, and returns a time within those writes.
func (s *scenario) writeNumberedValues(putCount int, gateway *Node) (middle Target) {
	for index := range putCount {
		write := s.requireAcknowledged(s.putRandomValue(s.formatNumberedKey(index%10), historyValueBytes, gateway))
		if index == putCount/2 {
			middle.AsOf = write.Revision
		}
		s.Scheduler.RunFor(100 * time.Millisecond)
	}
	return middle
}

func TestReturningReplicaReceivesOnlyMissedWrites(t *testing.T) {
	t.Parallel()
	const earlierPutCount, missedPutCount = 200, 50
	for _, splitCount := range []int{0, 2} {
		t.Run(fmt.Sprint("splits=", splitCount), func(t *testing.T) {
			runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
				s.StopLoad()
				leader, followers := s.getRoles(s.cell.ID)
				receiver := followers[0]
				targets := []Target{s.writeNumberedValues(earlierPutCount, leader)}
				receiver.Kill()
				targets = append(targets, s.writeNumberedValues(missedPutCount/2, leader))
				for index := range splitCount {
					s.splitAt(s.formatNumberedKey(3*(index+1)), leader)
				}
				targets = append(targets, s.writeNumberedValues(missedPutCount/2, leader))
				s.Scheduler.RunFor(failoverTimeout)
				startBytes := s.getReceivedBytes(receiver)
				receiver.Start()
				for _, cell := range s.ListCells() {
					s.waitForCopy(receiver, cell.ID)
				}
				s.waitForHealth()
				// Each cell fetches the files that the halves of a split share.
				limit := int64((2 + splitCount/2) * missedPutCount * historyValueBytes)
				receivedBytes := s.getReceivedBytes(receiver) - startBytes
				s.require(receivedBytes <= limit, "the follower has received %d bytes, expected at most %d", receivedBytes, limit)
				for _, target := range targets {
					s.requireScan(target, getScenarioRange(s.cell), receiver)
				}
			})
		})
	}
}

// The files are damaged after the follower has loaded them, so only the copy that keeps them finds the damage.
func TestCopyOntoCorruptFilesIsRepeatedWhole(t *testing.T) {
	runSeeds(t, newSingleCopyOptions(), func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		receiver := followers[0]
		before := s.writeNumberedValues(20, leader)
		s.Scheduler.RunFor(30 * time.Second)
		s.partitionNodes(receiver)
		s.writeNumberedValues(30, leader)
		s.damageFiles(receiver, `/groups/2-.*\.data$`, flipBits)
		s.Heal()
		s.waitForCopy(receiver, s.cell.ID)
		s.waitForHealth()
		s.require(s.countLogLines("the local files are unusable") > 0, "no copy has found the damage")
		s.requireScan(before, getScenarioRange(s.cell), receiver)
	})
}
