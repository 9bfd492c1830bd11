package tests

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// etcdClient calls the etcd API of one node.
type etcdClient struct {
	etcdpb.KVClient
	etcdpb.LeaseClient
	t *testing.T
}

// openNamespace selects the namespace with name by the host name, unless name is empty. The certificate of the node must
// cover that host name.
func (c *testCluster) openNamespace(nodeName, name string, files client.TLSFiles) etcdClient {
	authority := "localhost"
	if name != "" {
		authority = name + ".cutline-ns.localhost"
	}
	security := insecure.NewCredentials()
	if files.IsSet() {
		config := loadClientConfig(c.t, files)
		config.ServerName = authority
		security = credentials.NewTLS(config)
	}
	channel, err := grpc.NewClient(c.ListEndpoints(nodeName)[0], grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithAuthority(authority), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(cutlinev1.MaxMessageBytes)))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = channel.Close() })
	return etcdClient{etcdpb.NewKVClient(channel), etcdpb.NewLeaseClient(channel), c.t}
}

// openAsAdministrator is openNamespace on the first node.
func (c *testCluster) openAsAdministrator(name string) etcdClient {
	return c.openNamespace(c.listNames()[0], name, c.GetAdminFiles())
}

func (e etcdClient) putValue(key, value string) (revision int64) {
	e.t.Helper()
	response, err := e.Put(newContext(e.t, waitTimeout), &etcdpb.PutRequest{Key: []byte(key), Value: []byte(value)})
	requireNoError(e.t, err)
	return response.Header.Revision
}

func (e etcdClient) readAllKeys() (*etcdpb.RangeResponse, error) {
	return e.Range(newContext(e.t, waitTimeout), &etcdpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
}

func (e etcdClient) listRows() []*mvccpb.KeyValue {
	e.t.Helper()
	response, err := e.readAllKeys()
	requireNoError(e.t, err)
	return response.Kvs
}

func (e etcdClient) requireContent(expected string) {
	e.t.Helper()
	var pairs []string
	for _, row := range e.listRows() {
		pairs = append(pairs, fmt.Sprintf("%s=%s", row.Key, row.Value))
	}
	requireEqual(e.t, "the content of the namespace", strings.Join(pairs, " "), expected)
}

// requireRefusal checks a read and a write.
func (e etcdClient) requireRefusal(code codes.Code, messagePart string) {
	e.t.Helper()
	_, readErr := e.readAllKeys()
	_, writeErr := e.Put(newContext(e.t, waitTimeout), &etcdpb.PutRequest{Key: []byte("refused")})
	for _, err := range []error{readErr, writeErr} {
		if status.Code(err) != code || !strings.Contains(err.Error(), messagePart) {
			e.t.Fatalf("the call ended with %v; expected %v and %q", err, code, messagePart)
		}
	}
}

// runNamespaceCommand returns the result of a command that succeeds with one line.
func (c *testCluster) runNamespaceCommand(arguments ...string) jsonObject {
	c.t.Helper()
	return c.runCommand(append([]string{"namespace"}, arguments...)...).requireExitCode(c.t, 0).parseObject(c.t)
}

// formatNamespaces returns the name and the state of each listed namespace.
func (c *testCluster) formatNamespaces() string {
	c.t.Helper()
	var parts []string
	for _, line := range c.runCommand("namespace", "list").requireExitCode(c.t, 0).parseLines(c.t) {
		parts = append(parts, getField[string](c.t, line, "name")+":"+getField[string](c.t, line, "state"))
	}
	return strings.Join(parts, " ")
}

func TestNamespaceIsSelectedByHostHeaderOrPrincipal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	c.openAsAdministrator("").putValue("owner", "default")
	prefix := getField[string](t, c.runNamespaceCommand("create", "acme"), "prefix")
	c.runCommand("namespace", "create", "acme").requireMessage(t, 4, "exists")
	c.runCommand("namespace", "create", "Acme").requireExitCode(t, 2)
	c.runCommand("namespace", "create", "other", "--region", "absent").requireExitCode(t, 2)
	for _, nodeName := range c.listNames() {
		c.openNamespace(nodeName, "acme", c.GetAdminFiles()).putValue("owner", "acme")
	}
	c.openAsAdministrator("absent").requireRefusal(codes.NotFound, `namespace "absent"`)
	c.openAsAdministrator("default").requireContent("owner=default")
	withHeader := metadata.AppendToOutgoingContext(t.Context(), cutlinev1.NamespaceHeader, "acme")
	response, err := c.openAsAdministrator("").Range(withHeader, &etcdpb.RangeRequest{Key: []byte("owner")})
	requireNoError(t, err)
	requireEqual(t, "the value under the header", string(response.Kvs[0].Value), "acme")

	tenant := c.newPrincipal("tenant", c.ListEndpoints())
	c.changeAccess("grant", "set", "tenant", "--namespace", "acme", "write")
	withoutName := c.openNamespace(c.listNames()[0], "", tenant.files)
	withoutName.requireRefusal(codes.PermissionDenied, "")
	c.changeAccess("namespace", "default", "set", "tenant", "acme")
	withoutName.requireContent("owner=acme")
	c.openNamespace(c.listNames()[0], "default", tenant.files).requireRefusal(codes.PermissionDenied, "")
	visible, err := tenant.ListNamespaces(t.Context())
	requireNoError(t, err)
	requireEqual(t, "the number of namespaces that the tenant sees", len(visible), 1)
	requireEqual(t, "the revision of its namespace", visible[0].Usage.GetRevision(), response.Header.Revision)

	// Native calls read the keys, and change none.
	row := c.runCommand("get", prefix+"keys/owner").requireExitCode(t, 0).parseObject(t)
	requireEqual(t, "the native value", getField[string](t, row, "value"), "acme")
	for _, line := range []string{"put KEY x", "delete KEY", "increment KEY", "delete --prefix KEY"} {
		arguments := strings.Fields(strings.ReplaceAll(line, "KEY", prefix+"keys/owner"))
		c.runCommand(arguments...).requireMessage(t, 2, "only the etcd API writes")
	}
	_, err = c.client.DeleteRange(t.Context(), client.Range{}, nil)
	requireNoError(t, err)
	withoutName.requireContent("owner=acme")

	// The default of the tenant outlasts its namespace, and its grant does not.
	c.runNamespaceCommand("delete", "acme")
	c.runCommand("namespace", "delete", "acme").requireExitCode(t, 3)
	requireEqual(t, "the namespaces", c.formatNamespaces(), "default:open")
	c.runCommand("get", prefix+"keys/owner").requireExitCode(t, 3)
	c.runNamespaceCommand("create", "acme")
	c.openAsAdministrator("acme").requireContent("")
	withoutName.requireRefusal(codes.PermissionDenied, "")
}

