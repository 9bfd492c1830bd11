package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Each test of this file passes while its entry in the known issues of README.md is true.

// requireNoPut requires that no put of key is acknowledged within duration.
func (s *scenario) requireNoPut(duration time.Duration, key string, gateways ...*Node) {
	isAcknowledged := s.Scheduler.RunUntil(duration, func() bool { return s.putKey(key, gateways...).Outcome == checker.OutcomeOK })
	s.require(!isAcknowledged, "a put of %q was acknowledged, so the bug is fixed", key)
}

// permitDivergence disables the invariants that a rollback of committed entries breaks before a client can observe it.
func (s *scenario) permitDivergence() {
	s.invariants.hasUnsupportedEntry = true
	clear(s.invariants.termLeaders)
}

func TestKnownBugBlockRollbackWithoutWitnessLosesWrite(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		witness, followers := s.getRoles(s.cell.ID)
		victim, key := followers[0], formatKey(s.cell, "lost")
		followers[1].Kill()
		olderImages := diskImages{victim: victim.Machine.GetDisk().TakeSnapshot()}
		s.waitForPut(failoverTimeout, key, witness)
		stopNodes(witness, victim)
		s.permitDivergence()
		startOnWrongDirectories((*environment.Disk).RestoreBlocks, olderImages, victim)
		followers[1].Start()
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "later"), followers...)
		s.requireAbsent(key, followers...)
	})
}

func TestKnownBugRecoveryOfRunningMajorityLosesItsWrites(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		minority, key := s.Nodes[2], formatKey(s.cell, "lost")
		s.partitionNodes(minority)
		s.recoverAllGroups(minority)
		s.waitForPut(failoverTimeout, key, s.Nodes[:2]...)
		s.Heal()
		s.waitForHealth()
		s.requireAbsent(key, minority)
	})
}

func TestKnownBugRecoveryLosesReportedInterval(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.requireAbsent(string(s.loseWrite(formatKey(s.cell, "lost")).Key), s.Nodes...)
	})
}

func TestKnownBugIsolatedNodeHonoursRevokedGrant(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		isolated := s.ListRegionNodes(2)
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(isolated...)
		s.revokeWithoutRootReplica(s.Nodes[0], "dns", "")
		s.require(!hasGrant(s.Nodes[0]), "the root has not revoked the grant")
		s.require(hasGrant(isolated[0]), "the isolated node lacks the grant, so the bug is fixed")
	})
}

func TestKnownBugRestartedMirroredCellNeedsAnotherRegion(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		isolated := s.ListRegionNodes(2)
		s.partitionNodes(isolated...)
		restartNodes(isolated...)
		s.requireNoPut(4*failoverTimeout, formatKey(s.cell, "key"), isolated...)
	})
}

func TestKnownBugLostDiskAndCopyLeaveGroupUnavailable(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		replicas[0].Kill()
		replaceDisks(replicas[1])
		startOnCopy(replicas[0])
		s.requireNoPut(4*failoverTimeout, formatKey(s.cell, "key"), replicas...)
	})
}

func TestKnownBugSimultaneousReturnOfRetiredDisksLeavesCellUnavailable(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		replicas, intactImages := s.ListReplicaNodes(s.cell.ID), make(diskImages)
		for _, replica := range replicas {
			intactImages[replica] = stopNodes(replica)[replica]
			startOnWrongDirectories(mountEmptyDirectory, nil, replica)
			s.Scheduler.RunFor(wrongDirectoryDuration)
			s.waitForHealth()
		}
		restartOnIntactDisks(intactImages, replicas...)
		s.requireNoPut(4*failoverTimeout, formatKey(s.cell, "key"), s.Nodes[0])
	})
}

func TestKnownBugRegionThatStartedAheadReturnsSlowly(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		region := s.ListRegionNodes(2)
		s.moveRegionTime(time.Hour, region)
		stepClocks(-time.Hour, region...)
		s.Scheduler.RunFor(30 * time.Second)
		s.requireTimeLead(time.Hour, 4*time.Second, region...)
	})
}
