package tests

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// largestEtcdValue leaves room for a short key within etcd's limit of a request.
var largestEtcdValue = strings.Repeat("x", namespace.MaxRequestBytes-100)

// watchNamespace watches key in the namespace with name, through the node or region nodeName.
func (c *testCluster) watchNamespace(nodeName, name, key string, startRevision int64) etcdpb.Watch_WatchClient {
	ctx := metadata.AppendToOutgoingContext(newContext(c.t, 2*waitTimeout), cutlinev1.NamespaceHeader, name)
	return startEtcdWatch(ctx, c.t, c.openNodeChannel(nodeName), key, startRevision)
}

// requireCompactedThrough checks that no read or watch accepts a revision from 1 through lastRevision+1, and that the
// next write is above those.
func (c *testCluster) requireCompactedThrough(name string, lastRevision int64) {
	c.t.Helper()
	store := c.openAsAdministrator(name)
	for revision := int64(1); revision <= lastRevision+1; revision++ {
		response, err := c.watchNamespace(c.listNames()[0], name, "key", revision).Recv()
		requireNoError(c.t, err)
		if !response.Canceled || response.CompactRevision <= lastRevision {
			c.t.Fatalf("the watch from revision %d has the response %.500v; expected a compaction", revision, response)
		}
		_, err = store.Range(newContext(c.t, waitTimeout), &etcdpb.RangeRequest{Key: []byte("key"), Revision: revision})
		requireEqual(c.t, fmt.Sprint("the error of a read at revision ", revision), rpctypes.Error(err), rpctypes.ErrCompacted)
	}
	revision := store.putValue("key", "new")
	if revision <= lastRevision {
		c.t.Fatalf("the first write has revision %d; expected one above %d", revision, lastRevision)
	}
	response, err := c.watchNamespace(c.listNames()[0], name, "key", revision).Recv()
	requireNoError(c.t, err)
	requireEqual(c.t, "the number of events from the first write on", len(response.Events), 1)
}

func TestRestoredNamespaceCompactsRevisionsOfSource(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	source.runNamespaceCommand("create", "empty")
	source.openAsAdministrator("default").putValue("key", "kept")
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup, "--as-of", fmt.Sprint(source.runWrite("put", "native", "value"))).requireExitCode(t, 0)
	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand("restore", backup).requireExitCode(t, 0)
	target.openAsAdministrator("default").requireContent("key=kept")
	for _, name := range []string{"default", "empty"} {
		target.requireCompactedThrough(name, source.openAsAdministrator(name).putValue("key", "lost"))
	}
}

// startMirroredRegion returns a cluster whose namespaces in r02 have a mirror in r01.
func startMirroredRegion(t *testing.T) *testCluster {
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{CellCount: 3}})
	c.runNamespaceCommand("create", "acme", "--region", "r02")
	c.runCommand("rule", "set", mirroredNamespacePrefix, "--region", "r02", "--mirror", "r01", "--wait").requireExitCode(t, 0)
	return c
}

const mirroredNamespacePrefix = cutlinev1.NamespaceKeyPrefix + "r02/"

// loseWrites runs write while r02 is partitioned, and then recovers the namespaces of r02 from their mirror.
func (c *testCluster) loseWrites(write func()) {
	c.waitForCompleteCut()
	requireNoError(c.t, c.Partition("r02"))
	write()
	c.killNodes(c.listNames()[6:]...)
	requireNoError(c.t, c.Heal())
	c.recoverGroups("--prefix", mirroredNamespacePrefix)
}

func TestRecoveredNamespaceCompactsLostRevisions(t *testing.T) {
	t.Parallel()
	c := startMirroredRegion(t)
	c.runNamespaceCommand("create", "empty", "--region", "r02")
	c.openAsAdministrator("acme").putValue("key", largestEtcdValue)
	lostRevisions := map[string]int64{}
	c.loseWrites(func() {
		for _, name := range []string{"acme", "empty"} {
			lostRevisions[name] = c.openNamespace("r02", name, c.GetAdminFiles()).putValue("key", "lost")
		}
	})
	c.openAsAdministrator("acme").requireContent("key=" + largestEtcdValue)
	for name, revision := range lostRevisions {
		c.requireCompactedThrough(name, revision)
	}
}

