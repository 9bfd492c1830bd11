package simulation

import (
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// ReadWithinBounds sends operation, a get or a list with bounds.
func (c *Client) ReadWithinBounds(operation *cutlinev1.Operation, done func(*checker.SnapshotRead)) {
	calledAt := c.cluster.GetTimestamp()
	c.prepareOperation(operation)
	c.startAttempt(operation, 1, func(result *cutlinev1.Result) {
		done(c.cluster.History.RecordBoundedRead(c.name, operation, result, calledAt, c.cluster.GetTimestamp()))
	})
}

func newBoundedGet(key string, maxStaleness time.Duration, minRevision int64) *cutlinev1.Operation {
	return &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key),
		MaxStalenessMs: uint32(maxStaleness.Milliseconds()), MinRevision: minRevision,
	}
}

// awaitBoundedRead sends operation to gateway, and waits for its result.
func (c *Cluster) awaitBoundedRead(gateway *Node, operation *cutlinev1.Operation) *checker.SnapshotRead {
	reader := c.NewClient("bounded", gateway)
	return Await(c, func(done func(*checker.SnapshotRead)) { reader.ReadWithinBounds(operation, done) })
}

// StartBoundedLoad adds a client to each region that reads the keys of StartLoad and StartTransferLoad with bounds.
func (c *Cluster) StartBoundedLoad() {
	for regionIndex := range c.config.RegionCount {
		reader := c.NewClient(fmt.Sprintf("bounded-%d", regionIndex), c.ListRegionNodes(regionIndex)...)
		c.workload.runClient(reader, func(done func()) {
			// The client does not wait, so it keeps asking a stale replica while other reads time out.
			c.workload.activeCount++
			reader.ReadWithinBounds(reader.chooseBoundedRead(), func(*checker.SnapshotRead) { c.workload.activeCount-- })
			c.Scheduler.Schedule(2*c.workload.meanDelay, done)
		})
	}
}

func (c *Client) chooseBoundedRead() *cutlinev1.Operation {
	cell := chooseElement(c.random, c.cluster.Initial.Cells)
	if c.random.IntN(2) == 0 {
		cell = c.chooseCell()
	}
	prefix := fmt.Sprintf("%s%05d/", GetKeyPrefix(cell), c.cluster.Scheduler.GetTime()/keyGroupLifetime)
	key := fmt.Sprintf("%sregister-%d", prefix, c.random.IntN(registerCount))
	if ledgers := c.cluster.History.Ledgers; len(ledgers) > 0 && c.random.IntN(4) == 0 {
		key = string(chooseElement(c.random, ledgers[len(ledgers)-1].Accounts))
	}
	operation := newBoundedGet(key, chooseElement(c.random, []time.Duration{20, 300, 1000, 2000})*time.Millisecond, 0)
	if lastWrite := c.cluster.workload.lastWrite; lastWrite != nil && c.random.IntN(4) == 0 {
		operation.MinRevision = lastWrite.Revision
		operation.MaxStalenessMs *= c.random.Uint32N(2)
	}
	if c.random.IntN(6) == 0 {
		keys := keyspace.NewPrefixRange([]byte(prefix))
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
		operation.Key = keys.Start
		operation.End = keys.End
	}
	return operation
}

// staleReplica is a replica that a test keeps from applying a write to key, and then asks for it. The checker gives the
// verdict.
type staleReplica struct {
	*injector
	target faultTarget
	reader *Node
}

const staleReplicaBound = 600 * time.Millisecond

// renewProof leaves the replica with a proof that is younger than staleReplicaBound.
func (s staleReplica) renewProof() {
	s.putTargetKey(s.target, s.target.leader)
	for range 3 {
		s.awaitBoundedRead(s.reader, newBoundedGet(s.target.key, staleReplicaBound, 0))
		s.Scheduler.RunFor(staleReplicaBound / 4)
	}
}

// writePastBound changes the key, and waits until a read with staleReplicaBound must include that.
func (s staleReplica) writePastBound() {
	s.putTargetKey(s.target, s.target.leader)
	s.Scheduler.RunFor(staleReplicaBound + time.Millisecond)
}

// sendReads asks the replica for the key with each kind of bound, for longer than a probe takes.
func (s staleReplica) sendReads() {
	reader := s.NewClient("bounded", s.reader)
	ignoreRead := func(*checker.SnapshotRead) {}
	for range 4 {
		reader.ReadWithinBounds(newBoundedGet(s.target.key, staleReplicaBound, 0), ignoreRead)
		reader.ReadWithinBounds(newBoundedGet(s.target.key, 0, s.GetTrueTime()), ignoreRead)
		s.Scheduler.RunFor(staleReplicaBound / 4)
	}
}

// readAfterSuspend suspends the machine of the replica, whose monotonic clock then omits that time, while a probe is in
// flight. Its client loops resume before its consensus loops, and receive the result of that probe.
func (s staleReplica) readAfterSuspend() {
	s.renewProof()
	process := s.reader.GetProcess()
	if process == nil {
		return
	}
	s.NewClient("bounded", s.reader).ReadWithinBounds(
		newBoundedGet(s.target.key, time.Millisecond, 0), func(*checker.SnapshotRead) {})
	s.Scheduler.RunFor(3 * clientLatency)
	pausedAt := s.Scheduler.GetTime()
	process.Pause()
	process.SetExecutorStalled("raft", true)
	s.Scheduler.RunFor(staleReplicaBound / 2)
	s.writePastBound()
	process.StepElapsed(pausedAt - s.Scheduler.GetTime())
	process.Resume()
	s.sendReads()
	process.SetExecutorStalled("raft", false)
}

// readDuringStall stops the consensus loops of the replica. Its probes then succeed, and it applies nothing.
func (s staleReplica) readDuringStall() {
	s.renewProof()
	process := s.reader.GetProcess()
	if process == nil {
		return
	}
	process.SetExecutorStalled("raft", true)
	s.writePastBound()
	s.sendReads()
	process.SetExecutorStalled("raft", false)
}

// readFromStaleFollower runs one of the faults of staleReplica on a follower of target.
func (i *injector) readFromStaleFollower(target faultTarget) {
	stale := staleReplica{injector: i, target: target, reader: target.followers[0]}
	if i.config.Seed%2 == 1 {
		stale.readAfterSuspend()
	} else {
		stale.readDuringStall()
	}
}
