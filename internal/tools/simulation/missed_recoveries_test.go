package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// recoverUnawareOfEarlierRecovery recovers the cell of region r02, which has a mirror in r01, from that mirror. It runs
// recoverEarlier before, while r01 is down. It returns whether a put of the later recovery exists once all nodes run.
func (s *scenario) recoverUnawareOfEarlierRecovery(recoverEarlier func(nodes []*Node)) (isPutKept bool) {
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	s.Scheduler.RunFor(2 * time.Second)
	unaware := s.ListRegionNodes(1)
	others := excludeNodes(s.Nodes, unaware...)
	startUnaware := cutPower(unaware)
	recoverEarlier(others)
	s.Scheduler.RunFor(4 * failoverTimeout)

	startOthers := cutPower(others)
	startUnaware()
	s.Scheduler.RunFor(failoverTimeout)
	s.RecoverGroups(newRootRecovery(), unaware...)
	s.RecoverGroups(newPrefixRecovery("r02"), unaware...)
	key := formatKey(s.cell, "later")
	s.waitForPut(RecoveryTimeout, key, unaware...)
	startOthers()
	s.Scheduler.RunFor(8 * failoverTimeout)
	for _, gateway := range []*Node{unaware[0], s.ListRegionNodes(2)[0]} {
		result := s.executeUnrecorded(gateway, buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key), failoverTimeout)
		if result.Row == nil {
			s.Logf("the get through %s returned {%v}", gateway.Identity.Name, result)
			return false
		}
	}
	return true
}

// recoverFromOneVoter recovers the cell of region r02 from its node with a root replica, and restarts the others.
func (s *scenario) recoverFromOneVoter(nodes []*Node) {
	region := s.ListRegionNodes(2)
	lostNodes := excludeNodes(region, s.ListReplicaNodes(rootID)...)
	startLostNodes := cutPower(lostNodes)
	s.RecoverGroups(newPrefixRecovery("r02"), excludeNodes(nodes, lostNodes...)...)
	startLostNodes()
}

func TestRecoveryOfCellSupersedesOneThatTheRootHasLost(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.require(s.recoverUnawareOfEarlierRecovery(s.recoverFromOneVoter), "the acknowledged put is lost")
	})
}

// recoverRootTwice recovers the root and the cell of region r02 from that region and runs continueEarlier. It then recovers
// them from r01 and its mirror, which have missed all that. The nodes of r00 have missed both recoveries.
// An interrupted attempt before the first one has reserved skippedEpoch, unless that is 0.
func (s *scenario) recoverRootTwice(
	skippedEpoch directory.Epoch, continueEarlier func(),
) (startOthers func(), others []*Node, later *checker.Operation) {
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	s.Scheduler.RunFor(2 * time.Second)
	unaware, first := s.ListRegionNodes(1), s.ListRegionNodes(2)
	startUnaware := cutPower(unaware)
	cutPower(s.ListRegionNodes(0))
	lostNodes := excludeNodes(first, s.ListReplicaNodes(rootID)...)
	startLostNodes := cutPower(lostNodes)
	excludeNodes(first, lostNodes...)[0].GetGroup(rootID).ReserveEpoch(skippedEpoch, func(bool) {})
	s.RecoverGroups(newRootRecovery(), excludeNodes(first, lostNodes...)...)
	s.RecoverGroups(newPrefixRecovery("r02"), excludeNodes(first, lostNodes...)...)
	startLostNodes()
	s.Scheduler.RunFor(2 * failoverTimeout)
	continueEarlier()
	s.Scheduler.RunFor(4 * failoverTimeout)

	others = excludeNodes(s.Nodes, unaware...)
	for _, other := range others {
		other.MayLoseData = true
	}
	startOthers = cutPower(others)
	s.invariants.hasMissedRecoveries = true
	startUnaware()
	s.Scheduler.RunFor(failoverTimeout)
	s.RecoverGroups(newRootRecovery(), unaware...)
	s.RecoverGroups(newPrefixRecovery("r02"), unaware...)
	return startOthers, others, s.waitForPut(RecoveryTimeout, formatKey(s.cell, "later"), unaware...)
}

// recoverRootAgain restarts region r02 after a recovery of the root from one of its nodes.
func (s *scenario) recoverRootAgain() {
	region := s.ListRegionNodes(2)
	startLostNodes := cutPower(region[1:])
	s.RecoverGroups(newRootRecovery(), region[0])
	startLostNodes()
}

