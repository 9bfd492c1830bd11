package simulation

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/checker"
)

// A correlated fault is a sequence of faults and requests against the replicas of one
// cell, which independent faults almost never produce. It starts on a healthy cluster,
// and leaves the verdict to the invariants and the checker.
var correlatedFaults = []struct {
	name   string
	inject func(i *injector, target faultTarget)
	// needsStableVoters is set for a fault whose put must succeed on the voters that it leaves connected.
	needsStableVoters bool
}{
	{"power_loss_before_fsync", (*injector).cutPowerBeforeSync, false},
	{"resumed_leader", (*injector).resumeDeposedLeader, true},
	{"move_behind_stale_replica", (*injector).moveBehindStaleReplica, false},
	{"retry_across_split", (*injector).retryAcrossSplit, false},
	{"majority_old_copy", func(i *injector, target faultTarget) { i.loseMajorityWrites(target, false) }, true},
	{"majority_rollback", func(i *injector, target faultTarget) { i.loseMajorityWrites(target, true) }, true},
}

const (
	correlatedFaultCount = 3
	// witnessDelay exceeds the time in which every peer saves a node's WAL sequence.
	witnessDelay = 1500 * time.Millisecond
)

// faultTarget is a cell, with its followers in random order.
type faultTarget struct {
	// key starts with prefix, the key prefix of an initial cell.
	prefix, key string
	leader      *Node
	followers   []*Node
	cell        directory.GroupID
}

func (i *injector) runCorrelatedFaults() {
	i.StartLoad(randomLoadDelay)
	i.overwriteLargeValue(chooseElement(i.random, i.Initial.Cells))
	// By then the floor has passed the bases that the overwrites caused.
	collectedAt := i.Scheduler.GetTime() + i.config.Retention + i.config.Tuning.FlushInterval
	for _, index := range i.random.Perm(len(correlatedFaults))[:correlatedFaultCount] {
		fault, resumeBalancers := correlatedFaults[index], func() {}
		if fault.needsStableVoters {
			resumeBalancers = i.stallBalancers()
		}
		target := i.chooseFaultTarget()
		i.Logf("fault %s on cell %d, led by %s", fault.name, target.cell, target.leader.Identity.Name)
		fault.inject(i, target)
		resumeBalancers()
		i.counts[fault.name]++
		i.Heal()
	}
	i.Scheduler.RunFor(max(0, collectedAt-i.Scheduler.GetTime()))
	if i.duplicateGetResults() {
		i.counts["duplicate_get_results"]++
	}
	i.WaitUntil(RecoveryTimeout, "the cluster has recovered", i.IsHealthy)
	if i.delayMessagesPastRemoval() {
		i.counts["messages_after_removal"]++
	}
	i.putAfterFutureRevision()
	resumeBalancers := i.stallBalancers()
	if i.forwardReadsToDeposedLeader(i.chooseFaultTarget()) {
		i.counts["forwarded_reads_on_deposed_leader"]++
	}
	resumeBalancers()
	i.restartUnsyncedCandidate(i.chooseFaultTarget())
	// The remaining steps send their own requests.
	i.workload.isRunning = false
	i.splitUnderBusyWatches(i.chooseFaultTarget(), false)
	resumeBalancers = i.stallBalancers()
	i.readFromStaleFollower(i.chooseFaultTarget())
	resumeBalancers()
	if i.delayFencedPutPastRevocation(i.chooseFaultTarget()) {
		i.counts["fenced_put_after_revocation"]++
	}
	if i.forwardReadsPastRemovedVoter(i.chooseFaultTarget()) {
		i.counts["forwarded_reads_after_removal"]++
	}
	i.Heal()
	if i.config.Seed%2 == 1 && i.declareInsideDissolvedGroup(i.chooseFaultTarget()) {
		i.counts["declaration_in_dissolved_group"]++
	}
	if i.config.Seed%2 == 0 && i.declareWhileHorizonPauses() {
		i.counts["declaration_at_paused_horizon"]++
	}
}

