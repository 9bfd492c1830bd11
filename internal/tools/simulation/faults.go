package simulation

import (
	"io"
	"slices"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// A random run has at least this many operations and faults.
const (
	MinOperationCount = 2000
	MinFaultCount     = 12
)

// RunResult summarizes a random run that has passed.
type RunResult struct {
	Report         *checker.Report
	OperationCount int
	// FaultCounts is keyed by the name of the fault.
	FaultCounts map[string]int
	// CountsDuringFaults is the part of Report.RequestCounts from the phase of independent faults.
	CountsDuringFaults map[string]int
	TraceHash          uint64
}

// injector injects random, overlapping faults, within the fault model: one bad
// clock per region, and one lost disk until the cluster is healthy again.
type injector struct {
	*Cluster
	counts map[string]int
	// damaged is the node whose disk was lost, until the cluster has recovered.
	damaged *Node
	// copies holds an earlier image of some disks.
	copies map[*Node]*environment.Snapshot
}

func newInjector(c *Cluster) *injector {
	return &injector{Cluster: c, counts: make(map[string]int), copies: make(map[*Node]*environment.Snapshot)}
}

// A fault returns the function that ends it, or nil if it does not apply now.
var faults = []struct {
	name   string
	weight int
	inject func(i *injector, victim *Node) (end func())
}{
	{"kill", 3, func(_ *injector, victim *Node) func() { victim.Kill(); return victim.Start }},
	{"power_loss", 3, func(_ *injector, victim *Node) func() { victim.PowerLoss(); return victim.Start }},
	{"crash_during_io", 3, (*injector).armCrash},
	{"region_power_loss", 2, func(i *injector, victim *Node) func() { return cutPower(i.ListRegionNodes(victim.RegionIndex)) }},
	{"total_power_loss", 1, func(i *injector, _ *Node) func() { return cutPower(i.Nodes) }},
	{"new_addresses", 2, (*injector).changePeerAddresses},
	{"pause", 3, (*injector).pauseNode},
	{"node_partition", 3, func(i *injector, victim *Node) func() { return i.blockLinks([]*Node{victim}, i.Nodes, true) }},
	{"region_partition", 2, func(i *injector, victim *Node) func() {
		return i.blockLinks(i.ListRegionNodes(victim.RegionIndex), i.Nodes, true)
	}},
	{"one_way_partition", 3, (*injector).blockOneWay},
	{"unreliable_links", 3, (*injector).degradeLinks},
	{"slow_disk", 2, (*injector).slowDisk},
	{"stalled_disk", 2, func(_ *injector, victim *Node) func() { victim.SetDiskStalled(true); return victim.ClearDiskFaults }},
	{"io_error", 3, (*injector).failOperations},
	{"full_disk", 2, func(i *injector, victim *Node) func() {
		victim.SetDiskCapacity(i.random.Int64N(2) * i.random.Int64N(400<<10))
		return victim.ClearDiskFaults
	}},
	{"clock_step", 3, (*injector).stepClock},
	{"empty_disk", 2, func(i *injector, victim *Node) func() { return i.damageDisk(victim, victim.Machine.GetDisk().Wipe) }},
	{"old_disk", 3, (*injector).restoreDisk},
	{"corrupt_disk", 3, func(i *injector, victim *Node) func() { return i.damageDisk(victim, func() { i.corruptFile(victim) }) }},
}

// RunRandom runs a cluster of a random shape under load, first with independent and
// then with correlated faults, and finishes it after each phase. log may be nil.
func RunRandom(reporter Reporter, seed uint64, log io.Writer) RunResult {
	return runRandomVariant(reporter, seed, log, func(*Config) {})
}

// runRandomVariant is RunRandom, with the configuration of seed passed through adjustConfig.
func runRandomVariant(reporter Reporter, seed uint64, log io.Writer, adjustConfig func(*Config)) RunResult {
	shape := environment.NewScheduler(^seed).NewRandom()
	config := Config{Seed: seed, Log: log, CellsPerRegion: 2 + shape.IntN(2), Tuning: node.Tuning{
		ReportInterval: chooseElement(shape, []time.Duration{5, 20, 20}) * time.Millisecond, RetainedLogBytes: chooseElement(shape, []int{4 << 10, 256 << 10}),
	}}
	switch shape.IntN(16) {
	case 0:
		config.RegionCount = 6
	case 1:
		config.RegionCount = 4
	case 2, 3:
		config.NodesPerRegion = 4
	case 4:
		config.NodesPerRegion, config.ReplicaCount = 5, 5
	}
	if shape.IntN(4) == 0 {
		config.Tuning.Splits.MaxCellBytes = 24 << 10
	}
	if seed%2 == 0 {
		// Several levels of aggregators and rounded positions, as in a large cluster.
		config.Tuning.Reports.FanIn, config.Tuning.Reports.MinRoundedCellCount = 2, 1
	}
	if seed%3 == 0 {
		// Nodes with four cores divide every apply, as under a backlog.
		config.Tuning.ParallelApplyBytes = 1
	}
	changesVoters := seed%3 == 1
	if changesVoters && config.ReplicaCount == 0 && config.RegionCount == 0 && shape.IntN(4) == 0 {
		// A cell of one region can then grow to five voters.
		config.NodesPerRegion = directory.MaxVoterCount
		config.ZoneCount = directory.MaxVoterCount
	}
	config.Tuning.Balancer = randomBalancerSettings
	adjustConfig(&config)
	c := StartCluster(reporter, config)
	checkArchives := func() {}
	if config.HasArchives {
		checkArchives = c.startArchiveCheck()
	}
	c.StartLoad(randomLoadDelay)
	c.StartFeedLoad()
	c.StartTxnLoad()
	c.StartRowsLoad()
	c.StartLeaseLoad()
	c.StartNamespaceLoad()
	c.StartRetentionLoad()
	c.StartTransferLoad()
	c.StartBoundedLoad()
	c.StartRangeQueryLoad()
	i := newInjector(c)
	// The first seconds have no faults, so that each type of request succeeds.
	c.Scheduler.RunFor(2 * time.Second)
	initialCounts := checker.CountRequests(&c.History)
	stopSplits, stopPlacementEvents := i.startSplits(), i.startPlacementEvents()
	stopVoterRules := func() {}
	if changesVoters {
		stopVoterRules = i.startVoterRules()
	}
	stopMerges := i.startMerges()
	for faultCount := 0; faultCount < MinFaultCount || c.countOperationsWithoutTransfers() < MinOperationCount; {
		if i.injectFault() {
			faultCount++
			c.Scheduler.RunFor(chooseDuration(c.random, 0, 2500*time.Millisecond))
		}
	}
	countsDuringFaults := checker.CountRequests(&c.History)
	for name, count := range initialCounts {
		countsDuringFaults[name] -= count
	}
	stopSplits()
	stopMerges()
	stopPlacementEvents()
	stopVoterRules()
	c.Scheduler.RunFor(maxFaultDuration)
	c.Heal()
	c.WaitUntil(RecoveryTimeout, "the cluster has recovered", c.IsHealthy)
	c.WaitUntil(RecoveryTimeout, "a pin exists", func() bool { return len(c.workload.pins) > 0 })
	for _, kind := range checker.FeedKinds {
		c.WaitUntil(2*RecoveryTimeout, "a feed of kind "+string(kind)+" has returned a change", func() bool { return c.hasSuccessfulFeed(kind) })
	}
	c.Scheduler.RunFor(2 * time.Second)
	c.Finish(1)
	i.runCorrelatedFaults()
	checkArchives()
	report := c.Finish(1)
	c.requireNoLeaks()
	c.requireAuditLog()
	return RunResult{
		Report: report, OperationCount: len(c.History.Operations), FaultCounts: i.counts,
		CountsDuringFaults: countsDuringFaults, TraceHash: c.Scheduler.GetTraceHash(),
	}
}

const (
	maxFaultDuration = 4 * time.Second
	randomLoadDelay  = 25 * time.Millisecond
)

func (i *injector) injectFault() bool {
	victim := chooseElement(i.random, i.Nodes)
	if leader := i.FindLeader(chooseElement(i.random, i.ListGroups())); leader != nil && i.random.IntN(2) == 0 {
		victim = leader
	}
	if i.copies[victim] == nil || i.random.IntN(4) == 0 {
		i.copies[victim] = victim.Machine.GetDisk().TakeSnapshot()
	}
	fault := chooseElement(i.random, faults)
	if i.random.IntN(3) >= fault.weight {
		return false
	}
	hasHistoryGap := slices.ContainsFunc(i.Nodes, (*Node).lacksAnyHistory)
	end := fault.inject(i, victim)
	if end == nil {
		return false
	}
	duration := chooseDuration(i.random, 0, chooseElement(i.random, []time.Duration{300 * time.Millisecond, maxFaultDuration, maxFaultDuration}))
	i.Logf("fault %s on %s for %v", fault.name, victim.Identity.Name, duration)
	i.Scheduler.Schedule(duration, end)
	i.spaceFrames(duration)
	i.counts[fault.name]++
	if hasHistoryGap {
		i.counts["faults_beside_history_gap"]++
	}
	return true
}

// spaceFrames gives one node a frame interval for faultDuration, from which it derives both the node and the interval.
func (i *injector) spaceFrames(faultDuration time.Duration) {
	process := i.Nodes[int(faultDuration)%len(i.Nodes)].GetProcess()
	if process != nil {
		process.SetFrameInterval(faultDuration % executor.MaxFrameInterval)
		i.Scheduler.Schedule(faultDuration, func() { process.SetFrameInterval(0) })
	}
}

func cutPower(nodes []*Node) (end func()) {
	for _, victim := range nodes {
		victim.PowerLoss()
	}
	return func() {
		for _, victim := range nodes {
			victim.Start()
		}
	}
}

func (i *injector) armCrash(victim *Node) func() {
	victim.Machine.GetDisk().ArmCrash(1+i.random.IntN(200), chooseElement(i.random, []environment.CrashKind{environment.CrashKill, environment.CrashPowerLoss}))
	return victim.ClearDiskFaults
}

func (i *injector) pauseNode(victim *Node) func() {
	process := victim.GetProcess()
	if process == nil {
		return nil
	}
	process.Pause()
	return process.Resume
}

// blockLinks drops what senders send to the receivers that are not senders.
func (i *injector) blockLinks(senders, receivers []*Node, isTwoWay bool) (end func()) {
	setBlocked := func(isBlocked bool) {
		for _, from := range senders {
			for _, to := range receivers {
				if !slices.Contains(senders, to) {
					i.Network.SetBlocked(from.Machine, to.Machine, isBlocked)
					if isTwoWay {
						i.Network.SetBlocked(to.Machine, from.Machine, isBlocked)
					}
				}
			}
		}
	}
	setBlocked(true)
	return func() { setBlocked(false) }
}

func (i *injector) blockOneWay(victim *Node) func() {
	others := slices.DeleteFunc(slices.Clone(i.Nodes), func(other *Node) bool { return other == victim || i.random.IntN(3) == 0 })
	if i.random.IntN(2) == 0 {
		return i.blockLinks(others, []*Node{victim}, false)
	}
	return i.blockLinks([]*Node{victim}, others, false)
}

func (i *injector) degradeLinks(victim *Node) func() {
	loss, duplication, reordering := i.random.Float64()*0.3, i.random.Float64()*0.3, i.random.Float64()*0.3
	delay := chooseElement(i.random, []time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second})
	for _, member := range i.ListRegionNodes(victim.RegionIndex) {
		for _, other := range i.Nodes {
			for _, ends := range [][2]*Node{{member, other}, {other, member}} {
				link := i.Network.GetLink(ends[0].Machine, ends[1].Machine)
				link.LossProbability, link.DuplicateProbability, link.ReorderProbability, link.ReorderDelay = loss, duplication, reordering, delay
				i.Network.SetLink(ends[0].Machine, ends[1].Machine, link)
			}
		}
	}
	return i.ResetLinks
}

