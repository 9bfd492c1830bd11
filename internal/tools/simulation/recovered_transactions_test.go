package simulation

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/tools/checker"
)

// loseRegionAfter cuts off the mirrors of region index in region 0, runs write, and destroys that region.
func (s *twoPhaseScenario) loseRegionAfter(index int, write func()) {
	lostNodes := s.ListRegionNodes(index)
	s.MirrorPrefix(lostNodes[0].Identity.Region, "r00")
	s.Scheduler.RunFor(2 * time.Second)
	s.blockLinks(lostNodes, s.ListRegionNodes(0))
	write()
	s.Scheduler.RunFor(2 * time.Second)
	for _, victim := range lostNodes {
		victim.Destroy()
	}
	s.Network.Heal()
	s.Scheduler.RunFor(3 * time.Second)
}

// commitTransfer returns the revision of the transaction.
func (s *twoPhaseScenario) commitTransfer() int64 {
	result := s.executeUnrecorded(s.homeNodes[0], buildIncrements(s.homeKey, s.partKey), 10*time.Second)
	s.require(result.Error == nil, "the transaction ended with %v", result.Error)
	return result.Revision
}

func (s *twoPhaseScenario) planRecovery(prefix string) *cutlinev1.RecoverResponse {
	request := newPrefixRecovery(prefix)
	request.AcceptDataLoss = false
	plan, err := s.requestRecovery(request, s.ListRegionNodes(0)...)
	s.requireSuccess(err)
	return plan
}

func TestRecoveryPlanNamesSurvivingPartOfCompletedTxn(t *testing.T) {
	for lostIndex, lostPrefix := range map[int]string{1: "r01", 2: "r02"} {
		t.Run(lostPrefix, func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				s.commitTransfer()
				var revision int64
				s.loseRegionAfter(lostIndex, func() { revision = s.commitTransfer() })
				survivingKey := map[int]string{1: s.homeKey, 2: s.partKey}[lostIndex]
				plan := s.planRecovery(lostPrefix)
				listed := plan.Transactions
				s.require(len(listed) == 1 && string(listed[0].Key) == survivingKey && listed[0].CommittedAt == revision &&
					!plan.HasMoreTransactions, "the plan is %v; expected key %q at revision %d", plan, survivingKey, revision)
			})
		})
	}
}

func TestRestartedSurvivorsNamePartOfCompletedTxn(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		var revision int64
		s.loseRegionAfter(1, func() { revision = s.commitTransfer() })
		// The survivors write checkpoints meanwhile, so they do not replay the transaction.
		for range 2 {
			s.Scheduler.RunFor(2 * time.Minute)
			restartNodes(s.homeNodes...)
			s.Scheduler.RunFor(10 * time.Second)
			plan := s.planRecovery("r01")
			listed := plan.Transactions
			s.require(len(listed) == 1 && string(listed[0].Key) == s.homeKey && listed[0].CommittedAt == revision &&
				!plan.HasMoreTransactions, "the plan is %v; expected key %q at revision %d", plan, s.homeKey, revision)
		}
	})
}

func TestRecoveryKeepsDecisionInUncommittedTail(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		leader, followers := s.getRoles(s.homeCell)
		followers[1].Kill()
		s.commitTransfer()
		survivor := followers[0]
		restartSurvivor := cutPower([]*Node{survivor})
		replaceDisks(leader, followers[1])
		restartSurvivor()
		s.RecoverGroups(newPrefixRecovery("r02"), s.partNodes...)
		s.requireCounters("1", 30*time.Second)
	})
}

func TestKeyInDoubtExpiresNoSnapshotOfOtherKeys(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const otherKey = "r01/~other"
		// The recovery outlasts the default window of the simulation.
		s.setRetention("r01/", time.Minute, nil)
		s.MirrorPrefix("r01", "r00")
		s.startTransfer(false)
		for _, paused := range s.homeNodes {
			paused.Kill()
		}
		write := s.waitForPut(failoverTimeout, otherKey, s.partNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		for _, victim := range s.partNodes {
			victim.Destroy()
		}
		restartNodes(s.homeNodes...)
		survivors := s.ListRegionNodes(0)
		response := s.RecoverGroups(newPrefixRecovery("r01"), survivors...)
		s.require(slices.ContainsFunc(response.Groups, func(group *cutlinev1.GroupRecovery) bool {
			return len(group.KeysInDoubt) > 0 && group.LostAfter < write.Revision && write.Revision <= group.SourceRevision
		}), "the recovery {%v} does not report that the other keys keep revision %d", response, write.Revision)
		s.waitForPut(30*time.Second, otherKey+"2", survivors...)
		s.requireRowAt(survivors[0], Target{AsOf: write.Revision}, write)
	})
}

