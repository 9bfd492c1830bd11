package tests

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestQuotaStopsOnlyTheGrowthOfItsPrefix(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, devcluster.Config{UsesTLS: true}), newContext(t, waitTimeout)
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "a/", "admin")
	c.runCommand("rule", "set", "a/", "--quota", "1MiB", "--wait").requireExitCode(t, 0)
	tenant.runCommand("rule", "set", "a/", "--quota", "0").requireMessage(t, 1, "administrator of all keys")
	tenant.runCommand("rule", "delete", "a/").requireMessage(t, 1, "administrator of all keys")
	_, err := c.client.SplitCell(ctx, "a/m")
	requireNoError(t, err)
	c.runWrite("increment", "a/counter")
	// Neither cell reaches the quota by itself.
	value := make([]byte, 180<<10)
	for _, key := range []string{"a/b", "a/c", "a/d", "a/x", "a/y", "a/z"} {
		_, err = c.client.Put(ctx, key, value)
		requireNoError(t, err)
	}
	putCount := 0
	waitForPutError := func(expected error) {
		waitUntil(t, fmt.Sprint("the put of a new key returns ", expected), func() error {
			putCount++
			if _, err := c.client.Put(ctx, fmt.Sprint("a/new", putCount), nil); !errors.Is(err, expected) {
				return errors.Join(errors.New("it has another result"), err)
			}
			return nil
		})
	}
	waitForPutError(client.ErrRefused)
	c.runCommand("put", "a/other", "value").requireMessage(t, 5, `"a/" has reached its quota`)
	c.runCommand("txn", "put", "a/other", "value").requireMessage(t, 5, "quota")
	if _, err = c.client.Put(ctx, "a/x", append(value, 0)); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the put of a longer value returns %v", err)
	}
	_, err = c.client.Put(ctx, "a/x", value)
	requireNoError(t, err)
	c.runWrite("increment", "a/counter")
	c.runWrite("put", "b/key", "value")

	backupDirectory, target := filepath.Join(t.TempDir(), "backup"), startCluster(t, devcluster.Config{})
	c.runWrite("delete", "a/b")
	waitForPutError(nil)
	c.runCommand("backup", backupDirectory, "--prefix", "a/").requireExitCode(t, 0)
	target.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	waitUntil(t, "the restored rule shows its usage", func() error {
		rules, err := target.client.ListRules(ctx)
		for _, rule := range rules {
			if rule.Prefix == "a/" && rule.QuotaBytes == 1<<20 && rule.UsedBytes != nil && *rule.UsedBytes >= 900<<10 {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the rules are %+v", rules))
	})
}
