package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/aggregator"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/checker"
)

// pushOptions give one region a tree of two levels.
var pushOptions = scenarioOptions{seedCount: 2, meanDelay: 200 * time.Millisecond, Config: Config{
	RegionCount: 1, NodesPerRegion: 15, CellsPerRegion: 5, Tuning: node.Tuning{Reports: aggregator.Tuning{FanIn: 5}},
}}

func selectCutNumber(number uint64) *cutlinev1.GetCutRequest {
	return &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}
}

// cutFollower waits for each cut in turn, until its node or a request fails.
type cutFollower struct {
	number    uint64
	isStopped bool
}

func (s *scenario) followCuts(gateway *Node) *cutFollower {
	follower := &cutFollower{number: s.getLatestCut(gateway).Number}
	var requestNext func()
	requestNext = func() {
		Request(gateway, 2*failoverTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
			running.Root.GetCut(selectCutNumber(follower.number+1), failoverTimeout, respond)
		}, func(next *cutlinev1.Cut, err error) {
			if err == nil && !follower.isStopped {
				follower.number = next.Number
				requestNext()
			}
		})
	}
	requestNext()
	return follower
}

func TestFollowersOfCutsShareTheCallsOfTheirRegion(t *testing.T) {
	runScenario(t, pushOptions, func(s *scenario) {
		var followers []*cutFollower
		for _, gateway := range slices.Repeat(s.Nodes, 3) {
			followers = append(followers, s.followCuts(gateway))
		}
		s.Scheduler.RunFor(6 * time.Second)
		initialCallCount, initialNumber := s.countRootCalls(), followers[0].number
		s.measureCutLag(s.Initial.Cells[0], time.Second, s.Nodes[7], s.Nodes[14])
		callCount, cutCount := s.countRootCalls()-initialCallCount, int(followers[0].number-initialNumber)
		// Three nodes follow their own replica, and one feeds the tree.
		s.require(cutCount > 10 && callCount < 6*cutCount, "%d cuts have needed %d root calls", cutCount, callCount)
		for _, follower := range followers {
			follower.isStopped = true
		}
	})
}

func TestCutsAndGrantsBypassASourceWithoutTheRoot(t *testing.T) {
	runScenario(t, pushOptions, func(s *scenario) {
		reader := s.Nodes[slices.IndexFunc(s.Nodes, func(member *Node) bool { return member.GetID() == 15 })]
		sources, _ := aggregator.ListSources(reader.GetRunning().GetDirectory(), reader.GetID(), 5)
		s.require(len(sources) >= 4, "node %d has the sources %v", reader.GetID(), sources)
		follower := s.followCuts(reader)
		for index, id := range sources[:2] {
			source := s.Nodes[slices.IndexFunc(s.Nodes, func(member *Node) bool { return member.GetID() == id })]
			if index == 0 {
				source.Kill()
			} else {
				s.blockLinks([]*Node{source}, excludeNodes(s.Nodes, source, reader))
			}
			replica := s.ListReplicaNodes(rootID)[0]
			s.Scheduler.RunFor(time.Second)
			number := s.getLatestCut(replica).Number
			s.WaitUntil(2*time.Second, "the reader has the cut", func() bool { return follower.number >= number })
		}
		follower.isStopped = true
		replica := s.ListReplicaNodes(rootID)[0]
		s.updateGrant(replica, "carol", "revoked", cutlinev1.AccessLevel_ACCESS_LEVEL_READ)
		s.WaitUntil(5*time.Second, "the reader has the grant", func() bool { return listGrants(reader) != "" })
		// Both sources are unreachable, so the revocation returns only at its timeout.
		request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{{Principal: "carol", Prefix: []byte("revoked")}}}
		var failure *cutlinev1.Error
		replica.GetRunning().UpdateAccess(directory.AdminPrincipalID, request, attemptTimeout, func(_ *cutlinev1.UpdateAccessResponse, err error) {
			failure = cutlinev1.FindError(err)
		})
		s.WaitUntil(3*time.Second, "the reader has the revocation", func() bool { return listGrants(reader) == "" })
		s.WaitUntil(attemptTimeout, "the revocation has failed", func() bool { return failure != nil })
		s.require(failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the revocation has the error %v; expected OUTCOME_UNKNOWN", failure)
	})
}

func TestSharedConfirmationOmitsNoPublishedCut(t *testing.T) {
	options := pushOptions
	options.RegionCount = 3
	options.NodesPerRegion = 4
	options.meanDelay = 20 * time.Millisecond
	runScenario(t, options, func(s *scenario) {
		s.Scheduler.RunFor(2 * time.Second)
		published := s.followCuts(s.FindLeader(rootID))
		answerCount := 0
		for range 1000 {
			minNumber := published.number
			Request(chooseElement(s.random, s.Nodes), attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
				running.Root.GetCut(&cutlinev1.GetCutRequest{RequireCurrent: true}, attemptTimeout, respond)
			}, func(latest *cutlinev1.Cut, err error) {
				s.requireSuccess(err)
				s.require(latest.Number >= minNumber, "the confirmed cut is %d, after cut %d", latest.Number, minNumber)
				answerCount++
			})
			s.Scheduler.RunFor(time.Millisecond)
		}
		s.WaitUntil(attemptTimeout, "all requests are answered", func() bool { return answerCount == 1000 })
		published.isStopped = true
	})
}

