package tests

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func (c *testCluster) waitUntilAbsent(key string) {
	c.t.Helper()
	waitUntil(c.t, "key "+key+" is deleted", func() error {
		if _, err := c.client.Get(c.t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("the get has the error %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}

func (c *testCluster) grantLease(ttl string) string {
	c.t.Helper()
	return getField[string](c.t, c.runCommand("lease", "grant", "--ttl", ttl).parseObject(c.t), "lease")
}

func TestLeaseCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	for _, line := range []string{
		"put k v --ttl 0", "put k v --ttl -1s", "put k v --ttl 100000h", "put k v --lease x", "put k v --lease 0",
		"put k v --ttl 1s --lease 1", "lease grant", "lease grant --ttl 10ms", "put " + cutlinev1.LeaseKeyPrefix + "0000000000000001 v",
		"delete --prefix=", "delete k --prefix k", "delete --prefix k --all-keys",
	} {
		c.runCommand(strings.Fields(line)...).requireExitCode(t, 2)
	}

	lease := c.grantLease("1h")
	for _, key := range []string{"r00/a", "r01/a", "r01/detached"} {
		c.runWrite("put", key, "v", "--lease", lease, "--if-absent")
	}
	c.runCommand("put", "r00/a", "v", "--lease", lease, "--if-absent").requireExitCode(t, 4)
	revision := fmt.Sprint(c.runWrite("put", "r01/detached", "v"))
	c.runCommand("lease", "keep-alive", lease, "--once").requireExitCode(t, 0)
	requireEqual(t, "the lease", getField[string](t, c.runCommand("get", "r01/a").parseObject(t), "lease"), lease)
	requireEqual(t, "the lease", getField[string](t, c.runCommand("lease", "list").parseObject(t), "lease"), lease)
	shown := c.runCommand("lease", "show", lease, "--keys").parseObject(t)
	requireEqual(t, "the key count", len(getObjects(t, shown, "keys")), 2)
	// No read shows the record of the lease.
	requireEqual(t, "the listed rows", len(c.runCommand("list", "").parseLines(t)), 3)
	scanned := c.runCommand("scan", "", "--as-of", revision).parseLines(t)
	requireEqual(t, "the scanned rows", len(scanned), 3)
	requireEqual(t, "the lease of a scanned row", getField[string](t, scanned[1], "lease"), lease)

	c.runCommand("lease", "revoke", lease).requireExitCode(t, 0)
	requireEqual(
		t,
		"the remaining key",
		getField[string](t, c.runCommand("list", "").parseObject(t), "key"),
		"r01/detached",
	)
	for _, line := range []string{"lease show", "lease keep-alive", "lease revoke", "put k v --lease"} {
		c.runCommand(append(strings.Fields(line), lease)...).requireExitCode(t, 3)
	}

	c.runWrite("put", "temporary", "v", "--ttl", "500ms")
	c.waitUntilAbsent("temporary")
	versions := c.runCommand("history", "temporary").parseLines(t)
	requireEqual(t, "the version count", len(versions), 2)
	requireEqual(t, "the expired flag", getField[bool](t, versions[1], "expired"), true)
	if deadline := getInteger(t, versions[0], "expires_at"); getInteger(t, versions[1], "revision") < deadline {
		t.Fatalf("the key was deleted before its deadline: %v", versions)
	}
}

func TestDeletePrefixCrossesCells(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	const keyCount = 2000
	var batch []byte
	for index := range keyCount {
		batch = cutlinev1.AppendBatchRow(batch, fmt.Appendf(nil, "tenant/7/%04d", index), nil, 0)
	}
	_, err := c.client.WriteRowBatch(t.Context(), batch)
	requireNoError(t, err)
	lease := c.grantLease("1h")
	c.runWrite("put", "tenant/70", "kept", "--lease", lease)
	c.runCommand("cell", "split", "tenant/7/1000").requireExitCode(t, 0)
	for _, expectedCount := range []int64{keyCount, 0} {
		result := c.runCommand("delete", "--prefix", "tenant/7/").parseObject(t)
		requireEqual(t, "deleted_count", getInteger(t, result, "deleted_count"), expectedCount)
	}
	result := c.runCommand("delete", "--prefix", "", "--all-keys").parseObject(t)
	requireEqual(t, "deleted_count", getInteger(t, result, "deleted_count"), 1)
	c.runCommand("lease", "show", lease).requireExitCode(t, 0)
}

func TestLeasesApplyGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	owner := c.newPrincipal("owner", c.ListEndpoints(), "a/", "write", "b/", "write")
	other := c.newPrincipal("other", c.ListEndpoints(), "a/", "write")
	reader := c.newPrincipal("reader", c.ListEndpoints(), "a/", "read")
	lease := getField[string](t, owner.runCommand("lease", "grant", "--ttl", "1h").parseObject(t), "lease")
	owner.runCommand("put", "a/1", "v", "--lease", lease).requireExitCode(t, 0)
	requireDenials := func(caller principal, lines ...string) {
		t.Helper()
		for _, line := range lines {
			result := caller.runCommand(strings.Fields(strings.ReplaceAll(line, "ID", lease))...).requireExitCode(t, 1)
			if !strings.Contains(result.stderr, "permission denied") {
				t.Fatalf("expected a denial: %v", result)
			}
		}
	}
	requireDenials(reader, "lease grant --ttl 1h", "put a/2 v --ttl 1h", "delete --prefix a/")
	requireDenials(other, "lease keep-alive ID", "lease revoke ID", "lease show ID", "put a/2 v --lease ID")
	requireDenials(owner, "put c/1 v --lease ID", "delete --prefix a")
	requireEqual(t, "the leases of another principal", len(other.runCommand("lease", "list").parseLines(t)), 0)

	c.changeAccess("grant", "delete", "owner", "a/")
	requireDenials(owner, "lease revoke ID", "lease show ID --keys")
	c.runCommand("lease", "revoke", lease).requireExitCode(t, 0)
	versions := c.runCommand("history", "a/1").parseLines(t)
	requireEqual(t, "the principal of the deletion", getField[string](t, versions[1], "principal"), "admin")
}

func TestLockFencesFormerHolder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	ctx := t.Context()
	first, err := c.client.AcquireLock(ctx, "r00/lock", []byte("first"), time.Hour)
	requireNoError(t, err)
	_, err = c.client.TryAcquireLock(ctx, "r00/lock", nil, time.Hour)
	requireErrorClass(t, "a second acquisition", err, client.ErrConditionFailed)
	acquired := make(chan *client.Lock, 1)
	go func() {
		second, err := c.client.AcquireLock(ctx, "r00/lock", []byte("second"), time.Hour)
		if err != nil && ctx.Err() == nil {
			t.Error(err)
		}
		acquired <- second
	}()
	writeAll := func(token client.FencingToken) []error {
		fence := client.WithFence(token)
		_, putErr := c.client.Put(ctx, "r01/count", []byte("1"), fence)
		_, _, incrementErr := c.client.Increment(ctx, "r01/count", 1, fence)
		_, txnErr := c.client.Txn(ctx, client.Txn{Then: []client.Op{client.OpIncrement("r01/count", 1)}}, fence)
		_, deleteErr := c.client.Delete(ctx, "r01/count", fence)
		return []error{putErr, incrementErr, txnErr, deleteErr}
	}
	requireNoError(t, errors.Join(writeAll(first.Token)...))

	_, err = c.client.RevokeLease(ctx, first.Lease)
	requireNoError(t, err)
	second := <-acquired
	if second == nil || second.Token.Revision <= first.Token.Revision {
		t.Fatalf("the lock after %+v is %+v", first.Token, second)
	}
	for err := range slices.Values(writeAll(first.Token)) {
		requireErrorClass(t, "a write of the former holder", err, client.ErrConditionFailed)
	}
	requireNoError(t, errors.Join(writeAll(second.Token)...))
	requireNoError(t, errors.Join(first.Close(ctx), second.Close(ctx)))
}

func TestBackupKeepsDeadlinesAndLeases(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	lease := c.grantLease("2h")
	c.runWrite("put", "leased", "v", "--lease", lease)
	revision := fmt.Sprint(c.runWrite("put", "temporary", "v", "--ttl", "1h"))
	deadline := getInteger(t, c.runCommand("get", "temporary").parseObject(t), "expires_at")
	directory := t.TempDir()
	c.runCommand("backup", directory, "--as-of", revision).requireExitCode(t, 0)

	target := startRestoreTarget(t, devcluster.Config{})
	requireEqual(t, "row_count", getInteger(t, target.runCommand("restore", directory).parseObject(t), "row_count"), 2)
	target.runCommand("restore", directory, "--prefix", "").requireExitCode(t, 0)
	restored := target.runCommand("get", "temporary").parseObject(t)
	requireEqual(t, "expires_at", getInteger(t, restored, "expires_at"), deadline)
	shown := target.runCommand("lease", "show", lease, "--keys").parseObject(t)
	requireEqual(t, "ttl_ms", getInteger(t, shown, "ttl_ms"), (2 * time.Hour).Milliseconds())
	requireEqual(t, "the key count", len(getObjects(t, shown, "keys")), 1)
	target.runCommand("lease", "revoke", lease).requireExitCode(t, 0)
	target.runCommand("get", "leased").requireExitCode(t, 3)
}