func TestLaterRecoveryOfRootSupersedesOneThatItHasMissed(t *testing.T) {
	for name, continueEarlier := range map[string]func(*scenario){
		"same epoch":   func(*scenario) {},
		"higher epoch": (*scenario).recoverRootAgain,
		"joined node":  func(s *scenario) { s.AddNode(2, "z0") },
	} {
		for _, isReturnIsolated := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isolated %v", name, isReturnIsolated), func(t *testing.T) {
				runSeeds(t, recoveryOptions, func(s *scenario) {
					startOthers, others, later := s.recoverRootTwice(0, func() { continueEarlier(s) })
					if isReturnIsolated {
						s.partitionNodes(others...)
					}
					startOthers()
					s.Scheduler.RunFor(4 * failoverTimeout)
					s.Heal()
					s.Scheduler.RunFor(8 * failoverTimeout)
					for _, gateway := range s.Nodes {
						s.requireValue(later, gateway)
					}
					for _, unaware := range s.ListRegionNodes(1) {
						s.require(unaware.AbandonCount == 0, "%s has abandoned its data", unaware.Identity.Name)
					}
				})
			})
		}
	}
}

// recoverFromSupersededCheckpoints recovers a cell that only the nodes of a superseded root have.
func (s *scenario) recoverFromSupersededCheckpoints() {
	earlier := s.waitForPut(failoverTimeout, "r00/earlier", s.Nodes...)
	startOthers, others, _ := s.recoverRootTwice(0, func() {})
	s.partitionNodes(others...)
	startOthers()
	s.Scheduler.RunFor(4 * failoverTimeout)
	s.Heal()
	s.WaitUntil(RecoveryTimeout, "the nodes of the earlier recovery have joined again", func() bool {
		return !slices.ContainsFunc(others, func(other *Node) bool { return other.AbandonCount == 0 || other.GetRunning() == nil })
	})
	s.Scheduler.RunFor(4 * failoverTimeout)
	request := newPrefixRecovery("r00")
	request.ReplaceSource = true
	s.RecoverGroups(request, s.Nodes...)
	s.waitForPut(RecoveryTimeout, "r00/later", s.Nodes...)
	s.requireValue(earlier, s.Nodes...)
}

func TestCellOfSupersededRootContinuesFromKeptCheckpoints(t *testing.T) {
	runSeeds(t, recoveryOptions, (*scenario).recoverFromSupersededCheckpoints)
}

// recoverCellOfUnawareRegion lets the earlier of two recoveries of the root start a cell of region r01 empty, and runs
// continueEarlier. The later one keeps the voters of that cell. It returns once the nodes of the earlier one have run in
// isolation and joined again, with a put that the voters have acknowledged before that. afterContact precedes its check.
func (s *scenario) recoverCellOfUnawareRegion(continueEarlier, afterContact func()) (later *checker.Operation, others []*Node) {
	startOthers, others, _ := s.recoverRootTwice(0, func() {
		request := newPrefixRecovery("r01!")
		request.AllowEmpty = true
		s.RecoverGroups(request, s.ListRegionNodes(2)...)
		continueEarlier()
	})
	later = s.waitForPut(RecoveryTimeout, "r01!/-later", s.ListRegionNodes(1)...)
	s.partitionNodes(others...)
	startOthers()
	s.Scheduler.RunFor(4 * failoverTimeout)
	s.Heal()
	s.Scheduler.RunFor(8 * failoverTimeout)
	afterContact()
	s.requireValue(later, s.Nodes...)
	return later, others
}

// No command has reported an interval for the cell, because it has kept its majority on the prevailing side.
func TestSupersededNodesKeepTheirWritesUntilOperatorGivesThemUp(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		var earlier *checker.Operation
		holders := s.ListRegionNodes(2)
		s.recoverCellOfUnawareRegion(func() {
			earlier = s.waitForPut(RecoveryTimeout, "r01!/-earlier", holders...)
			for _, holder := range holders {
				holder.KeepsSupersededData = true
			}
		}, func() {
			// They stay stopped when they restart without reaching the later recovery.
			s.partitionNodes(holders...)
			restartNodes(holders...)
			s.Scheduler.RunFor(4 * failoverTimeout)
			for _, holder := range holders {
				s.require(holder.Superseded != nil && holder.GetRunning() == nil && holder.AbandonCount == 0,
					"%s serves or has abandoned its data; its reason is %v", holder.Identity.Name, holder.Superseded)
				s.require(holder.Superseded.DivergedAt < earlier.Revision, "%s reports %v, which omits the put at %d",
					holder.Identity.Name, holder.Superseded, earlier.Revision)
				holder.KeepsSupersededData = false
			}
			s.Heal()
			s.Scheduler.RunFor(8 * failoverTimeout)
		})
		s.requireAbsent(string(earlier.Key), s.Nodes...)
		s.requireUnreportedLosses(func(version committedVersion) bool { return version.key == string(earlier.Key) })
	})
}

