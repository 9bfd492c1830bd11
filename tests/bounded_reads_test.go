package tests

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// runInRegion is runCommand through the nodes of region.
func (c *testCluster) runInRegion(region string, arguments ...string) commandResult {
	c.t.Helper()
	arguments = append(listTLSArguments(c.GetAdminFiles()), arguments...)
	endpoints := strings.Join(c.ListEndpoints(region), ",")
	return runBinary(c.t, append([]string{"--endpoints", endpoints, "--output", "json"}, arguments...)...)
}

func TestBoundedReadsOfMirrorsDuringFaults(t *testing.T) {
	t.Parallel()
	const key = "r00/policy/alice"
	c := startCluster(t, devcluster.Config{RegionCount: 2, Plan: provision.Plan{CellCount: 4}})
	c.runCommand("rule", "set", "r00/", "--mirror", "r01", "--wait").requireExitCode(t, 0)
	remote := c.newClient("r01")
	var revision int64
	for index := range 5 {
		var err error
		revision, err = remote.Put(t.Context(), key, []byte{'0' + byte(index)})
		requireNoError(t, err)
		row, err := remote.Get(t.Context(), key, client.MaxStaleness(time.Hour))
		requireNoError(t, err)
		requireEqual(t, "the revision after an own put", row.Revision, revision)
	}

	history := c.recordAndVerify(1, func() {
		c.waitUntilReplicated()
		requireNoError(t, c.Partition("r01"))
		missedRevision, err := c.newClient("r00").Put(t.Context(), key, []byte("missed"))
		requireNoError(t, err)
		for _, arguments := range [][]string{
			{"get", key, "--min-revision", fmt.Sprint(missedRevision)},
			// The refusal above has taken longer than these bounds.
			{"get", key, "--max-staleness", "200ms"},
			{"list", key, "--max-staleness", "200ms"},
		} {
			c.runInRegion("r01", append(arguments, "--timeout", "1s")...).requireExitCode(t, 5)
		}
		for _, arguments := range [][]string{
			{"get", key, "--max-staleness", "1h"},
			{"list", key, "--min-revision", fmt.Sprint(revision)},
		} {
			row := c.runInRegion("r01", arguments...).requireExitCode(t, 0).parseObject(t)
			requireEqual(t, "the revision of the row", getInteger(t, row, "revision"), revision)
			if complete := getInteger(t, row, "complete_revision"); complete < revision || complete >= missedRevision {
				t.Fatalf("complete_revision is %d; expected it in [%d, %d)", complete, revision, missedRevision)
			}
		}
		requireNoError(t, c.Heal())
		mirrorNames := c.listNames()[3:]
		c.killNodes(mirrorNames...)
		c.restartNodes(mirrorNames...)
	})
	if count := checker.CountRequests(history)["bounded_read/ok"]; count < 10 {
		t.Fatalf("the history has %d successful reads with bounds; expected at least 10", count)
	}
}

func TestBoundedReadsRejectInvalidInput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	future := fmt.Sprint(time.Now().Add(time.Hour).UnixMicro())
	for _, arguments := range [][]string{
		{"get", "k", "--max-staleness", "-1s"},
		{"get", "k", "--max-staleness", "2"},
		{"get", "k", "--max-staleness", "2s", "--cut", "1"},
		{"get", "k", "--min-revision", "1", "--replica", c.listNames()[0]},
		{"get", "k", "--min-revision", future},
		{"list", "k", "--min-revision", future},
		{"list", "k", "--min-revision", "-1"},
	} {
		c.runCommand(arguments...).requireExitCode(t, 2)
	}
	// A script that passes its last revision starts with 0, which is no bound.
	c.runCommand("list", "k", "--min-revision", "0").requireExitCode(t, 0)
	store := cutlinev1.NewStoreClient(c.dialAsAdministrator())
	for _, request := range []*cutlinev1.GetRequest{
		{Key: []byte("k"), MinRevision: -1},
		{Key: []byte("k"), MaxStalenessMs: 1, Snapshot: &cutlinev1.Snapshot{}},
	} {
		_, err := store.Get(t.Context(), request)
		requireEqual(t, request.String(), cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	}
	batch, err := store.Batch(t.Context(), &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{
		{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("k"), MaxStalenessMs: 1},
	}})
	requireNoError(t, err)
	requireEqual(t, "a put with a bound", batch.Results[0].Error.GetCode(), cutlinev1.ErrorCode_ERROR_CODE_INVALID)

	reader := c.newPrincipal("reader", c.ListEndpoints(), "policy/", "read")
	_, err = reader.Get(t.Context(), "secret", client.MaxStaleness(time.Second))
	requireErrorClass(t, "a get without a grant", err, client.ErrPermissionDenied)
	_, err = reader.NewCache(t.Context(), "secret/", client.CacheOptions{})
	requireErrorClass(t, "a cache without a grant", err, client.ErrPermissionDenied)
	c.runCommand("cell", "split", "private/key").requireExitCode(t, 0)
	results := make(chan *cutlinev1.Result, 1)
	reader.Submit(&cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: []byte("policy/"), End: []byte("policy0"),
	}, 0, func(result *cutlinev1.Result) { results <- result })
	if result := <-results; result.Error != nil || len(result.NextKey) > 0 {
		t.Fatalf("DESCRIBE_CELL returned {%v}; expected no error, and no key outside the grant", result)
	}
}

