package tests

import (
	"errors"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestClientThatKnowsRecoveryTrustsNoLostMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, Plan: provision.Plan{CellCount: 2}})
	survivorName, lostNames := c.listNames()[3], c.listNames()[4:]
	informed := c.newClient("r01")
	putValue := func(writer *client.Client, value string, timeout time.Duration) error {
		_, err := writer.Put(newContext(t, timeout), "r01/key", []byte(value))
		return err
	}
	requireNoError(t, putValue(informed, "first", waitTimeout))
	c.waitUntilReplicated()
	c.killNodes(lostNames...)
	c.recoverGroups("--prefix", "r01/")
	// A sole voter refuses writes.
	_, err := informed.Get(newContext(t, waitTimeout), "r01/key")
	requireNoError(t, err)

	c.killNodes(survivorName)
	requireNoError(t, c.Partition(lostNames...))
	c.restartNodes(lostNames...)
	uninformed := c.newClient(lostNames...)
	waitUntil(t, "the lost majority acknowledges a put", func() error { return putValue(uninformed, "lost", waitTimeout) })
	if err := putValue(informed, "lost", 3*time.Second); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the put through the lost majority has the error %v; expected an unknown outcome", err)
	}

	c.restartNodes(survivorName)
	requireNoError(t, c.Heal())
	waitUntil(t, "the recovered cell acknowledges a put", func() error { return putValue(informed, "kept", waitTimeout) })
	row, err := c.newClient("r00").Get(newContext(t, waitTimeout), "r01/key")
	requireNoError(t, err)
	requireEqual(t, "the value", string(row.Value), "kept")
}