// The superseded lineage has run in isolation until its revision has exceeded that of the put of the prevailing one.
func TestSupersededSourceNeedsChoiceAndReportsWritesOfOtherLineage(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		later, others := s.recoverCellOfUnawareRegion(func() {
			// Once the cells of an abandoned disk are all replaced, a recovery from it reports all history as lost.
			// Those of region r00 have no majority on the prevailing side, so they remain.
			restartNodes(s.ListRegionNodes(0)...)
			operator := s.NewClient("operator", s.ListRegionNodes(2)...)
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r01", "r00", done) }))
			s.Scheduler.RunFor(2 * failoverTimeout)
		}, func() {})
		cutPower(s.ListRegionNodes(1))
		s.runRecovery(newRootRecovery(), true, others)
		request := newPrefixRecovery(string(later.Key))
		request.ReplaceSource = true
		s.requireRefusal(request, "that the directory lacks", others...)
		recovered := findRecovery(s.RecoverGroups(request, others...), s.FindCell([]byte(later.Key)).ID)
		s.requireAbsent(string(later.Key), others...)
		s.require(recovered.LostAfter < later.Revision, "the result is {%v}, which omits the put at %d", recovered, later.Revision)
	})
}

// requireRefusal waits until request fails because a cell needs a choice with reason.
func (s *scenario) requireRefusal(request *cutlinev1.RecoverRequest, reason string, gateways ...*Node) {
	s.WaitUntil(RecoveryTimeout, "the recovery is refused", func() bool {
		response, err := s.requestRecovery(request, gateways...)
		s.require(err != nil, "the recovery has returned {%v}; expected a refusal", response)
		return strings.Contains(err.Error(), "needs a choice") && strings.Contains(err.Error(), reason)
	})
}

func TestNodeThatOnlySupersededRootKnowsJoinsAgain(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		var joined *Node
		_, _, later := s.recoverRootTwice(0, func() { joined = s.AddNode(2, "z0") })
		joined.Start()
		s.WaitUntil(RecoveryTimeout, "the node has joined again", func() bool { return joined.AbandonCount > 0 && joined.GetRunning() != nil })
		s.Scheduler.RunFor(failoverTimeout)
		s.requireValue(later, joined)
	})
}

// The two recoveries have no epoch in common, and the earlier one has the higher epoch.
func TestRootThatHasSkippedEpochIsSuperseded(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		startOthers, _, later := s.recoverRootTwice(1, func() {})
		startOthers()
		s.Scheduler.RunFor(8 * failoverTimeout)
		s.requireValue(later, s.Nodes...)
	})
}

func TestCellOnNodesOfSupersededRootContinuesFromKeptCheckpoints(t *testing.T) {
	options := recoveryOptions
	options.Tuning.Balancer = randomBalancerSettings
	runSeeds(t, options, func(s *scenario) {
		var earlier *checker.Operation
		var joined []*Node
		s.recoverRootTwice(0, func() {
			request := newPrefixRecovery("r00")
			request.AllowEmpty = true
			s.RecoverGroups(request, s.ListRegionNodes(2)...)
			joined = []*Node{s.AddNode(2, "z3"), s.AddNode(2, "z4")}
			replaced := s.ListRegionNodes(2)[0]
			s.waitForPut(RecoveryTimeout, "r00/earlier", joined...)
			replaced.PowerLoss()
			s.Scheduler.RunFor(4 * randomBalancerSettings.ReplacementDelay)
			earlier = s.waitForPut(RecoveryTimeout, "r00/earlier", joined...)
		})
		restartNodes(joined...)
		s.WaitUntil(RecoveryTimeout, "the added nodes have joined again", func() bool {
			return !slices.ContainsFunc(joined, func(other *Node) bool { return other.AbandonCount == 0 || other.GetRunning() == nil })
		})
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.RecoverGroups(newPrefixRecovery("r00/earlier"), joined...)
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.requireValue(earlier, joined...)
	})
}

