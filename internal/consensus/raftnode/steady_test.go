package raftnode

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"
)

var threeVoters = raftpb.ConfState{Voters: []uint64{1, 2, 3}, Learners: []uint64{4, 5}}

// newSteadyCluster has replica 1 as the leader of term 2, and entry 2 applied everywhere.
func newSteadyCluster(t *testing.T) *pairCluster {
	c := newPairCluster(t, 0, threeVoters)
	c.startElection(c.replicas[0])
	c.runRounds(12)
	return c
}

func newAcknowledgement(from, term, index uint64) raftpb.Message {
	return raftpb.Message{Type: raftpb.MsgAppResp, From: from, To: 1, Term: term, Index: index}
}

func TestLeaderCommitsOnlyWithAMajorityOfItsTerm(t *testing.T) {
	own := newAcknowledgement(1, 2, 3)
	rejection := newAcknowledgement(2, 2, 3)
	rejection.Reject = true
	for name, testCase := range map[string]struct {
		messages       []raftpb.Message
		expectedCommit uint64
	}{
		"leader and follower": {[]raftpb.Message{own, newAcknowledgement(2, 2, 3)}, 3},
		"both followers":      {[]raftpb.Message{newAcknowledgement(2, 2, 3), newAcknowledgement(3, 2, 3)}, 3},
		"one follower twice":  {[]raftpb.Message{newAcknowledgement(2, 2, 3), newAcknowledgement(2, 2, 3)}, 2},
		"learners":            {[]raftpb.Message{own, newAcknowledgement(4, 2, 3), newAcknowledgement(5, 2, 3)}, 2},
		"earlier term":        {[]raftpb.Message{own, newAcknowledgement(2, 1, 3)}, 2},
		"no member":           {[]raftpb.Message{own, newAcknowledgement(6, 2, 3)}, 2},
		"rejection":           {[]raftpb.Message{own, rejection}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			leader := newSteadyCluster(t).replicas[0]
			leader.proposeData([]byte("entry 3"))
			leader.compareOutput()
			if !leader.isSteadyLeader() {
				t.Fatal("the leader is not in the steady state")
			}
			for _, m := range testCase.messages {
				leader.stepMessage(encodeMessage(m))
			}
			leader.compareOutput()
			if commit := leader.node.hardState.Commit; commit != testCase.expectedCommit {
				t.Errorf("the commit index is %d, expected %d", commit, testCase.expectedCommit)
			}
		})
	}
}

func TestLeaderDoesNotCommitAnEarlierTermByCounting(t *testing.T) {
	c := newSteadyCluster(t)
	leader := c.replicas[0]
	leader.proposeData([]byte("entry 3 of term 2"))
	leader.stepMessage(encodeMessage(newAcknowledgement(2, 3, 0)))
	leader.callBoth(raftAPI.Campaign)
	for _, vote := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		leader.compareOutput()
		leader.syncResponses(len(leader.unsynced))
		leader.stepMessage(encodeMessage(raftpb.Message{Type: vote, From: 2, To: 1, Term: 4}))
	}
	for _, step := range []struct{ index, expectedCommit uint64 }{{2, 2}, {3, 2}, {4, 4}} {
		leader.compareOutput()
		leader.syncResponses(len(leader.unsynced))
		leader.stepMessage(encodeMessage(newAcknowledgement(2, 4, step.index)))
		leader.compareOutput()
		if commit := leader.node.hardState.Commit; commit != step.expectedCommit {
			t.Fatalf("the commit index is %d with a majority at %d, expected %d",
				commit, step.index, step.expectedCommit)
		}
	}
}

func TestFollowerAppendsOnlyWhatContinuesItsLog(t *testing.T) {
	for name, testCase := range map[string]struct {
		term          uint64
		previous      EntryID
		expectedIndex uint64
	}{
		"next entry":             {2, EntryID{Term: 2, Index: 2}, 3},
		"gap":                    {2, EntryID{Term: 2, Index: 3}, 2},
		"another previous entry": {2, EntryID{Term: 1, Index: 2}, 2},
		"earlier term":           {1, EntryID{Term: 2, Index: 2}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			follower := newSteadyCluster(t).replicas[1]
			follower.stepMessage(encodeMessage(raftpb.Message{
				Type: raftpb.MsgApp, From: 1, To: 2, Term: testCase.term, Commit: 9,
				LogTerm: testCase.previous.Term, Index: testCase.previous.Index,
				Entries: []raftpb.Entry{{Term: testCase.term, Index: testCase.previous.Index + 1}},
			}))
			follower.compareOutput()
			lastIndex, commit := follower.node.GetLastEntry().Index, follower.node.hardState.Commit
			if lastIndex != testCase.expectedIndex || commit != testCase.expectedIndex {
				t.Errorf("the last index is %d and the commit index %d, expected %d",
					lastIndex, commit, testCase.expectedIndex)
			}
		})
	}
}