func TestRestoreKeepsNamespacesInOtherRegions(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{RegionCount: 2, UsesTLS: true})
	prefix := getField[string](t, source.runNamespaceCommand("create", "acme", "--region", "r01", "--quota", "1GiB"), "prefix")
	source.runNamespaceCommand("create", "empty")
	source.newPrincipal("tenant", source.ListEndpoints())
	source.changeAccess("grant", "set", "tenant", "--namespace", "acme", "write")
	source.changeAccess("namespace", "default", "set", "tenant", "acme")
	acme := source.openAsAdministrator("acme")
	acme.putValue("large", strings.Repeat("x", 3<<19-100))
	granted, err := acme.LeaseGrant(t.Context(), &etcdpb.LeaseGrantRequest{TTL: 3600})
	requireNoError(t, err)
	_, err = acme.Put(t.Context(), &etcdpb.PutRequest{Key: []byte("leased"), Lease: granted.ID})
	requireNoError(t, err)
	expected := acme.listRows()
	backup := filepath.Join(t.TempDir(), "backup")
	snapshotTime := fmt.Sprint(source.runWrite("put", "native", "value"))
	source.runCommand("backup", backup, "--as-of", snapshotTime).requireExitCode(t, 0)
	lostRevision := acme.putValue("lost", "value")

	target := startRestoreTarget(t, devcluster.Config{UsesTLS: true})
	target.runCommand("restore", backup).requireExitCode(t, 0)
	requireEqual(t, "the namespaces", target.formatNamespaces(), "acme:open default:open empty:open")
	restored := target.openNamespace(target.listNames()[0], "", target.newPrincipal("tenant", target.ListEndpoints()).files)
	requireEqualRows(t, restored.listRows(), expected)
	remaining, err := restored.LeaseTimeToLive(t.Context(), &etcdpb.LeaseTimeToLiveRequest{ID: granted.ID, Keys: true})
	requireNoError(t, err)
	requireEqual(t, "the keys of the lease", fmt.Sprintf("%s", remaining.Keys), "[leased]")
	if revision := restored.putValue("new", "value"); revision <= lostRevision {
		t.Errorf("the first write has revision %d; the source had issued %d", revision, lostRevision)
	}
	described, err := target.client.GetNamespace(t.Context(), "acme")
	requireNoError(t, err)
	requireEqual(t, "the namespace", fmt.Sprint(string(described.Prefix), described.Region, " ", described.QuotaBytes), prefix+"r00 1073741824")

	// An import into a live cluster stores no such row.
	source.runCommand("restore", backup, "--prefix", prefix, "--overwrite").requireMessage(t, 2, "etcd namespaces")
	result := source.runCommand("restore", backup, "--prefix", "", "--overwrite")
	if result.exitCode == 0 || !strings.Contains(result.stderr, "rows of etcd namespaces were omitted") {
		t.Errorf("the import ended with %v", result)
	}
	requireEqual(t, "the number of keys of the source", len(acme.listRows()), 3)
}

