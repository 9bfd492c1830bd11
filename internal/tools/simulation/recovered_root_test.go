package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// lostRootOptions gives the region r00 a majority of the root.
var lostRootOptions = scenarioOptions{
	Config: Config{RegionCount: 2, Retention: 2 * time.Minute, HasRecoveries: true}, meanDelay: 300 * time.Millisecond,
}

func (s *scenario) updateGrant(gateway *Node, principal, prefix string, level cutlinev1.AccessLevel) {
	grant := &cutlinev1.Grant{Principal: principal, Prefix: []byte(prefix), Level: level}
	request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{grant}}
	_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.UpdateAccessResponse, error)) {
		running.UpdateAccess(directory.AdminPrincipalID, request, attemptTimeout, respond)
	})
	s.requireSuccess(err)
}

// listGrants returns "PRINCIPAL:PREFIX " for each grant that holder enforces.
func listGrants(holder *Node) (text string) {
	for _, principal := range holder.GetRunning().GetDirectory().Access.Principals {
		for _, grant := range principal.Grants {
			text += principal.Name + ":" + string(grant.Prefix) + " "
		}
	}
	return text
}

func TestRecoveredRootReusesNoPrincipalIDAndRegainsRevocations(t *testing.T) {
	const write = cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE
	runScenario(t, lostRootOptions, func(s *scenario) {
		lostNodes, survivors := s.ListRegionNodes(0), s.ListRegionNodes(1)
		getRules := func(holder *Node) *directory.Access { return &holder.GetRunning().GetDirectory().Access }
		for _, prefix := range []string{"kept", "regranted", "revoked"} {
			s.updateGrant(lostNodes[0], "carol", prefix, write)
		}
		s.partitionNodes(lostNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		s.revokeWithoutRootReplica(lostNodes[0], "carol", "regranted")
		s.revokeWithoutRootReplica(lostNodes[0], "carol", "revoked")
		s.updateGrant(lostNodes[0], "alice", "alice", write)
		lostID, lostVersion := directory.GetPrincipalID(1), getRules(lostNodes[0]).Version
		cutPower(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.Scheduler.RunFor(2 * time.Second)
		_, isKnown := getRules(survivors[0]).GetName(lostID)
		s.require(isKnown, "feeds wait for the name of the lost principal ID %d", lostID)

		s.updateGrant(survivors[0], "bob", "bob", write)
		s.updateGrant(survivors[0], "carol", "regranted", write)
		name, _ := getRules(survivors[0]).GetName(lostID)
		s.require(name != "bob", "principal ID %d is used again", lostID)
		s.require(getRules(survivors[0]).Version > lostVersion, "access version %d can be used again", lostVersion)

		s.Heal()
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)
		for _, holder := range s.Nodes {
			name, _ := getRules(holder).GetName(lostID)
			s.require(name == "alice", "principal ID %d has the name %q", lostID, name)
			s.require(listGrants(holder) == "carol:kept carol:regranted bob:bob ", "the grants are %s", listGrants(holder))
		}
	})
}

func TestRecoveredRootReusesNoNodeIDAndRegainsNodes(t *testing.T) {
	runScenario(t, lostRootOptions, func(s *scenario) {
		joinNode := func(regionIndex int) *directory.Node {
			added := s.AddNode(regionIndex, s.Nodes[0].Identity.Zone)
			s.WaitUntil(RecoveryTimeout, "the node has joined", func() bool { return added.GetRunning() != nil })
			s.Scheduler.RunFor(3 * time.Second)
			return added.GetRunning().GetDirectory().FindNodeByName(added.Identity.Name)
		}
		startSurvivors := cutPower(s.ListRegionNodes(1))
		lost := joinNode(0)
		cutPower(s.ListRegionNodes(0))
		startSurvivors()
		s.Scheduler.RunFor(3 * time.Second)
		s.RecoverGroups(newRootRecovery(), s.ListRegionNodes(1)...)
		s.require(joinNode(1).ID != lost.ID, "node ID %d is used again", lost.ID)
		s.Heal()
		s.waitForHealth()
		returned := s.GetDirectory().FindNodeByName(lost.Name)
		s.require(returned != nil && returned.ID == lost.ID && returned.DiskID == lost.DiskID,
			"node %+v has returned as %+v", lost, returned)
	})
}

func TestRootRecoveryDuringUpgradeReusesNoNodeID(t *testing.T) {
	options := lostRootOptions
	options.FeatureLevel = directory.FeatureLevelBoundedTxn
	runScenario(t, options, func(s *scenario) {
		survivors := s.ListRegionNodes(1)
		cutPower(s.ListRegionNodes(0))
		for _, survivor := range survivors {
			restartWithLevel(survivor, directory.SupportedFeatureLevel)
		}
		s.Scheduler.RunFor(5 * time.Second)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.waitForEnabledLevel(survivors, directory.SupportedFeatureLevel)
		idEpoch := survivors[0].GetRunning().GetDirectory().GetIDEpoch()
		s.require(idEpoch == 1, "new IDs have the epoch %d; expected 1", idEpoch)
		for _, lost := range s.ListRegionNodes(0) {
			lost.Identity.FeatureLevel = uint32(directory.SupportedFeatureLevel)
		}
		s.Heal()
		s.waitForHealth()
	})
}
