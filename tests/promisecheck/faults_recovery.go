package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// recoveryFaults need -recover.
var recoveryFaults = []string{"recover-disks", "recover-region", "recover-root", "recover-two-regions"}

// loseMajority stops all or two of the three nodes of a region, recovers their cells, and starts them
// again on their old or on empty disks.
func (i *Injector) loseMajority(isWholeRegion bool) {
	nodes := i.listRegionNodes(i.chooseRegion())
	i.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	isolatedName := nodes[0].region
	if !isWholeRegion {
		isolatedName, nodes = nodes[0].name, nodes[1:]
	}
	if i.random.IntN(3) > 0 {
		i.isolateNodes(isolatedName) // The source now falls behind.
	}
	i.loseNodes(nodes)
	response, err := i.recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}})
	lacksSource := func(group *cutlinev1.GroupRecovery) bool {
		return group.State == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE
	}
	if err != nil {
		i.recorder.addViolation("recovery", "recover failed: %v", err)
	} else if !isWholeRegion && !slices.ContainsFunc(response.Groups, lacksSource) && i.random.IntN(2) == 0 {
		for _, node := range nodes {
			resetDisk(node, false)
		}
	}
	i.sleepBetween(0, 3000)
}

// loseRoot stops all voters of the root outside one region, or with areRegionsLost all nodes outside it. It recovers
// the root, and then the cells that need it.
func (i *Injector) loseRoot(areRegionsLost bool) {
	region := i.chooseRegion()
	var status *cutlinev1.Status
	err := retryUntilSuccess(recoveryTimeout, func() (err error) {
		if status, err = getStatus(i.store); err != nil || !areRegionsLost {
			return err
		}
		return i.checkCopiesInRegion(status, region)
	})
	if err != nil {
		i.recorder.addViolation("recovery", "before the loss of the root: %v", err)
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(i.nodes), func(node *Node) bool {
		return node.region == region || !areRegionsLost && !slices.Contains(status.Root.Voters, node.name)
	})
	if i.random.IntN(3) > 0 {
		i.isolateNodes(region) // The source now misses cuts that clients in other regions see.
	}
	i.loseNodes(nodes)
	if _, err := i.recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: true}}); err != nil {
		i.recorder.addViolation("recovery", "recover --root failed: %v", err)
		return
	}
	_, err = i.recoverGroups(&cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Prefix{}})
	if err != nil && (areRegionsLost || !isNothingToRecover(err)) {
		i.recorder.addViolation("recovery", "recover failed: %v", err)
	}
	i.sleepBetween(0, 3000)
}

// checkCopiesInRegion requires that each cell of status has a voter or a following mirror in region. A cell gets its
// mirrors back only some time after a recovery, and `recover` refuses to drop the whole epoch of a cell without one.
func (i *Injector) checkCopiesInRegion(status *cutlinev1.Status, region string) error {
	for _, cell := range status.Cells {
		holders := slices.Clone(cell.Replicas)
		for _, mirror := range cell.Mirrors {
			if mirror.LagMs != nil {
				holders = append(holders, mirror.Node)
			}
		}
		isInRegion := func(name string) bool { return i.findNode(name).region == region }
		if !slices.ContainsFunc(holders, isInRegion) {
			return fmt.Errorf("the cell {%v} has no copy in region %s", cell, region)
		}
	}
	return nil
}

// loseNodes kills nodes among splits, and ends all partitions.
func (i *Injector) loseNodes(nodes []*Node) {
	i.splitCells(2)
	i.sleepBetween(0, 1500)
	i.recorder.logEvent("  lose %v", listNames(nodes))
	stopNodes(syscall.SIGKILL, nodes...)
	i.isolateNodes()
	time.Sleep(time.Second)
}

func isNothingToRecover(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) && strings.Contains(err.Error(), "nothing to recover")
}

// recoverGroups repeats the plan and the recovery of target through the running nodes until one succeeds, or until no
// group needs one. It records each lost interval.
func (i *Injector) recoverGroups(target *cutlinev1.RecoverRequest) (response *cutlinev1.RecoverResponse, err error) {
	survivors := slices.DeleteFunc(slices.Clone(i.nodes), func(node *Node) bool { return !node.isRunning() })
	store := createClient(listEndpoints(survivors), false)
	defer func() { _ = store.Close() }()
	_ = retryUntilSuccess(25*time.Second, func() error {
		if response, err = i.attemptRecovery(store, target); isNothingToRecover(err) {
			return nil
		}
		return err
	})
	return response, err
}

func (i *Injector) attemptRecovery(store *client.Client, target *cutlinev1.RecoverRequest) (*cutlinev1.RecoverResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	request := &cutlinev1.RecoverRequest{Target: target.Target}
	plan, err := store.Recover(ctx, request)
	if err != nil {
		return nil, err
	}
	// A node that has returned with an empty disk is listed as silent while a group names its former disk.
	request.StoppedNodes = slices.DeleteFunc(plan.SilentNodes, func(name string) bool {
		return i.findNode(name).isRunning() && !i.findNode(name).hasReplacedDisk
	})
	request.AcceptDataLoss = true
	response, err := store.Recover(ctx, request)
	countByState := map[cutlinev1.RecoveryState]int{}
	for _, group := range response.GetGroups() {
		countByState[group.State]++
		if request.GetRoot() || group.State == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE {
			i.recorder.logEvent("  {%.300v}", group.String())
		}
		i.recorder.updateHistory(func(history *History) {
			if request.GetRoot() {
				history.recordRootRecovery(group, time.Now().UnixMicro())
			} else {
				history.recordRecovery(group)
			}
		})
	}
	i.recorder.logEvent("  recover: %v, error %v", countByState, err)
	return response, err
}
