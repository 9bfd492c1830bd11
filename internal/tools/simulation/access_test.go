package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// setGrant returns the nodes that have not confirmed the change.
func setGrant(c *Cluster, gateway *Node, level cutlinev1.AccessLevel) (pendingNodes []string) {
	pendingNodes, err := requestGrant(c, gateway, &cutlinev1.Grant{Principal: "dns", Level: level})
	c.requireSuccess(err)
	return pendingNodes
}

func requestGrant(c *Cluster, gateway *Node, grant *cutlinev1.Grant) (pendingNodes []string, err error) {
	request := &cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{grant}}
	err = Await(c, func(done func(error)) {
		gateway.GetRunning().UpdateAccess(directory.AdminPrincipalID, request, 10*time.Second, func(response *cutlinev1.UpdateAccessResponse, err error) {
			pendingNodes = response.GetPendingNodes()
			done(err)
		})
	})
	return pendingNodes, err
}

// requireGrantResult sets grant through gateway, and requires the code expected.
func (s *scenario) requireGrantResult(gateway *Node, grant *cutlinev1.Grant, expected cutlinev1.ErrorCode) {
	_, err := requestGrant(s.Cluster, gateway, grant)
	s.require(cutlinev1.FindError(err).GetCode() == expected, "the change {%v} has the error %v; expected %v", grant, err, expected)
}

// revokeWithoutRootReplica deletes a grant while a root replica is unreachable.
func (s *scenario) revokeWithoutRootReplica(gateway *Node, principal, prefix string) {
	grant := &cutlinev1.Grant{Principal: principal, Prefix: []byte(prefix), Level: cutlinev1.AccessLevel_ACCESS_LEVEL_NONE}
	s.requireGrantResult(gateway, grant, cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
}

// requireUnconfirmedDeletion deletes the grant of setGrant, and requires an unknown outcome that names only unconfirmed.
func requireUnconfirmedDeletion(c *Cluster, gateway, unconfirmed *Node) {
	_, err := requestGrant(c, gateway, &cutlinev1.Grant{Principal: "dns"})
	failure := cutlinev1.FindError(err)
	if failure.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN ||
		!strings.Contains(failure.Message, fmt.Sprintf("[%q]", unconfirmed.Identity.Name)) {
		c.Failf("the deletion has the error %v; expected an unknown outcome because of %s", err, unconfirmed.Identity.Name)
	}
}

func hasGrant(checked *Node) bool {
	principal := checked.GetRunning().GetDirectory().Access.GetPrincipal(directory.GetPrincipalID(0))
	return principal != nil && len(principal.Grants) > 0
}

// startAndWait returns at the event that makes started run, before it can have received a directory.
func startAndWait(c *Cluster, started *Node) {
	started.Start()
	if !c.Scheduler.RunUntil(time.Second, func() bool { return started.GetRunning() != nil }) {
		c.Failf("%s does not run after 1 s", started.Identity.Name)
	}
}

func TestConfirmedRevocationSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1})
	c.StartLoad(100 * time.Millisecond)
	for _, level := range []cutlinev1.AccessLevel{cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE} {
		if pendingNodes := setGrant(c, c.Nodes[1], level); len(pendingNodes) > 0 {
			c.Failf("nodes %v have not confirmed level %v", pendingNodes, level)
		}
		for _, victim := range c.Nodes {
			victim.PowerLoss()
		}
		// Each node starts alone, so it has only its own disk.
		for _, victim := range c.Nodes {
			if startAndWait(c, victim); hasGrant(victim) != (level != cutlinev1.AccessLevel_ACCESS_LEVEL_NONE) {
				c.Failf("%s has lost the change to level %v", victim.Identity.Name, level)
			}
			victim.Kill()
		}
		restartNodes(c.Nodes...)
		c.WaitUntil(RecoveryTimeout, "the cluster has recovered", c.IsHealthy)
	}
	finishUnderLoad(c)
}

func TestNodeThatMissedRevocationCatchesUp(t *testing.T) {
	for _, isRootDown := range []bool{false, true} {
		t.Run(fmt.Sprint("isRootDown=", isRootDown), func(t *testing.T) {
			t.Parallel()
			c := StartCluster(t, Config{Seed: 1, NodesPerRegion: 5})
			c.StartLoad(100 * time.Millisecond)
			rootNodes := c.ListReplicaNodes(directory.RootGroupID)
			victim := excludeNodes(c.ListRegionNodes(1), rootNodes...)[0]
			setGrant(c, c.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
			victim.Kill()
			requireUnconfirmedDeletion(c, c.Nodes[0], victim)
			if isRootDown {
				for _, killed := range rootNodes {
					killed.Kill()
				}
			}
			if startAndWait(c, victim); !hasGrant(victim) {
				c.Failf("%s starts without the revoked grant", victim.Identity.Name)
			}
			isCaughtUp := false
			victim.GetRunning().CatchUpDirectory(func() {
				if isCaughtUp = true; hasGrant(victim) {
					c.Failf("%s has caught up, but has the revoked grant", victim.Identity.Name)
				}
			})
			c.WaitUntil(10*time.Second, "the node has caught up", func() bool { return isCaughtUp })
			c.Heal()
			finishUnderLoad(c)
		})
	}
}

func TestRestoredGrantOfTenantKeepsAnAuthor(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 1}, func(s *scenario) {
		grant := &cutlinev1.Grant{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN, FromPrefixAdmin: true}
		_, err := requestGrant(s.Cluster, s.Nodes[0], grant)
		s.requireSuccess(err)
		authorID := s.Nodes[0].GetRunning().GetDirectory().Access.GetPrincipal(directory.GetPrincipalID(0)).Grants[0].AuthorID
		s.require(authorID != 0, "the grant has no AuthorID")
	})
}

func TestRevocationIsNotAcknowledgedWhileNodeHonorsGrant(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 1, Config: Config{NodesPerRegion: 5}}, func(s *scenario) {
		isolated := excludeNodes(s.Nodes[1:], s.ListReplicaNodes(directory.RootGroupID)...)[0]
		setGrant(s.Cluster, s.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.partitionNodes(isolated)
		// The repetition must not report that the grant is absent.
		for range 2 {
			requireUnconfirmedDeletion(s.Cluster, s.Nodes[0], isolated)
		}
		s.require(hasGrant(isolated), "the isolated node has received the revocation")
		s.Heal()
		s.waitForHealth()
		s.requireGrantResult(s.Nodes[0], &cutlinev1.Grant{Principal: "dns"}, cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
		s.require(!hasGrant(isolated), "the node has the grant after its deletion was confirmed")
	})
}
