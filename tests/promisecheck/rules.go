package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func (c *Cluster) createRules() error {
	for _, shard := range shards {
		err := retryUntilSuccess(30*time.Second, func() error {
			return c.createShardRules(shard)
		})
		if err != nil {
			return fmt.Errorf("set the rules of prefix %q: %w", shard.prefix, err)
		}
	}
	if err := retryUntilSuccess(30*time.Second, c.loadNamespacePrefix); err != nil {
		return fmt.Errorf("get the default namespace: %w", err)
	}
	if c.settings.usesReverts() {
		if err := retryUntilSuccess(30*time.Second, c.createRevertRules); err != nil {
			return fmt.Errorf("set the rules of %q: %w", revertedKeys, err)
		}
	}
	if c.settings.useTLS {
		// A principal sees only the routes of its keys. This grant keeps direct routes active while others are revoked.
		const level = cutlinev1.AccessLevel_ACCESS_LEVEL_READ
		if _, err := c.store.SetGrant(context.Background(), tenantName, checkedKeys.Start, level); err != nil {
			return fmt.Errorf("set the grant of %s: %w", tenantName, err)
		}
	}
	if c.settings.usesRecovery {
		if _, err := c.store.SetRule(context.Background(), "", client.RuleSettings{Mirrors: &regionNames}); err != nil {
			return fmt.Errorf("mirror all keys: %w", err)
		}
		time.Sleep(5 * time.Second)
	}
	time.Sleep(2 * time.Second)
	return retryUntilSuccess(recoveryTimeout, c.checkHealth)
}

func (c *Cluster) loadNamespacePrefix() error {
	namespace, err := c.store.GetNamespace(context.Background(), "default")
	c.namespacePrefix = string(namespace.GetPrefix())
	c.recorder.updateHistory(func(history *History) { history.NamespacePrefix = c.namespacePrefix })
	return err
}

// getValuePrefix returns the native prefix of the rows with the values of the namespace.
func (c *Cluster) getValuePrefix() string { return c.namespacePrefix + "keys/" }

// createShardRules places shard in each native key space.
func (c *Cluster) createShardRules(shard Shard) error {
	placement := client.RuleSettings{Region: &shard.region}
	if mirrors := mirrorsByPrefix[shard.getSuffix()]; c.settings.useMirrors && mirrors != nil {
		placement.Mirrors = &mirrors
	}
	crossCell, groups := placement, client.RuleSettings{GroupDepth: new(uint32(4))}
	crossCell.CrossCell = true
	leases := placement
	leases.CrossCell = slices.Contains(crossCellPrefixes, leaseSpace.getShardPrefix(shard))
	var calls errgroup.Group
	for prefix, settings := range map[string]client.RuleSettings{
		shard.prefix:                            placement,
		shard.prefix + "group/":                 groups,
		leaseSpace.getShardPrefix(shard):        leases,
		leaseSpace.getShardPrefix(shard) + "g/": groups,
		transferSpace.getShardPrefix(shard):     crossCell,
		openLoopSpace.getShardPrefix(shard):     placement,
	} {
		calls.Go(func() error {
			_, err := c.store.SetRule(context.Background(), prefix, settings)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	// Direct routes need cells on several nodes of a zone, and local transfers need several cells.
	routed, accounts := openLoopSpace.getShardPrefix(shard), transferSpace.getShardPrefix(shard)
	for _, key := range []string{
		formatKey(routed, openLoopKeysPerShard/3),
		formatKey(routed, 2*openLoopKeysPerShard/3),
		formatKey(accounts, accountsPerShard/2),
	} {
		calls.Go(func() error {
			_, err := c.store.SplitCell(context.Background(), key)
			return err
		})
	}
	return calls.Wait()
}
