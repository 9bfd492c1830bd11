package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"
)

// poolFaults need a first region that is divided into node pools, from the start or by resize-region.
var poolFaults = []string{"resize-region", "disturb-pools"}

// poolChangeTimeout limits the wait for the balancer after nodes have joined or left.
const poolChangeTimeout = 4 * time.Minute

// listMembers returns the nodes with clients, and the spare nodes that have joined.
func (c *Cluster) listMembers() []*Node {
	return slices.Concat(c.nodes, c.spareNodes[:c.joinedSpareCount])
}

// resizeRegion adds all spare nodes to the first region, or decommissions them. Faults continue while its pools change.
func (i *Injector) resizeRegion() {
	if i.joinedSpareCount == 0 {
		i.recorder.logEvent("  add %v", listNames(i.spareNodes))
		i.joinedSpareCount = len(i.spareNodes)
		i.startNodes(i.spareNodes...)
	} else {
		i.removeSpareNodes()
	}
	for range 6 {
		i.disturbPool(i.listMembers())
	}
	err := retryUntilSuccess(poolChangeTimeout, i.checkPools)
	if err != nil {
		i.recorder.addViolation("pools", "%v after the faults of a resize: %v", poolChangeTimeout, err)
	}
	i.recorder.logEvent("  pools have converged: error %v", err)
}

// removeSpareNodes disturbs only the other nodes, because a decommissioned node must exit by itself.
func (i *Injector) removeSpareNodes() {
	for _, node := range i.spareNodes {
		node.isExitExpected.Store(true)
		err := retryUntilSuccess(recoveryTimeout, func() error { return i.store.DecommissionNode(context.Background(), node.name) })
		i.recorder.logEvent("  decommission %s: error %v", node.name, err)
	}
	for range 3 {
		i.disturbPool(i.nodes)
	}
	ctx, cancel := context.WithTimeout(context.Background(), poolChangeTimeout)
	defer cancel()
	for _, node := range i.spareNodes {
		select {
		case <-node.exited:
			resetDisk(node, false)
		case <-ctx.Done():
			i.recorder.addViolation("recovery", "node %s still runs %v after its decommissioning", node.name, poolChangeTimeout)
		}
	}
	i.joinedSpareCount = 0
}

// disturbPool kills, pauses, stops or isolates a part of one pool of the first region, among splits and merges. The part
// is the paired node of each pool for one zone and rank, a zone of a pool, or a whole pool. It includes only candidates.
func (i *Injector) disturbPool(candidates []*Node) {
	status, _ := getStatus(i.store)
	poolsByName, ranksByName, zoneSizes := map[string]uint32{}, map[string]int{}, map[string]int{}
	getZoneKey := func(node *Node) string { return fmt.Sprint(node.region, "/", poolsByName[node.name], "/", node.zone) }
	for _, node := range status.GetNodes() {
		poolsByName[node.Name] = node.Pool
		zoneKey := getZoneKey(i.findNode(node.Name))
		ranksByName[node.Name] = zoneSizes[zoneKey]
		zoneSizes[zoneKey]++
	}
	chosen := chooseElement(i.random, i.listRegionNodes(regionNames[0]))
	part := chooseElement(i.random, []string{"paired nodes", "paired nodes", "zone", "zone", "pool"})
	nodes := slices.DeleteFunc(slices.Clone(candidates), func(node *Node) bool {
		isInZone, isInPool := node.zone == chosen.zone, poolsByName[node.name] == poolsByName[chosen.name]
		hasPairedRank := ranksByName[node.name] == ranksByName[chosen.name]%max(1, zoneSizes[getZoneKey(node)])
		isInPart := map[string]bool{
			// In an undivided region, that is the chosen node.
			"paired nodes": isInZone && hasPairedRank && (!isInPool || poolsByName[node.name] == 0),
			"zone":         isInZone && isInPool,
			"pool":         isInPool,
		}
		return node.region != chosen.region || !isInPart[part]
	})
	i.recorder.logEvent("  disturb the %s of %s in pool %d", part, chosen.name, poolsByName[chosen.name])
	i.splitCells(1)
	switch i.random.IntN(4) {
	case 0:
		i.restartNodes(syscall.SIGKILL, nodes...)
	case 1:
		i.restartNodes(syscall.SIGTERM, nodes...)
	case 2:
		i.pauseNodes(nodes...)
	default:
		i.recorder.logEvent("  isolate %v", listNames(nodes))
		i.isolateNodes(listNames(nodes)...)
		i.sleepBetween(3000, 5000)
		i.isolateNodes()
	}
	i.sleepBetween(3000, 6000)
}

// checkPools returns nil if exactly the regions above 18 nodes are divided, and each cell has one pool in each region.
func (c *Cluster) checkPools() error {
	status, err := getStatus(c.store)
	if err != nil {
		return err
	}
	poolsByName, sizesByRegion := map[string]uint32{}, map[string]map[uint32]int{}
	for _, node := range status.Nodes {
		if sizesByRegion[node.Region] == nil {
			sizesByRegion[node.Region] = map[uint32]int{}
		}
		poolsByName[node.Name] = node.Pool
		sizesByRegion[node.Region][node.Pool]++
	}
	for region, sizes := range sizesByRegion {
		nodeCount := 0
		for size := range maps.Values(sizes) {
			nodeCount += size
		}
		if nodeCount > 18 && (len(sizes) == 1 || sizes[0] > 0) || nodeCount <= 15 && len(sizes) > 1 {
			return fmt.Errorf("region %s has the pool sizes %v", region, sizes)
		}
	}
	for _, cell := range status.Cells {
		poolsByRegion := map[string]uint32{}
		for _, name := range cell.Replicas {
			region := c.findNode(name).region
			if pool, isFound := poolsByRegion[region]; isFound && pool != poolsByName[name] {
				return fmt.Errorf("the cell {%v} spans pools", cell)
			}
			poolsByRegion[region] = poolsByName[name]
		}
	}
	c.recorder.logEvent("  %d cells in pools of the sizes %v", len(status.Cells), sizesByRegion)
	return nil
}