func requireEqualRows(t *testing.T, actual, expected []*mvccpb.KeyValue) {
	t.Helper()
	isEqual := func(left, right *mvccpb.KeyValue) bool {
		return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value) && left.Lease == right.Lease &&
			left.ModRevision == right.ModRevision && left.CreateRevision == right.CreateRevision && left.Version == right.Version
	}
	if len(expected) == 0 || !slices.EqualFunc(actual, expected, isEqual) {
		t.Fatalf("the %d rows are %.2000s; expected the %d rows %.2000s", len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
	}
}

// The survivor has a directory from before one creation and one deletion.
func TestRootRecoveryHidesNoNamespace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	lostNames, sourceName := c.listNames()[:2], c.listNames()[2]
	c.runNamespaceCommand("create", "deleted")
	c.openAsAdministrator("deleted").putValue("key", "value")
	c.waitUntilReplicated()
	c.killNodes(sourceName)
	c.getStatus()
	c.runNamespaceCommand("create", "created")
	c.openAsAdministrator("created").putValue("key", "value")
	c.runNamespaceCommand("delete", "deleted")

	c.killNodes(lostNames...)
	c.restartNodes(sourceName)
	c.recoverGroups("--root")
	c.openNamespace(sourceName, "created", c.GetAdminFiles()).requireRefusal(codes.NotFound, "")
	c.restartNodes(lostNames...)
	c.waitUntilReplicated()
	waitUntil(t, "the returning nodes have reported the namespaces", func() error {
		if listed := c.formatNamespaces(); listed != "created:open default:open deleted:deleting" {
			return fmt.Errorf("the namespaces are %s", listed)
		}
		return nil
	})
	c.openNamespace(sourceName, "created", c.GetAdminFiles()).requireContent("key=value")
	c.openNamespace(sourceName, "deleted", c.GetAdminFiles()).requireRefusal(codes.NotFound, "")
	c.runNamespaceCommand("delete", "deleted")
}

// The backup has the rows of a pin, and the records of a later time.
func TestRowsWithoutRecordAreListedAndAdopted(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	prefix := getField[string](t, source.runNamespaceCommand("create", "acme"), "prefix")
	source.openAsAdministrator("acme").putValue("key", "value")
	snapshotTime := fmt.Sprint(source.runWrite("put", "native", "value"))
	source.runNamespaceCommand("delete", "acme")
	source.runNamespaceCommand("create", "late", "--from-prefix", "native")
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup, "--as-of", snapshotTime).requireMessage(t, 1, prefix)

	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand("restore", backup).requireExitCode(t, 0)
	requireEqual(t, "the namespaces", target.formatNamespaces(), "default:open :unnamed")
	target.runNamespaceCommand("create", "found", "--adopt", prefix)
	target.runCommand("namespace", "create", "twice", "--adopt", prefix).requireExitCode(t, 4)
	target.openAsAdministrator("found").requireContent("key=value")
}
