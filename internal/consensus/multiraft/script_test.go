package multiraft

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const scriptGroupID = 2

// TestScripts runs the files in testdata, each of which plays the peers of one replica. -rewrite updates them.
// The commands are:
//
//	start [node=1] [restored] [unadmitted] [unverified] [silence-timeout=D] [requires-cluster-time]
//	    Starts a replica of voters 1, 2 and 3 in term 2. Its log ends at entry 2/9, and is committed through 6.
//	elect               Makes the replica the leader of term 3, with entry 3/10 on all voters. It has no output.
//	receive from=NODE   Delivers one message for each input line (script_messages_test.go).
//	sync                Completes the pending writes to the WAL.
//	run for=D           Advances the time, with its ticks. Each output line starts with the time since the command.
//	disconnect node=N   Makes a peer count as lost.
//	upgrade             Enables the newest feature level.
//	close-machine       Leaves committed entries unapplied, as a Machine that is loading does.
//	drain               Makes the node give up its leaderships.
//	propose [count=1] [kib=0 | split]
//	    Only a split affects other keys than its own.
//	exchange index=N    Starts a log exchange, as a read that waits for that index does.
//	read-status         Prints what the replica has published for reads.
//	request-checkpoint
//	compact index=N     Drops the log through that index, as the limit of the retained log does.
//	status
//
// The output of a command is what the replica has sent since the previous one. The argument only=(WORD, ...) keeps
// the lines that contain one of the words.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		running := new(script)
		datadriven.RunTest(t, path, running.runCommand)
	})
}

// script holds a replica whose loop never flushes, so its messages stay in the outboxes and its writes stay pending.
type script struct {
	scheduler *environment.Scheduler
	group     *Group
	output    []string
}

// splitProposal makes a scriptMachine create a child.
const splitProposal = "split"

// scriptMachine has no state. It never finishes a checkpoint, and never derives the Machine of a child.
type scriptMachine struct{ script *script }

func (scriptMachine) Start()                  {}
func (scriptMachine) Prefetch([]byte)         {}
func (scriptMachine) Flush()                  {}
func (scriptMachine) Tick()                   {}
func (scriptMachine) HandleLeadershipChange() {}
func (scriptMachine) NeedsCheckpoint() bool   { return false }
func (scriptMachine) Close()                  {}

func (m scriptMachine) Apply(data []byte) error {
	if string(data) == splitProposal {
		// CreateChild would pass the pending messages to the network.
		m.script.emptyOutboxes("")
		g := m.script.group
		split := directory.Split{Parent: g.id, Child: directory.FirstChildID, Membership: g.GetMembership()}
		child := g.CreateChild(split)
		m.script.output = append(m.script.output, fmt.Sprintf("split: isFirstLeader=%t", child.isFirstLeader))
	}
	return nil
}

