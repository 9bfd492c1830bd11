package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	testCellID = directory.FirstCellID
	storePath  = "/cell"

	succeeded      = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	unavailable    = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	overloaded     = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	noSpace        = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
	outcomeUnknown = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	expired        = cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
)

var testRange = keyspace.Range{Start: []byte("b"), End: []byte("y")}

// fixture is one replica with a manually driven clock, executor and Raft group.
type fixture struct {
	t       *testing.T
	fs      filesystem.FS
	store   *checkpoint.Store
	manager *Manager
	replica *replica
	writer  *Writer
	reader  *Reader

	now                                time.Duration
	isClockValid, isLeader, isAdmitted bool
	reportsUnappliedEntries            bool
	isFlushRequested                   bool
	proposeError, corruption           error
	growthError                        *cutlinev1.Error
	tasks                              []func()
	entries                            [][]byte
	forwarded                          map[ForwardID]Attempt
	confirmedKeys                      []keylog.Hash
	pendingConfirmations               []func(error)
	requestCount, uncommittedCount     int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, fs: memoryfs.New(), now: time.Hour, isClockValid: true, isLeader: true, isAdmitted: true}
	f.manager = NewManager(Config{
		Clock: f, FlushWorkers: f, MergeWorkers: f, ReadWorkers: f, FlushBytes: 1000, PageBytes: 100,
		CheckGrowth: func() *cutlinev1.Error { return f.growthError },
	})
	f.writer = f.manager.NewWriter(f, f.handleOutcomes)
	f.reader = f.manager.NewReader(f, nil)
	f.startReplica(checkpoint.Create(f.fs, storePath, checkpoint.Manifest{State: NewInitialState(directory.Cell{Range: testRange})}))
	return f
}

func (f *fixture) GetElapsed() time.Duration       { return f.now }
func (f *fixture) GetClusterTime() (int64, bool)   { return f.now.Microseconds(), f.isClockValid }
func (f *fixture) Post(task func())                { f.tasks = append(f.tasks, task) }
func (f *fixture) PostAfter(time.Duration, func()) { f.t.Fatal("a replica started a timer") }
func (f *fixture) GetID() directory.GroupID        { return testCellID }
func (f *fixture) GetLoop() executor.Loop          { return f }
func (f *fixture) GetLeader() directory.NodeID     { return 1 }
func (f *fixture) IsLeader() bool                  { return f.isLeader }
func (f *fixture) IsMirror() bool                  { return false }
func (f *fixture) IsAdmitted() bool                { return f.isAdmitted }
func (f *fixture) ReportCorruption(err error)      { f.corruption = err }
func (f *fixture) TransferToFullerHistory()        {}
func (f *fixture) SetUnreadable(bool)              {}
func (f *fixture) RequestFlushAfterCommit()        { f.RequestFlush() }
func (f *fixture) RequestFlush()                   { f.isFlushRequested = true }

func (f *fixture) GetMembership() directory.Membership          { return directory.Membership{} }
func (f *fixture) GetReplicaID() directory.ReplicaID            { return 0 }
func (f *fixture) GetLaggingVoters() []directory.ReplicaID      { return nil }
func (f *fixture) CanSplit() bool                               { return false }
func (f *fixture) IsApplyingOwnEntry() bool                     { return false }
func (f *fixture) NewChildID() directory.GroupID                { return directory.FirstChildID }
func (f *fixture) CreateChild(directory.Split) *multiraft.Child { return nil }

func (f *fixture) Defer(task func())              { f.Post(task) }
func (f *fixture) DeferOutput(task func())        { f.Post(task) }
func (f *fixture) NewTimer(func()) executor.Timer { return nil }

func (*fixture) SetRoundTrip(time.Duration) {}
func (*fixture) SetClientCount(int)         {}

func (*fixture) GetFrameInterval(executor.Traffic) time.Duration { return 0 }

func (*fixture) HasQuorumRestartedWithin(time.Duration) bool { return false }

func (*fixture) GetLeaderLossTime() time.Duration { return 0 }

func (*fixture) IsBehind() bool { return false }

func (*fixture) ClaimLeadership(keylog.Hash) multiraft.LeaderClaim {
	return multiraft.LeaderClaim{}
}

func (f *fixture) ConfirmReadWith(_ *multiraft.Confirmer, _ directory.GroupID, request multiraft.ReadRequest) {
	f.confirmedKeys = append(f.confirmedKeys, request.Key)
	f.pendingConfirmations = append(f.pendingConfirmations, func(err error) { request.Done(request.Tag, err) })
}

