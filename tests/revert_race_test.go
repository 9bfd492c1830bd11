package tests

import (
	"errors"
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// A rate limit separates the search of the history, which precedes the first entry, from the writes of the last keys.
func TestRevertKeepsRevocationDuringItsRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	ctx, keys := t.Context(), client.Prefix("p/")
	admin := principal{c.client, c, c.GetAdminFiles()}
	operator := c.newPrincipal("operator", c.ListEndpoints(), "p/", "write")
	admin.runCommandLines("limit set operator 5", "put p/x 1 --ttl 1h", "put p/y 1", "put p/z 1")
	for index := range 200 {
		_, err := c.client.Put(ctx, fmt.Sprintf("p/%03d", index), nil)
		requireNoError(t, err)
	}
	job := client.Revert{Keys: keys, To: client.AsOf(c.readHighestRevision(keys))}
	_, err := c.client.DeleteRange(ctx, keys, nil)
	requireNoError(t, err)

	revokedKeys := map[string]bool{"p/x": true, "p/y": true}
	requireNoError(t, operator.Revert(ctx, &job, func(entry client.RevertEntry) error {
		if entry.Key == "p/000" {
			for key := range revokedKeys {
				_, putErr := c.client.Put(ctx, key, []byte("2"), client.WithTTL(time.Hour))
				_, deleteErr := c.client.Delete(ctx, key)
				requireNoError(t, errors.Join(putErr, deleteErr))
			}
			admin.runCommandLines("limit delete operator")
		}
		isModified := entry.Outcome == cutlinev1.RevertOutcome_REVERT_OUTCOME_MODIFIED
		requireEqual(t, "the conflict of "+entry.Key, isModified, revokedKeys[entry.Key])
		return nil
	}))
	admin.requireOutput("list p/ --start p/199 --keys-only", 0, "p/199", "p/z")
}

// The revision of one cell is ahead of the time, and that of the other is not.
func TestRevertStartSeparatesEarlierAndLaterWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	ctx := t.Context()
	admin := principal{c.client, c, c.GetAdminFiles()}
	admin.runCommandLines("cell split p/m", "put p/a 1")
	job := client.Revert{Keys: client.Prefix("p/"), To: client.AsOf(c.readHighestRevision(client.Prefix("p/")))}
	now, err := c.client.GetClusterTime(ctx)
	requireNoError(t, err)
	_, err = c.newClient(c.listNames()...).Put(ctx, "p/a", []byte("2"), client.AfterRevision(now+900_000))
	requireNoError(t, err)

	requireNoError(t, c.client.ResolveRevert(ctx, &job))
	admin.runCommandLines("put p/z 3")
	requireNoError(t, c.client.Revert(ctx, &job, func(client.RevertEntry) error { return nil }))
	admin.requireOutput("list p/", 0, "p/a|1", "p/z|3")
}

func TestRevertChecksOnlyHistoryOfNativeKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	admin := principal{c.client, c, c.GetAdminFiles()}
	admin.runCommandLines("cell split p/m", "put p/a 1", "put ~z 1")
	before := c.readHighestRevision(client.Range{})
	containing, err := c.client.WaitForCut(t.Context(), "~z", before)
	requireNoError(t, err)
	admin.runCommandLines("put p/a 2", "put ~z 2")
	expireHistory := func(prefix string) {
		admin.runCommandLines("rule set " + prefix + " --retention 1s")
		waitUntil(t, "the history of "+prefix+" has expired on all nodes", func() error {
			for _, name := range c.listNames() {
				for _, snapshot := range []string{fmt.Sprint("--as-of=", before), fmt.Sprint("--cut=", containing.Number)} {
					if result := c.runCommand("scan", prefix, snapshot, "--replica", name); result.exitCode != 7 {
						return errors.New(result.String())
					}
				}
			}
			return nil
		})
	}
	expireHistory(cutlinev1.NamespaceKeyPrefix)
	admin.requireOutput(fmt.Sprint("revert ~ --dry-run --to-cut ", containing.Number), 0, "reverted|put|~z|1|2")
	admin.requireOutput(fmt.Sprint("revert ~ --to-as-of ", before), 0, "reverted|put|~z|1|2")

	expireHistory("p/sessions/")
	admin.requireOutput(fmt.Sprint("revert p/ --dry-run --to-as-of ", before), 7)
	admin.requireOutput(fmt.Sprint("revert p/ --to-as-of ", before), 7)
}
