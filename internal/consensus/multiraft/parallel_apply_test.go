package multiraft

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// recordingMachine records its calls. The proposals "loop" and "all" have the wider scopes, and "invalid" fails.
type recordingMachine struct {
	scriptMachine
	calls []string
	// applyDuration is the time that each Apply and ApplyState takes.
	applyDuration time.Duration
}

func (m *recordingMachine) GetApplyScope(data []byte) ApplyScope {
	return map[string]ApplyScope{"loop": ScopeLoop, "all": ScopeAllGroups}[string(data)]
}

func (m *recordingMachine) Apply(data []byte) error      { return m.recordApply("apply:", data) }
func (m *recordingMachine) ApplyState(data []byte) error { return m.recordApply("state:", data) }
func (m *recordingMachine) FinishApply(data []byte) {
	m.calls = append(m.calls, "finish:"+string(data))
}

func (m *recordingMachine) recordApply(prefix string, data []byte) error {
	time.Sleep(m.applyDuration)
	if string(data) == "invalid" {
		return errors.New("the entry is invalid")
	}
	m.calls = append(m.calls, prefix+string(data))
	return nil
}

// postFunc is an Executor without timers.
type postFunc func(task func())

func (post postFunc) Post(task func())           { post(task) }
func (postFunc) PostAfter(time.Duration, func()) { panic("unexpected timer") }

func newApplyLoop(config Config) *loop {
	process := environment.NewNetwork(environment.NewScheduler(1)).AddMachine("node").StartProcess()
	config.FS = process.GetFileSystem()
	return newTestLoop(process, 1, config)
}

// addBackloggedGroup adds a follower whose committed entries from index 6 on hold the words of proposals.
func addBackloggedGroup(owner *loop, proposals string) *recordingMachine {
	image := newTestImage()
	image.entries = nil
	for offset, proposal := range strings.Fields(proposals) {
		entry := raftpb.Entry{Term: 2, Index: image.base.Index + 1 + uint64(offset), Data: []byte(proposal)}
		image.entries = append(image.entries, entry)
		image.hardState.Commit = entry.Index
	}
	id := directory.FirstCellID + directory.GroupID(len(owner.groups))
	manifest := checkpoint.Manifest{Metadata: image.base}
	store, err := checkpoint.Create(owner.host.config.FS, "/"+getStoreName(id, 1), manifest)
	mustSucceed(err)
	machine := new(recordingMachine)
	loaded := loadedMachine{machine: machine, store: store, storeNumber: image.storeNumber, metadata: image.base}
	owner.addGroup(id, image).recovery.installMachine(loaded)
	return machine
}

func applyBacklog(owner *loop, leaders, followers []*Group) {
	applier := newParallelApplier()
	applier.startJobs(followers, &owner.host.config)
	applier.finishJobs(leaders)
}

func TestParallelApplyRespectsScopes(t *testing.T) {
	for _, test := range []struct {
		name, proposals, expectedCalls          string
		expectedIndex                           uint64
		expectedTaskCount, expectedFailureCount int
	}{
		{name: "below the threshold", proposals: "a", expectedIndex: 5},
		{
			name: "machine", proposals: "a b", expectedCalls: "state:a state:b finish:a finish:b",
			expectedIndex: 7, expectedTaskCount: 1,
		},
		{name: "loop", proposals: "a loop b", expectedIndex: 5},
		{name: "all groups", proposals: "a all loop", expectedIndex: 5},
		{
			name: "error", proposals: "a invalid b", expectedCalls: "state:a finish:a",
			expectedIndex: 6, expectedTaskCount: 1, expectedFailureCount: 1,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			var lateTasks []func()
			failureCount := 0
			owner := newApplyLoop(Config{
				ApplyWorkers:       postFunc(func(task func()) { lateTasks = append(lateTasks, task) }),
				ParallelApplyBytes: 2,
				OnFailure:          func(error) { failureCount++ },
			})
			machine := addBackloggedGroup(owner, test.proposals)
			applyBacklog(owner, nil, owner.groups)
			for _, task := range lateTasks {
				task()
			}
			if calls := strings.Join(machine.calls, " "); calls != test.expectedCalls {
				t.Errorf("the calls are %q, expected %q", calls, test.expectedCalls)
			}
			if index := owner.groups[0].applied.index; index != test.expectedIndex {
				t.Errorf("the applied index is %d, expected %d", index, test.expectedIndex)
			}
			if len(lateTasks) != test.expectedTaskCount || failureCount != test.expectedFailureCount {
				t.Errorf("%d tasks and %d failures, expected %d and %d",
					len(lateTasks), failureCount, test.expectedTaskCount, test.expectedFailureCount)
			}
		})
	}
}

func TestLeaderAppliesBesideTheWorkerOnlyWithinScopeLoop(t *testing.T) {
	owner := newApplyLoop(Config{ApplyWorkers: postFunc(func(func()) {}), ParallelApplyBytes: 1})
	trace := addTracedGroups(owner, "b loop c", "d all", "f")
	applyBacklog(owner, owner.groups[:2], owner.groups[2:])
	requireTrace(t, *trace, "apply:b apply:l apply:c return announce:f apply:f release finish:f")
}

// The worker needs 3 s of virtual time for the largest job. The loop finishes all other work in 2 s, and must wait.
func TestParallelApplyOverlapsAndWaitsForTheWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers sync.WaitGroup
		defer workers.Wait()
		owner := newApplyLoop(Config{ApplyWorkers: postFunc(workers.Go), ParallelApplyBytes: 1})
		for _, proposals := range []string{"loop", "a", "a b c"} {
			addBackloggedGroup(owner, proposals).applyDuration = time.Second
		}
		startTime := time.Now()
		applyBacklog(owner, owner.groups[:1], owner.groups[1:])
		if elapsed := time.Since(startTime); elapsed != 3*time.Second {
			t.Errorf("the apply took %v, expected 3s", elapsed)
		}
		var indexes []uint64
		for _, group := range owner.groups {
			indexes = append(indexes, group.applied.index)
		}
		if expected := []uint64{6, 6, 8}; !slices.Equal(indexes, expected) {
			t.Errorf("the applied indexes are %v, expected %v", indexes, expected)
		}
	})
}