func TestNodesOfSupersededRootReportRevocations(t *testing.T) {
	const write = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE
	runSeeds(t, recoveryOptions, func(s *scenario) {
		revoking, unaware := s.ListRegionNodes(2)[0], s.ListRegionNodes(1)[0]
		listPrefixes := func(checked *Node) (prefixes []string) {
			for _, grant := range checked.GetRunning().GetDirectory().Access.GetPrincipal(directory.GetPrincipalID(0)).Grants {
				prefixes = append(prefixes, string(grant.Prefix))
			}
			return prefixes
		}
		// Some nodes are down, so a change may have an unknown outcome. The directory shows its effect.
		changeGrant := func(gateway *Node, prefix string, level cutlinev1.AccessLevel) {
			_, err := requestGrant(s.Cluster, gateway, &cutlinev1.Grant{Principal: "dns", Prefix: []byte(prefix), Level: level})
			s.require(slices.Contains(listPrefixes(gateway), prefix) == (level == write), "the change of %q has returned %v, and has no effect", prefix, err)
		}
		for _, prefix := range []string{"kept/", "regranted/", "revoked/"} {
			changeGrant(revoking, prefix, write)
		}
		startOthers, _, _ := s.recoverRootTwice(0, func() {
			// The version of the earlier recovery then exceeds that of each grant of the later one.
			for _, prefix := range []string{"lost/a", "lost/b", "lost/c", "lost/d"} {
				changeGrant(revoking, prefix, write)
			}
			changeGrant(revoking, "regranted/", cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
			changeGrant(revoking, "revoked/", cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
		})
		changeGrant(unaware, "added/", write)
		changeGrant(unaware, "regranted/", write)
		startOthers()
		s.Scheduler.RunFor(8 * failoverTimeout)
		s.require(revoking.AbandonCount > 0, "%s has not joined again", revoking.Identity.Name)
		for _, checked := range s.Nodes {
			prefixes, expected := listPrefixes(checked), []string{"added/", "kept/", "regranted/"}
			s.require(slices.Equal(prefixes, expected), "%s has the grants %q; expected %q", checked.Identity.Name, prefixes, expected)
		}
	})
}

// Both recoveries write at the same log indexes and terms. Each replica must end with only the rows of the later one.
func TestReplicasConvergeAfterRepeatedEpochs(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		startOthers, _, _ := s.recoverRootTwice(0, func() {
			for index := range 20 {
				s.waitForPut(RecoveryTimeout, formatKey(s.cell, fmt.Sprint("both/earlier", index)), s.ListRegionNodes(2)...)
			}
		})
		unaware := s.ListRegionNodes(1)
		startOthers()
		var last *checker.Operation
		for index := range 40 {
			last = s.waitForPut(RecoveryTimeout, formatKey(s.cell, fmt.Sprint("both/later", index)), unaware...)
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		s.Scheduler.RunFor(12 * failoverTimeout)
		replicas := s.ListReplicaNodes(s.cell.ID)
		s.require(len(replicas) >= 3, "the cell has %d replicas", len(replicas))
		for _, replica := range replicas {
			var read *checker.SnapshotRead
			keys := keyspace.NewPrefixRange([]byte(formatKey(s.cell, "both/")))
			options := ScanOptions{Target: Target{AsOf: last.Revision}, Keys: keys, Replica: replica.Identity.Name}
			s.NewClient("scenario", replica).Scan(options, func(finished *checker.SnapshotRead) { read = finished })
			s.WaitUntil(RecoveryTimeout, "the scan has ended", func() bool { return read != nil })
			s.require(read.Outcome == checker.OutcomeOK && len(read.Rows) == 40, "%s has %d rows: %s", replica.Identity.Name, len(read.Rows), read.Error)
			for _, row := range read.Rows {
				s.require(strings.Contains(string(row.Key), "later"), "%s has the row %v", replica.Identity.Name, row)
			}
		}
	})
}

// The lost nodes include a majority of the earlier root, a node of each region, and the other zones of the source.
func TestMirroredCellThatReturnsWithRootAwaitsItsMirror(t *testing.T) {
	options := recoveryOptions
	options.CellsPerRegion = 1
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		s.Scheduler.RunFor(time.Second)
		survivors := []*Node{s.Nodes[0], s.findMirror(s.cell.ID)}
		startLostNodes := cutPower(excludeNodes(s.Nodes, survivors...))
		s.runRecovery(newRootRecovery(), true, survivors)
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		s.partitionNodes(survivors...)
		startLostNodes()
		voters, key := s.ListRegionNodes(2), formatKey(s.cell, "key")
		s.requireNoPut(RecoveryTimeout, "waiting for its peers to verify its disk", key, voters...)
		s.Heal()
		s.waitForPut(RecoveryTimeout, key, voters...)
	})
}

