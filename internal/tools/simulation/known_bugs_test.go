package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// Each test of this file passes while its entry in the known issues (README.md and docs/known-issues.md) is true.

// requireNoPut requires that no put of key is acknowledged within duration.
// Some put must fail with expectedError, so that another outage does not pass for the known one.
func (s *scenario) requireNoPut(duration time.Duration, expectedError, key string, gateways ...*Node) {
	var messages []string
	isAcknowledged := s.Scheduler.RunUntil(duration, func() bool {
		put := s.putKey(key, gateways...)
		messages = append(messages, put.Error)
		return put.Outcome == checker.OutcomeOK
	})
	s.require(!isAcknowledged, "a put of %q was acknowledged, so the bug is fixed", key)
	s.require(slices.ContainsFunc(messages, func(message string) bool { return strings.Contains(message, expectedError) }),
		"the puts of %q have the errors %q; expected %q", key, messages, expectedError)
}

func TestKnownBugRestartedMirroredCellNeedsAnotherRegion(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		isolated := s.ListRegionNodes(2)
		s.partitionNodes(isolated...)
		restartNodes(isolated...)
		s.requireNoPut(4*failoverTimeout, "waiting for its peers to verify its disk", formatKey(s.cell, "key"), isolated...)
	})
}

func TestKnownBugLostDiskAndCopyLeaveGroupUnavailable(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		replicas[0].Kill()
		replaceDisks(replicas[1])
		startOnCopy(replicas[0])
		s.requireNoPut(4*failoverTimeout, "no leader with a reachable majority", formatKey(s.cell, "key"), replicas...)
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
		s.requireNoPut(4*failoverTimeout, "in region r02 is reachable", formatKey(s.cell, "key"), s.Nodes[0])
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

func TestKnownBugSoleVoterOfRootStartsAtWrongWallTime(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		survivor := s.Nodes[2]
		cutPower(s.Nodes[:2])
		s.recoverAllGroups(survivor)
		s.invariants.expectedLead = time.Hour
		s.restartWithClockStep(0, time.Hour, survivor)
		s.requireTimeLead(time.Hour, maxTimeError, survivor)
	})
}
