package raftnode

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/storage/arena"
)

const replicaCount = 5

// raftAPI is what a Node has in common with the library.
type raftAPI interface {
	Tick()
	Campaign() error
	ForgetLeader() error
	TransferLeader(id uint64)
	ReportUnreachable(id uint64)
	Propose(data []byte) error
	ProposeConfChange(change raftpb.ConfChangeI) error
	ApplyConfChange(change raftpb.ConfChangeI) *raftpb.ConfState
	BasicStatus() raft.BasicStatus
	WithProgress(visit func(uint64, raft.ProgressType, tracker.Progress))
}

// replicaPair gives the same inputs to a Node and to the library alone. Only the messages of the Node are sent.
type replicaPair struct {
	cluster   *pairCluster
	node      *Node
	reference *raft.RawNode
	storage   *raft.MemoryStorage
	// written holds the entries of all outputs of node.
	written *raft.MemoryStorage
	// unsynced holds the responses that wait for the disk.
	unsynced []raftpb.Message
}

type pairCluster struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*replicaPair
	// network holds encoded messages, and isolatedID receives none of them.
	network    [][]byte
	isolatedID uint64
	applied    map[uint64][]byte
}

func newTestConfig(id uint64, members raftpb.ConfState) Config {
	return Config{
		ID: id, Applied: EntryID{Term: 1, Index: 1}, Members: members, HardState: raftpb.HardState{Term: 1, Commit: 1},
		CheckQuorumTicks: 4, ReleaseChunk: (*Chunk).Recycle, MaxHeapEntries: 1 << 10, Memory: new(arena.Arena),
	}
}

func newTestStorage(config Config) *raft.MemoryStorage {
	storage := raft.NewMemoryStorage()
	metadata := raftpb.SnapshotMetadata{Index: config.Applied.Index, Term: config.Applied.Term}
	metadata.ConfState = config.Members
	mustSucceed(storage.ApplySnapshot(raftpb.Snapshot{Metadata: metadata}))
	mustSucceed(storage.SetHardState(config.HardState))
	return storage
}

func newPairCluster(t *testing.T, seed uint64, members raftpb.ConfState) *pairCluster {
	c := &pairCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), applied: make(map[uint64][]byte)}
	for id := uint64(1); id <= replicaCount; id++ {
		config := newTestConfig(id, members)
		config.MaxHeapEntries = 1 << (2 * ((seed + id) % replicaCount))
		// An entry that still refers to a released chunk then differs from that of the reference.
		config.ReleaseChunk = func(chunk *Chunk) {
			clear(chunk.data)
			chunk.Recycle()
		}
		pair := &replicaPair{cluster: c, node: New(config)}
		pair.storage = newTestStorage(config)
		pair.written = newTestStorage(config)
		reference, err := raft.NewRawNode(newLibraryConfig(config, pair.storage))
		mustSucceed(err)
		pair.reference = reference
		c.replicas = append(c.replicas, pair)
	}
	return c
}

func (p *replicaPair) requireEqual(name string, actual, expected any) {
	if !reflect.DeepEqual(actual, expected) {
		p.cluster.t.Fatalf("replica %d: %s is %+v, and %+v in the library", p.node.id, name, actual, expected)
	}
}

func (p *replicaPair) callBoth(call func(raftAPI) error) {
	p.requireEqual("the error", call(p.node), call(p.reference))
}

func (p *replicaPair) notifyBoth(notify func(raftAPI)) {
	notify(p.node)
	notify(p.reference)
}

func (p *replicaPair) proposeData(data []byte) {
	borrowed := bytes.Clone(data)
	p.requireEqual("the error", p.node.Propose(borrowed), p.reference.Propose(data))
	clear(borrowed)
}

func (p *replicaPair) stepMessage(encoded []byte) {
	borrowed := decodeMessage(encoded)
	p.requireEqual("the error", p.node.Step(&borrowed), p.reference.Step(decodeMessage(encoded)))
	for _, entry := range borrowed.Entries {
		clear(entry.Data)
	}
	clear(borrowed.Entries)
}

