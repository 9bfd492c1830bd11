package tests

import (
	"errors"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// `rule set --wait` and `node decommission` would take the status of a node that lacks their change for its end.
func TestStatusIncludesOwnPlacementChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true})
	ruleClient, nodeClient := c.newClient(), c.newClient()
	informedNames, outdatedNames := c.listNames()[:replicaCount], c.listNames()[replicaCount:]
	c.waitUntilReplicated()
	c.killNodes(outdatedNames...)
	waitUntil(t, "both changes have succeeded", func() error {
		_, err := ruleClient.SetRule(t.Context(), "", client.RuleSettings{Mirrors: &[]string{"r00"}})
		return errors.Join(err, nodeClient.CancelDecommission(t.Context(), informedNames[0]))
	})
	c.killNodes(informedNames...)
	c.restartNodes(outdatedNames...)
	waitForStatus := func(store *client.Client) {
		waitUntil(t, "a node returns a status", func() error {
			_, err := store.GetStatus(t.Context())
			return err
		})
	}
	waitForStatus(c.client)
	for _, store := range []*client.Client{ruleClient, nodeClient} {
		if status, err := store.GetStatus(newContext(t, 4*time.Second)); err == nil {
			t.Errorf("node %s has returned a status without the change of the client", status.Observer)
		}
	}
	c.restartNodes(informedNames...)
	waitForStatus(ruleClient)
	waitForStatus(nodeClient)
}