func (m scriptMachine) Checkpoint(metadata checkpoint.Metadata, _ func(error)) {
	m.script.output = append(m.script.output, fmt.Sprintf("checkpoint: index=%d", metadata.Index))
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) string {
	command := arguments{t: t, data: data}
	s.output = nil
	switch data.Cmd {
	case "start":
		s.startReplica(command)
	case "elect":
		s.electReplica()
	case "receive":
		s.receiveMessages(command)
	case "sync":
		syncWrites(s.group)
	case "run":
		s.runTicks(command.getDuration("for"))
	case "disconnect":
		s.group.host.config.Endpoint.HandleDisconnect(directory.NodeID(command.getNumber("node", 0)))
		s.scheduler.RunFor(time.Millisecond)
	case "upgrade":
		upgraded := newTestDirectory()
		upgraded.Version, upgraded.FeatureLevel = 1, directory.SupportedFeatureLevel
		s.group.host.config.Endpoint.SetDirectory(upgraded)
	case "exchange":
		s.group.startLogExchange(command.getNumber("index", 0))
	case "read-status":
		status := s.group.readStatus.Load()
		s.output = append(s.output, fmt.Sprintf("read-index=%d sample=%d commit=%d",
			status.readIndex.Load(), status.sample.Load(), status.commitIndex.Load()))
	case "close-machine":
		s.group.recovery.closeMachine()
	case "drain":
		s.group.host.Drain()
	case "propose":
		s.proposeEntries(command)
	case "request-checkpoint":
		s.group.truncation.requestCheckpoint()
	case "compact":
		s.group.truncation.compactLog(command.getNumber("index", 0))
	case "status":
		s.output = append(s.output, s.formatStatus())
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
	s.collectMessages("")
	return strings.Join(command.filterLines(s.output), "\n")
}

func (s *script) startReplica(command arguments) {
	self := newScriptReplicaID(command.getNumber("node", 1))
	s.scheduler = environment.NewScheduler(1)
	process := environment.NewNetwork(s.scheduler).AddMachine("node").StartProcess()
	log, err := wal.Create(wal.Config{
		FS: process.GetFileSystem(), Directory: "/wal", Executor: process.NewExecutor("wal", 1), Clock: process,
		Logger: slog.New(slog.DiscardHandler), SegmentBytes: 1 << 20, TargetBytes: 1 << 30,
	})
	if err != nil {
		command.t.Fatal(err)
	}
	var earlierStarts []peer.Stamp
	if command.data.HasArg("unverified") {
		earlierStarts = []peer.Stamp{{}}
	}
	owner := newTestLoop(process, self.GetNode(), Config{
		FS:             process.GetFileSystem(),
		IsRestored:     command.data.HasArg("restored"),
		Log:            log,
		LogTargetBytes: 1 << 30,
		IsStalled:      func() bool { return false },
		IsEligible:     func(directory.NodeID) bool { return true },
		PlanChange:     func(directory.GroupID, directory.Membership) (_, _ []directory.NodeID) { return nil, nil },
		OnRollback:     func(err error) { s.output = append(s.output, "rollback: "+err.Error()) },
		GetOptions: func(directory.GroupID) GroupOptions {
			return GroupOptions{
				SilenceTimeout:      command.getDuration("silence-timeout"),
				RequiresClusterTime: command.data.HasArg("requires-cluster-time"),
				ListChangedKeys: func(proposal []byte, keys [][]byte) ([][]byte, bool) {
					return append(keys, proposal), string(proposal) != splitProposal
				},
			}
		},
	}, earlierStarts...)
	if !command.data.HasArg("requires-cluster-time") && !command.data.HasArg("invalid-clock") {
		validClock := clock.NewCluster(process, 0)
		validClock.Adjust(process.GetElapsed(), []clock.Reading{{Trust: clock.TrustValid, ClusterTime: process.GetWallTime()}}, nil)
		owner.host.config.Clock = validClock
	}
	owner.appender = log.NewAppender(owner.executor)
	owner.finishTask = owner.finishOldestBatch
	image := &replicaImage{id: self, storeNumber: 1, hardState: raftpb.HardState{Term: 2, Commit: 6}}
	image.base = checkpoint.Metadata{Index: 5, Term: 2, Membership: command.getMembership()}
	for index := uint64(6); index <= 9; index++ {
		image.entries = append(image.entries, raftpb.Entry{Term: 2, Index: index})
	}
	s.group = owner.addGroup(scriptGroupID, image)
	store, err := checkpoint.Create(owner.host.config.FS, "/store", checkpoint.Manifest{Metadata: image.base})
	if err != nil {
		command.t.Fatal(err)
	}
	s.group.recovery.installMachine(loadedMachine{
		machine: scriptMachine{script: s}, store: store, storeNumber: image.storeNumber, metadata: image.base,
	})
	if !command.data.HasArg("restored") && !command.data.HasArg("unadmitted") {
		s.group.admission.admitReplica(0)
	}
}

// newTestLoop returns the only loop of a host on node self, in a region of nodes 1 to 5. It never flushes.
// With earlierStarts, its disk stays unverified.
func newTestLoop(process *environment.Process, self directory.NodeID, config Config, earlierStarts ...peer.Stamp) *loop {
	nodeClock := clock.NewCluster(process, 0)
	config.Clock = nodeClock
	config.Memory = new(arena.Arena)
	config.Logger = slog.New(slog.DiscardHandler)
	config.Workers = process.NewExecutor("workers", 1)
	config.Endpoint = peer.NewEndpoint(peer.Config{
		Self: self, Network: process.GetNetwork(), Clock: nodeClock, Loop: process.NewLoop("peer"),
		Logger: config.Logger, Starts: append(earlierStarts, peer.Stamp{StartID: 1}),
		GetSyncedSequence: func() uint64 { return 0 },
	}, newTestDirectory())
	host := &Host{config: config, tombstones: make(map[directory.GroupID]directory.Membership)}
	host.groups.Store(&map[directory.GroupID]*Group{})
	host.sortedGroups.Store(new([]*Group))
	created := &loop{
		host:             host,
		executor:         process.NewLoop("loop"),
		random:           rand.New(rand.NewPCG(1, 1)),
		groupsByID:       make(map[directory.GroupID]*Group),
		batch:            new(logBatch),
		confirmer:        new(Confirmer),
		isFlushScheduled: true,
	}
	created.bindTicks()
	host.loops = []*loop{created}
	config.Endpoint.SubscribeLoss(created.handlePeerLoss)
	return created
}

func newTestDirectory() *directory.Directory {
	cluster := new(directory.Directory)
	for id := range directory.NodeID(5) {
		cluster.Nodes = append(cluster.Nodes, directory.Node{ID: id + 1})
	}
	return cluster
}

func (s *script) electReplica() {
	g := s.group
	mustSucceed(g.node.Campaign())
	for _, response := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp} {
		g.drainRaft()
		syncWrites(g)
		for _, voter := range g.GetMembership().Voters {
			if voter != g.replicaID {
				receiveMessage(g, kindRaft, raftpb.Message{Type: response, From: uint64(voter), Term: 3, Index: 10})
			}
		}
	}
	s.collectMessages("")
	s.output = nil
}