func encodeMessage(m raftpb.Message) []byte {
	encoded, err := m.Marshal()
	mustSucceed(err)
	return encoded
}

func decodeMessage(encoded []byte) (m raftpb.Message) {
	mustSucceed(m.Unmarshal(encoded))
	return m
}

// drainLibrary stores the entries of library, and returns its output. It leaves the entries unapplied.
func drainLibrary(library *raft.RawNode, storage *raft.MemoryStorage) (messages, responses []raftpb.Message) {
	for library.HasReady() {
		for _, m := range library.Ready().Messages {
			if m.Type == raftpb.MsgVote {
				responses = append(responses, m)
			} else if !raft.IsLocalMsgTarget(m.To) {
				messages = append(messages, m)
			}
			if m.Type != raftpb.MsgStorageAppend {
				continue
			}
			mustSucceed(storage.Append(m.Entries))
			for _, response := range m.Responses {
				if response.Type == raftpb.MsgStorageAppendResp {
					mustSucceed(library.Step(response))
				} else {
					responses = append(responses, response)
				}
			}
		}
	}
	return messages, responses
}

// compareOutput handles the output of both sides. The Node may merge appends and omit acknowledgements.
// Everything else must be equal.
func (p *replicaPair) compareOutput() {
	expectedMessages, expectedResponses := drainLibrary(p.reference, p.storage)
	expectedStatus := p.reference.BasicStatus()
	expectedMessages = slices.DeleteFunc(expectedMessages, func(m raftpb.Message) bool {
		return m.Type == raftpb.MsgApp
	})
	earlierResponseCount := len(p.unsynced)
	var output Output
	for p.node.CollectOutput(&output) {
		if output.MustSync {
			mustSucceed(p.written.Append(decodeMessage(encodeMessage(raftpb.Message{Entries: output.Entries})).Entries))
		}
		for _, m := range output.Messages {
			switch {
			case m.Type == raftpb.MsgSnap:
				// The reference keeps its whole log.
				p.node.ReportSnapshot(m.To, raft.SnapshotFinish)
				continue
			case m.Type != raftpb.MsgApp:
				p.requireEqual("a message", m, expectedMessages[0])
				expectedMessages = expectedMessages[1:]
			case m.Term == expectedStatus.Term:
				p.checkAppend(m, expectedStatus.Commit)
			}
			p.cluster.network = append(p.cluster.network, encodeMessage(m))
		}
		for _, response := range output.Responses {
			isExpected := slices.ContainsFunc(expectedResponses, func(m raftpb.Message) bool {
				return reflect.DeepEqual(m, response)
			})
			p.requireEqual(fmt.Sprintf("the presence of %v at %d", response.Type, response.Index), true, isExpected)
		}
		p.unsynced = append(p.unsynced, output.Responses...)
	}
	p.requireEqual("the number of further messages", 0, len(expectedMessages))
	p.requireEqual("the list of vote requests",
		listVoteRequests(p.unsynced[earlierResponseCount:]), listVoteRequests(expectedResponses))
	p.requireEqual("the hard state of the output", p.node.hardState, expectedStatus.HardState)
	p.requireEqual("the leader of the output", p.node.leader, expectedStatus.Lead)
	keptEntries := p.node.log.listEntries(p.node.log.previous.Index+1, p.node.log.last.Index+1)
	p.requireEqual("the size of the log", p.node.GetLogBytes(), int64(sumDataBytes(keptEntries)))
	p.compareState()
}

func listVoteRequests(messages []raftpb.Message) (requests []raftpb.Message) {
	for _, m := range messages {
		if m.Type == raftpb.MsgVote {
			requests = append(requests, m)
		}
	}
	return requests
}

func (p *replicaPair) checkAppend(m raftpb.Message, commitIndex uint64) {
	term, err := p.storage.Term(m.Index)
	mustSucceed(err)
	p.requireEqual("the term before an append", m.LogTerm, term)
	p.requireEqual("the commit index of an append", m.Commit, min(m.Commit, commitIndex))
	p.checkEntries(m.Index+1, m.Entries)
}

