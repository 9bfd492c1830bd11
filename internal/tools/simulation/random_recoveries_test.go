package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
)

// disaster is a random loss of majorities, with its recovery.
type disaster struct {
	*scenario
	injector             *injector
	lostNodes, survivors []*Node
	// mayLoseAnyReplicas is set if the lost nodes may hold all replicas of a cell, or the majority of none.
	mayLoseAnyReplicas bool
	// beforeCells, unless it is nil, runs between the recovery of the root and that of the cells.
	beforeCells func()
}

func newDisaster(s *scenario) *disaster {
	return &disaster{scenario: s, injector: newInjector(s.Cluster)}
}

// TestRandomDisasters loses majorities twice, among splits, merges, lagging replicas and other faults.
// Survivors restart during each recovery. The lost nodes then return, with their old disks or with empty ones.
func TestRandomDisasters(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 12
	options.meanDelay = 100 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.startAllLoads()
		for range 2 {
			d := newDisaster(s)
			d.loseNodes()
			d.recoverGroups()
			d.returnNodes()
		}
		s.Finish(0)
		s.requireNoLeaks()
	})
}

// In TestRandomDisastersBesideAbandonedDisks, some lost nodes join as new ones before the cells are recovered. Their former
// replicas then compete with the running ones, also during splits and merges.
func TestRandomDisastersBesideAbandonedDisks(t *testing.T) {
	options := recoveryOptions
	options.meanDelay = 100 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.startAllLoads()
		d := newDisaster(s)
		d.loseNodes()
		d.beforeCells = func() {
			abandonedCount := 1 + s.random.IntN(len(d.lostNodes)-1)
			s.abandonIntactDisks(d.lostNodes[:abandonedCount]...)
			d.lostNodes = d.lostNodes[abandonedCount:]
		}
		d.recoverGroups()
		d.returnNodes()
		s.Finish(0)
	})
}

// abandonIntactDisks starts each of stopped with a corrupt identity, and waits until it has joined as a new node.
func (s *scenario) abandonIntactDisks(stopped ...*Node) {
	for _, damaged := range stopped {
		s.damageFiles(damaged, `/identity$`, flipBits)
		damaged.Start()
		s.WaitUntil(RecoveryTimeout, "the node has joined as a new one", func() bool { return damaged.GetRunning() != nil })
	}
}

// loseNodes stops two or three nodes of one or two regions, after some survivors have stopped hearing them.
func (d *disaster) loseNodes() {
	for _, regionIndex := range d.random.Perm(d.config.RegionCount)[:1+d.random.IntN(2)] {
		nodes := d.ListRegionNodes(regionIndex)
		for _, index := range d.random.Perm(len(nodes))[:2+d.random.IntN(2)] {
			d.lostNodes = append(d.lostNodes, nodes[index])
		}
	}
	d.survivors = excludeNodes(d.Nodes, d.lostNodes...)
	splitter := d.NewClient("splitter", d.lostNodes...)
	d.mergeCellsUntilRandomStep(splitter)
	for range 4 {
		splitter.SplitCell(splitter.chooseSplitKey(splitter.chooseCell()), func(error) {})
		d.blockLinks(d.lostNodes, []*Node{chooseElement(d.random, d.survivors)})
		d.Scheduler.RunFor(chooseDuration(d.random, 0, 600*time.Millisecond))
	}
	for _, victim := range d.lostNodes {
		d.Logf("losing node %s", victim.Identity.Name)
		victim.PowerLoss()
		d.Scheduler.RunFor(chooseStepDelay(d.injector))
	}
	d.Network.Heal()
}

// mergeCellsUntilRandomStep splits and merges cells of the lost nodes. It returns right after a random step of one
// merge.
func (d *disaster) mergeCellsUntilRandomStep(operator *Client) {
	for range 3 {
		key := operator.chooseSplitKey(operator.chooseCell())
		operator.SplitCell(key, func(error) { operator.MergeCell(key, func(error) {}) })
	}
	remainingStepCount := 1 + d.random.IntN(9)
	d.ObserveMerges(func(*Node, cell.MergeEntry, bool) { remainingStepCount-- })
	d.Scheduler.RunUntil(3*time.Second, func() bool { return remainingStepCount <= 0 })
	d.ObserveMerges(nil)
	if d.random.IntN(2) == 0 {
		d.blockLinks(d.lostNodes, d.survivors)
	}
}

func (d *disaster) recoverGroups() {
	d.Scheduler.RunFor(chooseDuration(d.random, 0, 3*time.Second))
	isSurvivor := func(voter directory.ReplicaID) bool {
		return slices.Contains(d.survivors, d.findNode(voter.GetNode()))
	}
	requests := []*cutlinev1.RecoverRequest{newRootRecovery(), newPrefixRecovery("")}
	requests[1].AllowEmpty = d.mayLoseAnyReplicas
	if !d.mayLoseAnyReplicas && d.GetMembership(rootID).HasQuorum(isSurvivor) {
		requests = requests[1:]
	}
	d.ObserveMemberships(func(applier *Node, _ directory.GroupID, membership directory.Membership) {
		if membership.IsEpochStart() && d.random.IntN(8) == 0 {
			d.Scheduler.Schedule(chooseStepDelay(d.injector), func() { d.restartSurvivor(applier) })
		}
	})
	for _, request := range requests {
		if d.beforeCells != nil && !request.GetRoot() {
			d.beforeCells()
		}
		victim := chooseElement(d.random, d.survivors)
		d.Scheduler.Schedule(chooseDuration(d.random, 0, 8*time.Second), func() { d.restartSurvivor(victim) })
		d.runRecovery(request, d.mayLoseAnyReplicas, d.survivors)
	}
	d.ObserveMemberships(nil)
	d.Scheduler.RunFor(chooseDuration(d.random, 0, 4*time.Second))
}

func (d *disaster) restartSurvivor(survivor *Node) {
	d.Logf("restarting node %s", survivor.Identity.Name)
	restartNodes(survivor)
}

func (d *disaster) startLostNodes() {
	for _, returning := range d.lostNodes {
		if d.random.IntN(4) == 0 {
			d.Logf("replacing the disk of node %s", returning.Identity.Name)
			returning.Machine.GetDisk().Wipe()
		}
		d.Scheduler.Schedule(chooseDuration(d.random, 0, time.Second), returning.Start)
	}
}

func (d *disaster) returnNodes() {
	d.startLostNodes()
	// A group may still have one voter, so no further disk may be lost.
	d.injector.damaged = d.lostNodes[0]
	for range 6 {
		d.injector.injectFault()
		d.Scheduler.RunFor(chooseDuration(d.random, 0, time.Second))
	}
	d.Scheduler.RunFor(2 * maxFaultDuration)
	d.Heal()
	d.WaitUntil(2*RecoveryTimeout, "the cells are back in their regions", d.IsHealthy)
}