func (i *injector) slowDisk(victim *Node) func() {
	victims := chooseElement(i.random, [][]*Node{{victim}, i.ListRegionNodes(victim.RegionIndex)})
	for _, slowed := range victims {
		slowed.SetDiskDelay(chooseDuration(i.random, 5*time.Millisecond, 300*time.Millisecond))
	}
	return func() {
		for _, slowed := range victims {
			slowed.SetDiskDelay(0)
		}
	}
}

func (i *injector) failOperations(victim *Node) func() {
	victim.InjectDiskFault(environment.Fault{
		Operations: chooseElement(i.random, []environment.Operation{
			environment.OperationSync, environment.OperationWrite, environment.OperationRead, environment.OperationMetadata, environment.OperationLookup,
		}),
		PathSubstring: chooseElement(i.random, []string{"", "wal", "groups"}), SkipCount: i.random.IntN(10), FailureCount: i.random.IntN(3),
	})
	return victim.ClearDiskFaults
}

// stepClock leaves the clock wrong. A node reads it when it starts, so it is often restarted.
func (i *injector) stepClock(victim *Node) func() {
	if slices.ContainsFunc(i.ListRegionNodes(victim.RegionIndex), func(other *Node) bool { return other != victim && other.Machine.GetClockOffset() != 0 }) {
		return nil
	}
	step := chooseElement(i.random, []time.Duration{3 * time.Second, time.Hour, 5 * 365 * 24 * time.Hour})
	victim.Machine.StepClock(step * time.Duration(1-2*i.random.IntN(2)))
	if i.random.IntN(3) != 0 {
		victim.Kill()
	}
	return victim.Start
}