func (p *replicaPair) checkEntries(firstIndex uint64, entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	expected, err := p.storage.Entries(firstIndex, firstIndex+uint64(len(entries)), math.MaxUint64)
	mustSucceed(err)
	for offset, entry := range entries {
		other := expected[offset]
		if entry.Index != other.Index || entry.Term != other.Term || entry.Type != other.Type ||
			!bytes.Equal(entry.Data, other.Data) {
			p.requireEqual("an entry", entry, other)
		}
	}
}

func listMatchIndexes(source raftAPI) (indexes [replicaCount + 1]uint64) {
	if source.BasicStatus().RaftState == raft.StateLeader {
		source.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			indexes[id] = progress.Match
		})
	}
	return indexes
}

func (p *replicaPair) compareState() {
	p.requireEqual("the status", p.node.BasicStatus(), p.reference.BasicStatus())
	p.requireEqual("the list of match indexes", listMatchIndexes(p.node), listMatchIndexes(p.reference))
	lastIndex, err := p.storage.LastIndex()
	mustSucceed(err)
	p.requireEqual("the last index", p.node.GetLastEntry().Index, lastIndex)
	firstIndex := p.node.GetCompactedEntry().Index + 1
	p.checkEntries(firstIndex, p.node.ListEntries(firstIndex, lastIndex+1))
	if firstIndex <= lastIndex {
		written, err := p.written.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		mustSucceed(err)
		p.checkEntries(firstIndex, written)
	}
}

func (p *replicaPair) syncResponses(count int) {
	for _, response := range p.unsynced[:count] {
		if response.To == p.node.id {
			p.stepMessage(encodeMessage(response))
		} else {
			p.cluster.network = append(p.cluster.network, encodeMessage(response))
		}
	}
	p.unsynced = p.unsynced[count:]
}

func (p *replicaPair) applyEntries() {
	for _, entry := range p.node.ListEntries(p.node.appliedIndex+1, p.node.hardState.Commit+1) {
		content := fmt.Appendf(nil, "%d %s", entry.Term, entry.Data)
		if earlier := p.cluster.applied[entry.Index]; earlier != nil && !bytes.Equal(earlier, content) {
			p.cluster.t.Fatalf("replica %d applied another entry %d than an earlier replica", p.node.id, entry.Index)
		}
		p.cluster.applied[entry.Index] = content
		if entry.Type == raftpb.EntryConfChangeV2 {
			var change raftpb.ConfChangeV2
			mustSucceed(change.Unmarshal(entry.Data))
			p.requireEqual("the configuration", p.node.ApplyConfChange(change), p.reference.ApplyConfChange(change))
		}
		p.node.RecordApplied(entry.Index, len(entry.Data))
		mustSucceed(p.reference.Step(raftpb.Message{
			Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: []raftpb.Entry{entry},
		}))
	}
}

// deliverMessage delivers the message at index of the network, and leaves a duplicate unless isRemoved is set.
func (c *pairCluster) deliverMessage(index int, isRemoved bool) {
	encoded := c.network[index]
	if isRemoved {
		c.network = slices.Delete(c.network, index, index+1)
	}
	if m := decodeMessage(encoded); m.To != c.isolatedID && m.From != c.isolatedID {
		c.replicas[m.To-1].stepMessage(encoded)
	}
}

// runRounds lets all messages and writes complete in order, roundCount times.
func (c *pairCluster) runRounds(roundCount int) {
	for range roundCount {
		for len(c.network) > 0 {
			c.deliverMessage(0, true)
		}
		for _, pair := range c.replicas {
			pair.compareOutput()
			pair.syncResponses(len(pair.unsynced))
			pair.applyEntries()
		}
	}
}

