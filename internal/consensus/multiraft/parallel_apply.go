package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/platform/timeslice"
)

// defaultParallelApplyBytes is a size of the entries of followers. A loop needs about 1.4 ms to apply it in entries
// of a few writes. The worker competes with the WAL for a CPU, so a smaller backlog is left to the loop.
const defaultParallelApplyBytes = 128 << 10

// maxClaimedBytes bounds the jobs that one goroutine claims together. They take about 0.1 ms.
const maxClaimedBytes = 12 << 10

// ApplyScope is the unsynchronized state that the apply of an entry may access. Each includes the previous one.
type ApplyScope int

const (
	// ScopeMachine is only the state of the entry's own Machine.
	ScopeMachine ApplyScope = iota
	// ScopeLoop adds its Group and its loop, but no other Group or Machine.
	ScopeLoop
	// ScopeAllGroups adds the other groups of the loop.
	ScopeAllGroups
)

// ParallelMachine is a Machine whose Apply can be divided into ApplyState and FinishApply.
type ParallelMachine interface {
	// GetApplyScope returns the scope of Apply for data. The apply of preceding entries must not widen it,
	// unless their scope is ScopeAllGroups.
	GetApplyScope(data []byte) ApplyScope
	// ApplyState is the first part of Apply, for data of ScopeMachine. It may run on any goroutine, while
	// no other method runs. After an error the state is unchanged.
	ApplyState(data []byte) error
	// FinishApply is the rest of Apply. It runs on the loop, possibly after ApplyState of later entries.
	FinishApply(data []byte)
}

// BatchedMachine is a ParallelMachine whose cache misses in ApplyState can overlap with those of other Machines.
type BatchedMachine interface {
	// AnnounceState is Machine.Prefetch for a following ApplyState on the same goroutine. It adds data to batch, or
	// to a new batch if batch is nil, and returns the batch that holds data.
	AnnounceState(batch StateBatch, data []byte) StateBatch
}

// StateBatch holds announced entries. Until ReleaseEntries, the ApplyState of one may read the Machines of all.
type StateBatch interface {
	ReleaseEntries()
}

// parallelApplier lets a worker share the apply of a loop that has a backlog (journal/saturation.md).
//
// A Machine has no lock against its own loop. If the loop ran a tick, a message or a split while the worker
// changed that Machine, it could store a checkpoint whose state is ahead of its index, and a restart would apply
// entries twice. It could also reuse the memory of the entries. The worker therefore runs only from startJobs until
// finishJobs returns. Meanwhile the loop only sends, and proposes and applies for other groups within ScopeLoop.
type parallelApplier struct {
	// These belong to the loop.
	jobs       []applyJob
	loopGroups []*Group
	runTask    func()

	mutex sync.Mutex
	// unclaimed is a suffix of jobs.
	unclaimed  []applyJob
	unfinished sync.WaitGroup
	// unfinishedCount is the counter of unfinished, in a form that the loop can poll.
	unfinishedCount atomic.Int64
}

// applyJob holds the committed entries of one group, which all have ScopeMachine.
type applyJob struct {
	group     *Group
	machine   ParallelMachine
	pausable  PausableMachine
	entries   []raftpb.Entry
	byteCount int
	// batched is machine, or nil if the entries are not announced. A large job overlaps its own cache misses.
	batched BatchedMachine
	// appliedCount is the number of entries for which ApplyState has succeeded.
	appliedCount int
}

func newParallelApplier() *parallelApplier {
	created := new(parallelApplier)
	created.runTask = created.runJobs
	return created
}

// startJobs makes a worker apply followers, if they have enough committed entries. The loop must not use any of
// followers until finishJobs.
func (a *parallelApplier) startJobs(followers []*Group, config *Config) {
	if config.ApplyWorkers == nil || countUnappliedBytes(followers...) < config.ParallelApplyBytes {
		return
	}
	for _, group := range followers {
		if machine, scope := group.getApplyScope(); scope == ScopeMachine {
			a.addJob(group, machine)
		}
	}
	if len(a.jobs) > 0 {
		a.publishJobs()
		config.ApplyWorkers.Post(a.runTask)
	}
}

// finishJobs ends the jobs of startJobs, if it has any. It first applies those of leaders that need no wider scope
// than ScopeLoop. The caller applies what remains. A worker that starts late finds no job, so the loop never waits
// for more than a job that is running.
func (a *parallelApplier) finishJobs(leaders []*Group) {
	if len(a.jobs) == 0 {
		return
	}
	for _, group := range leaders {
		if _, scope := group.getApplyScope(); scope <= ScopeLoop {
			a.loopGroups = append(a.loopGroups, group)
		}
	}
	applyGroups(a.loopGroups)
	a.runJobs()
	timeslice.SpinUntil(func() bool { return a.unfinishedCount.Load() == 0 })
	a.unfinished.Wait()
	for index := range a.jobs {
		a.jobs[index].finishJob()
	}
	clear(a.jobs)
	clear(a.loopGroups)
	a.jobs = a.jobs[:0]
	a.loopGroups = a.loopGroups[:0]
}

