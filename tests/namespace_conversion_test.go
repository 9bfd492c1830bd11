package tests

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// listNativeRows returns the current keys of prefix in the form of the etcd API.
func (c *testCluster) listNativeRows(prefix string) (rows []*mvccpb.KeyValue) {
	for row, err := range c.client.List(c.t.Context(), client.Prefix(prefix), 0) {
		requireNoError(c.t, err)
		rows = append(rows, &mvccpb.KeyValue{
			Key: []byte(row.Key), Value: row.Value, ModRevision: row.Revision, CreateRevision: row.CreateRevision,
			Version: int64(row.Version), Lease: int64(row.Lease),
		})
	}
	return rows
}

// writeSourceKeys writes keys to two cells, with a lease on both sides, several versions and the largest native value.
func (c *testCluster) writeSourceKeys(keyCount int) client.LeaseID {
	ctx := c.t.Context()
	_, err := c.client.SplitCell(ctx, "/source/5")
	requireNoError(c.t, err)
	granted, err := c.client.GrantLease(ctx, time.Hour)
	requireNoError(c.t, err)
	const writerCount = 50
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() {
			for index := writerIndex; index < keyCount+writerCount; index += writerCount {
				var options []client.WriteOption
				if index%500 == 0 {
					options = append(options, client.WithLease(granted.ID))
				}
				if _, err := c.client.Put(ctx, fmt.Sprint("/source/", index%keyCount), make([]byte, index%300), options...); err != nil {
					c.t.Errorf("put %d: %v", index, err)
				}
			}
		})
	}
	writers.Wait()
	_, err = c.client.Put(ctx, "/source/large", make([]byte, cutlinev1.MaxValueBytes))
	requireNoError(c.t, err)
	return granted.ID
}

func TestInterruptedConversionKeepsRevisionsAndLeases(t *testing.T) {
	t.Parallel()
	const keyCount = 6000
	c := startCluster(t, devcluster.Config{})
	leaseID := c.writeSourceKeys(keyCount)
	expected := c.listNativeRows("/source/")

	// An earlier command has created the record, and loaded one row.
	loading, err := c.client.CreateNamespace(t.Context(), "converted", client.NamespaceSettings{SourcePrefix: new("/source/")})
	requireNoError(t, err)
	first := expected[1]
	firstLoad := &cutlinev1.LoadNamespaceRequest{Prefix: loading.Prefix, Rows: []*cutlinev1.Row{{
		Key: first.Key, Value: first.Value, Revision: first.ModRevision, CreateRevision: first.CreateRevision, Version: uint64(first.Version),
	}}}
	requireNoError(t, c.client.LoadNamespace(t.Context(), firstLoad))
	converted := c.openAsAdministrator("converted")
	converted.requireRefusal(codes.FailedPrecondition, `cutline namespace create converted --from-prefix "/source/"`)
	c.runCommand("namespace", "create", "converted", "--from-prefix", "/other/").requireExitCode(t, 4)
	c.runWrite("put", "/source/late", "value")

	// Two conversions continue it, while a node fails.
	var conversions sync.WaitGroup
	for range 2 {
		conversions.Go(func() {
			_, _ = bulk.ConvertPrefix(t.Context(), c.client, "converted", "/source/", bulk.ConversionOptions{}) // One may be late.
		})
	}
	c.killNodes(c.listNames()[2])
	conversions.Wait()
	requireEqual(t, "the namespaces", c.formatNamespaces(), "converted:open default:open")
	requireEqualRows(t, converted.listRows(), expected)
	requireEqual(t, "the number of native keys", len(c.listNativeRows("/source/")), len(expected)+1)

	revision := converted.putValue(string(first.Key), "changed")
	if revision <= loading.SourceTime {
		t.Errorf("the first write has revision %d, not above the snapshot at %d", revision, loading.SourceTime)
	}
	requireNoError(t, c.client.LoadNamespace(t.Context(), firstLoad))
	requireEqual(t, "the value after a late load", string(converted.listRows()[1].Value), "changed")
	c.runCommand("namespace", "create", "converted", "--from-prefix", "/source/").requireMessage(t, 4, "open")

	remaining, err := converted.LeaseTimeToLive(t.Context(), &etcdpb.LeaseTimeToLiveRequest{ID: int64(leaseID), Keys: true})
	requireNoError(t, err)
	if remaining.GrantedTTL != 3600 || remaining.TTL < 3400 || len(remaining.Keys) != keyCount/500 {
		t.Errorf("the lease is %v", remaining)
	}
	_, err = converted.LeaseRevoke(t.Context(), &etcdpb.LeaseRevokeRequest{ID: int64(leaseID)})
	requireNoError(t, err)
	requireEqual(t, "the number of keys after the revocation", len(converted.listRows()), len(expected)-keyCount/500)

	c.runNamespaceCommand("delete", "converted")
	requireEqual(t, "the namespaces", c.formatNamespaces(), "default:open")
	requireEqual(t, "the number of keys of the namespace", len(c.listNativeRows(string(loading.Prefix)+"keys/")), 0)
}

func TestConversionOfAllKeysKeepsDeadlinesAndRefusesOversizedKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.openAsAdministrator("").putValue("of-default", "value")
	c.runWrite("put", "permanent", "value")
	c.runWrite("put", "expiring", "value", "--ttl", "5s")
	c.runNamespaceCommand("create", "all", "--from-prefix", "")
	converted := c.openAsAdministrator("all")
	converted.requireContent("expiring=value permanent=value")
	waitUntil(t, "the key with a TTL has expired", func() error {
		if rows := converted.listRows(); len(rows) != 1 {
			return fmt.Errorf("the rows are %v", rows)
		}
		return nil
	})
	converted.requireContent("permanent=value")

	c.runWrite("put", strings.Repeat("k", cutlinev1.MaxKeyBytes), "value")
	c.runCommand("namespace", "create", "oversized", "--from-prefix", "k").requireMessage(t, 2, "stays closed")
	c.openAsAdministrator("oversized").requireRefusal(codes.FailedPrecondition, "")
	c.runNamespaceCommand("delete", "oversized")
}

func TestConversionKeepsRetentionOfPrefix(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("rule", "set", "/source/", "--retention", "1000h").requireExitCode(t, 0)
	prefix := getField[string](t, c.runNamespaceCommand("create", "converted", "--from-prefix", "/source/"), "prefix")
	rules, err := c.client.ListRules(t.Context())
	requireNoError(t, err)
	retentions := map[string]time.Duration{}
	for _, rule := range rules {
		retentions[rule.Prefix] = rule.Retention
	}
	requireEqual(t, "the retention of the namespace", retentions[prefix], 1000*time.Hour)
}