func TestConversionThatRecoveryHasTruncatedStaysClosed(t *testing.T) {
	t.Parallel()
	c := startMirroredRegion(t)
	revision := c.runWrite("put", "source/key", "value")
	buildLoad := func(prefix []byte, key string) *cutlinev1.LoadNamespaceRequest {
		row := &cutlinev1.Row{Key: []byte(key), Revision: revision, CreateRevision: revision, Version: 1}
		return &cutlinev1.LoadNamespaceRequest{Prefix: prefix, Rows: []*cutlinev1.Row{row}}
	}
	prefixes := map[string][]byte{}
	for _, name := range []string{"partial", "absent"} {
		created, err := c.client.CreateNamespace(t.Context(), name, client.NamespaceSettings{Region: "r02", SourcePrefix: new("source/")})
		requireNoError(t, err)
		prefixes[name] = created.Prefix
	}
	requireNoError(t, c.client.LoadNamespace(t.Context(), buildLoad(prefixes["partial"], "kept")))
	c.loseWrites(func() {
		for _, prefix := range prefixes {
			requireNoError(t, c.newClient("r02").LoadNamespace(t.Context(), buildLoad(prefix, "lost")))
		}
	})
	// A list reopens each recovered namespace whose rows are complete.
	c.formatNamespaces()
	for name, prefix := range prefixes {
		err := c.client.LoadNamespace(t.Context(), &cutlinev1.LoadNamespaceRequest{Prefix: prefix, IsLast: true})
		if err == nil {
			t.Errorf("namespace %q has opened with the rows %v", name, c.openAsAdministrator(name).listRows())
			continue
		}
		c.openAsAdministrator(name).requireRefusal(codes.FailedPrecondition, "")
		c.runCommand("namespace", "create", name, "--from-prefix", "source/").requireMessage(t, 2, "delete it")
		c.runNamespaceCommand("delete", name)
		c.runNamespaceCommand("create", name, "--from-prefix", "source/")
		c.openAsAdministrator(name).requireContent("source/key=value")
	}
}

// isEtcdLeaseRunning reports whether the first lease of the namespace with prefix has a deadline.
func (c *testCluster) isEtcdLeaseRunning(prefix []byte) bool {
	leases := namespace.ListBackupSections(prefix).Leases
	for row, err := range c.client.List(c.t.Context(), client.Between(string(leases.Start), string(leases.End)), 0) {
		requireNoError(c.t, err)
		return row.ExpiresAt != 0
	}
	c.t.Fatal("the restored namespace has no lease")
	return false
}

func TestRestoreRefillsNamespacesOfLostRegion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true, Plan: provision.Plan{CellCount: 3}})
	c.runNamespaceCommand("create", "acme", "--region", "r02")
	c.runNamespaceCommand("create", "unused", "--region", "r02")
	c.runNamespaceCommand("create", "healthy", "--region", "r00")
	acme, healthy := c.openAsAdministrator("acme"), c.openAsAdministrator("healthy")
	acme.putValue("deleted", "1")
	_, err := acme.DeleteRange(t.Context(), &etcdpb.DeleteRangeRequest{Key: []byte("deleted")})
	requireNoError(t, err)
	leases := etcdpb.NewLeaseClient(c.openNodeChannel("r00"))
	inNamespace := metadata.AppendToOutgoingContext(t.Context(), cutlinev1.NamespaceHeader, "acme")
	lease, err := leases.LeaseGrant(inNamespace, &etcdpb.LeaseGrantRequest{TTL: 3600})
	requireNoError(t, err)
	_, err = acme.Put(t.Context(), &etcdpb.PutRequest{Key: []byte("leased"), Value: []byte("1"), Lease: lease.ID})
	requireNoError(t, err)
	acme.putValue("key", "1")
	healthy.putValue("key", "1")
	expectedRows := fmt.Sprint(acme.listRows())
	directory := c.createBackup()
	healthy.putValue("key", "2")

	c.killRegion("r02")
	c.recoverGroups("--prefix", "", "--allow-empty", "--timeout", "1m")
	c.runWrite("put", "r02/marker", "1", "--timeout", "1m")
	waitUntil(t, "the cell of the namespaces accepts writes", func() error {
		if _, err := acme.readAllKeys(); status.Code(err) != codes.FailedPrecondition {
			return fmt.Errorf("the error of a read is %w", err)
		}
		return nil
	})
	acme.requireRefusal(codes.FailedPrecondition, "cutline restore")
	endpoints := "--endpoints=" + strings.Join(c.ListEndpoints("r00"), ",")
	c.runCommand("restore", directory, "--prefix", mirroredNamespacePrefix, endpoints, "--timeout", "1m").requireExitCode(t, 0)
	refilled, err := c.client.GetNamespace(t.Context(), "acme")
	requireNoError(t, err)
	requireEqual(t, "whether the lease runs after the restore", c.isEtcdLeaseRunning(refilled.Prefix), false)
	requireEqual(t, "the restored rows", fmt.Sprint(acme.listRows()), expectedRows)
	requireEqual(t, "whether the lease runs after an etcd call", c.isEtcdLeaseRunning(refilled.Prefix), true)
	c.openAsAdministrator("unused").requireContent("")
	_, err = leases.LeaseRevoke(inNamespace, &etcdpb.LeaseRevokeRequest{ID: lease.ID})
	requireNoError(t, err)

	c.runCommand("restore", directory, "--prefix", "", endpoints, "--timeout", "1m").requireMessage(t, 1, "were omitted")
	acme.requireContent("key=1")
	healthy.requireContent("key=2")
}