func (g *Group) listUnappliedEntries() []raftpb.Entry {
	if !g.hasUnappliedEntries() {
		return nil
	}
	return g.listEntries(g.applied.index+1, g.hardState.Commit+1)
}

func countUnappliedBytes(groups ...*Group) (byteCount int) {
	for _, group := range groups {
		for _, entry := range group.listUnappliedEntries() {
			byteCount += len(entry.Data)
		}
	}
	return byteCount
}

// getApplyScope returns the widest scope of the committed entries. It returns ScopeAllGroups if none can be applied.
func (g *Group) getApplyScope() (_ ParallelMachine, scope ApplyScope) {
	machine, isParallel := g.machine.(ParallelMachine)
	if !isParallel || !g.canApply() {
		return nil, ScopeAllGroups
	}
	for _, entry := range g.listUnappliedEntries() {
		if entry.Type != raftpb.EntryNormal || len(entry.Data) == 0 {
			return nil, ScopeAllGroups
		}
		scope = max(scope, machine.GetApplyScope(entry.Data))
	}
	return machine, scope
}

func (a *parallelApplier) addJob(group *Group, machine ParallelMachine) {
	job := applyJob{
		group: group, machine: machine, pausable: group.getPausableMachine(),
		entries: group.listUnappliedEntries(), byteCount: countUnappliedBytes(group),
	}
	if job.byteCount <= maxClaimedBytes {
		job.batched, _ = machine.(BatchedMachine)
	}
	a.jobs = append(a.jobs, job)
}

// publishJobs orders the jobs by descending size, so that the one for which the loop may have to wait is short.
func (a *parallelApplier) publishJobs() {
	slices.SortFunc(a.jobs, func(first, second applyJob) int { return cmp.Compare(second.byteCount, first.byteCount) })
	a.unfinished.Add(len(a.jobs))
	a.unfinishedCount.Add(int64(len(a.jobs)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unclaimed = a.jobs
}

// runJobs is safe for concurrent use.
func (a *parallelApplier) runJobs() {
	for jobs := a.claimJobs(); len(jobs) > 0; jobs = a.claimJobs() {
		a.runClaimedJobs(jobs)
	}
}

func (a *parallelApplier) runClaimedJobs(jobs []applyJob) {
	batch := announceJobs(jobs)
	for index := range jobs {
		jobs[index].applyState()
	}
	// The loop may use the Machines of batch as soon as their jobs count as finished.
	if batch != nil {
		batch.ReleaseEntries()
	}
	a.unfinishedCount.Add(-int64(len(jobs)))
	a.unfinished.Add(-len(jobs))
}

// claimJobs returns the next job, and further batched ones up to maxClaimedBytes in total. It returns none if all
// have been claimed.
func (a *parallelApplier) claimJobs() []applyJob {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	jobCount := 0
	for byteCount := 0; jobCount < len(a.unclaimed); jobCount++ {
		job := &a.unclaimed[jobCount]
		byteCount += job.byteCount
		if jobCount > 0 && (job.batched == nil || byteCount > maxClaimedBytes) {
			break
		}
	}
	claimed := a.unclaimed[:jobCount]
	a.unclaimed = a.unclaimed[jobCount:]
	return claimed
}

// announceJobs returns nil if it has announced nothing.
func announceJobs(jobs []applyJob) (batch StateBatch) {
	for index := range jobs {
		if job := &jobs[index]; job.batched != nil {
			for entryIndex := range job.entries {
				batch = job.batched.AnnounceState(batch, job.entries[entryIndex].Data)
			}
		}
	}
	return batch
}

// applyState stops at a flush backlog, and at an error. finishJob then repeats that entry, and reports the error.
func (j *applyJob) applyState() {
	for _, entry := range j.entries {
		err := j.machine.ApplyState(entry.Data)
		if err != nil {
			return
		}
		j.appliedCount++
		if hasFlushBacklog(j.pausable) {
			return
		}
	}
}

func (j *applyJob) finishJob() {
	group := j.group
	if group.applied.index+1 != j.entries[0].Index || any(group.machine) != j.machine {
		panic(fmt.Sprintf("group %d changed during the parallel apply from index %d; its applied index is %d",
			group.id, j.entries[0].Index, group.applied.index))
	}
	group.applyCommittedAfter(group.applied.index + uint64(j.appliedCount))
}
