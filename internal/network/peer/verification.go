package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Nodes that start together on older directories have seen nothing newer of each other, so they
// would admit each other and lose acknowledged writes. After a start, a node therefore verifies its
// disk: it asks its witnesses for the Stamp that they hold, and neither admits a replica nor vouches
// for another disk until each has replied or verificationTimeout has passed. Every node has a witness
// in another region, so that this also detects the rollback of a whole region.
//
// Nodes that return after a recovery of their groups would admit each other too. Each reply therefore
// names the directory version of the last recovery, and the verification lasts until this node has it.
//
// Any other node may know of a rollback or a recovery too, so all are asked before a silent witness times out.

const (
	// verificationTimeout bounds the wait for silent witnesses, so that an isolated region restarts.
	// It also applies to a witness that appears down, which may only be paused or restarting.
	verificationTimeout = 2 * time.Second
	// remoteStampTickCount is the number of ticks between two stamps to the remote witness.
	remoteStampTickCount = 10
	// stampQueryVersion is the payload of a query. From this version on, the reply has the generation of the root
	// membership above the bit with the result of KnowsAllRecoveries. Releases up to 0.4 reply with that bit alone.
	stampQueryVersion = 2
	// lacksRootReplicaBit is above that generation, and is set unless HasLearnedAsRootReplica.
	lacksRootReplicaBit = 1 << 33
)

type verificationState struct {
	isVerified atomic.Bool

	// The remaining fields belong to Config.Loop.
	pendingWitnesses []directory.NodeID
	deadline         time.Duration
	isRolledBack     bool
	// remoteWitness is 0 in a cluster of one region.
	remoteWitness directory.NodeID
}

// IsDiskVerified reports whether no reachable witness has seen more than this disk holds.
func (e *Endpoint) IsDiskVerified() bool { return e.verification.isVerified.Load() }

// selectRemoteWitness returns the node with the index of self in the next region by name, or 0.
func selectRemoteWitness(cluster *directory.Directory, self directory.NodeID) directory.NodeID {
	ownRegion := cluster.GetNode(self).Region
	var otherRegions []string
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		if node.Region != ownRegion && !node.Retired && !slices.Contains(otherRegions, node.Region) {
			otherRegions = append(otherRegions, node.Region)
		}
	}
	if len(otherRegions) == 0 {
		return 0
	}
	slices.Sort(otherRegions)
	regionIndex, _ := slices.BinarySearch(otherRegions, ownRegion)
	candidates := cluster.ListRegionNodes(otherRegions[regionIndex%len(otherRegions)])
	ownIndex := max(0, slices.Index(cluster.ListRegionNodes(ownRegion), self))
	return candidates[ownIndex%len(candidates)]
}

// startVerification selects the witnesses: the former peers, the root replicas and the remote witness.
func (e *Endpoint) startVerification(now time.Duration) {
	verification := &e.verification
	if e.IsDiskVerified() {
		return
	}
	cluster := e.directory.Load()
	witnesses := directory.ListNodes(cluster.Root.ListReplicas())
	witnesses = append(witnesses, selectRemoteWitness(cluster, e.config.Self))
	for _, witnessed := range e.config.Witnessed {
		witnesses = append(witnesses, witnessed.Node)
	}
	slices.Sort(witnesses)
	verification.pendingWitnesses = slices.DeleteFunc(slices.Compact(witnesses), func(witness directory.NodeID) bool {
		return witness == e.config.Self || cluster.GetNode(witness) == nil || e.IsRetired(witness)
	})
	verification.deadline = now + verificationTimeout
}

func (e *Endpoint) tickVerification(now time.Duration) {
	verification := &e.verification
	if verification.remoteWitness != 0 && e.tickCount%remoteStampTickCount == 0 {
		e.Send(verification.remoteWitness, kindStamp, nil)
	}
	if e.IsDiskVerified() {
		return
	}
	// While this node did not run, it could not receive replies.
	verification.deadline += max(0, now-e.lastTickAt-2*tickInterval)
	e.removePendingWitnesses(func(directory.NodeID) bool { return now >= verification.deadline })
	for _, witness := range verification.pendingWitnesses {
		e.sendStampQuery(witness)
	}
	if len(verification.pendingWitnesses) > 0 && now >= verification.deadline-verificationTimeout/2 {
		e.queryOtherNodes()
	}
}