func TestBackupOmitsLaterNamespaceAndKeepsLeaseWithoutKeys(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	prefix := getField[string](t, source.runNamespaceCommand("create", "acme"), "prefix")
	source.openAsAdministrator("acme").putValue("key", "1")
	keylessLease, revokedLease := source.grantLease("1h"), source.grantLease("1h")
	source.runCommand("lease", "revoke", revokedLease).requireExitCode(t, 0)
	cutNumber := fmt.Sprint(source.waitForCompleteCut().GetCut())
	source.runNamespaceCommand("delete", "acme")
	source.runNamespaceCommand("create", "acme")
	directory := t.TempDir()
	result := source.runCommand("backup", directory, "--cut", cutNumber)
	result.requireMessage(t, 1, `namespace "acme" is newer`)
	requireEqual(t, "whether the output names the prefix", strings.Contains(result.stdout, prefix), true)
	source.runCommand("backup", t.TempDir(), "--cut", cutNumber, "--allow-incomplete").requireExitCode(t, 0)

	target := startRestoreTarget(t, devcluster.Config{})
	requireOmission(t, target.runCommand("restore", directory), "--adopt")
	target.runNamespaceCommand("create", "acme", "--adopt", prefix)
	target.openAsAdministrator("acme").requireContent("key=1")
	target.runCommand("lease", "keep-alive", keylessLease, "--once").requireExitCode(t, 0)
	target.runCommand("lease", "keep-alive", revokedLease, "--once").requireExitCode(t, 3)
}

func TestListImportAndRecoveryKeepRestoredLeasesSuspended(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 3600
	source := startCluster(t, devcluster.Config{})
	store := source.openAsAdministrator("default")
	granted, err := store.LeaseGrant(t.Context(), &etcdpb.LeaseGrantRequest{TTL: ttlSeconds})
	requireNoError(t, err)
	_, err = store.Put(t.Context(), &etcdpb.PutRequest{Key: []byte("leased"), Lease: granted.ID})
	requireNoError(t, err)
	expected, err := source.client.ListNamespaces(t.Context())
	requireNoError(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup, "--as-of", fmt.Sprint(source.runWrite("put", "native", "value"))).requireExitCode(t, 0)
	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand("restore", backup).requireExitCode(t, 0)
	prefix := expected[0].Prefix
	isLeaseRunning := func() bool { return target.isEtcdLeaseRunning(prefix) }

	listed, err := target.client.ListNamespaces(t.Context())
	requireNoError(t, err)
	requireEqual(t, "whether the lease runs after a list", isLeaseRunning(), false)
	requireEqual(t, "the listed size", listed[0].Usage.GetSizeBytes(), expected[0].Usage.GetSizeBytes())
	refill, err := target.client.RefillNamespace(t.Context(), &cutlinev1.LoadNamespaceRequest{Prefix: prefix})
	requireNoError(t, err)
	requireEqual(t, "whether a refill starts", refill.IsRefilled, false)
	requireEqual(t, "whether the lease runs after a refused refill", isLeaseRunning(), false)
	target.waitUntilReplicated()
	lostNames := target.listNames()[1:]
	target.killNodes(lostNames...)
	target.recoverGroups("--root")
	target.recoverGroups("--prefix", "")
	requireEqual(t, "whether the lease runs after a recovery", isLeaseRunning(), false)
	target.restartNodes(lostNames...)
	target.runWrite("put", "native", "recovered", "--timeout", "1m")
	target.waitUntilReplicated()
	target.openAsAdministrator("default").requireContent("leased=")
	requireEqual(t, "whether the lease runs after an etcd call", isLeaseRunning(), true)
}
