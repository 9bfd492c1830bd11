package simulation

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Each test of this file shows one of the limits that docs/fault-model.md derives from the promises, and its bound.

// permitDivergence disables the invariants that a rollback of committed entries breaks before a client can observe it.
func (s *scenario) permitDivergence() {
	s.invariants.hasUnsupportedEntry = true
	for _, log := range s.invariants.listAllLineages() {
		for term := range log.termLeaders {
			log.termLeaders[term] = ""
		}
	}
}

func TestRecoveryLosesOnlyWritesOfReportedInterval(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		kept := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(witnessDelay)
		// loseWrite requires that the report covers the write.
		s.requireAbsent(string(s.loseWrite(formatKey(s.cell, "lost")).Key), s.Nodes...)
		s.requireValue(kept, s.Nodes...)
		s.Finish(0)
	})
}

// requireFencedAfterHeal requires that lostWrite, which the earlier epoch on majority has acknowledged, is in no later read
// and remains in a fenced replica. No write from before the last recovery may be lost outside its interval.
func (s *scenario) requireFencedAfterHeal(lostWrite *checker.Operation, majority []*Node) {
	s.Heal()
	s.waitForHealth()
	s.requireLossOfLateWrites()
	for _, gateway := range s.Nodes {
		s.requireAbsent(string(lostWrite.Key), gateway)
	}
	isKept := s.hasFencedWrite(majority[0], s.cell.ID, lostWrite) || s.hasFencedWrite(majority[1], s.cell.ID, lostWrite)
	s.require(isKept, "no fenced replica has the put of %q", lostWrite.Key)
}

func TestCutOffMajorityWritesUntilItIsFenced(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		minority, majority := s.Nodes[2], s.Nodes[:2]
		s.partitionNodes(minority)
		s.recoverAllGroups(minority)
		s.requireFencedAfterHeal(s.waitForPut(failoverTimeout, formatKey(s.cell, "lost"), majority...), majority)
	})
}

func TestMajorityThatReturnsInIsolationWritesUntilItIsFenced(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		survivor, majority := s.Nodes[2], s.Nodes[:2]
		startMajority := cutPower(majority)
		s.recoverAllGroups(survivor)
		s.partitionNodes(survivor)
		startMajority()
		s.requireFencedAfterHeal(s.waitForPut(failoverTimeout, formatKey(s.cell, "lost"), majority...), majority)
	})
}

// The source of a recovery applies its uncommitted entries, among them the first attempt of a put whose retry has failed.
func TestRecoveryAppliesPutWhoseRetryFailedOnlyInLostInterval(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		result, read := s.recoverFromDeposedLeader(true)
		s.require(checker.ClassifyError(result.Error) == checker.OutcomeConditionFailed, "the retry has returned %v", result)
		s.require(len(read.Rows) == 1 && read.Rows[0].Value == "retried", "the key has %v; expected the first attempt", read.Rows)
		ranges := s.History.Recoveries[0].Ranges
		for _, revision := range []int64{read.Rows[0].Revision, result.Error.Revision} {
			s.require(slices.ContainsFunc(ranges, func(lost checker.LostRange) bool {
				return string(lost.Start) == string(s.cell.Range.Start) && lost.After < revision && revision <= lost.Through
			}), "revision %d is in none of the lost intervals %v", revision, ranges)
		}
	})
}

func TestBlockRollbackLosesWriteOnlyWithoutWitness(t *testing.T) {
	t.Parallel()
	for _, hasWitness := range []bool{false, true} {
		t.Run(fmt.Sprint("hasWitness=", hasWitness), func(t *testing.T) {
			runSeeds(t, scenarioOptions{}, func(s *scenario) {
				s.StopLoad()
				witness, followers := s.getRoles(s.cell.ID)
				victim, key := followers[0], formatKey(s.cell, "key")
				followers[1].Kill()
				olderImages := diskImages{victim: victim.Machine.GetDisk().TakeSnapshot()}
				write := s.waitForPut(failoverTimeout, key, witness)
				s.Scheduler.RunFor(witnessDelay)
				stopNodes(witness, victim)
				if hasWitness {
					witness.Start()
				} else {
					s.permitDivergence()
				}
				startOnWrongDirectories((*environment.Disk).RestoreBlocks, olderImages, victim)
				followers[1].Start()
				s.waitForPut(2*failoverTimeout, formatKey(s.cell, "later"), followers...)
				if hasWitness {
					s.requireValue(write, followers[1])
				} else {
					s.requireAbsent(key, followers...)
				}
			})
		})
	}
}

func TestCutOffNodeHonoursRevokedGrantUntilItReconnects(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		isolated := s.ListRegionNodes(2)
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(isolated...)
		// The revocation does not report success.
		s.revokeWithoutRootReplica(s.Nodes[0], "dns", "")
		for _, member := range s.Nodes {
			s.require(hasGrant(member) == slices.Contains(isolated, member), "whether %s has the grant is %t", member.Identity.Name, hasGrant(member))
		}
		s.Heal()
		s.WaitUntil(failoverTimeout, "no node has the grant", func() bool { return !slices.ContainsFunc(s.Nodes, hasGrant) })
	})
}