func TestGetsAtACutSeeReplacedAndDeletedKeys(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2, meanDelay: time.Second}, func(s *scenario) {
		cell := s.Initial.Cells[0]
		client := s.NewClient("snapshot-reader", s.ListReplicaNodes(cell.ID)...)
		keys := []string{formatKey(cell, "kept"), formatKey(cell, "replaced"), formatKey(cell, "deleted")}
		var last *checker.Operation
		for _, key := range keys {
			last = s.requireAcknowledged(s.putKey(key, s.Nodes[0]))
		}
		target := Target{Cut: s.waitForContainingCut(last, s.Nodes[0]).Number}
		keys = append(keys, formatKey(cell, "created"), formatKey(cell, "absent"))
		s.requireAcknowledged(s.putKey(keys[1], s.Nodes[0]))
		s.requireAcknowledged(s.deleteKey(keys[2], s.Nodes[0]))
		s.requireAcknowledged(s.putKey(keys[3], s.Nodes[0]))
		// The checker compares the rows.
		for _, key := range slices.Repeat(keys, 4) {
			read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { client.GetAtSnapshot(target, []byte(key), done) })
			s.require(read.Outcome == checker.OutcomeOK, "the get of %q failed: %s", key, read.Error)
		}
	})
}

// Root.ChangeAccess omits the confirmation, which would make each node fetch the revocation from the root.
func TestUnconfirmedRevocationPassesFailedSourcesWithinASecond(t *testing.T) {
	runScenario(t, pushOptions, func(s *scenario) {
		s.Scheduler.RunFor(6 * time.Second)
		replicas := s.ListReplicaNodes(rootID)
		others := excludeNodes(s.Nodes, replicas...)
		top := others[slices.IndexFunc(others, func(member *Node) bool {
			sources, _ := aggregator.ListSources(member.GetRunning().GetDirectory(), member.GetID(), 5)
			return len(sources) == 0
		})]
		readers := excludeNodes(others, top)
		for round := range 8 {
			s.updateGrant(replicas[0], "carol", "revoked", cutlinev1.AccessLevel_ACCESS_LEVEL_READ)
			s.Scheduler.RunFor(time.Duration(round) * 130 * time.Millisecond)
			// The source either still answers its children, or is silent.
			s.blockLinks([]*Node{top}, [][]*Node{replicas, excludeNodes(s.Nodes, top)}[round%2])
			revocation := &cutlinev1.Grant{Principal: "carol", Prefix: []byte("revoked")}
			change := state.AccessChange{
				AuthorID: directory.AdminPrincipalID,
				Request:  &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{revocation}},
			}
			_, err := awaitRequest(s, replicas[0], func(running *node.Node, respond func(uint64, error)) {
				running.Root.ChangeAccess(change, attemptTimeout, respond)
			})
			s.requireSuccess(err)
			s.stepUntil(1100*time.Millisecond, "each node with a link to the root has the revocation", func() bool {
				return !slices.ContainsFunc(readers, func(reader *Node) bool { return listGrants(reader) != "" })
			})
			s.Heal()
			s.Scheduler.RunFor(7 * time.Second)
		}
	})
}

func TestSlowSourceDoesNotDelayTheCutsOfItsChildren(t *testing.T) {
	runScenario(t, pushOptions, func(s *scenario) {
		s.Scheduler.RunFor(6 * time.Second)
		findNode := func(id directory.NodeID) *Node {
			return s.Nodes[slices.IndexFunc(s.Nodes, func(member *Node) bool { return member.GetID() == id })]
		}
		reader := findNode(15)
		follower := s.followCuts(reader)
		for slow := reader; ; {
			sources, _ := aggregator.ListSources(reader.GetRunning().GetDirectory(), slow.GetID(), 5)
			if len(sources) == 0 {
				break
			}
			slow = findNode(sources[0])
			s.Scheduler.RunFor(2 * time.Second)
			// Each answer still arrives before the timeout of its call.
			slow.GetProcess().SetExecutorDelay("tree", 100*time.Millisecond)
			lag := s.measureCutLag(s.Initial.Cells[0], time.Second, reader, reader)
			s.require(lag < 150*time.Millisecond, "the cut lag beside the slow node %d is %v", slow.GetID(), lag)
			slow.GetProcess().SetExecutorDelay("tree", 0)
		}
		follower.isStopped = true
	})
}

func TestRootLeavesSlowNodes(t *testing.T) {
	options := scenarioOptions{seedCount: 1, meanDelay: 200 * time.Millisecond}
	options.Config = Config{RegionCount: 3, NodesPerRegion: 6, CellsPerRegion: 2}
	runScenario(t, options, func(s *scenario) {
		s.Scheduler.RunFor(2 * time.Second)
		leader, followers := s.getRoles(rootID)
		for _, slow := range []*Node{leader, followers[len(followers)-1]} {
			stopPeriodically(slow, 60*time.Millisecond, 90*time.Millisecond)
			s.WaitUntil(30*time.Second, "the root has left the slow node", func() bool {
				membership := slow.GetRunning().GetDirectory().Root
				return !membership.HasNode(slow.GetID())
			})
		}
	})
}
