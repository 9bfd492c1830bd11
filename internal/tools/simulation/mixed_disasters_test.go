package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/executor"
)

// TestDisastersAmongChanges loses majorities while cells split, merge and move, mirrors change, nodes join, and single
// workers stall. Some nodes start on a copy of their directory, before the loss or when they return.
//
// The returning nodes reach the survivors, because a cell without mirrors could otherwise serve its earlier epoch.
func TestDisastersAmongChanges(t *testing.T) {
	runDisastersAmongChanges(t, 12, (*disaster).startChanges)
}

// TestDisastersAmongVoterRules also spreads voters over regions, and changes their number.
func TestDisastersAmongVoterRules(t *testing.T) {
	runDisastersAmongChanges(t, 4, func(d *disaster) (stop func()) {
		layouts := [][]string{spanningRegions, {"r00", "r00", "r01", "r01", "r02"}}
		prefix := chooseElement(d.random, []string{"", "r01"})
		d.setVoters(prefix, 0, chooseElement(d.random, layouts)...)
		stopVoterRules, stopChanges := d.injector.startVoterRules(), d.startChanges()
		return func() {
			stopVoterRules()
			stopChanges()
		}
	})
}

func runDisastersAmongChanges(t *testing.T, seedCount uint64, startChanges func(*disaster) (stop func())) {
	options := scenarioOptions{Config: recoveryOptions.Config, seedCount: seedCount, meanDelay: 150 * time.Millisecond}
	options.CellsPerRegion, options.CoreCounts = 1, []int{1, 2, 8}
	options.Tuning = node.Tuning{ReportInterval: 100 * time.Millisecond, Balancer: randomBalancerSettings}
	runSeeds(t, options, func(s *scenario) {
		d := newDisaster(s)
		d.mayLoseAnyReplicas = true
		if d.random.IntN(4) != 0 {
			s.MirrorPrefix("", "r00", "r01", "r02")
		}
		s.startAllLoads()
		stopChanges := startChanges(d)
		d.stallWorkers(4)
		if d.random.IntN(2) == 0 {
			copied := chooseElement(d.random, d.Nodes)
			d.copyDirectory(copied)
			copied.Start()
		}
		d.loseNodes()
		d.recoverGroups()
		for _, returning := range d.lostNodes {
			if d.random.IntN(4) == 0 {
				d.copyDirectory(returning)
			}
		}
		d.startLostNodes()
		d.stallWorkers(6)
		stopChanges()
		d.WaitUntil(2*RecoveryTimeout, "the cells are back in their regions", d.IsHealthy)
		s.Finish(0)
		s.requireNoLeaks()
	})
}

// startChanges requests about two changes of the cells, the rules or the nodes per second.
func (d *disaster) startChanges() (stop func()) {
	operator := d.NewClient("operator", d.Nodes...)
	isStopped := false
	var requestChange func()
	requestChange = func() {
		if isStopped {
			return
		}
		region, cell := d.ListRegionNodes(d.random.IntN(d.config.RegionCount)), chooseElement(d.random, d.Initial.Cells)
		switch choice := d.random.IntN(12); {
		case choice < 2 && len(d.ListCells()) < 16:
			operator.SplitCell(operator.chooseSplitKey(cell), func(error) {})
		case choice >= 10:
			operator.mergeRandomCell(func(error) {})
		case choice == 2:
			mirrors := slices.DeleteFunc([]string{"r00", "r01", "r02"}, func(string) bool { return d.random.IntN(3) == 0 })
			d.Logf("mirroring prefix %s in %v", GetKeyPrefix(cell), mirrors)
			operator.SetMirrors(GetKeyPrefix(cell), mirrors, func(error) {})
		case choice == 3 && d.injector.changeRegion(region):
			d.injector.counts["region_move"]++
		case choice < 6:
			d.injector.growRegion(region)
		default:
			d.injector.moveReplica(region)
		}
		d.Scheduler.Schedule(chooseDuration(d.random, 0, time.Second), requestChange)
	}
	requestChange()
	return func() {
		isStopped = true
		d.Scheduler.RunFor(2 * attemptTimeout)
	}
}

// stallWorkers stalls one executor of a random node stallCount times, and kills half of those nodes meanwhile.
func (d *disaster) stallWorkers(stallCount int) {
	names := []string{"wal", "recovery", "control", "epochs", node.FlushExecutor, executor.ConsensusLoopName}
	for range stallCount {
		d.Scheduler.RunFor(chooseDuration(d.random, 0, time.Second))
		victim, name := chooseElement(d.random, d.Nodes), chooseElement(d.random, names)
		process := victim.GetProcess()
		if process == nil {
			continue
		}
		d.Logf("stalling executor %s of node %s", name, victim.Identity.Name)
		resume := stallExecutor(victim, name)
		d.Scheduler.Schedule(chooseDuration(d.random, 0, maxFaultDuration/2), func() {
			if process.IsAlive() && d.random.IntN(2) == 0 {
				d.Logf("killing node %s", victim.Identity.Name)
				victim.Kill()
				victim.Start()
			}
			resume()
		})
	}
}

// copyDirectory stops victim, and replaces its files with copies. It confirms them only once the node asks
// for that, as it does if most voters of one of its groups are copies.
func (d *disaster) copyDirectory(victim *Node) {
	d.Logf("copying the directory of node %s", victim.Identity.Name)
	victim.Kill()
	victim.Machine.GetDisk().RestoreFiles(victim.Machine.GetDisk().TakeSnapshot())
	var confirmOnRequest func()
	confirmOnRequest = func() {
		if running := victim.GetRunning(); running != nil && slices.ContainsFunc(running.BuildHealthReport().Warnings,
			func(warning health.NodeWarning) bool { return warning.Kind == health.KindUnconfirmedCopy }) {
			d.Logf("confirming the copy of node %s", victim.Identity.Name)
			confirmCopies(victim)
			return
		}
		d.Scheduler.Schedule(time.Second, confirmOnRequest)
	}
	confirmOnRequest()
}
