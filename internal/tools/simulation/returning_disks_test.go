package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// wrongDirectoryDuration is long enough for a node to join, and for groups with a quorum to replace its replicas.
const wrongDirectoryDuration = 8 * time.Second

// diskImages holds one image for each node.
type diskImages map[*Node]*environment.Snapshot

// mountFunction replaces the content of disk, given an image of it.
type mountFunction func(disk *environment.Disk, image *environment.Snapshot)

func mountEmptyDirectory(disk *environment.Disk, _ *environment.Snapshot) { disk.Wipe() }

var wrongDirectories = map[string]mountFunction{
	"empty":          mountEmptyDirectory,
	"older_copy":     (*environment.Disk).RestoreFiles,
	"older_original": (*environment.Disk).RestoreBlocks,
}

// stopNodes kills nodes, and returns the images of their disks.
func stopNodes(nodes ...*Node) diskImages {
	images := make(diskImages)
	for _, stopped := range nodes {
		stopped.Kill()
		images[stopped] = stopped.Machine.GetDisk().TakeSnapshot()
	}
	return images
}

func startOnWrongDirectories(mountDirectory mountFunction, olderImages diskImages, nodes ...*Node) {
	for _, started := range nodes {
		mountDirectory(started.Machine.GetDisk(), olderImages[started])
		started.MayLoseData = true
		started.Start()
	}
}

// restartOnIntactDisks fails the run if one of nodes abandons its data afterwards.
func restartOnIntactDisks(intactImages diskImages, nodes ...*Node) {
	stopNodes(nodes...)
	for _, started := range nodes {
		started.Machine.GetDisk().RestoreBlocks(intactImages[started])
		started.MayLoseData = false
		started.Start()
	}
}

// takeOlderImages returns mutually consistent images of nodes, which then run on.
func (s *scenario) takeOlderImages(nodes ...*Node) diskImages {
	images := stopNodes(nodes...)
	restartOnIntactDisks(images, nodes...)
	s.waitForHealth()
	s.Scheduler.RunFor(3 * time.Second)
	return images
}

func (s *scenario) writeToEveryCell() (writes []*checker.Operation) {
	for _, cell := range s.Initial.Cells {
		writes = append(writes, s.waitForPut(failoverTimeout, formatKey(cell, "key"), s.Nodes...))
	}
	return writes
}

// requireRecovery requires a healthy cluster that has writes, and in which no running node is retired.
func (s *scenario) requireRecovery(writes []*checker.Operation) {
	s.Scheduler.RunFor(3 * time.Second)
	s.waitForHealth()
	for _, member := range s.Nodes {
		s.WaitUntil(failoverTimeout, member.Identity.Name+" is not retired", func() bool {
			return !s.GetDirectory().GetNode(member.GetID()).Retired
		})
	}
	for _, write := range writes {
		s.requireValue(write, s.Nodes...)
	}
}

func TestIntactDisksReturnAfterStartOnWrongDirectories(t *testing.T) {
	t.Parallel()
	for scopeName, selectNodes := range map[string]func(s *scenario) []*Node{
		"one_node":        func(s *scenario) []*Node { return s.ListRegionNodes(2)[:1] },
		"two_nodes":       func(s *scenario) []*Node { return s.ListRegionNodes(2)[:2] },
		"region":          func(s *scenario) []*Node { return s.ListRegionNodes(2) },
		"root_region":     func(s *scenario) []*Node { return s.ListRegionNodes(0) },
		"two_root_voters": func(s *scenario) []*Node { return s.ListReplicaNodes(rootID)[:2] },
		"root_replicas":   func(s *scenario) []*Node { return s.ListReplicaNodes(rootID) },
		"two_regions":     func(s *scenario) []*Node { return s.Nodes[3:] },
	} {
		for directoryName, mountDirectory := range wrongDirectories {
			t.Run(scopeName+"/"+directoryName, func(t *testing.T) {
				options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 200 * time.Millisecond}
				runScenario(t, options, func(s *scenario) {
					victims := selectNodes(s)
					olderImages := s.takeOlderImages(victims...)
					writes := s.writeToEveryCell()
					intactImages := stopNodes(victims...)
					startOnWrongDirectories(mountDirectory, olderImages, victims...)
					s.Scheduler.RunFor(wrongDirectoryDuration)
					restartOnIntactDisks(intactImages, victims...)
					s.requireRecovery(writes)
				})
			})
		}
	}
}

