package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// confirmCopies states that the copies of nodes are current.
func confirmCopies(nodes ...*Node) { createConfirmationFiles(node.CurrentCopyFileName, nodes...) }

func createConfirmationFiles(name string, nodes ...*Node) {
	for _, confirmed := range nodes {
		var fileSystem *environment.FileSystem
		if process := confirmed.GetProcess(); process != nil {
			fileSystem = process.GetFileSystem()
		} else {
			fileSystem = confirmed.Machine.GetDisk().Mount()
		}
		if err := durable.WriteFile(fileSystem, dataPath+"/"+name, 1, nil); err != nil {
			confirmed.cluster.Failf("confirm the copy of %s: %v", confirmed.Identity.Name, err)
		}
	}
}

// requireUnconfirmedCopies requires that key cannot be read, and that each of copies reports the cause.
func (s *scenario) requireUnconfirmedCopies(key string, copies ...*Node) {
	s.Scheduler.RunFor(2 * failoverTimeout)
	read := s.getKey(key, s.Nodes...)
	s.require(read.Outcome == checker.OutcomeRefused, "a get from unconfirmed copies ended as %s", read.Outcome)
	for _, copied := range copies {
		hasWarning := slices.ContainsFunc(copied.GetRunning().BuildHealthReport().Warnings,
			func(warning health.NodeWarning) bool { return warning.Kind == health.KindUnconfirmedCopy })
		s.require(hasWarning, "%s has no warning of kind %s", copied.Identity.Name, health.KindUnconfirmedCopy)
	}
}

func TestClusterOnOlderCopiesServesNothing(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		olderImages, key := s.takeOlderImages(s.Nodes...), formatKey(s.cell, "kept")
		write := s.waitForPut(failoverTimeout, key, s.Nodes...)
		intactImages := stopNodes(s.Nodes...)
		startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, s.Nodes...)
		s.requireUnconfirmedCopies(key, s.Nodes...)
		restartOnIntactDisks(intactImages, s.Nodes...)
		s.requireRecovery([]*checker.Operation{write})
	})
}

// The third voter is intact and answers, but was down during the write.
func TestMajorityOnOlderCopiesServesNothing(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		copied, key := s.Nodes[:2], formatKey(s.cell, "kept")
		s.Nodes[2].Kill()
		olderImages := stopNodes(copied...)
		restartOnIntactDisks(olderImages, copied...)
		write := s.waitForPut(2*failoverTimeout, key, copied...)
		intactImages := stopNodes(copied...)
		startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, copied...)
		s.Nodes[2].Start()
		s.requireUnconfirmedCopies(key, copied...)
		restartOnIntactDisks(intactImages, copied...)
		s.requireRecovery([]*checker.Operation{write})
	})
}

func TestConfirmationHoldsForOneCopy(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		key := formatKey(s.cell, "kept")
		write := s.waitForPut(failoverTimeout, key, s.Nodes...)
		// These directories are no copies yet.
		confirmCopies(s.Nodes...)
		s.Scheduler.RunFor(time.Second)
		restartOnCopies(s.Nodes...)
		s.requireUnconfirmedCopies(key, s.Nodes...)

		// Without the third voter, the confirmed copies are not accepted.
		pair := s.Nodes[:2]
		confirmPair := func() {
			s.Nodes[2].Kill()
			restartNodes(pair...)
			confirmCopies(pair...)
			s.Scheduler.RunFor(time.Second)
		}
		confirmPair()
		restartOnCopies(s.Nodes...)
		s.requireUnconfirmedCopies(key, s.Nodes...)

		confirmPair()
		cutPower(s.Nodes)()
		s.requireRecovery([]*checker.Operation{write})
	})
}

func TestMinorityOnCopiesNeedsNoConfirmation(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 5, ReplicaCount: 5}}, func(s *scenario) {
		writes := s.writeToEveryCell()
		restartOnCopies(s.ListRegionNodes(2)[:2]...)
		s.requireRecovery(writes)
	})
}

// The learner on the accepted copy cannot get a reply from the third voter.
func TestAcceptedCopyGetsNewReplicaFromMajority(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		replaced := followers[0]
		moved := s.AddNode(0, replaced.Identity.Zone)
		s.WaitUntil(failoverTimeout, "the node has joined", func() bool { return moved.GetRunning() != nil })
		restartOnCopies(moved)
		s.Scheduler.RunFor(3 * time.Second)
		s.blockLinks([]*Node{moved}, followers[1:])
		s.WaitUntil(RecoveryTimeout, "the new replica is admitted", func() bool {
			s.RequestMove(s.cell.ID, replaced, moved)
			return moved.GetGroup(s.cell.ID) != nil && moved.GetGroup(s.cell.ID).IsAdmitted()
		})
	})
}

// The region also has a root replica and mirrors, whose groups have no copied majority.
func TestRegionReturnsFromUnconfirmedCopies(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r00", "r02")
		copied, key := s.ListRegionNodes(2), formatKey(s.cell, "kept")
		write := s.waitForPut(failoverTimeout, key, s.Nodes...)
		intactImages := stopNodes(copied...)
		// The first copy cannot tell that the other two will follow.
		startOnWrongDirectories((*environment.Disk).RestoreFiles, intactImages, copied[0])
		s.requireUnconfirmedCopies(key)
		s.Scheduler.RunFor(5 * time.Second)
		s.requireUnconfirmedCopies(key, copied[0])
		startOnWrongDirectories((*environment.Disk).RestoreFiles, intactImages, copied[1:]...)
		s.requireUnconfirmedCopies(key, copied...)
		restartOnIntactDisks(intactImages, copied...)
		s.requireRecovery([]*checker.Operation{write})
	})
}
