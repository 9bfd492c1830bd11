package tests

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestNodeThatMissedRecreationOfNamespaceServesNoEarlierKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	isolatedName := c.listNames()[2]
	c.runNamespaceCommand("create", "acme")
	isolated := c.openNamespace(isolatedName, "acme", c.GetAdminFiles())
	isolated.putValue("key", "old")
	watch := c.watchNamespace(isolatedName, "acme", "key", 0)
	requireNoError(t, c.Partition(isolatedName))
	c.client = c.newClient(c.listNames()[0])
	waitUntil(t, "the namespace is deleted", func() error {
		return c.client.DeleteNamespace(t.Context(), "acme")
	})
	_, err := c.client.CreateNamespace(t.Context(), "acme", client.NamespaceSettings{})
	requireNoError(t, err)
	for range 2 {
		c.openAsAdministrator("acme").putValue("key", "new")
	}
	if response, err := isolated.Range(newContext(t, time.Second), &etcdpb.RangeRequest{Key: []byte("key")}); err == nil {
		t.Fatalf("the isolated node has returned %v", response)
	}

	requireNoError(t, c.Heal())
	waitUntil(t, "the node serves the new namespace", func() error {
		response, err := isolated.readAllKeys()
		if err == nil && (len(response.Kvs) != 1 || string(response.Kvs[0].Value) != "new") {
			t.Fatalf("the returning node has returned %v", response)
		}
		return err
	})
	if response, err := watch.Recv(); status.Code(err) != codes.NotFound && status.Code(err) != codes.Unavailable {
		t.Fatalf("the watch of the deleted namespace has the response %v and the error %v", response, err)
	}
}

func TestLargestEtcdValuePassesNativeReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	prefix := getField[string](t, c.runNamespaceCommand("create", "acme"), "prefix")
	startRevision := c.runWrite("put", "native", "value")
	startCut := fmt.Sprint(c.waitForCompleteCut().GetCut())
	const writeCount = 3
	for range writeCount {
		c.openAsAdministrator("acme").putValue("key", largestEtcdValue)
	}
	changeCount := 0
	options := client.WatchOptions{FromRevision: &startRevision, WithPrevious: true}
	for update, err := range c.client.Watch(newContext(t, waitTimeout), client.Prefix(prefix), options) {
		requireNoError(t, err)
		for _, change := range update.Changes {
			if change.Key == prefix+"keys/key" && string(change.Value) == largestEtcdValue {
				changeCount++
			}
		}
		if changeCount == writeCount {
			break
		}
	}
	endCut := fmt.Sprint(c.waitForCompleteCut().GetCut())
	for expectedCount, arguments := range map[int][]string{
		1:          {"scan", prefix + "keys/", "--cut", endCut},
		writeCount: {"changes", prefix + "keys/", "--from-cut", startCut, "--to-cut", endCut},
	} {
		valueCount := 0
		for _, line := range c.runCommand(arguments...).requireExitCode(t, 0).parseLines(t) {
			if line["value"] == largestEtcdValue {
				valueCount++
			}
		}
		requireEqual(t, "the number of whole values of "+arguments[0], valueCount, expectedCount)
	}
	c.runCommand("verify", "--cut", endCut).requireExitCode(t, 0)
}

func TestBackupOfPartOfNamespaceRestoresNoneOfIt(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	prefix := getField[string](t, source.runNamespaceCommand("create", "acme"), "prefix")
	source.openAsAdministrator("acme").putValue("key", "value")
	snapshotTime := fmt.Sprint(source.runWrite("put", "native", "value"))
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup, "--as-of", snapshotTime, "--prefix", prefix+"keys/").requireExitCode(t, 0)

	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand("restore", backup).requireMessage(t, 1, "rows of etcd namespaces were omitted")
	requireEqual(t, "the namespaces", target.formatNamespaces(), "")
	requireEqual(t, "the number of restored rows", len(target.listNativeRows(prefix)), 0)
}
