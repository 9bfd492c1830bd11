// Package peer is a node's view of the other nodes. On top of a lossy network it
// provides typed messages, calls, failure detection per node pair, clock samples
// and the witness protocol that detects a rolled-back disk.
//
// A message reaches a subscriber only if the sender's disk holds everything that
// this node has seen the sender make durable.
package peer

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/latency"
)

const (
	tickInterval = 50 * time.Millisecond
	// headerBytes covers the kind and the Stamp of the sender.
	headerBytes = 17
)

// Config holds the dependencies of an Endpoint.
type Config struct {
	Self    directory.NodeID
	Network transport.Network
	Clock   *clock.Cluster
	Loop    executor.Executor
	// Loops each get a Port.
	Loops  executor.LoopSet
	Logger *slog.Logger
	// Starts lists the starts of this disk, oldest first, each with its final
	// sequence. The last one is the current start, and must be durable.
	Starts []Stamp
	// Witnessed holds the last durable result of ListWitnessed.
	Witnessed []Witnessed
	// GetSyncedSequence returns the sequence of the last fsynced WAL batch.
	GetSyncedSequence func() uint64
	// DefersStamps makes messages carry sequence 0, which peers do not keep, until StartParticipation.
	DefersStamps bool
	// IsStalled reports whether the disk is stalled. Peers then see the node as down.
	IsStalled func() bool
	// Background, if set, receives regional round trips, and overflows of the bulk lane.
	Background *flow.Scheduler
	// SyncLatency, if set, is the live histogram of the WAL, by which a slow disk is detected.
	SyncLatency *latency.Histogram
	// OnRollback reports that a peer has seen more than this disk holds.
	OnRollback func(error)
	// OnDirectory receives a directory that a peer has pushed, or one with only the RootRecoveryIDs of a peer. It must not block.
	OnDirectory func(*directory.Directory)
}

// Endpoint is safe for concurrent use, except that Subscribe, SubscribeLoss and
// Serve must precede Start.
type Endpoint struct {
	config        Config
	subscribers   [kindCount]func(directory.NodeID, []byte)
	ports         [roleCount][]*Port
	lossListeners []func(directory.NodeID)
	handlePause   func()
	directory     atomic.Pointer[directory.Directory]
	// peers is replaced, never modified, under peersMutex.
	peers      atomic.Pointer[map[directory.NodeID]*peerState]
	peersMutex sync.Mutex
	calls      callTable
	linkLoad   flow.LinkLoad
	// isStalled is the result of Config.IsStalled at the last tick.
	isStalled   atomic.Bool
	shortage    atomic.Uint64
	hasFullPeer atomic.Bool
	// isParticipating is set by StartParticipation.
	isParticipating atomic.Bool
	verification    verificationState
	recoveries      recoveryKnowledge

	speed ownSpeed

	// The remaining fields belong to Config.Loop.
	lastTickAt time.Duration
	tickCount  uint64
	// regionNodes are those of this node's region in tickDirectory.
	regionNodes   []directory.NodeID
	clockPeers    []directory.NodeID
	remoteRegions remoteRegions
	tickDirectory *directory.Directory
	// nextOptionalIndex rotates the optional pings over the peers.
	nextOptionalIndex int
}

type peerState struct {
	id directory.NodeID
	witnessState
	// hasReplied is set by a response to a request, and cleared on each tick.
	hasReplied atomic.Bool
	silenceState
	// Each message writes the fields above, and each request reads those below.
	_ cpu.CacheLinePad
	livenessState
	channelState
	directoryState
	recoveryQueryState
	recoveryIDState
	speed    peerSpeed
	shortage atomic.Uint64
}

// NewEndpoint returns an Endpoint that is not yet started.
func NewEndpoint(config Config, initial *directory.Directory) *Endpoint {
	e := &Endpoint{config: config}
	e.peers.Store(&map[directory.NodeID]*peerState{})
	for _, witnessed := range config.Witnessed {
		known := e.getPeer(witnessed.Node)
		known.stamp = witnessed.Stamp
		known.acceptedStartID = witnessed.StartID
	}
	// No witness has seen a disk before its first start.
	e.verification.isVerified.Store(len(config.Starts) == 1)
	e.calls.pending = make(map[uint64]*pendingCall)
	e.Subscribe(kindPing, e.handlePing)
	e.Subscribe(kindPong, e.handlePong)
	e.Subscribe(kindChannelFailure, e.handleChannelFailureReport)
	e.Subscribe(kindRequest, e.handleRequest)
	e.Subscribe(kindResponse, e.handleResponse)
	e.Subscribe(kindRelayed, e.handleRelayedMessage)
	e.Serve(MethodRelay, e.serveRelay)
	e.addPorts(RoleConsensus, config.Loops.Consensus)
	e.addPorts(RoleClient, config.Loops.Client)
	e.SetDirectory(initial)
	e.recoveries.rootReplica.Store(uint64(e.findRootReplica(initial)))
	return e
}