// stallBalancers returns once the cluster is healthy and no balancer can change a membership, until resume is called.
func (i *injector) stallBalancers() (resume func()) {
	// moveRequestDelay exceeds the time in which a request that a balancer has sent starts its move.
	const moveRequestDelay = 500 * time.Millisecond
	var resumeFunctions []func()
	resume = func() {
		for _, resumeBalancer := range resumeFunctions {
			resumeBalancer()
		}
		resumeFunctions = nil
	}
	for deadline := i.Scheduler.GetTime() + RecoveryTimeout; i.Scheduler.GetTime() < deadline; resume() {
		i.WaitUntil(RecoveryTimeout, "the cluster has recovered", func() bool { return i.damaged == nil && i.IsHealthy() })
		for _, member := range i.Nodes {
			resumeFunctions = append(resumeFunctions, stallExecutor(member, "balancer"))
		}
		if i.Scheduler.RunFor(moveRequestDelay); i.IsHealthy() {
			return resume
		}
	}
	i.Failf("the cluster has not stayed healthy for %v without its balancers: %v", moveRequestDelay, i.CheckHealth())
	return resume
}

// chooseFaultTarget waits until the cluster is healthy.
func (i *injector) chooseFaultTarget() faultTarget {
	i.WaitUntil(RecoveryTimeout, "the cluster has recovered", func() bool { return i.damaged == nil && i.IsHealthy() })
	prefix := GetKeyPrefix(chooseElement(i.random, i.Initial.Cells))
	key := prefix + "correlated"
	cell := i.FindCell([]byte(key))
	target := faultTarget{prefix: prefix, key: key, leader: i.FindLeader(cell.ID), cell: cell.ID}
	target.followers = slices.DeleteFunc(i.ListReplicaNodes(cell.ID), func(member *Node) bool {
		return member == target.leader
	})
	i.random.Shuffle(len(target.followers), func(left, right int) {
		target.followers[left], target.followers[right] = target.followers[right], target.followers[left]
	})
	return target
}

// forwardReadsToDeposedLeader reads through a node without a replica, which still takes a deposed leader for
// the current one. The consensus loops of that leader are stalled, so its client loops keep making claims.
// It returns false if the region has no such node.
func (i *injector) forwardReadsToDeposedLeader(target faultTarget) bool {
	outsiders := i.listNodesWithoutReplica(target.cell)
	if len(outsiders) == 0 {
		return false
	}
	i.readThroughDeposedLeader(target, i.NewClient("correlated", outsiders[0]))
	return true
}

func (i *injector) readThroughDeposedLeader(target faultTarget, reader *Client) {
	readKey := func(done func(*checker.Operation)) { reader.Get(target.key, done) }
	Await(i.Cluster, readKey)
	resume := stallExecutor(target.leader, executor.ConsensusLoopName)
	unblock := i.blockLinks([]*Node{target.leader}, target.followers, true)
	i.putTargetKey(target, target.followers...)
	i.Scheduler.RunFor(time.Millisecond)
	Await(i.Cluster, readKey)
	unblock()
	resume()
}

// stallExecutor stalls the executors of target that have name, until resume is called.
func stallExecutor(target *Node, name string) (resume func()) {
	process := target.GetProcess()
	process.SetExecutorStalled(name, true)
	return func() { process.SetExecutorStalled(name, false) }
}

// putAfterFutureRevision writes to each initial cell as a client that has seen the revision of a faster clock.
// The clocks of a run agree so closely that a cell which ignores after_revision would otherwise pass.
func (c *Cluster) putAfterFutureRevision() {
	const lead = 200 * time.Millisecond
	for _, initial := range c.Initial.Cells {
		key := GetKeyPrefix(initial) + "causal"
		client := c.NewClient("client of "+key, c.ListReplicaNodes(c.FindCell([]byte(key)).ID)...)
		client.highestRevision = c.GetTrueTime() + lead.Microseconds()
		Await(c, func(done func(*checker.Operation)) { client.Put(key, done) })
	}
}