func (f *fixture) handleOutcomes(outcomes []ForwardedOutcome) {
	for _, applied := range outcomes {
		attempt := f.forwarded[applied.ID]
		attempt.Done.FinishAttempt(applied.Outcome.BuildResult(attempt.Operation, new(cell.ResultBuffer)))
	}
}

func (f *fixture) SpansRegions() bool { return false }

func (f *fixture) HasProposedAllUncommitted() bool { return false }

func (f *fixture) CountUncommittedEntries() int { return f.uncommittedCount }

func (*fixture) GetAppliedTerm() uint64 { return 1 }

func (f *fixture) HasUnappliedProposals() bool {
	return f.reportsUnappliedEntries && len(f.entries) > 0
}

func (f *fixture) ProposeSplit(data []byte) error { return f.Propose(data) }

func (f *fixture) Propose(data []byte) error {
	if f.proposeError == nil {
		f.entries = append(f.entries, bytes.Clone(data))
	}
	return f.proposeError
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) startReplica(store *checkpoint.Store, err error) {
	f.requireSuccess(err)
	f.store = store
	f.replica, err = f.manager.loadReplica(f, store)
	f.requireSuccess(err)
	f.replica.Start()
}

func (f *fixture) restartReplica() {
	f.store.Close()
	f.replica.Close()
	f.startReplica(checkpoint.Open(f.fs, storePath))
}

func (f *fixture) runPostedTasks() {
	for len(f.tasks) > 0 {
		task := f.tasks[0]
		f.tasks = f.tasks[1:]
		task()
	}
}

func (f *fixture) runTasks() {
	f.runPostedTasks()
	if f.isFlushRequested && !f.replica.isClosed.Load() {
		f.isFlushRequested = false
		f.replica.Flush()
		f.runPostedTasks()
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.replica.Tick()
	f.runTasks()
}

func (f *fixture) applyEntries() {
	for _, entry := range f.entries {
		f.requireSuccess(f.replica.Apply(entry))
	}
	f.entries = nil
	f.runPostedTasks()
}

func (f *fixture) finishConfirmations(err error) {
	for _, done := range f.pendingConfirmations {
		done(err)
	}
	f.pendingConfirmations = nil
}

func (f *fixture) writeCheckpoint() {
	f.replica.Checkpoint(checkpoint.Metadata{}, f.requireSuccess)
	f.runTasks()
}

// call records the result of one attempt.
type call struct {
	t      *testing.T
	result *cutlinev1.Result
}

func (*call) Prefetch(*cpucache.Batch) {}

func (c *call) FinishRead(result *cutlinev1.Result, _ multiraft.LeaderClaim) { c.FinishAttempt(result) }

func (c *call) FinishAttempt(result *cutlinev1.Result) {
	if c.result != nil {
		c.t.Fatalf("result %v follows result %v", result, c.result)
	}
	c.result = result.CloneVT()
}

func (f *fixture) submitOperations(operations ...*cutlinev1.Operation) []*call {
	calls := make([]*call, len(operations))
	for index, operation := range operations {
		calls[index] = &call{t: f.t}
		if operation.Type.IsWrite() {
			f.writer.AddWrite(Attempt{Cell: testCellID, Operation: operation, Done: calls[index]})
		} else {
			f.reader.AddRead(testCellID, &Read{Operation: operation, Key: operation.Key, Done: calls[index]})
		}
	}
	f.writer.SubmitWrites()
	f.runTasks()
	return calls
}

func (f *fixture) checkCodes(expected cutlinev1.ErrorCode, calls ...*call) {
	f.t.Helper()
	for index, finished := range calls {
		if finished.result == nil || finished.result.Error.GetCode() != expected {
			f.t.Fatalf("result %d is {%v}, expected code %v", index, finished.result, expected)
		}
	}
}

func (f *fixture) newWrite(operationType cutlinev1.OperationType, key, value string) *cutlinev1.Operation {
	f.requestCount++
	return &cutlinev1.Operation{
		Type: operationType, Key: []byte(key), Value: []byte(value), Delta: 1,
		RequestId: fmt.Appendf(nil, "%016d", f.requestCount), Deadline: (f.now + 10*time.Second).Microseconds(),
	}
}

func (f *fixture) newPut(key, value string) *cutlinev1.Operation {
	return f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_PUT, key, value)
}

func newGet(key string) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
}

func (f *fixture) commitWrite(operation *cutlinev1.Operation) *cutlinev1.Result {
	f.t.Helper()
	calls := f.submitOperations(operation)
	f.applyEntries()
	f.checkCodes(succeeded, calls...)
	return calls[0].result
}

func (f *fixture) readPage(request PageRequest) (page *Page, err error) {
	request.Cell = testCellID
	f.manager.ReadPage(request, func(result *Page, resultError error) { page, err = result, resultError })
	f.runTasks()
	return page, err
}
