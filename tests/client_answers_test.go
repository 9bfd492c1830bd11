package tests

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The cell of the key is ahead of the others, so the watermark of its first cut does not cover the delete.
func TestClientObservesPositionsOfCutsAndSnapshots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	ctx, keys := t.Context(), client.Prefix("key")
	revision, err := c.client.Put(ctx, "key", []byte("value"))
	requireNoError(t, err)
	revision, err = c.client.Delete(ctx, "key", client.AfterRevision(revision+(900*time.Millisecond).Microseconds()))
	requireNoError(t, err)
	cut, err := c.client.WaitForCut(ctx, "key", revision)
	requireNoError(t, err)
	for name, readCut := range map[string]func(*client.Client) error{
		"WaitForCut": func(reader *client.Client) error {
			_, err := reader.WaitForCut(ctx, "key", revision)
			return err
		},
		"GetCut": func(reader *client.Client) error {
			_, err := reader.GetCut(ctx, cut.Number)
			return err
		},
		"WatchCuts": func(reader *client.Client) error {
			for _, err := range reader.WatchCuts(ctx, cut.Number, client.WithRanges(keys)) {
				return err
			}
			return errors.New("the stream has no cut")
		},
		"Scan": func(reader *client.Client) error {
			for _, err := range reader.Scan(ctx, keys, client.AtCut(cut.Number)) {
				return errors.Join(err, errors.New("the scan is not empty"))
			}
			return nil
		},
		"Digest": func(reader *client.Client) error {
			_, err := reader.Digest(ctx, keys, client.AtCut(cut.Number))
			return err
		},
	} {
		reader := c.newClient()
		requireNoError(t, readCut(reader))
		if highest := reader.GetHighestRevision(); highest < revision {
			t.Errorf("%s has shown the delete at revision %d, but the highest revision is %d", name, revision, highest)
		}
	}
}

func TestTxnStoresStandardInputUnderEachKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("rule", "set", "tenant/", "--group-depth", "2").requireExitCode(t, 0)
	command := exec.CommandContext(t.Context(), binaryPath, "--endpoints", c.ListEndpoints()[0], "txn",
		"put-file", "tenant/1/a", "-", "put-file", "tenant/1/b", "-", "put-file", "tenant/1/c", "/dev/stdin")
	command.Stdin = strings.NewReader("policy")
	requireNoError(t, command.Run())
	for _, key := range []string{"tenant/1/a", "tenant/1/b", "tenant/1/c"} {
		row, err := c.client.Get(t.Context(), key)
		requireNoError(t, err)
		requireEqual(t, "value of "+key, string(row.Value), "policy")
	}
}