// overwriteLargeValue makes cell write new bases, so that only pins need its older files.
func (i *injector) overwriteLargeValue(cell directory.Cell) {
	client := i.NewClient("overwriter", i.ListReplicaNodes(cell.ID)...)
	for range 24 {
		value := client.newValue()
		for range 4 << 10 {
			value = append(value, byte(i.random.Uint32()))
		}
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(GetKeyPrefix(cell) + "large"), Value: value}
		Await(i.Cluster, func(done func(*checker.Operation)) { client.Execute(put, done) })
		i.Scheduler.RunFor(pollInterval)
	}
}

// putTargetKey repeats a put through gateways until it is acknowledged.
func (i *injector) putTargetKey(target faultTarget, gateways ...*Node) {
	client := i.NewClient("correlated", gateways...)
	i.retryUntilSuccess("a put of "+target.key, func() (checker.Outcome, string) {
		record := Await(i.Cluster, func(done func(*checker.Operation)) { client.Put(target.key, done) })
		return record.Outcome, record.Error
	})
}

// cutPowerBeforeSync cuts the power of a region, or of all nodes, while writes wait for their disks.
func (i *injector) cutPowerBeforeSync(target faultTarget) {
	victims := chooseElement(i.random, [][]*Node{i.ListRegionNodes(target.leader.RegionIndex), i.Nodes})
	for _, victim := range victims {
		victim.SetDiskStalled(true)
	}
	i.Scheduler.RunFor(chooseDuration(i.random, 10*time.Millisecond, 500*time.Millisecond))
	cutPower(victims)
	i.Scheduler.RunFor(chooseDuration(i.random, 0, time.Second))
}

// resumeDeposedLeader resumes a paused leader with reads of a key that its successor has written.
func (i *injector) resumeDeposedLeader(target faultTarget) {
	resume := i.pauseNode(target.leader)
	if i.random.IntN(4) != 0 {
		i.blockLinks([]*Node{target.leader}, i.Nodes, true)
	}
	i.putTargetKey(target, target.followers...)
	reader := i.NewClient("correlated", target.leader)
	for range 1 + i.random.IntN(4) {
		i.Scheduler.RunFor(time.Millisecond)
		reader.Get(target.key, func(*checker.Operation) {})
	}
	resume()
	i.Scheduler.RunFor(chooseDuration(i.random, 100*time.Millisecond, attemptTimeout))
}

// loseMajorityWrites commits writes on a bare majority. One of it then returns with an
// older disk while the rest of it is unreachable. A copy of the files may be of any age.
// A rollback of blocks is in the fault model only if the witnesses have saved a newer state.
func (i *injector) loseMajorityWrites(target faultTarget, isBlockRollback bool) {
	victim, disk := target.followers[0], target.followers[0].Machine.GetDisk()
	holders := append([]*Node{target.leader}, target.followers[1:len(target.followers)/2]...)
	witnessed := disk.TakeSnapshot()
	if isBlockRollback {
		i.putTargetKey(target, target.leader)
		i.Scheduler.RunFor(witnessDelay)
	}
	unblock := i.blockLinks(append([]*Node{victim}, holders...), i.Nodes, true)
	i.Scheduler.RunFor(chooseDuration(i.random, 0, 200*time.Millisecond))
	unwitnessed := disk.TakeSnapshot()
	i.putTargetKey(target, target.leader)
	start := i.damageDisk(victim, func() {
		if isBlockRollback {
			disk.RestoreBlocks(witnessed)
		} else {
			disk.RestoreFiles(unwitnessed)
		}
	})
	unblock()
	i.blockLinks(holders, i.Nodes, true)
	if i.random.IntN(4) != 0 {
		// The other replicas forget all that they have not saved as witnesses.
		cutPower(target.followers[len(target.followers)/2:])()
	}
	start()
	i.Scheduler.RunFor(chooseDuration(i.random, time.Second, maxFaultDuration))
}
