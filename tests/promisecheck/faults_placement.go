package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/muralto/cutline/client"
)

// interruptMove isolates a region and kills one node of each region at a random step of a move.
func (i *Injector) interruptMove() {
	i.moveShard()
	i.sleepBetween(500, 4000)
	for _, region := range regionNames {
		stopNodes(syscall.SIGKILL, chooseElement(i.random, i.listRegionNodes(region)))
	}
	i.splitCells(2)
	i.partitionNodes(i.chooseRegion())
}

func (i *Injector) killClusterDuringMove() {
	i.moveShard()
	for range 3 {
		i.sleepBetween(1000, 3500)
		i.splitCells(2)
		i.sleepBetween(0, 150)
		i.recorder.logEvent("  kill all nodes")
		stopNodes(syscall.SIGKILL, i.nodes...)
		i.startNodes(i.nodes...)
	}
}

// decommissionNode removes a node of the zone that has two, and empties its data directory.
func (i *Injector) decommissionNode(isInterrupted bool) {
	if i.settings.nodesPerRegion == i.settings.replicaCount {
		return // Each zone needs its only node.
	}
	node := i.listRegionNodes(i.chooseRegion())[i.settings.replicaCount*i.random.IntN(2)]
	node.isExitExpected.Store(true)
	node.hasStoppedPredecessors.Store(false)
	err := retryUntilSuccess(
		20*time.Second,
		func() error { return i.store.DecommissionNode(context.Background(), node.name) },
	)
	i.recorder.logEvent("  decommission %s: error %v", node.name, err)
	if isInterrupted {
		others := slices.DeleteFunc(slices.Clone(i.nodes), func(other *Node) bool { return other == node })
		for range 5 {
			i.splitCells(1)
			i.sleepBetween(100, 1200)
			stopNodes(syscall.SIGKILL, chooseElement(i.random, others), chooseElement(i.random, others),
				chooseElement(i.random, others))
			i.startNodes(others...)
		}
	}
	select {
	case <-node.exited:
		resetDisk(node, false)
		if i.settings.useTLS { // The decommission has revoked the certificate.
			i.renewRevokedCertificate(node)
		}
	case <-time.After(recoveryTimeout):
		i.recorder.addViolation("recovery", "node %s still runs %v after its decommissioning", node.name, recoveryTimeout)
	}
}

// splitCells starts 2*splitCount concurrent splits, and does not wait for them. A merge follows about half of them
// within 2 s, so that the faults which interrupt splits also interrupt merges.
func (i *Injector) splitCells(splitCount int) {
	for range 2 * splitCount {
		key, store := i.chooseSplitKey(), chooseElement(i.random, i.nodes).store
		isMerged := i.random.IntN(2) == 0
		mergeDelay := time.Duration(i.random.IntN(2000)) * time.Millisecond
		go func() {
			_, err := store.SplitCell(context.Background(), key)
			i.recorder.logEvent("  split at %s: error %v", key, err)
			if isMerged && err == nil {
				time.Sleep(mergeDelay)
				i.mergeCell(store, key)
			}
		}()
	}
}

// mergeCell repeats an unconfirmed merge until the faults end, because most faults outlast the timeout of one request.
func (i *Injector) mergeCell(store *client.Client, key string) {
	for ; !i.hasEndedFaults.Load(); time.Sleep(time.Second) {
		_, err := store.MergeCell(context.Background(), key)
		i.recorder.logEvent("  merge at %s: error %v", key, err)
		if outcome := classifyError(err); outcome != outcomeUnknown && outcome != outcomeRefused {
			return
		}
	}
}

func (i *Injector) chooseSplitKey() string {
	shard := chooseElement(i.random, shards)
	switch i.random.IntN(4) {
	case 0:
		return formatKey(transferSpace.getShardPrefix(shard), i.random.IntN(accountsPerShard))
	case 1:
		return formatKey(openLoopSpace.getShardPrefix(shard), i.random.IntN(openLoopKeysPerShard))
	case 2:
		if i.random.IntN(4) == 0 {
			return "~cutline/leases/" + client.LeaseID(recentLease.Load()).String()
		}
		return leaseSpace.getShardPrefix(shard) + chooseElement(i.random, []string{
			formatKey("", i.random.IntN(60)),
			fmt.Sprintf("g/%d/", i.random.IntN(6)),
			fmt.Sprintf("u/%04d", i.random.IntN(10000)),
			fmt.Sprintf("z/%03d", i.random.IntN(bulkKeyCount)),
			fmt.Sprintf("res/%d", i.random.IntN(5)),
		})
	}
	key := shard.prefix + chooseElement(i.random, splitSuffixes)
	if !strings.Contains(key, "/group/") && i.random.IntN(2) == 0 {
		key += fmt.Sprintf("-%04d", i.random.IntN(10000))
	}
	return key
}

// moveShard starts to move a movable shard of each native key space, and sometimes leases. It does not wait for them.
func (i *Injector) moveShard() {
	shard := chooseElement(i.random, shards[len(regionNames):])
	isMirrored := i.settings.useMirrors && mirrorsByPrefix[shard.getSuffix()] != nil
	i.movePrefix(shard.prefix, isMirrored)
	for _, space := range []KeySpace{leaseSpace, transferSpace, openLoopSpace} {
		i.movePrefix(space.getShardPrefix(shard), isMirrored)
	}
	if i.random.IntN(3) == 0 {
		i.movePrefix("~cutline/leases/"+client.LeaseID(recentLease.Load()).String()[:5], false)
	}
}

// movePrefix starts to move prefix to a random other region.
func (i *Injector) movePrefix(prefix string, isMirrored bool) {
	regionIndex := 1 + i.random.IntN(len(regionNames)-1)
	go func() {
		rules, _ := i.store.ListRules(context.Background())
		for _, rule := range rules {
			if rule.Prefix == prefix {
				regionIndex += slices.Index(regionNames, rule.Region)
			}
		}
		region := regionNames[regionIndex%len(regionNames)]
		settings := client.RuleSettings{Region: &region, ReplicaCount: new(uint32(i.settings.replicaCount))}
		if isMirrored {
			settings.Mirrors = &[]string{regionNames[(regionIndex+1)%len(regionNames)]}
		}
		_, err := i.store.SetRule(context.Background(), prefix, settings)
		i.recorder.logEvent("  move %s to %s: error %v", prefix, region, err)
	}()
}
