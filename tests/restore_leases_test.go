package tests

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRestoreValidatesNoFormerFence(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	first, err := c.client.AcquireLock(ctx, "scheduler/leader", []byte("first"), time.Hour)
	requireNoError(t, err)
	directory := c.createBackup()
	requireNoError(t, first.Close(ctx))
	second, err := c.client.AcquireLock(ctx, "scheduler/leader", []byte("second"), time.Hour)
	requireNoError(t, err)
	requireFenced := func(expectedHolder string) {
		t.Helper()
		_, err := c.client.Put(ctx, "scheduler/vm", nil, client.WithFence(first.Token))
		requireErrorClass(t, "a write of the former holder", err, client.ErrConditionFailed)
		c.requireValues(map[string]string{"scheduler/leader": expectedHolder})
	}

	c.runCommand("restore", directory, "--prefix", "scheduler/").requireExitCode(t, 0)
	requireFenced("second")
	c.runCommand("restore", directory, "--prefix", "scheduler/", "--overwrite").requireMessage(t, 1, "other leases")
	requireFenced("second")
	c.runCommand("lease", "show", first.Token.Lease.String()).requireExitCode(t, 3)

	requireNoError(t, second.Close(ctx))
	c.runCommand("restore", directory, "--prefix", "scheduler/").requireExitCode(t, 0)
	c.runCommand("restore", directory, "--prefix", "scheduler/", "--overwrite").requireExitCode(t, 0)
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	_, err = c.client.RenewLease(ctx, first.Token.Lease)
	requireNoError(t, err)
	requireFenced("first")
}

func TestRestoredLeaseKeepsTTLAndOwnerOfSnapshot(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{UsesTLS: true}), t.Context()
	service := c.newPrincipal("service", c.ListEndpoints(), "host/", "write")
	other := c.newPrincipal("other", c.ListEndpoints(), "host/", "write")
	archiver := c.newPrincipal("archiver", c.ListEndpoints(), "", "read")
	lease, err := service.GrantLease(ctx, 720*time.Hour)
	requireNoError(t, err)
	for _, key := range []string{"host/1", "host/1", "host/2"} {
		service.runCommand("put", key, "up", "--lease", lease.ID.String()).requireExitCode(t, 0)
	}
	expected, cutNumber := c.listRestoredFields(), fmt.Sprint(c.waitForCompleteCut().GetCut())
	backUpCut := func() string {
		directory := t.TempDir()
		archiver.runCommand("backup", directory, "--cut", cutNumber).requireExitCode(t, 0)
		return directory
	}
	requireRestored := func() {
		t.Helper()
		if actual := c.listRestoredFields(); !slices.Equal(actual, expected) {
			t.Fatalf("the restored rows are %q; expected %q", actual, expected)
		}
		ttl, err := service.RenewLease(ctx, lease.ID)
		requireNoError(t, err)
		requireEqual(t, "the TTL", ttl, lease.TTL)
	}

	// The lease is live, and only its owner or an administrator may attach keys to it.
	c.runCommand("delete", "host/1").requireExitCode(t, 0)
	directory := backUpCut()
	other.runCommand("restore", directory, "--prefix", "host/").requireMessage(t, 1, "1 keys were omitted")
	c.runCommand("restore", directory, "--prefix", "host/").requireExitCode(t, 0)
	requireRestored()

	for _, runCommand := range []func(...string) commandResult{c.runCommand, service.runCommand} {
		service.runCommand("lease", "revoke", lease.ID.String()).requireExitCode(t, 0)
		runCommand("restore", backUpCut(), "--prefix", "host/").requireExitCode(t, 0)
		requireRestored()
	}
}

func TestRestoreRenewsItsLeasesAndLimitsTheirRows(t *testing.T) {
	t.Parallel()
	const ttl, rowCount, rowsPerSecond = 5 * time.Second, 15, 2
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	session, err := c.client.OpenSession(ctx, ttl)
	requireNoError(t, err)
	values := map[string]string{}
	for index := range rowCount {
		key := fmt.Sprint("member/", index)
		values[key] = "up"
		_, err := c.client.Put(ctx, key, []byte("up"), client.WithLease(session.Lease))
		requireNoError(t, err)
	}
	directory := c.createBackup()
	requireNoError(t, session.Close(ctx))
	startedAt := time.Now()
	c.runCommand("restore", directory, "--prefix", "", "--rate", fmt.Sprint(rowsPerSecond)).requireExitCode(t, 0)
	if elapsed := time.Since(startedAt); elapsed < (rowCount-2)*time.Second/rowsPerSecond {
		t.Errorf("%d rows took %v at %d rows per second", rowCount, elapsed, rowsPerSecond)
	}
	c.requireValues(values)
}

