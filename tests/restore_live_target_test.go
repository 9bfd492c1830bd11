package tests

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestRestoredDeadlineIncludesOutageOfSource(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	revision := c.runWrite("put", "vm/1", "reserved", "--ttl", "1h")
	c.killNodes(c.listNames()...)
	time.Sleep(3 * time.Second)
	c.restartNodes(c.listNames()...)
	c.runWrite("put", "vm/1/marker", "the cell has applied the outage", "--timeout", "50s")
	moved, err := c.client.Get(ctx, "vm/1")
	requireNoError(t, err)
	written, err := c.client.Get(ctx, "vm/1", client.AtSnapshot(client.AsOf(revision)))
	requireNoError(t, err)
	directory := c.createBackup()
	c.runCommand("delete", "vm/1").requireExitCode(t, 0)
	c.runCommand("restore", directory, "--prefix", "vm/").requireExitCode(t, 0)
	restored, err := c.client.Get(ctx, "vm/1")
	requireNoError(t, err)
	if moved.ExpiresAt <= written.ExpiresAt || restored.ExpiresAt < moved.ExpiresAt {
		t.Fatalf("the deadline is %d at the write, %d after the outage and %d after the restore",
			written.ExpiresAt, moved.ExpiresAt, restored.ExpiresAt)
	}
}

func TestBackupOfMirrorIncludesOutageThatContinues(t *testing.T) {
	t.Parallel()
	const outage = 3 * time.Second
	c, ctx := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 3}}), t.Context()
	c.runCommand("rule", "set", "r01/", "--mirror", "r00", "--wait").requireExitCode(t, 0)
	revision := c.runWrite("put", "r01/vm", "reserved", "--ttl", "1h")
	inRegion := c.waitForMirror("r01/vm", fmt.Sprint(revision), "r00")
	c.killRegion("r01")
	time.Sleep(outage)
	directory := t.TempDir()
	c.runCommand("backup", directory, "--prefix", "r01/", "--as-of", fmt.Sprint(revision), inRegion).requireExitCode(t, 0)

	target := startCluster(t, devcluster.Config{})
	target.runCommand("restore", directory).requireExitCode(t, 0)
	restored, err := target.client.Get(ctx, "r01/vm")
	requireNoError(t, err)
	if expected := revision + (time.Hour + outage - time.Second).Microseconds(); restored.ExpiresAt < expected {
		t.Fatalf("the restored deadline is %d; expected at least %d", restored.ExpiresAt, expected)
	}
}

// putLeasedKeys attaches the keys host/FIRST to host/END-1 to lease.
func (c *testCluster) putLeasedKeys(lease client.LeaseID, firstIndex, endIndex int) {
	c.t.Helper()
	for index := firstIndex; index < endIndex; index++ {
		_, err := c.client.Put(c.t.Context(), fmt.Sprintf("host/%02d", index), []byte("up"), client.WithLease(lease))
		requireNoError(c.t, err)
	}
}

func TestRepeatedPrefixRestoreRenewsLeasesOfEarlierAttempt(t *testing.T) {
	t.Parallel()
	const ttl, rowCount = 5 * time.Second, 16
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	session, err := c.client.OpenSession(ctx, ttl)
	requireNoError(t, err)
	longLease, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	c.putLeasedKeys(session.Lease, 0, 1)
	c.putLeasedKeys(longLease.ID, 1, rowCount)
	directory := c.createBackup()
	requireNoError(t, session.Close(ctx))
	c.runCommand("restore", directory, "--prefix", "host/00").requireExitCode(t, 0)
	c.runCommand("restore", directory, "--prefix", "host/", "--rate", "2").requireExitCode(t, 0)
	_, err = c.client.Get(ctx, "host/00")
	requireNoError(t, err)
}

func TestRestoreReportsEndOfLeaseThatItDidNotGrant(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	revoked, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	kept, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	c.putLeasedKeys(revoked.ID, 0, 1)
	c.putLeasedKeys(kept.ID, 1, 10)
	directory := c.createBackup()
	c.runCommand("delete", "host/00").requireExitCode(t, 0)
	results := make(chan commandResult, 1)
	go func() { results <- c.runCommand("restore", directory, "--prefix", "host/", "--rate", "1") }()
	waitUntil(t, "the first key is restored", func() error {
		_, err := c.client.Get(ctx, "host/00")
		return err
	})
	_, err = c.client.RevokeLease(ctx, revoked.ID)
	requireNoError(t, err)
	(<-results).requireMessage(t, 1, "1 leases ended during the restore")
}