// Start begins to exchange messages.
func (e *Endpoint) Start() {
	e.lastTickAt = e.config.Clock.GetElapsed()
	e.startVerification(e.lastTickAt)
	local := transport.Local{ClusterID: e.directory.Load().ClusterID, ID: e.config.Self, Loops: e.config.Loops}
	local.GetFeatureLevel = e.GetFeatureLevel
	local.GetRecoveryIDs = func() []directory.RecoveryID { return e.directory.Load().RootRecoveryIDs }
	local.ObserveRecoveryIDs = func(ids []directory.RecoveryID) { e.config.OnDirectory(&directory.Directory{RootRecoveryIDs: ids}) }
	e.config.Network.Start(local, e)
	e.config.Loop.Post(e.handleTick)
	executor.RepeatAligned(e.config.Loop, e.config.Clock, tickInterval, 0, e.handleTick)
}

// SetDirectory replaces the known nodes.
func (e *Endpoint) SetDirectory(current *directory.Directory) {
	e.directory.Store(current)
	e.config.Network.SetNodes(current.Nodes)
}

// GetNodeID returns the ID of this node.
func (e *Endpoint) GetNodeID() directory.NodeID { return e.config.Self }

// GetStartID returns a number that differs between the starts of this node.
func (e *Endpoint) GetStartID() uint64 { return e.config.Starts[len(e.config.Starts)-1].StartID }

// Subscribe sets the handler of kind. The handler runs on any goroutine, must not
// block, and owns the payload.
func (e *Endpoint) Subscribe(kind Kind, handler func(from directory.NodeID, payload []byte)) {
	e.subscribers[kind] = handler
}

// SubscribeLoss adds a listener that runs on Config.Loop when a peer goes down or
// is found to have restarted. What was in flight to that peer may be lost.
func (e *Endpoint) SubscribeLoss(listener func(directory.NodeID)) {
	e.lossListeners = append(e.lossListeners, listener)
}

// SubscribePause sets the function that runs on Config.Loop after that loop has not run for minPauseDuration. The peers
// have then seen this node as down. It must precede Start.
func (e *Endpoint) SubscribePause(listener func()) { e.handlePause = listener }

// Send sends payload, which it does not retain, on a best-effort basis. A false
// result guarantees that it will not be delivered.
func (e *Endpoint) Send(to directory.NodeID, kind Kind, payload []byte) bool {
	return e.sendOnLane(to, kind.getLane(), kind, payload)
}

func (e *Endpoint) sendOnLane(to directory.NodeID, lane transport.Lane, kind Kind, payload []byte) bool {
	if to == e.config.Self {
		copied := slices.Clone(payload)
		e.config.Loop.Post(func() { e.deliverMessage(to, kind, copied) })
		return true
	}
	header := e.appendHeader(make([]byte, 0, headerBytes+recoveryIDBytes), to, byte(kind))
	return e.config.Network.Send(to, transport.Route{Lane: lane}, header, payload)
}

// appendHeader appends to the empty buffer the kind of a message to node to, with its flags, the current Stamp, and any
// directory.RecoveryID.
func (e *Endpoint) appendHeader(buffer []byte, to directory.NodeID, kindAndFlags byte) []byte {
	if e.isStalled.Load() || e.getPeer(to).isDown.Load() {
		kindAndFlags |= impairedFlag
	}
	return e.appendRecoveryID(e.getStamp().appendTo(append(buffer, kindAndFlags)))
}

// GetKind returns the kind in the header of a message, without the flags that share its byte.
func GetKind(header []byte) Kind {
	return Kind(header[0] &^ (impairedFlag | portFlag | recoveryIDFlag))
}

// GetFeatureLevel returns the level that the cluster has enabled. It is safe for concurrent use.
func (e *Endpoint) GetFeatureLevel() directory.FeatureLevel { return e.directory.Load().FeatureLevel }

// HandleMessage implements transport.Handler.
func (e *Endpoint) HandleMessage(from directory.NodeID, message []byte, caller executor.Loop) {
	e.receiveMessage(from, 0, message, caller)
}

