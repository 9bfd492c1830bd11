package tests

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func (p principal) listPinNames() (names string) {
	pins, err := p.ListPins(p.cluster.t.Context())
	requireNoError(p.cluster.t, err)
	for _, pin := range pins {
		names += pin.Name + " "
	}
	return names
}

func TestTenantsUseOnePinNameIndependently(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	alice, bob := c.newPrincipal("alice", c.ListEndpoints(), "a/", "admin"), c.newPrincipal("bob", c.ListEndpoints(), "b/", "admin")
	reader, auditor := c.newPrincipal("reader", c.ListEndpoints(), "a/", "read"), c.newPrincipal("auditor", c.ListEndpoints(), "", "read")
	createPin := func(owner principal, prefix, value string) {
		c.runWrite("put", "a/key", value)
		revision, err := c.client.Put(t.Context(), "b/key", []byte(value))
		requireNoError(t, err)
		pin, err := owner.CreatePin(t.Context(), "close", client.AsOf(revision), 0, client.PinKeys(client.Prefix(prefix)))
		requireNoError(t, err)
		requireEqual(t, "the name of the created pin", pin.Name, "close")
	}
	requireValue := func(caller principal, prefix, expected string) {
		t.Helper()
		row := caller.runCommand("scan", prefix, "--pin", "close").requireExitCode(t, 0).parseObject(t)
		requireEqual(t, "the pinned value in "+prefix, getField[string](t, row, "value"), expected)
	}
	createPin(alice, "a/", "first")
	for _, name := range []string{"close", "~alice//close", "~alice//absent"} {
		bob.runCommand("scan", "b/", "--pin", name).requireMessage(t, 3, "does not exist")
		bob.runCommand("pin", "delete", name).requireMessage(t, 3, "does not exist")
	}
	createPin(bob, "b/", "second")
	c.runWrite("put", "a/key", "third")
	for _, caller := range []principal{alice, reader, auditor} {
		requireValue(caller, "a/", "first")
	}
	requireValue(bob, "b/", "second")
	requireValue(auditor, "b/", "second")
	for _, caller := range []principal{alice, bob, reader} {
		requireEqual(t, "the listed pins", caller.listPinNames(), "close ")
	}
	requireEqual(t, "the pins of the auditor", auditor.listPinNames(), "~alice//close ~bob//close ")
	auditor.runCommand("verify", "--pin", "close").requireMessage(t, 2, "ambiguous")
	auditor.runCommand("verify", "--pin", "~bob//close").requireExitCode(t, 0)

	reader.runCommand("pin", "delete", "close").requireMessage(t, 1, "no admin grant")
	c.runCommand("pin", "delete", "close").requireExitCode(t, 3)
	bob.runCommand("pin", "delete", "close").requireExitCode(t, 0)
	auditor.runCommand("verify", "--pin", "close").requireExitCode(t, 0)
	requireValue(alice, "a/", "first")
	c.runCommand("pin", "delete", "~alice//close").requireExitCode(t, 0)

	for prefix, owner := range map[string]principal{"a/": alice, "b/": bob} {
		owner.runCommand("pin", "schedule", "create", "daily", "--every", "day", "--ttl", "48h", "--prefix", prefix).requireExitCode(t, 0)
	}
	alice.runCommand("pin", "schedule", "delete", "daily").requireExitCode(t, 0)
	requireEqual(t, "the remaining schedule", getField[string](t, bob.runCommand("pin", "schedule", "list").parseObject(t), "name"), "daily")
}

func TestVerifyFindsEveryReadablePin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	reader, auditor := c.newPrincipal("reader", c.ListEndpoints(), "a/", "read"), c.newPrincipal("auditor", c.ListEndpoints(), "", "read")
	_, err := c.client.CreatePin(t.Context(), "close", client.LatestCut(), 0)
	requireNoError(t, err)
	reader.runCommand("verify", "--pin", "close", "--prefix", "a/").requireMessage(t, 1, "no read grant for all keys")
	pin, err := reader.GetPin(t.Context(), "close")
	requireNoError(t, err)
	requireEqual(t, "the keys that the reader learns", pin.Keys, client.Between("a/", "a0"))

	hold, err := c.client.HoldSnapshot(t.Context(), client.Range{}, client.LatestCut())
	requireNoError(t, err)
	defer hold.Release()
	pins, err := c.client.ListPins(t.Context())
	requireNoError(t, err)
	auditor.runCommand("verify", "--pin", pins[1].Name).requireExitCode(t, 0)
	auditor.runCommand("verify", "--pin", "absent").requireMessage(t, 3, "does not exist")
}

func TestRestoreKeepsSchedulesOfTenantsWithOneName(t *testing.T) {
	t.Parallel()
	source, backupDirectory := startCluster(t, devcluster.Config{UsesTLS: true}), filepath.Join(t.TempDir(), "backup")
	for name, prefix := range map[string]string{"alice@example.com": "a/", "bob": "b/"} {
		owner := source.newPrincipal(name, source.ListEndpoints(), prefix, "admin")
		owner.runCommand("pin", "schedule", "create", "daily", "--every", "day", "--ttl", "48h", "--prefix", prefix).requireExitCode(t, 0)
	}
	source.runCommand("backup", backupDirectory).requireExitCode(t, 0)
	target := startRestoreTarget(t, devcluster.Config{UsesTLS: true})
	target.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	for _, name := range []string{"alice@example.com", "bob"} {
		owner := target.newPrincipal(name, target.ListEndpoints())
		owner.runCommand("pin", "schedule", "delete", "daily").requireExitCode(t, 0)
	}
}

// A deletion is repeated after an unknown outcome, and must not reach the namesake of a tenant then.
func TestRepeatedDeletionKeepsPinOfAnotherPrincipal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant, wide := c.newPrincipal("tenant", c.ListEndpoints(), "t/a/", "admin"), c.newPrincipal("wide", c.ListEndpoints(), "t/", "admin")
	revision := fmt.Sprint(c.runWrite("put", "t/a/key", "value"))
	for prefix, owner := range map[string]principal{"t/a/": tenant, "t/b/": wide} {
		owner.runCommand("pin", "create", "close", "--as-of", revision, "--prefix", prefix).requireExitCode(t, 0)
		owner.runCommand("pin", "schedule", "create", "close", "--every", "day", "--ttl", "48h", "--prefix", prefix).requireExitCode(t, 0)
	}
	for _, deletion := range [][]string{{"pin", "delete"}, {"pin", "schedule", "delete"}} {
		wide.runCommand(append(deletion, "close")...).requireMessage(t, 2, "~wide//close")
		wide.runCommand(append(deletion, "~wide//close")...).requireExitCode(t, 0)
		tenant.runCommand(append(deletion, "close")...).requireExitCode(t, 0)
	}
}