// The former voters of a recovered cell return while all other nodes are down, recover the root, and serve again.
func TestRecoveryOfCellThatRootHasMissedFencesNoVoter(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) { s.returnAfterMissedCellRecovery(func() {}) })
}

// The voters have served before the second recovery of their cell, so its interval omits the writes of the first.
func TestRecoveryOfCellThatRootHasMissedIsNotFencedSilently(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.returnAfterMissedCellRecovery(func() {
			voters := s.ListRegionNodes(2)
			s.Scheduler.RunFor(failoverTimeout)
			startLostVoters := cutPower(voters[1:])
			s.RecoverGroups(newRootRecovery(), voters[0])
			s.RecoverGroups(newPrefixRecovery("r02"), voters[0])
			startLostVoters()
		})
	})
}

// returnAfterMissedCellRecovery runs continueLater before the nodes of the missed recovery return.
func (s *scenario) returnAfterMissedCellRecovery(continueLater func()) {
	s.MirrorPrefix("r02", "r01")
	s.StopLoad()
	voters, mirrors := s.ListRegionNodes(2), s.ListRegionNodes(1)
	others := excludeNodes(s.Nodes, voters...)
	startVoters := cutPower(voters)
	s.RecoverGroups(newPrefixRecovery("r02"), others...)
	earlier := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "earlier"), others...)
	s.Scheduler.RunFor(failoverTimeout)
	startOthers := cutPower(others)
	startVoters()
	s.Scheduler.RunFor(failoverTimeout)
	s.RecoverGroups(newRootRecovery(), voters...)
	// The checker would let the recoveries of the cells prevail, because an ancestor of this root has decided them.
	for _, described := range s.Initial.Cells {
		if lineages := s.invariants.lineages[described.ID]; len(lineages) > 1 {
			s.invariants.groups[described.ID].markLost()
			s.invariants.reviveLineage(described.ID, lineages[0])
		}
	}
	later := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "later"), voters...)
	s.requireUnreportedLosses(func(version committedVersion) bool {
		return earlier.Revision <= version.revision && version.revision < later.Revision
	})
	continueLater()
	for _, mirror := range mirrors {
		mirror.MayLoseData, mirror.KeepsSupersededData = true, true
	}
	startOthers()
	s.Scheduler.RunFor(8 * failoverTimeout)
	s.requireValue(later, slices.Concat(voters, s.ListRegionNodes(0))...)
	for _, mirror := range mirrors {
		s.require(mirror.Superseded != nil && mirror.Superseded.DivergedAt < earlier.Revision && mirror.AbandonCount == 0,
			"%s has the reason %v, and has abandoned %d disks", mirror.Identity.Name, mirror.Superseded, mirror.AbandonCount)
		mirror.KeepsSupersededData = false
	}
	s.Scheduler.RunFor(8 * failoverTimeout)
	s.requireValue(later, s.Nodes...)
}

// The former voters have replicas of the recovered cell, so the earlier epoch cannot have served again.
func TestRecoveryOfCellThatRootHasMissedContinuesOnFormerVoters(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		unaware, voters := s.ListRegionNodes(0), s.ListRegionNodes(2)
		others := excludeNodes(s.Nodes, unaware...)
		startUnaware := cutPower(unaware)
		s.recoverFromOneVoter(others)
		s.Scheduler.RunFor(8 * failoverTimeout)
		write := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), voters...)
		startOthers := cutPower(others)
		startUnaware()
		s.Scheduler.RunFor(failoverTimeout)
		s.RecoverGroups(newRootRecovery(), unaware...)
		startOthers()
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.requireValue(write, s.Nodes...)
	})
}