// receiveMessage handles a message that has come through relay, or directly if that is 0.
func (e *Endpoint) receiveMessage(from, relay directory.NodeID, message []byte, caller executor.Loop) {
	if len(message) < headerBytes || GetKind(message) >= kindCount {
		return
	}
	kind, stamp, payload := GetKind(message), readStamp(codec.NewReader(message[1:])), message[headerBytes:]
	sender, isAccepted := e.getPeer(from), true
	if message[0]&recoveryIDFlag != 0 {
		payload, isAccepted = e.checkRecoveryID(sender, kind, payload)
	} else if kind != kindDirectory {
		isAccepted = e.acceptEarlierSender(sender, e.directory.Load())
	}
	switch {
	case !isAccepted:
	case kind == kindChallenge:
		e.handleChallenge(sender, relay, payload)
	case kind == kindProof:
		e.handleProof(sender, stamp, payload)
	case kind == kindStampQuery:
		e.handleStampQuery(sender, stamp, payload)
	case kind == kindStampReply:
		e.handleStampReply(sender, payload)
	case kind == kindDirectory:
		// This node may need it to challenge the sender. A rolled-back sender's is only older.
		e.handleDirectory(slices.Clone(payload))
	case !e.witnessStamp(sender, relay, stamp):
	case relay != 0:
		e.deliverMessage(from, kind, payload)
	default:
		if (kind == kindResponse || kind == KindForwardReply) && !sender.hasReplied.Load() {
			sender.hasReplied.Store(true)
		}
		sender.recordMessage(message[0]&impairedFlag != 0)
		if message[0]&portFlag != 0 {
			e.deliverToPort(from, kind, payload, caller)
		} else {
			e.deliverMessage(from, kind, slices.Clone(payload))
		}
	}
}

func (e *Endpoint) deliverMessage(from directory.NodeID, kind Kind, payload []byte) {
	if handler := e.subscribers[kind]; handler != nil {
		handler(from, payload)
	}
}

func (e *Endpoint) getPeer(id directory.NodeID) *peerState {
	if found := (*e.peers.Load())[id]; found != nil {
		return found
	}
	e.peersMutex.Lock()
	defer e.peersMutex.Unlock()
	peers := maps.Clone(*e.peers.Load())
	if peers[id] == nil {
		peers[id] = &peerState{id: id}
		e.peers.Store(&peers)
	}
	return peers[id]
}

// listPeers returns the known peers by ID.
func (e *Endpoint) listPeers() []*peerState {
	return slices.SortedFunc(maps.Values(*e.peers.Load()), func(left, right *peerState) int { return int(left.id) - int(right.id) })
}

func (e *Endpoint) handleTick() {
	now := e.config.Clock.GetElapsed()
	if current := e.directory.Load(); current != e.tickDirectory {
		e.tickDirectory, e.regionNodes = current, current.ListRegionNodes(current.GetNode(e.config.Self).Region)
		e.clockPeers = listClockPeers(current, e.regionNodes, e.config.Self)
		e.remoteRegions = listRemoteRegions(current, e.config.Self)
		e.verification.remoteWitness = selectRemoteWitness(current, e.config.Self)
	}
	e.isStalled.Store(e.config.IsStalled())
	peers := e.listPeers()
	e.judgePeers(peers, now)
	e.checkLiveness(peers, now)
	e.updateChannelFailures(peers, now)
	e.updatePenalties(peers, now)
	e.adjustClock(peers, now)
	e.updateFullPeers(peers)
	e.pushDirectory(peers, now)
	e.config.Network.SetCompression(e.linkLoad.IsCongested(now))
	e.config.Network.SetRoundTrip(e.linkLoad.GetTypicalRoundTrip())
	e.tickVerification(now)
	e.tickRecoveryQueries(peers)
	e.failCalls(func(call *pendingCall) bool { return now >= call.deadline })
	e.lastTickAt = now
}

// notifyLoss runs on Config.Loop.
func (e *Endpoint) notifyLoss(node directory.NodeID) {
	e.getPeer(node).clearChannelFailures(e.config.Clock.GetElapsed())
	e.failCalls(func(call *pendingCall) bool { return call.to == node })
	for _, listener := range e.lossListeners {
		listener(node)
	}
}

func appendFixed(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

func readFixed(reader *codec.Reader) uint64 {
	if fixed := reader.ReadFixed(8); fixed != nil {
		return binary.LittleEndian.Uint64(fixed)
	}
	return 0
}
