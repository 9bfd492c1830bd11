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
