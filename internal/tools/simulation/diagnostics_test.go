package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/latency"
)

func TestRetriedChangeHasOneAuditRecord(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StopLoad()
		request := &cutlinev1.SetRuleRequest{Prefix: []byte(formatKey(s.cell, "a/")), RetentionMs: new(uint64(7_200_000))}
		// The node repeats the change with its request ID, and then the client with a new one.
		for range 2 {
			call := s.setRuleWithLostResponse(s.findRemoteNode(), request)
			s.waitForRuleCall(call)
			s.requireSuccess(call.err)
		}
		restartNodes(s.Nodes...)
		records := s.ListAuditRecords("rule", s.Nodes...)
		s.require(len(records) == 1 && records[0].Settings == "retention=2h0m0s", "the records are %v", records)
	})
}

func TestAuditLogHasRequestedSplitsAndMerges(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "boundary")
		leader, followers := s.getRoles(s.cell.ID)
		members := append(followers, leader)
		// Until the partition ends, the author exists only on the disks of the cell.
		s.partitionNodes(members...)
		s.splitAt(key, members...)
		restartNodes(members...)
		s.Network.Heal()
		s.waitForHealth()
		s.splitAt(key, members...)
		for range 2 {
			s.mergeAt(key, members...)
		}
		var actual []string
		for _, record := range s.ListAuditRecords("cell", s.Nodes...) {
			actual = append(actual, record.Principal, record.Action, string(record.Target))
		}
		expected := fmt.Sprintf("[admin cell.split %s admin cell.merge %[1]s]", key)
		s.require(fmt.Sprint(actual) == expected, "the records are %v; expected %s", actual, expected)
	})
}

func TestAuditLogNamesAuthorAndTimeOfRecoveries(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(rootID)
		survivor := followers[0]
		setGrant(s.Cluster, leader, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(survivor)
		s.requireSuccess(s.createPin("lost", Target{AsOf: s.GetTrueTime()}, leader))
		lost := s.ListAuditRecords("", leader)
		leader.Destroy()
		followers[1].Destroy()
		s.Scheduler.RunFor(10 * time.Second)

		recoveryTime := s.GetTrueTime()
		for _, request := range []*cutlinev1.RecoverRequest{newRootRecovery(), newPrefixRecovery("")} {
			request.AcceptDataLoss = true
			request.StoppedNodes = []string{leader.Identity.Name, followers[1].Identity.Name}
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				finish := func(_ *cutlinev1.RecoverResponse, err error) { done(err) }
				survivor.GetRunning().RecoverAs(directory.AdminPrincipalID, request, recoverTimeout, finish)
			}))
			s.Scheduler.RunFor(10 * time.Second)
		}
		records := s.ListAuditRecords("recovery", survivor)
		s.require(len(records) == 1+len(s.Initial.Cells), "the records of the recoveries are %v", records)
		for _, record := range records {
			isNew := record.Number > lost[len(lost)-1].Number && record.Time > recoveryTime
			s.require(isNew && record.Principal == "admin", "a recovery at %d has the record {%v}", recoveryTime, record)
		}
		s.require(len(s.ListAuditRecords("grant", survivor)) == 1, "the recovery has lost a replicated record")
	})
}

func TestTopLoadAddsUpAllNodes(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(10 * time.Second)
		hotKey := formatKey(s.cell, "hot")
		for index, gateway := range s.Nodes {
			for range 20 {
				s.getKey(formatKey(s.cell, index), gateway)
			}
			// Two of the nodes forward these to the leader, which must not count them again.
			for range 10 {
				s.requireAcknowledged(s.putKey(hotKey, gateway))
			}
		}
		getTopLoad := func() *cutlinev1.GetTopLoadResponse {
			top, err := awaitRequest(s, s.Nodes[0], func(n *node.Node, respond func(*cutlinev1.GetTopLoadResponse, error)) {
				n.GetTopLoad(&cutlinev1.GetTopLoadRequest{Limit: 1}, attemptTimeout/2, respond)
			})
			s.requireSuccess(err)
			return top
		}
		top := getTopLoad()
		s.require(len(top.Keys) == 1 && string(top.Keys[0].Key) == hotKey, "the top load is {%v}", top)
		s.require(math.Abs(top.Keys[0].WritesPerS-3)+math.Abs(top.ReadsPerS-6) < 0.01, "the rates are {%v}", top)

		s.Nodes[1].Kill()
		unreachable := fmt.Sprint(getTopLoad().UnreachableNodes)
		s.require(unreachable == "["+s.Nodes[1].Identity.Name+"]", "the unreachable nodes are %s", unreachable)
	})
}

