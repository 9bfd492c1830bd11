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
// disk: it asks its witnesses for the Stamp that they hold, and vouches for no other disk until each
// has replied or is unreachable. Every node has a witness in another region, so that this also
// detects the rollback of a whole region.
//
// Nodes that return after a recovery of their groups would admit each other too. Each reply therefore
// names the directory version of the last recovery, and the verification lasts until this node has it.

const (
	// verificationTimeout bounds the wait for silent witnesses, so that an isolated region restarts.
	verificationTimeout = 2 * time.Second
	// remoteStampTickCount is the number of ticks between two stamps to the remote witness.
	remoteStampTickCount = 10
)

type verificationState struct {
	isVerified         atomic.Bool
	isRemotelyVerified atomic.Bool

	// The remaining fields belong to Config.Loop.
	pendingWitnesses []directory.NodeID
	deadline         time.Duration
	isRolledBack     bool
	// silentRemotes holds the witnesses in other regions, until one of them has replied.
	silentRemotes []directory.NodeID
	// recoveryVersion is the highest directory.Directory.RecoveryVersion of any witness.
	recoveryVersion uint64
	// remoteWitness is 0 in a cluster of one region.
	remoteWitness directory.NodeID
}

// IsDiskVerified reports whether no reachable witness has seen more than this disk holds.
func (e *Endpoint) IsDiskVerified() bool { return e.verification.isVerified.Load() }

// IsRemotelyVerified reports whether the disk is verified, by a witness in another region too if there is one.
func (e *Endpoint) IsRemotelyVerified() bool { return e.verification.isRemotelyVerified.Load() }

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
	if len(e.config.Starts) == 1 {
		// This is the first start of the disk.
		verification.isRemotelyVerified.Store(true)
		verification.isVerified.Store(true)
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
	verification.silentRemotes = slices.DeleteFunc(slices.Clone(verification.pendingWitnesses), e.IsRegional)
	verification.deadline = now + verificationTimeout
}

func (e *Endpoint) tickVerification(now time.Duration) {
	verification := &e.verification
	if verification.remoteWitness != 0 && e.tickCount%remoteStampTickCount == 0 {
		e.Send(verification.remoteWitness, kindStamp, nil)
	}
	if e.IsRemotelyVerified() {
		return
	}
	if e.IsDiskVerified() && len(verification.silentRemotes) > 0 {
		e.Send(verification.silentRemotes[int(e.tickCount)%len(verification.silentRemotes)], kindStampQuery, nil)
	}
	// While this node did not run, it could not receive replies.
	verification.deadline += max(0, now-e.lastTickAt-2*tickInterval)
	e.removePendingWitnesses(func(witness directory.NodeID) bool {
		return now >= verification.deadline || e.IsRegional(witness) && !e.IsLive(witness)
	})
	for _, witness := range verification.pendingWitnesses {
		e.Send(witness, kindStampQuery, nil)
	}
}

func (e *Endpoint) removePendingWitness(witness directory.NodeID) {
	e.removePendingWitnesses(func(pending directory.NodeID) bool { return pending == witness })
}

func (e *Endpoint) removePendingWitnesses(matches func(directory.NodeID) bool) {
	verification := &e.verification
	verification.pendingWitnesses = slices.DeleteFunc(verification.pendingWitnesses, matches)
	knowsRecoveries := e.directory.Load().Version >= verification.recoveryVersion
	if len(verification.pendingWitnesses) == 0 && !verification.isRolledBack && knowsRecoveries {
		verification.isRemotelyVerified.Store(len(verification.silentRemotes) == 0)
		verification.isVerified.Store(true)
	}
}

// handleStampQuery replies with the start ID of the query, and the Stamp that this node holds for sender.
func (e *Endpoint) handleStampQuery(sender *peerState, queryStamp Stamp) {
	sender.witnessMutex.Lock()
	defer sender.witnessMutex.Unlock()
	reply := sender.stamp.appendTo(appendFixed(nil, queryStamp.StartID))
	e.Send(sender.id, kindStampReply, appendFixed(reply, e.directory.Load().RecoveryVersion))
}

func (e *Endpoint) handleStampReply(sender *peerState, payload []byte) {
	reader := codec.NewReader(payload)
	startID := readFixed(reader)
	seen := readStamp(reader)
	recoveryVersion := readFixed(reader)
	// A delayed reply to an earlier start omits what the witness has seen since.
	if reader.Finish() != nil || startID != e.GetStartID() {
		return
	}
	e.config.Loop.Post(func() {
		if !e.checkStamp(sender.id, seen) {
			e.verification.isRolledBack = true
		}
		e.verification.recoveryVersion = max(e.verification.recoveryVersion, recoveryVersion)
		if !e.IsRegional(sender.id) {
			e.verification.silentRemotes = nil
		}
		e.removePendingWitness(sender.id)
	})
}