func TestMinRevisionInLostIntervalIsExpired(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const key = "r01/policy"
		var write *checker.Operation
		s.loseRegionAfter(1, func() { write = s.waitForPut(failoverTimeout, key, s.partNodes...) })
		s.RecoverGroups(newPrefixRecovery("r01"), s.ListRegionNodes(0)...)
		later := s.waitForPut(30*time.Second, key+"2", s.Nodes[0])
		// The nodes of region 0 read a local replica, and the others make a linearizable read.
		for _, gateway := range slices.Concat(s.ListRegionNodes(0), s.homeNodes) {
			list := &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(key), End: []byte(key + "0"), MinRevision: write.Revision,
			}
			own := s.executeUnrecorded(gateway, newBoundedGet(key, time.Second, write.Revision), 5*time.Second)
			s.require(own.Error == nil, "a read with the own revision of a Go client of 0.4 ended with %v", own.Error)
			raised := newBoundedGet(key, 0, later.Revision)
			raised.AfterRevision = write.Revision
			for _, read := range []*cutlinev1.Operation{newBoundedGet(key, 0, write.Revision), list, raised} {
				result := s.executeUnrecorded(gateway, read, 5*time.Second)
				s.require(result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
					"{%v} through %s returned %v", read, gateway.Identity.Name, result)
			}
		}
	})
}

func TestFencedReplicaKeepsPreparedParts(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.MirrorPrefix("r01", "r00")
		s.blockLinks(s.partNodes, s.ListRegionNodes(0))
		s.commitTransfer()
		restartPartNodes := cutPower(s.partNodes)
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r01"), s.ListRegionNodes(0)...)
		restartPartNodes()
		s.waitForHealth()
		files := listFiles(s.partNodes[0], fmt.Sprintf("/%s/%d-", multiraft.FencedDirectoryName, s.partCell))
		s.require(len(files) > 0, "no replica is fenced")
		fenced, err := replica.OpenFencedHistory(s.partNodes[0].GetProcess().GetFileSystem(), path.Dir(files[0].Path))
		s.requireSuccess(err)
		defer fenced.Close()
		intents := fenced.ListIntents()
		s.require(len(intents) == 1 && string(intents[0].Key) == s.partKey, "the fenced replica has the intents %v", intents)
	})
}

func TestSoleVotersServeKeysOfInterruptedTxn(t *testing.T) {
	for _, prefixes := range [][]string{{"r01"}, {"r02"}, {"r01", "r02"}} {
		for expected, isDecided := range map[string]bool{"": false, "1": true} {
			t.Run(fmt.Sprint(prefixes, "decided=", isDecided), func(t *testing.T) {
				runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
					// The node that is first in the slice survives.
					regionNodes := map[string][]*Node{"r01": s.partNodes, "r02": s.homeNodes}
					s.startTransfer(isDecided)
					s.coordinator.Kill()
					s.blockLinks(s.homeNodes, s.partNodes)
					s.Scheduler.RunFor(100 * time.Millisecond)
					var lostNodes []*Node
					for _, prefix := range prefixes {
						lostNodes = append(lostNodes, regionNodes[prefix][1:]...)
					}
					startLostNodes := cutPower(lostNodes)
					s.Network.Heal()
					s.RecoverGroups(newPrefixRecovery(""), s.partNodes[0])
					s.requireCounters(expected, 4*failoverTimeout)
					startLostNodes()
					restartNodes(s.coordinator)
					s.waitForHealth()
					s.waitForCleanup()
					s.requireCounters(expected, failoverTimeout)
				})
			})
		}
	}
}

// The second recovery continues from a mirror that has the intent, and lacks its resolution by the sole voter.
func TestHomeKeepsDecisionThatOnlySoleVoterHasResolved(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.MirrorPrefix("r01", "r00")
		s.startTransfer(true)
		s.coordinator.Kill()
		s.blockLinks(s.homeNodes, s.partNodes)
		s.Scheduler.RunFor(500 * time.Millisecond)
		for _, victim := range s.partNodes[1:] {
			victim.Destroy()
		}
		restartNodes(s.coordinator)
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r01"), s.homeNodes...)
		s.requireCounters("1", 4*failoverTimeout)
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.require(slices.ContainsFunc(s.homeNodes, hasCommitState), "the home has removed its decision")
		s.partNodes[0].Destroy()
		request := newPrefixRecovery("r01")
		request.ReplaceSource = true
		s.RecoverGroups(request, s.homeNodes...)
		result := s.executeUnrecorded(s.coordinator, buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.partKey), RecoveryTimeout/4)
		s.require(string(result.Row.GetValue()) == "1", "the get of the part ended with {%v}", result)
	})
}