func TestBackupOfMirrorHasLeasedRowsWithoutTheirLeaseCell(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 3}})
	source.runCommand("rule", "set", cutlinev1.LeaseKeyPrefix, "--region", "r01", "--wait").requireExitCode(t, 0)
	source.runCommand("rule", "set", "r01/", "--mirror", "r00", "--wait").requireExitCode(t, 0)
	lease, err := source.client.GrantLeaseWithID(t.Context(), 1, 2*time.Hour)
	requireNoError(t, err)
	revision := fmt.Sprint(source.runWrite("put", "r01/leader", "host7", "--lease", lease.ID.String()))
	inRegion := source.waitForMirror("r01/leader", revision, "r00")
	source.killRegion("r01")
	directory := t.TempDir()
	source.runCommand("backup", directory, "--prefix", "r01/", "--as-of", revision, inRegion, "--timeout", "10s").
		requireMessage(t, 1, "lacks the TTL and the owner of 1 leases")

	target := startCluster(t, devcluster.Config{})
	target.runCommand("restore", directory).requireMessage(t, 1, "1 leases got a TTL of one hour")
	target.requireValues(map[string]string{"r01/leader": "host7"})
}

// waitForMirror waits until a mirror has key at revision, and returns the flag for the endpoints of region.
func (c *testCluster) waitForMirror(key, revision, region string) (inRegion string) {
	c.t.Helper()
	inRegion = "--endpoints=" + strings.Join(c.ListEndpoints(region), ",")
	waitUntil(c.t, "the mirror has the write", func() error {
		for _, cell := range c.getStatus().Cells {
			for _, mirror := range cell.Mirrors {
				if c.runCommand("get", key, "--as-of", revision, "--replica", mirror.Node, inRegion).exitCode == 0 {
					return nil
				}
			}
		}
		return errors.New("no mirror answers")
	})
	return inRegion
}

func (c *testCluster) killRegion(region string) {
	c.t.Helper()
	for _, node := range c.ListNodes() {
		if node.Region == region {
			c.killNodes(node.Name)
		}
	}
}

func TestRestoreContinuesPastLeaseThatLostItsLock(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	first, err := c.client.AcquireLock(ctx, "service/lock", []byte("first"), time.Hour)
	requireNoError(t, err)
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(first.Token))
	requireNoError(t, err)
	c.runWrite("put", "service/address", "first", "--lease", first.Token.Lease.String())
	c.runWrite("put", "service/worker", "up", "--lease", c.grantLease("1h"))
	directory := c.createBackup()
	c.runCommand("delete", "--prefix", "service/").requireExitCode(t, 0)
	_, err = c.client.AcquireLock(ctx, "service/lock", []byte("second"), time.Hour)
	requireNoError(t, err)

	c.runCommand("restore", directory, "--prefix", "service/").requireExitCode(t, 0)
	c.requireValues(map[string]string{"data": "", "service/lock": "second", "service/address": "first", "service/worker": "up"})
	_, err = c.client.Put(ctx, "data", nil, client.WithFence(first.Token))
	requireErrorClass(t, "a put with the token of the lost lock", err, client.ErrConditionFailed)
}

func (c *testCluster) getRemainingTTL(id string) time.Duration {
	c.t.Helper()
	return time.Duration(getInteger(c.t, c.runCommand("lease", "show", id).parseObject(c.t), "remaining_ms")) * time.Millisecond
}

func TestRestoredLeaseKeepsOnlyItsRemainingTTL(t *testing.T) {
	t.Parallel()
	const ageAtBackup = 5 * time.Second
	source, target := startCluster(t, devcluster.Config{}), startRestoreTarget(t, devcluster.Config{})
	grantTime := time.Now()
	id := source.grantLease("1h")
	source.runWrite("put", "host/1", "up", "--lease", id)
	time.Sleep(ageAtBackup)
	source.runWrite("put", "host/2", "up")
	directory := source.createBackup()
	minRemaining := time.Hour - time.Since(grantTime)
	source.runCommand("lease", "revoke", id).requireExitCode(t, 0)
	for c, flags := range map[*testCluster][]string{source: {"--prefix", "host/"}, target: nil} {
		restoreTime := time.Now()
		c.runCommand(append([]string{"restore", directory}, flags...)...).requireExitCode(t, 0)
		if remaining := c.getRemainingTTL(id); remaining > time.Hour-ageAtBackup || remaining < minRemaining-time.Since(restoreTime) {
			t.Errorf("after restore %q the lease has %v left; at the backup it had %v to %v", flags, remaining, minRemaining, time.Hour-ageAtBackup)
		}
		// The holder gets the whole TTL, and a further restore takes none of that away.
		renewalTime := time.Now()
		leaseID, err := strconv.ParseInt(id, 16, 64)
		requireNoError(t, err)
		_, err = c.client.RenewLease(t.Context(), client.LeaseID(leaseID))
		requireNoError(t, err)
		c.runCommand("restore", directory, "--prefix", "host/").requireExitCode(t, 0)
		if remaining := c.getRemainingTTL(id); remaining < time.Hour-time.Since(renewalTime)-100*time.Millisecond {
			t.Errorf("the lease has %v left, %v after its renewal", remaining, time.Since(renewalTime))
		}
	}
}