// queryOtherNodes asks each node that has not replied, and is no pending witness.
func (e *Endpoint) queryOtherNodes() {
	if e.tickCount%recoveryQueryTickCount != 0 {
		return
	}
	for _, node := range e.directory.Load().Nodes {
		if !node.Retired && !e.hasReplied(node.ID) && !slices.Contains(e.verification.pendingWitnesses, node.ID) {
			e.sendStampQuery(node.ID)
		}
	}
}

func (e *Endpoint) removePendingWitness(witness directory.NodeID) {
	e.removePendingWitnesses(func(pending directory.NodeID) bool { return pending == witness })
}

func (e *Endpoint) removePendingWitnesses(matches func(directory.NodeID) bool) {
	verification := &e.verification
	verification.pendingWitnesses = slices.DeleteFunc(verification.pendingWitnesses, matches)
	if len(verification.pendingWitnesses) == 0 && !verification.isRolledBack && e.hasReportedRecoveries() {
		verification.isVerified.Store(true)
	}
}

// sendStampQuery asks for a reply that ends with the result of KnowsAllRecoveries. A node that does not know that
// field ignores the payload, and sends no payload in its own queries.
func (e *Endpoint) sendStampQuery(witness directory.NodeID) {
	// v0.3 omits its recoveries from the reply to a query without a payload.
	e.Send(witness, kindStampQuery, codec.AppendUint(nil, stampQueryVersion))
}

// handleStampQuery replies with the start ID of the query, and the Stamp that this node holds for sender.
func (e *Endpoint) handleStampQuery(sender *peerState, queryStamp Stamp, payload []byte) {
	sender.lastQueryAt.Store(int64(e.config.Clock.GetElapsed()))
	// These are read first, so that the version below is at least as new.
	var knowledge uint64
	isRootReplica := e.HasLearnedAsRootReplica()
	if e.KnowsAllRecoveries() {
		knowledge = 1
	}
	if codec.NewReader(payload).ReadUint() >= stampQueryVersion {
		knowledge |= uint64(e.directory.Load().Root.Generation) << 1
		if !isRootReplica {
			knowledge |= lacksRootReplicaBit
		}
	}
	var pendingRecoveries []byte
	if encodePending := e.recoveries.encodePending; encodePending != nil {
		pendingRecoveries = encodePending()
	}
	sender.witnessMutex.Lock()
	defer sender.witnessMutex.Unlock()
	reply := sender.stamp.appendTo(appendFixed(nil, queryStamp.StartID))
	reply = appendFixed(reply, e.getRecoveryVersion())
	reply = append(codec.AppendUint(reply, knowledge), pendingRecoveries...)
	e.Send(sender.id, kindStampReply, reply)
}

func (e *Endpoint) handleStampReply(sender *peerState, payload []byte) {
	reader := codec.NewReader(payload)
	startID := readFixed(reader)
	seen := readStamp(reader)
	recoveryVersion := readFixed(reader)
	knowledge := reader.ReadUint()
	pendingRecoveries := reader.ReadRest()
	// A delayed reply to an earlier start omits what the witness has seen since.
	if reader.Finish() != nil || startID != e.GetStartID() {
		return
	}
	if adoptPending := e.recoveries.adoptPending; len(pendingRecoveries) > 0 && adoptPending != nil && !adoptPending(pendingRecoveries) {
		return
	}
	e.config.Loop.Post(func() {
		if !e.checkStamp(sender.id, seen) {
			e.verification.isRolledBack = true
		}
		e.recordRootGeneration(knowledge &^ lacksRootReplicaBit >> 1)
		e.recordRecoveryReply(sender, recoveryVersion, knowledge&1 != 0, knowledge&lacksRootReplicaBit == 0)
		e.removePendingWitness(sender.id)
	})
}
