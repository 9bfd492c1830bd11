package tests

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestWatchThatResumesWithinRevisionKeepsTransactionsWhole(t *testing.T) {
	t.Parallel()
	const deletedCount, transferCount = 8, 100
	c := startCluster(t, devcluster.Config{})
	ctx, keys := newContext(t, 4*waitTimeout), client.Prefix("group/")
	c.runCommand("rule", "set", "group/", "--group-depth", "1").requireExitCode(t, 0)
	options := client.WatchOptions{WithPrevious: true}
	for index := range deletedCount {
		revision, err := c.client.Put(ctx, fmt.Sprint("group/m/", index), make([]byte, cutlinev1.MaxValueBytes))
		requireNoError(t, err)
		options.FromRevision = &revision
	}
	_, err := c.client.Txn(ctx, client.Txn{Then: []client.Op{client.OpDeleteRange(client.Prefix("group/m/"))}})
	requireNoError(t, err)
	for update, err := range c.client.Watch(ctx, keys, options) {
		requireNoError(t, err)
		if update.Incomplete {
			options = client.WatchOptions{WithPrevious: true, ResumeToken: update.ResumeToken}
			break
		}
	}
	// The keys lie on both sides of the token's boundary, and fill their pages at different rates.
	for range transferCount {
		_, err := c.client.Txn(ctx, client.Txn{Then: []client.Op{
			client.OpPut("group/a", nil), client.OpPut("group/z", bytes.Repeat([]byte("v"), 16<<10)),
		}})
		requireNoError(t, err)
	}
	counts := make(map[string]int)
	for update, err := range c.client.Watch(ctx, keys, options) {
		requireNoError(t, err)
		for _, change := range update.Changes {
			counts[change.Key]++
		}
		if !update.Incomplete {
			requireEqual(t, "count of the first key's writes", counts["group/a"], counts["group/z"])
		}
		if counts["group/z"] == transferCount {
			break
		}
	}
}

func TestResumedChangesCommandMarksEndOfCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	c.runCommand("rule", "set", "usage/eu/", "--region", "r01", "--wait", "--timeout", "1m").requireExitCode(t, 0)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	// Each cut advances a remote cell of the prefix, which delays its end beyond its last matching write.
	local, remote := c.newClient("r01"), c.newClient("r00")
	writers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			_, _ = remote.Put(ctx, "vm/1", nil)
		}
	})
	var token []byte
	var cut client.Cut
	waitUntil(t, "a batch has the write of a cut, but not its end", func() error {
		revision, err := local.Put(ctx, "usage/eu/key", nil)
		requireNoError(t, err)
		cut, err = local.WaitForCut(ctx, "usage/eu/key", revision)
		requireNoError(t, err)
		options := client.ChangesOptions{FromCut: new(cut.Number - 1), ToCut: &cut.Number}
		for batch, err := range local.Changes(ctx, client.Prefix("usage/"), options) {
			requireNoError(t, err)
			if len(batch.Changes) > 0 && batch.CompletedCut < cut.Number {
				token = batch.ResumeToken
				return nil
			}
		}
		return fmt.Errorf("cut %d has ended with its write", cut.Number)
	})
	result := c.runCommand("changes", "usage/", "--resume-token", base64.StdEncoding.EncodeToString(token),
		"--to-cut", strconv.FormatUint(cut.Number, 10), "--skip-empty-cuts").requireExitCode(t, 0)
	requireEqual(t, "output", result.stdout, fmt.Sprintf(`{"type":"end_of_cut","cut":%d,"cluster_id":%q}`+"\n", cut.Number, local.GetClusterID()))
}