func TestIntactDisksReturnAfterClusterStartsEmpty(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		writes := s.writeToEveryCell()
		intactImages := stopNodes(s.Nodes...)
		startOnWrongDirectories(mountEmptyDirectory, nil, s.Nodes...)
		s.Scheduler.RunFor(wrongDirectoryDuration)
		restartOnIntactDisks(intactImages, s.Nodes...)
		s.requireRecovery(writes)
	})
}

// The region holds all cells and is larger than the others, so most of its nodes are no gateway's paired node.
func TestIdleRegionOnOlderDirectoriesServesNothing(t *testing.T) {
	config := Config{RegionCount: 3, CellsPerRegion: 2}
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		for index := range 6 {
			s.AddNode(2, fmt.Sprintf("z%d", index%3))
		}
		s.waitForHealth()
		for _, prefix := range []string{"", formatRegion(1)} {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				s.NewClient("scenario", s.Nodes[0]).SetRegion(prefix, formatRegion(2), done)
			}))
		}
		s.waitForHealth()
		s.StopLoad()
		s.Scheduler.RunFor(failoverTimeout)
		victims := s.ListRegionNodes(2)
		s.Scheduler.RunFor(20 * time.Second)
		olderImages := make(diskImages)
		for _, victim := range victims {
			olderImages[victim] = victim.Machine.GetDisk().TakeSnapshot()
		}
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), victims...))
		s.Scheduler.RunFor(3 * time.Second)
		intactImages := stopNodes(victims...)
		startOnWrongDirectories((*environment.Disk).RestoreBlocks, olderImages, victims...)
		s.Scheduler.RunFor(wrongDirectoryDuration)
		for _, victim := range victims {
			s.require(victim.AbandonCount == 1, "%s runs on its older directory", victim.Identity.Name)
		}
		restartOnIntactDisks(intactImages, victims...)
		s.requireRecovery([]*checker.Operation{write})
	})
}

// The only nodes that know the copies to be outdated are unreachable, so other nodes accept their messages.
func TestUnadmittedCopyDoesNotInvalidateIntactDisk(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		replicaA, followers := s.getRoles(s.cell.ID)
		replicaB, replicaC := followers[0], followers[1]
		s.partitionNodes(replicaC)
		olderImages := diskImages{replicaB: replicaB.Machine.GetDisk().TakeSnapshot()}
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), replicaA)
		intactImages := stopNodes(replicaA, replicaB)
		s.Network.Heal()
		startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, replicaB)
		s.Scheduler.RunFor(wrongDirectoryDuration)
		s.require(replicaB.AbandonCount == 0, "a witness has detected the copy")

		restartOnIntactDisks(intactImages, replicaB)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "later"), followers...)
		s.requireValue(write, followers...)
	})
}

// A is retired, and B loses its disk for good before A is replaced. The root and the cell need the disk of A.
func TestRetiredDiskRestoresQuorumOfRoot(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		writes := s.writeToEveryCell()
		nodeA, nodeB := s.Nodes[2], s.Nodes[1]
		retiredID := nodeA.GetID()
		intactImages := stopNodes(nodeA)
		startOnWrongDirectories(mountEmptyDirectory, nil, nodeA)
		s.stepUntil(failoverTimeout, "A is retired", func() bool { return s.GetDirectory().GetNode(retiredID).Retired })
		stopNodes(nodeA, nodeB)
		startOnWrongDirectories(mountEmptyDirectory, nil, nodeB)
		restartOnIntactDisks(intactImages, nodeA)
		s.requireRecovery(writes)
	})
}

// A rolling restart moves all replicas to the empty directories. The original disks then hold no current replica.
func TestDisksAlternateAfterCompleteReplacement(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 200 * time.Millisecond}
	runScenario(t, options, func(s *scenario) {
		victims := s.ListRegionNodes(2)
		originalImages := make(diskImages)
		for _, victim := range victims {
			originalImages[victim] = stopNodes(victim)[victim]
			startOnWrongDirectories(mountEmptyDirectory, nil, victim)
			s.waitForHealth()
		}
		writes := s.writeToEveryCell()
		currentImages := stopNodes(victims...)
		restartOnIntactDisks(originalImages, victims...)
		s.Scheduler.RunFor(wrongDirectoryDuration)
		restartOnIntactDisks(currentImages, victims...)
		s.requireRecovery(writes)
	})
}

