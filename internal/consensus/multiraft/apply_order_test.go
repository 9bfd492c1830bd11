package multiraft

import (
	"strings"
	"testing"
)

// tracingMachine records the calls of several groups in one trace, with the first byte of each proposal.
type tracingMachine struct {
	*recordingMachine
	trace *[]string
}

func (m *tracingMachine) recordCall(call string) { *m.trace = append(*m.trace, call) }
func (m *tracingMachine) ReleaseEntries()        { m.recordCall("release") }
func (m *tracingMachine) FinishApply(data []byte) {
	m.recordCall("finish:" + string(data[:1]))
}

func (m *tracingMachine) Apply(data []byte) error { return m.ApplyState(data) }

func (m *tracingMachine) ApplyState(data []byte) error {
	m.recordCall("apply:" + string(data[:1]))
	return m.recordingMachine.ApplyState(data)
}

func (m *tracingMachine) AnnounceState(batch StateBatch, data []byte) StateBatch {
	m.recordCall("announce:" + string(data[:1]))
	if batch == nil {
		return m
	}
	return batch
}

func addTracedGroups(owner *loop, proposals ...string) *[]string {
	trace := new([]string)
	for index, proposal := range proposals {
		machine := &tracingMachine{recordingMachine: addBackloggedGroup(owner, proposal), trace: trace}
		owner.groups[index].setStorageState(storageLoaded, machine)
	}
	return trace
}

func requireTrace(t *testing.T, trace []string, expected string) {
	t.Helper()
	if actual := strings.Join(trace, " "); actual != expected {
		t.Fatalf("the calls are %q, expected %q", actual, expected)
	}
}

func TestSmallJobsShareOneBatchThatEndsBeforeTheyFinish(t *testing.T) {
	owner := newApplyLoop(Config{ApplyWorkers: postFunc(func(task func()) { task() }), ParallelApplyBytes: 1})
	trace := addTracedGroups(owner, "a b", strings.Repeat("l", maxClaimedBytes+1), "c")
	applyBacklog(owner, nil, owner.groups)
	requireTrace(t, *trace, "apply:l announce:a announce:b announce:c apply:a apply:b apply:c release "+
		"finish:l finish:a finish:b finish:c")
}

func TestWorkerRunsJobsThatAreTooLargeForHelpers(t *testing.T) {
	owner := newApplyLoop(Config{
		ApplyWorkers: postFunc(func(task func()) { task() }), ParallelApplyBytes: helperBytesDivisor * minWorkerJobBytes,
	})
	trace := addTracedGroups(owner, strings.Repeat("l", minWorkerJobBytes))
	applier := newParallelApplier()
	applier.addHelper(postFunc(func(func()) {}))
	applier.startJobs(owner.groups, &owner.host.config)
	*trace = append(*trace, "loop")
	applier.finishJobs(nil)
	requireTrace(t, *trace, "apply:l loop finish:l")
}

func TestHelperRunsOnlySmallJobsAndOneClaimInEachTurn(t *testing.T) {
	owner := newApplyLoop(Config{
		ApplyWorkers:       postFunc(func(func()) { t.Error("the worker started below ParallelApplyBytes") }),
		ParallelApplyBytes: helperBytesDivisor * maxClaimedBytes,
	})
	trace := addTracedGroups(owner, "a", strings.Repeat("l", maxClaimedBytes+1), strings.Repeat("m", maxClaimedBytes))
	var turns []func()
	applier := newParallelApplier()
	applier.addHelper(postFunc(func(task func()) { turns = append(turns, task) }))
	applier.startJobs(owner.groups, &owner.host.config)
	for index := 0; index < len(turns); index++ {
		*trace = append(*trace, "turn")
		turns[index]()
	}
	*trace = append(*trace, "loop")
	applier.finishJobs(nil)
	requireTrace(t, *trace, "turn announce:a apply:a release turn announce:m apply:m release turn "+
		"loop apply:l finish:l finish:m finish:a")
}