func TestTruncationLeavesAnUnsentAppendUnchanged(t *testing.T) {
	node := newSteadyCluster(t).replicas[0].node
	mustSucceed(node.Propose([]byte("term 2")))
	// The library sends entry 3 again, and learns in the same turn that a later leader replaces it.
	node.ReportUnreachable(3)
	mustSucceed(node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: 3, To: 1, Term: 2}))
	mustSucceed(node.Step(&raftpb.Message{
		Type: raftpb.MsgApp, From: 2, To: 1, Term: 3, LogTerm: 2, Index: 2,
		Entries: []raftpb.Entry{{Term: 3, Index: 3}},
	}))
	var output Output
	var sentTerms []uint64
	for node.CollectOutput(&output) {
		for _, m := range output.Messages {
			if m.To == 3 {
				sentTerms = append(sentTerms, m.Entries[0].Term)
			}
		}
	}
	if expected := []uint64{2, 2}; !slices.Equal(sentTerms, expected) {
		t.Errorf("the leader of term 2 sent entries of terms %v, expected %v", sentTerms, expected)
	}
}

func TestSilentFollowerIsPausedAndLeavesTheLeaderSteady(t *testing.T) {
	c := newSteadyCluster(t)
	c.isolatedID = 3
	leader := c.replicas[0]
	const proposalCount = 900
	sentCount := 0
	for range proposalCount {
		leader.proposeData([]byte("entry"))
		c.runRounds(1)
		for _, encoded := range c.network {
			if m := decodeMessage(encoded); m.To == c.isolatedID {
				sentCount += len(m.Entries)
			}
		}
	}
	if sentCount == proposalCount || leader.node.steady.replayEntryCount == 0 {
		t.Errorf("the silent follower was sent %d of %d entries, and the steady state holds %d",
			sentCount, proposalCount, leader.node.steady.replayEntryCount)
	}
}

func TestReplayAfterUncommittedEntryCopiesNoEntries(t *testing.T) {
	// As in testing.AllocsPerRun, this keeps the runtime from starting threads, which allocates.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const entryCount = 200
	c := newSteadyCluster(t)
	leader, follower := c.replicas[0], c.replicas[1]
	// No disk completes a write, so nothing commits.
	replicateEntries := func(count int) {
		for range count {
			leader.proposeData([]byte("entry"))
		}
		leader.compareOutput()
		for len(c.network) > 0 {
			c.deliverMessage(0, true)
		}
		follower.compareOutput()
	}
	replicateEntries(1)
	for _, pair := range []*replicaPair{leader, follower} {
		pair.node.getLibrary()
		pair.compareOutput()
	}
	replicateEntries(entryCount)
	for _, pair := range []*replicaPair{leader, follower} {
		if count := pair.node.steady.replayEntryCount; count != entryCount {
			t.Fatalf("replica %d has %d entries to replay, expected %d", pair.node.id, count, entryCount)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		pair.node.getLibrary()
		runtime.ReadMemStats(&after)
		copyBytes := entryCount * uint64(unsafe.Sizeof(raftpb.Entry{}))
		if actual := after.TotalAlloc - before.TotalAlloc; actual >= copyBytes {
			t.Errorf("replica %d allocated %d bytes, expected below %d", pair.node.id, actual, copyBytes)
		}
	}
	c.runRounds(4)
	if actual, expected := follower.node.appliedIndex, leader.node.GetLastEntry().Index; actual != expected {
		t.Errorf("the follower has applied index %d, expected %d", actual, expected)
	}
}

// BenchmarkEntry replicates, commits and applies one entry on three replicas. The variant
// "library" ends each steady state before it has an input.
func BenchmarkEntry(b *testing.B) {
	for _, name := range []string{"library", "steady"} {
		b.Run(name, func(b *testing.B) {
			var nodes []*Node
			for _, id := range threeVoters.Voters {
				nodes = append(nodes, New(newTestConfig(id, raftpb.ConfState{Voters: threeVoters.Voters})))
			}
			mustSucceed(nodes[0].Campaign())
			var output Output
			exchangeMessages(nodes, &output, name == "steady")
			data := make([]byte, 300)
			b.ReportAllocs()
			for b.Loop() {
				mustSucceed(nodes[0].Propose(data))
				exchangeMessages(nodes, &output, name == "steady")
			}
		})
	}
}

func exchangeMessages(nodes []*Node, output *Output, canBeSteady bool) {
	for hadOutput := true; hadOutput; {
		hadOutput = false
		for _, node := range nodes {
			for node.CollectOutput(output) {
				hadOutput = true
				for _, messages := range [...][]raftpb.Message{output.Messages, output.Responses} {
					for index := range messages {
						mustSucceed(nodes[messages[index].To-1].Step(&messages[index]))
					}
				}
				node.RecordApplied(output.HardState.Commit, maxUnappliedBytes)
				node.CompactLog(output.HardState.Commit)
			}
			node.steady.isActive = node.steady.isActive && canBeSteady
		}
	}
}