func (i *injector) damageDisk(victim *Node, damage func()) func() {
	if i.damaged != nil {
		return nil
	}
	i.damaged, victim.MayLoseData = victim, true
	victim.Kill()
	damage()
	return func() {
		victim.Start()
		i.awaitRepair(0)
	}
}

// awaitRepair clears damaged once the cluster has been healthy for a second.
func (i *injector) awaitRepair(healthyCount int) {
	if healthyCount++; !i.IsHealthy() {
		healthyCount = 0
	}
	if healthyCount > 10 {
		i.damaged.MayLoseData, i.damaged = false, nil
		return
	}
	i.Scheduler.Schedule(100*time.Millisecond, func() { i.awaitRepair(healthyCount) })
}

func (i *injector) restoreDisk(victim *Node) func() {
	return i.damageDisk(victim, func() { victim.Machine.GetDisk().RestoreFiles(i.copies[victim]) })
}

// corruptFile flips a bit in a random file of the victim, or truncates it.
func (i *injector) corruptFile(victim *Node) {
	disk := victim.Machine.GetDisk()
	part := chooseElement(i.random, []string{"", "/wal/", "/groups/"})
	files := slices.DeleteFunc(disk.ListFiles(), func(file environment.FileEntry) bool { return file.Size == 0 || !strings.Contains(file.Path, part) })
	if len(files) == 0 {
		return
	}
	file := chooseElement(i.random, files)
	i.Logf("corrupting %s", file.Path)
	if i.random.IntN(3) == 0 {
		i.requireSuccess(disk.TruncateFile(file.Path, i.random.Int64N(file.Size)))
	} else {
		i.requireSuccess(disk.FlipBit(file.Path, i.random.Int64N(8*file.Size)))
	}
}
