package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

func (s *scenario) confirmNodeStopped(stopped *Node) error {
	_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.ConfirmNodeStoppedResponse, error)) {
		request := &cutlinev1.ConfirmNodeStoppedRequest{Name: stopped.Identity.Name}
		running.ConfirmNodeStopped(directory.AdminPrincipalID, request, attemptTimeout, respond)
	})
	return err
}

func (s *scenario) isRetired(id directory.NodeID) bool {
	return s.Nodes[0].GetRunning().GetDirectory().GetNode(id).Retired
}

func TestRevocationWaitsForNodeThatWasDecommissionedInIsolation(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 1, Config: Config{NodesPerRegion: 5}}, func(s *scenario) {
		isolated := excludeNodes(s.Nodes[1:], s.ListReplicaNodes(directory.RootGroupID)...)[0]
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(isolated)
		s.Scheduler.RunFor(failoverTimeout)
		err := s.confirmNodeStopped(isolated)
		s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "a member is confirmed with %v", err)
		s.requireSuccess(s.startDecommission(isolated))
		s.WaitUntil(RecoveryTimeout, "the node has left", func() bool { return s.isRetired(isolated.GetID()) })
		// The repetition must not report that the grant is absent.
		for range 2 {
			requireUnconfirmedDeletion(s.Cluster, s.Nodes[0], isolated)
		}
		s.require(hasGrant(isolated), "the isolated node has lost the grant")

		isolated.Kill()
		for range 2 {
			s.requireSuccess(s.confirmNodeStopped(isolated))
		}
		s.requireGrantResult(s.Nodes[0], &cutlinev1.Grant{Principal: "dns"}, cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
		records := s.ListAuditRecords(cutlinev1.AuditNodeConfirmStop, s.Nodes[0])
		s.require(len(records) == 1 && records[0].Principal == "admin", "the confirmation has the records %v", records)
	})
}

func TestNodeThatMissesItsRetirementHonorsNoGrant(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 3, Config: Config{NodesPerRegion: 5}}, func(s *scenario) {
		leaving := excludeNodes(s.Nodes[1:], s.ListReplicaNodes(directory.RootGroupID)...)[0]
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.require(leaving.GetRunning().GetEnforcedDirectory() != nil, "a member refuses its clients")
		s.requireSuccess(s.startDecommission(leaving))
		isRetired := func() bool { return s.GetDirectory().GetNode(leaving.GetID()).Retired }
		s.require(s.Scheduler.RunUntil(RecoveryTimeout, isRetired), "the node has not left")
		s.partitionNodes(leaving)
		s.Scheduler.RunFor(2 * time.Second)
		// The node has confirmed its drain, so this needs no operator.
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
		running := leaving.GetRunning()
		s.require(running != nil, "the node has learned of its retirement")
		s.require(running.GetEnforcedDirectory() == nil, "the retired node honors its grants")
	})
}