func (c *pairCluster) runRandomStep() {
	pair := c.replicas[c.random.IntN(replicaCount)]
	switch choice := c.random.IntN(200); {
	case choice < 70:
		if len(c.network) > 0 {
			c.deliverMessage(0, true)
		}
	case choice < 120:
		pair.compareOutput()
	case choice < 150:
		pair.syncResponses(c.random.IntN(len(pair.unsynced) + 1))
	case choice < 165:
		pair.applyEntries()
	case choice < 192:
		pair.proposeData(bytes.Repeat([]byte{byte(1 + c.random.IntN(255))}, c.random.IntN(1<<c.random.IntN(14))))
	case choice < 196:
		if pair.node.BasicStatus().RaftState == raft.StateLeader {
			pair.notifyBoth(raftAPI.Tick)
		}
	case choice < 198:
		lowestIndex := uint64(math.MaxUint64)
		for _, other := range c.replicas {
			lowestIndex = min(lowestIndex, other.node.appliedIndex)
		}
		pair.node.CompactLog(lowestIndex)
	default:
		c.injectFault(pair)
	}
}

func (c *pairCluster) injectFault(pair *replicaPair) {
	otherID := 1 + c.random.Uint64N(replicaCount)
	switch c.random.IntN(12) {
	case 0:
		c.startElection(pair)
	case 1:
		pair.notifyBoth(func(target raftAPI) { target.TransferLeader(otherID) })
	case 2:
		pair.notifyBoth(func(target raftAPI) { target.ReportUnreachable(otherID) })
	case 3:
		c.isolatedID = c.random.Uint64N(3 * replicaCount)
	case 4, 5:
		// Replica 1 remains a voter, because a configuration needs one.
		changeTypes := []raftpb.ConfChangeType{raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode}
		change := raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit,
			Changes:    []raftpb.ConfChangeSingle{{Type: changeTypes[c.random.IntN(2)], NodeID: max(2, otherID)}},
		}
		if pair.node.isJoint {
			change = raftpb.ConfChangeV2{}
		}
		pair.callBoth(func(target raftAPI) error { return target.ProposeConfChange(change) })
	case 6, 7:
		c.network = c.network[c.random.IntN(len(c.network)+1):]
	default:
		if len(c.network) > 0 {
			c.deliverMessage(c.random.IntN(len(c.network)), c.random.IntN(2) == 0)
		}
	}
}

func (c *pairCluster) startElection(candidate *replicaPair) {
	for _, pair := range c.replicas {
		pair.callBoth(raftAPI.ForgetLeader)
	}
	candidate.callBoth(raftAPI.Campaign)
}

func TestNodeAgreesWithLibrary(t *testing.T) {
	configurations := []raftpb.ConfState{
		{Voters: []uint64{1, 2, 3}, Learners: []uint64{4, 5}},
		{Voters: []uint64{1, 2, 3, 4, 5}},
		{Voters: []uint64{1, 2, 3, 4}, Learners: []uint64{5}},
		{Voters: []uint64{1}, Learners: []uint64{2, 3, 4, 5}},
	}
	const seedCount, stepCount = 40, 10_000
	var steadyStepCount, entryCount, termCount int
	for seed := range seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c := newPairCluster(t, uint64(seed), configurations[seed%len(configurations)])
			c.startElection(c.replicas[0])
			for range stepCount {
				c.runRandomStep()
				if slices.ContainsFunc(c.replicas, (*replicaPair).isSteadyLeader) {
					steadyStepCount++
				}
			}
			c.runRounds(4)
			entryCount += len(c.applied)
			termCount += int(c.replicas[0].node.hardState.Term) - 1
		})
	}
	t.Logf("%d steps had a steady leader; %d entries were applied in %d terms", steadyStepCount, entryCount, termCount)
	if steadyStepCount < seedCount*stepCount/3 || entryCount < 100*seedCount || termCount < 3*seedCount {
		t.Error("the random steps cover too little of the steady state or of elections")
	}
}

func (p *replicaPair) isSteadyLeader() bool {
	return p.node.steady.isActive && p.node.steady.isLeader()
}