// readCachedSum returns the sum of the counters in cache.
func readCachedSum(t *testing.T, cache *client.Cache, prefix string) (sum int, _ error) {
	for row, err := range cache.List(t.Context(), client.Prefix(prefix)) {
		if err != nil {
			return 0, err
		}
		value, err := strconv.Atoi(string(row.Value))
		requireNoError(t, err)
		sum += value
	}
	return sum, nil
}

func TestCacheHoldsWholeTransactionsWithinItsAge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	c.runCommand("rule", "set", "policy/", "--cross-cell").requireExitCode(t, 0)
	owner := c.newPrincipal("owner", c.ListEndpoints(), "policy/", "write")
	cache, err := owner.NewCache(t.Context(), "policy/", client.CacheOptions{MaxStaleness: waitTimeout})
	requireNoError(t, err)
	defer cache.Close()

	transfer := client.Txn{Then: []client.Op{client.OpIncrement("policy/a", 1), client.OpIncrement("policy/z", -1)}}
	acknowledgedAt := map[int64]time.Time{}
	for index := range 100 {
		if index == 20 {
			c.runCommand("cell", "split", "policy/m").requireExitCode(t, 0)
		}
		writer := []*client.Client{c.client, owner.Client}[index%2]
		result, err := writer.Txn(t.Context(), transfer)
		requireNoError(t, err)
		acknowledgedAt[result.Revision] = time.Now()
		currentAt := time.Now().Add(-cache.GetAge())
		for revision, instant := range acknowledgedAt {
			if instant.Before(currentAt) && cache.GetRevision() < revision {
				t.Fatalf("the cache is current at %v, and lacks revision %d of %v", currentAt, revision, instant)
			}
		}
		sum, err := readCachedSum(t, cache, "policy/")
		requireNoError(t, err)
		requireEqual(t, "the sum", sum, 0)
		if writer == owner.Client {
			row, err := cache.Get(t.Context(), "policy/z")
			requireNoError(t, err)
			requireEqual(t, "the revision after an own transaction", row.Revision, result.Revision)
		}
	}
	_, err = owner.Delete(t.Context(), "policy/a")
	requireNoError(t, err)
	_, err = cache.Get(t.Context(), "policy/a")
	requireErrorClass(t, "a get of a deleted key", err, client.ErrNotFound)
	_, err = cache.Get(t.Context(), "other")
	requireErrorClass(t, "a get outside the prefix", err, client.ErrInvalid)
	cache.Close()
	_, err = cache.Get(t.Context(), "policy/z")
	requireErrorClass(t, "a get after Close", err, client.ErrRefused)
}

// The lost interval of the recovery makes the watch of the cache expire.
func TestCacheFailsBeyondItsBoundAndReloads(t *testing.T) {
	t.Parallel()
	const key, maxStaleness = "r02/policy/alice", 3 * time.Second
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	c.runCommand("rule", "set", "r02/", "--mirror", "r01", "--wait").requireExitCode(t, 0)
	c.runCommand("put", key, "1").requireExitCode(t, 0)
	cache, err := c.newClient("r01").NewCache(t.Context(), "r02/policy/", client.CacheOptions{MaxStaleness: maxStaleness})
	requireNoError(t, err)
	defer cache.Close()

	c.killNodes(c.listNames()[6:]...)
	killedAt := time.Now()
	waitUntil(t, "the cache refuses reads", func() error {
		downtime := time.Since(killedAt)
		if _, err := cache.Get(t.Context(), key); errors.Is(err, client.ErrRefused) {
			return nil
		}
		if downtime > maxStaleness {
			t.Fatalf("the cache has answered %v after the loss of the voters", downtime)
		}
		return fmt.Errorf("its age is %v", cache.GetAge())
	})
	c.recoverGroups("--prefix", "r02/")
	c.runCommand("put", key+"2", "10").requireExitCode(t, 0)
	waitUntil(t, "the cache has reloaded", func() error {
		if sum, err := readCachedSum(t, cache, "r02/policy/"); sum != 11 {
			return errors.Join(fmt.Errorf("the sum is %d", sum), err)
		}
		return nil
	})
}
