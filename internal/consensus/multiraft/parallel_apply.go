package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// defaultParallelApplyBytes takes a loop over 1 ms to apply. A loop that keeps up has less even after a slow
// fsync, so its latency does not depend on the scheduling of a worker.
const defaultParallelApplyBytes = 512 << 10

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

// parallelApplier lets a worker share the apply of a loop that has a backlog (journal/saturation.md).
//
// A Machine has no lock against its own loop. If the loop ran a tick, a message or a split while the worker
// changed that Machine, it could store a checkpoint whose state is ahead of its index, and a restart would apply
// entries twice. It could also reuse the memory of the entries. The worker therefore runs only within
// applyBacklog, where the loop does nothing but apply other groups, with a scope that excludes the worker's.
type parallelApplier struct {
	// These belong to the loop.
	jobs       []applyJob
	loopGroups []*Group
	runTask    func()

	mutex sync.Mutex
	// unclaimed is a suffix of jobs.
	unclaimed  []applyJob
	unfinished sync.WaitGroup
}

// applyJob holds the committed entries of one group, which all have ScopeMachine.
type applyJob struct {
	group     *Group
	machine   ParallelMachine
	pausable  PausableMachine
	entries   []raftpb.Entry
	byteCount int
	// appliedCount is the number of entries for which ApplyState has succeeded.
	appliedCount int
}

func newParallelApplier() *parallelApplier {
	created := new(parallelApplier)
	created.runTask = created.runJobs
	return created
}

// applyBacklog applies some of groups if they have enough committed entries. The caller applies the others.
// A worker that starts late finds no job, so the loop never waits for more than a job that is running.
func (a *parallelApplier) applyBacklog(groups []*Group, config *Config) {
	if config.ApplyWorkers == nil || countUnappliedBytes(groups...) < config.ParallelApplyBytes {
		return
	}
	for _, group := range groups {
		a.addGroup(group)
	}
	a.publishJobs()
	if len(a.jobs) > 0 {
		config.ApplyWorkers.Post(a.runTask)
	}
	applyGroups(a.loopGroups)
	a.runJobs()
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

// addGroup adds group to jobs or to loopGroups, unless one of its entries has ScopeAllGroups.
func (a *parallelApplier) addGroup(group *Group) {
	machine, isParallel := group.machine.(ParallelMachine)
	entries := group.listUnappliedEntries()
	if !isParallel || !group.canApply() {
		return
	}
	scope := ScopeMachine
	for _, entry := range entries {
		if entry.Type != raftpb.EntryNormal || len(entry.Data) == 0 {
			return
		}
		scope = max(scope, machine.GetApplyScope(entry.Data))
	}
	switch scope {
	case ScopeMachine:
		job := applyJob{group: group, machine: machine, entries: entries, byteCount: countUnappliedBytes(group)}
		job.pausable = group.getPausableMachine()
		a.jobs = append(a.jobs, job)
	case ScopeLoop:
		a.loopGroups = append(a.loopGroups, group)
	}
}

// publishJobs orders the jobs by descending size, so that the one for which the loop may have to wait is short.
func (a *parallelApplier) publishJobs() {
	slices.SortFunc(a.jobs, func(first, second applyJob) int { return cmp.Compare(second.byteCount, first.byteCount) })
	a.unfinished.Add(len(a.jobs))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unclaimed = a.jobs
}

// runJobs is safe for concurrent use.
func (a *parallelApplier) runJobs() {
	for job := a.claimJob(); job != nil; job = a.claimJob() {
		job.applyState()
		a.unfinished.Done()
	}
}

// claimJob returns nil if all jobs have been claimed.
func (a *parallelApplier) claimJob() *applyJob {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.unclaimed) == 0 {
		return nil
	}
	job := &a.unclaimed[0]
	a.unclaimed = a.unclaimed[1:]
	return job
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