func (s *script) receiveMessages(command arguments) {
	g := s.group
	sender := newScriptReplicaID(command.getNumber("from", 0))
	for line := range strings.Lines(command.data.Input) {
		payload := encodeScriptMessage(command.t, line, address{group: g.id, sender: sender, recipient: g.replicaID})
		if err := decodeMessages(payload, func(*message) {}); err != nil {
			command.data.Fatalf(command.t, "message %q: %v", line, err)
		}
		g.loop.handleOwnMessages(sender.GetNode(), payload)
		s.collectMessages("")
	}
}

func (s *script) proposeEntries(command arguments) {
	proposal := make([]byte, 1+command.getNumber("kib", 0)<<10)
	if command.data.HasArg("split") {
		proposal = []byte(splitProposal)
	}
	for range command.getNumber("count", 1) {
		if err := s.group.Propose(proposal); err != nil {
			s.output = append(s.output, "error: "+err.Error())
		}
		s.collectMessages("")
	}
}

func (s *script) runTicks(duration time.Duration) {
	for elapsed := time.Millisecond; elapsed <= duration; elapsed += time.Millisecond {
		s.scheduler.RunFor(time.Millisecond)
		if s.scheduler.GetTime()%tickInterval == 0 {
			s.group.loop.handleTick()
		}
		s.collectMessages(fmt.Sprintf("%v: ", elapsed))
	}
}

// collectMessages runs the replicas until they have no output, and then calls emptyOutboxes.
func (s *script) collectMessages(prefix string) {
	for _, group := range s.group.loop.groups {
		group.drainRaft()
	}
	s.emptyOutboxes(prefix)
}

// emptyOutboxes moves the messages in the outboxes to the output, each after prefix.
func (s *script) emptyOutboxes(prefix string) {
	for _, pending := range s.group.loop.outboxes {
		mustSucceed(decodeMessages(pending.buffer, func(m *message) {
			s.output = append(s.output, fmt.Sprintf("%sto %d: %s", prefix, pending.node, formatScriptMessage(m)))
		}))
		pending.buffer = nil
	}
}

func (s *script) formatStatus() string {
	g := s.group.host.GetGroup(scriptGroupID)
	if g == nil {
		return fmt.Sprintf("tombstone of generation %d", s.group.host.GetTombstone(scriptGroupID).Generation)
	}
	return fmt.Sprintf("replica=%v admitted=%t recovered=%t term=%d leader=%d log=(%d,%d] applied=%d voters=%v",
		g.replicaID, g.IsAdmitted(), g.IsRecovered(), g.hardState.Term, g.GetLeader(),
		g.getCompactedEntry().index, g.getLastEntry().index, g.applied.index, g.GetMembership().Voters)
}
