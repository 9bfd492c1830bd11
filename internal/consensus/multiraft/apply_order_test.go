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
func (m *tracingMachine) ReturnResults()         { m.recordCall("return") }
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

func TestLeaderReturnsResultsBeforeFollowersApply(t *testing.T) {
	owner := newApplyLoop(Config{})
	trace := addTracedGroups(owner, "f", strings.Repeat("l", maxAnnouncedBytes))
	owner.groups[1].leader = owner.groups[1].replicaID
	moveLeadersFirst(owner.groups)
	applyGroups(owner.groups)
	requireTrace(t, *trace, "apply:l return apply:f return")
}

func TestSmallJobsShareOneBatchThatEndsBeforeTheyFinish(t *testing.T) {
	owner := newApplyLoop(Config{ApplyWorkers: postFunc(func(task func()) { task() }), ParallelApplyBytes: 1})
	trace := addTracedGroups(owner, "a b", strings.Repeat("l", maxClaimedBytes+1), "c")
	applyBacklog(owner, nil, owner.groups)
	requireTrace(t, *trace, "apply:l announce:a announce:b announce:c apply:a apply:b apply:c release "+
		"finish:l finish:a finish:b finish:c")
}