func TestReplacedMachinesHandOverTheirReplicas(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 200 * time.Millisecond, seedCount: 2}
	runScenario(t, options, func(s *scenario) {
		writes := s.writeToEveryCell()
		replacedNodes := s.ListRegionNodes(2)
		stopNodes(replacedNodes...)
		for _, replaced := range replacedNodes {
			identity := proto.CloneOf(replaced.Identity)
			identity.PeerAddress += "2"
			identity.ClientAddress += "2"
			successor := newNode(s.Cluster, replaced.RegionIndex, identity)
			s.Nodes = append(s.Nodes, successor)
			s.ResetLinks()
			successor.Start()
		}
		s.Scheduler.RunFor(wrongDirectoryDuration)
		for _, replaced := range replacedNodes {
			s.require(s.GetDirectory().GetNode(replaced.GetID()).Retired, "%s is not retired", replaced.Identity.Name)
			replaced.MayFail = true
			replaced.Start()
		}
		for _, replaced := range replacedNodes {
			expectedLine := fmt.Sprintf("node %q was replaced by another", replaced.Identity.Name)
			s.WaitUntil(RecoveryTimeout, expectedLine, func() bool { return s.countLogLines(expectedLine) > 0 })
			replaced.Destroy()
		}
		s.requireRecovery(writes)
	})
}

// The volumes were copied to new ones while empty directories had taken the names of their nodes.
func TestCopiesOfRetiredDisksAreReinstated(t *testing.T) {
	t.Parallel()
	for victimCount := 1; victimCount <= 3; victimCount++ {
		t.Run(fmt.Sprintf("nodes=%d", victimCount), func(t *testing.T) {
			options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 200 * time.Millisecond}
			runScenario(t, options, func(s *scenario) {
				victims := s.ListRegionNodes(2)[:victimCount]
				writes := s.writeToEveryCell()
				intactImages := stopNodes(victims...)
				startOnWrongDirectories(mountEmptyDirectory, nil, victims...)
				s.Scheduler.RunFor(wrongDirectoryDuration)
				stopNodes(victims...)
				for _, victim := range victims {
					victim.Machine.GetDisk().RestoreFiles(intactImages[victim])
					victim.MayLoseData = false
					victim.Start()
				}
				if victimCount > 1 {
					confirmCopies(victims...)
				}
				s.requireRecovery(writes)
			})
		})
	}
}

// The other nodes have seen a start on an older image, so the intact disk looks like a rolled-back one.
func TestDiskWithDivergedHistoryIsKept(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		victim := followers[0]
		olderImage := stopNodes(victim)[victim]
		victim.MayLoseData = true
		victim.Start()
		s.waitForHealth()
		s.Scheduler.RunFor(witnessDelay)
		victim.Kill()
		victim.Machine.GetDisk().RestoreBlocks(olderImage)
		victim.Start()
		s.WaitUntil(RecoveryTimeout, "the disk is replaced", func() bool { return victim.AbandonCount == 1 && s.IsHealthy() })
		s.Scheduler.RunFor(5 * time.Second)
		for _, pattern := range []string{fmt.Sprintf(`/fenced/\w+/%d-\d+/manifest$`, s.cell.ID), `/fenced/\w+/log/manifest$`} {
			isKept := slices.ContainsFunc(victim.Machine.GetDisk().ListFiles(), func(file environment.FileEntry) bool {
				return regexp.MustCompile(pattern).MatchString(file.Path)
			})
			s.require(isKept, "no file matches %s", pattern)
		}
	})
}

// The directory of the first original disk names only retired root replicas, and no node monitors that disk.
func TestOriginalDisksReturnOneAtATimeAfterReplacementOfAllRootReplicas(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond, seedCount: 2}, func(s *scenario) {
		originalImages := make(diskImages)
		for _, victim := range s.Nodes {
			originalImages[victim] = stopNodes(victim)[victim]
			startOnWrongDirectories(mountEmptyDirectory, nil, victim)
			s.requireRecovery(nil)
		}
		writes := s.writeToEveryCell()
		for _, victim := range s.Nodes {
			restartOnIntactDisks(originalImages, victim)
			s.requireRecovery(writes)
		}
	})
}