func TestRowThatExpiresDuringRateLimitDoesNotOverwriteLiveKey(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	const precedingRowCount = 8
	for index := range precedingRowCount {
		c.runWrite("put", fmt.Sprint("vm/", index), "running")
	}
	c.runWrite("put", "vm/last", "reserved", "--ttl", "3s")
	directory := c.createBackup()
	c.runWrite("put", "vm/last", "running")
	c.runCommand("restore", directory, "--prefix", "vm/", "--overwrite", "--rate", "1").requireExitCode(t, 0)
	row, err := c.client.Get(ctx, "vm/last")
	requireNoError(t, err)
	requireEqual(t, "the value", string(row.Value), "running")
}

func TestRestoreWithoutAdminKeepsKeyOfForeignLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	agent := c.newPrincipal("agent", c.ListEndpoints(), "host/", "write")
	operator := c.newPrincipal("operator", c.ListEndpoints(), "host/", "write")
	agentLease, agentErr := agent.GrantLease(t.Context(), time.Hour)
	operatorLease, operatorErr := operator.GrantLease(t.Context(), time.Hour)
	requireNoError(t, errors.Join(agentErr, operatorErr))
	agent.runCommand("put", "host/1", "agent", "--lease", agentLease.ID.String()).requireExitCode(t, 0)
	operator.runCommand("put", "host/2", "operator", "--lease", operatorLease.ID.String()).requireExitCode(t, 0)
	directory, cutNumber := t.TempDir(), fmt.Sprint(c.waitForCompleteCut().GetCut())
	operator.runCommand("backup", directory, "--prefix", "host/", "--cut", cutNumber).requireExitCode(t, 0)
	operator.runCommand("delete", "host/2").requireExitCode(t, 0)
	operator.runCommand("restore", directory, "--prefix", "host/").requireExitCode(t, 0)
	c.requireValues(map[string]string{"host/1": "agent", "host/2": "operator"})
}

func TestRestoreOverwritesLeasedValueOfMaximumSize(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	lease, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	value := strings.Repeat("v", cutlinev1.MaxValueBytes)
	_, err = c.client.Put(ctx, "host/00", []byte(value), client.WithLease(lease.ID))
	requireNoError(t, err)
	directory := c.createBackup()
	c.putLeasedKeys(lease.ID, 0, 1)
	c.runCommand("restore", directory, "--prefix", "host/", "--overwrite").requireExitCode(t, 0)
	c.requireValues(map[string]string{"host/00": value})
}

func TestRestoreSetsDefaultRegionOfNewCluster(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 3}}
	source := startCluster(t, config)
	source.runCommand("rule", "set", "", "--region", "r01").requireExitCode(t, 0)
	directory, target := source.createBackup(), startRestoreTarget(t, config)
	target.runCommand("restore", directory).requireExitCode(t, 0)
	requireEqual(t, "the default region", target.getEffectiveRule("key").Region, "r01")
}

func TestRestoreAttachesKeysToRecoveredLease(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{}), t.Context()
	granted, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(t, err)
	c.putLeasedKeys(granted.ID, 0, 2)
	directory := c.createBackup()
	_, err = c.client.RevokeLease(ctx, granted.ID)
	requireNoError(t, err)
	c.runCommand("restore", directory, "--prefix", "host/00").requireExitCode(t, 0)
	c.waitUntilReplicated()
	lostNames := c.listNames()[1:]
	c.killNodes(lostNames...)
	c.recoverGroups("--root")
	c.recoverGroups("--prefix", "")
	c.restartNodes(lostNames...)
	c.waitUntilReplicated()
	_, err = c.client.RenewLease(ctx, granted.ID)
	requireEqual(t, "whether the renewal is refused for the recovery", cutlinev1.FindError(err).IsRecoveredLease(), true)
	c.runCommand("restore", directory, "--prefix", "host/").requireExitCode(t, 0)
	_, err = c.client.Get(ctx, "host/01")
	requireNoError(t, err)
}