func TestSingleSlowWriteReachesLogAndHistogram(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		getSlowRequest := func(key string, recorder *Node) (*cutlinev1.SlowRequest, map[string]time.Duration) {
			type response = cutlinev1.ListSlowRequestsResponse
			filter := &cutlinev1.OperationFilter{Prefix: []byte(key), Node: recorder.Identity.Name}
			listed, err := awaitRequest(s, followers[1], func(running *node.Node, respond func(*response, error)) {
				running.ListSlowRequests(&cutlinev1.ListSlowRequestsRequest{Filter: filter}, attemptTimeout, respond)
			})
			s.require(len(listed.GetRequests()) == 1, "the slow requests of %q are {%v}, with error %v", key, listed, err)
			stages := make(map[string]time.Duration)
			for _, stage := range listed.Requests[0].Stages {
				stages[stage.Stage] = time.Duration(stage.DurationUs) * time.Microsecond
			}
			return listed.Requests[0], stages
		}
		countSlowWrites := func() uint64 {
			count, _, countsByBound := followers[0].GetRunning().Gateway.GetStatistics().Writes.GetTotals()
			return count - countsByBound[0.128]
		}

		const stall = 200 * time.Millisecond
		initialCount, key := countSlowWrites(), formatKey(s.cell, "stalled")
		for _, follower := range followers {
			follower.SetDiskStalled(true)
			s.Scheduler.Schedule(stall, func() { follower.SetDiskStalled(false) })
		}
		s.requireAcknowledged(s.putKey(key, followers[0]))
		slow, stages := getSlowRequest(key, followers[0])
		s.require(stages["commit"] > stall*9/10 && slow.ForwardedTo == leader.Identity.Name, "the origin has {%v}", slow)
		slow, _ = getSlowRequest(key, leader)
		s.require(slow.ForwardedFrom == followers[0].Identity.Name && slow.Operation == "put", "the leader has {%v}", slow)
		s.require(countSlowWrites() == initialCount+1, "the histogram has %d new slow writes", countSlowWrites()-initialCount)

		s.waitForHealth()
		leader, followers = s.getRoles(s.cell.ID)
		s.partitionNodes(leader)
		key = formatKey(s.cell, "retried")
		s.requireAcknowledged(s.putKey(key, followers[0]))
		slow, stages = getSlowRequest(key, followers[0])
		s.require(stages["failed_attempts"] > stall/2 && slow.RetryCount > 0, "the retried write has {%v}", slow)
	})
}

func TestStatusAndSlowRequestsFollowRecentP99(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(latency.WindowLength)
		leader, followers := s.getRoles(s.cell.ID)
		for range 200 {
			s.requireAcknowledged(s.putKey(formatKey(s.cell, "normal"), leader))
		}
		s.Scheduler.RunFor(latency.AdvanceInterval)
		const stall = 20 * time.Millisecond
		for _, follower := range followers {
			follower.SetDiskStalled(true)
			s.Scheduler.Schedule(stall, func() { follower.SetDiskStalled(false) })
		}
		key := formatKey(s.cell, "stalled")
		s.requireAcknowledged(s.putKey(key, leader))
		listed, err := awaitRequest(s, leader, func(running *node.Node, respond func(*cutlinev1.ListSlowRequestsResponse, error)) {
			running.ListSlowRequests(&cutlinev1.ListSlowRequestsRequest{Filter: &cutlinev1.OperationFilter{Prefix: []byte(key)}}, attemptTimeout, respond)
		})
		s.require(len(listed.GetRequests()) == 1, "the slow requests are {%v}, with error %v", listed, err)

		status, err := awaitRequest(s, followers[0], func(running *node.Node, respond func(*cutlinev1.Status, error)) {
			running.Gateway.GetStatus(attemptTimeout, respond)
		})
		s.requireSuccess(err)
		for _, member := range status.Nodes {
			hasP99 := member.WriteP99Us > 0 && member.WriteP99Us < uint64(stall.Microseconds())
			s.require(hasP99 == (member.Name == leader.Identity.Name) && member.ReadP99Us == 0, "a node has the status {%v}", member)
		}
	})
}

func TestAuditLogFollowsUpgradeAndDecommission(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 4, FeatureLevel: directory.FeatureLevelExtendedState}}, func(s *scenario) {
		s.StopLoad()
		for _, member := range s.Nodes {
			restartWithLevel(member, directory.SupportedFeatureLevel)
		}
		s.waitForEnabledLevel(s.Nodes, directory.SupportedFeatureLevel)
		s.waitForHealth()

		operator, removed := s.NewClient("operator", s.Nodes[1]), s.Nodes[3]
		// A decommissioned node exits.
		removed.MayFail = true
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.DecommissionNode(removed, done) }))
		s.WaitUntil(2*RecoveryTimeout, "the node is retired", func() bool {
			return s.GetDirectory().GetNode(removed.GetID()).Retired
		})
		var actions []string
		for _, record := range s.ListAuditRecords("", s.Nodes[1]) {
			actions = append(actions, record.Action)
		}
		const expected = "[cluster.upgrade node.decommission node.retire node.revoke_certificates]"
		s.require(fmt.Sprint(actions) == expected, "the actions are %v; expected %s", actions, expected)
	})
}
