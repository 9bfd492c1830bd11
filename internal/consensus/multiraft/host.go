package multiraft

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

// Config holds the dependencies of a Host.
type Config struct {
	FS filesystem.FS
	// Directory holds one subdirectory for the checkpoint of each replica.
	Directory string
	Log       *wal.Log
	Endpoint  *peer.Endpoint
	Clock     clock.Clock
	// LoopCount is the number of consensus loops of Endpoint, at most 64.
	LoopCount int
	// CoreCount scales the bandwidth of copies.
	CoreCount int
	// Workers load, copy and delete checkpoints.
	Workers executor.Executor
	Random  *rand.Rand
	Logger  *slog.Logger
	Load    Loader
	// ReadSplits returns the splits in the checkpoint of a Splitter, without loading it. It runs on a worker.
	ReadSplits func(store *checkpoint.Store) ([]directory.Split, error)
	// IsSplitEntry reports whether a proposal of a PausableMachine may create a child.
	IsSplitEntry func(proposal []byte) bool
	// CopyPlanner, if set, lets the copy for a Splitter build on the files that the node has.
	CopyPlanner checkpoint.CopyPlanner
	// AcquireAncestorFiles returns the checkpoint of a local replica from before the split that has led to child, or
	// nil. It is set if CopyPlanner is.
	AcquireAncestorFiles func(child directory.GroupID) *checkpoint.Version
	// CheckHistorySpace, if set, returns an error unless the older history of the replica of group may take remainingBytes
	// beyond the writtenBytes that have arrived. It runs on a worker. Only then does a copy defer history (backfill.go).
	CheckHistorySpace func(group directory.GroupID, writtenBytes, remainingBytes int64) error
	// ApplyWorkers, if set, share the apply of a loop that has at least ParallelApplyBytes of committed
	// entries in one turn; 0 selects the default.
	ApplyWorkers       executor.Executor
	ParallelApplyBytes int
	// GetOptions, if set, returns the options of a group.
	GetOptions func(directory.GroupID) GroupOptions
	// Background paces the copies of checkpoints for moves, at both ends.
	Background *flow.Scheduler
	// IsStalled reports whether the disk is stalled. The node then leads no group.
	IsStalled func() bool
	// ShouldPauseAppends, if set, reports whether follower has no space for entries, and its group needs none
	// of its acknowledgements. It runs on the loop, for each append.
	ShouldPauseAppends func(follower *Group) bool
	// NeedsFullFollower, if set, reports whether the node of follower lacks space, and leader reaches no majority without it.
	// It runs on the loop, for each heartbeat. Earlier releases reject a heartbeat for which it is true.
	NeedsFullFollower func(leader *Group, follower directory.ReplicaID) bool
	// ShouldDeferCopy, if set, reports whether follower, which is intact but behind the log of its leader, must start no
	// copy yet. It runs on the loop.
	ShouldDeferCopy func(follower *Group) bool
	// IsRestored is set if the data directory is a copy, which may be outdated.
	IsRestored bool
	// WasRestored is set if the data directory was a copy at an earlier start, and has been accepted since.
	WasRestored bool
	// RecordSource starts to store that epoch of group begins on this copy of the data directory, and IsSourceRecorded
	// reports whether that is durable. Both are set, or neither.
	RecordSource     func(group directory.GroupID, epoch directory.Epoch)
	IsSourceRecorded func(group directory.GroupID, epoch directory.Epoch) bool
	// HasWitnessedRecovery, if set, reports whether the command that started epoch of group has surveyed this process.
	HasWitnessedRecovery func(group directory.GroupID, epoch directory.Epoch) bool
	// MayBeSuperseded, if set, reports whether a recovery may have replaced a replica that is not fenced yet.
	MayBeSuperseded func(replica *Group, newest directory.Membership) bool
	// MustKeepKeys, if set, reports whether a recovery of another group may need the keys of a loaded replica, which
	// is about to be deleted because of removedBy, or to be replaced by a copy if that is nil.
	MustKeepKeys func(replica *Group, removedBy *directory.Membership) bool
	// ObserveDerivation, if set, sees each attempt to derive the source of group from donor.
	ObserveDerivation func(group directory.GroupID, donor *Group, request Derivation)
	// IsRecoveryPending, if set, reports whether a recovery that no directory has yet may supersede epoch of group.
	IsRecoveryPending func(group directory.GroupID, epoch directory.Epoch) bool
	// IsEligible reports whether node, which may be this one, may get a replica.
	IsEligible func(node directory.NodeID) bool
	// MoveBytesPerSecond limits the checkpoint copies into this node for groups that have all
	// their voters; 0 selects the default.
	MoveBytesPerSecond int64
	// LogTargetBytes is the size that the WAL should not exceed.
	LogTargetBytes int64
	// RetainedLogBytes bounds the applied entries that the node keeps in memory for
	// lagging followers, and separately those for followers that copy a checkpoint; 0 selects the default.
	RetainedLogBytes int
	// Accounts lowers RetainedLogBytes and bounds the logs of followers; nil is no limit.
	Accounts *flow.NodeMemory
	// Memory holds most of the retained entries; nil selects a new arena.
	Memory *arena.Arena
	// MinAppendLimitBytes is the argument of flow.NewAppendCredit.
	MinAppendLimitBytes int64
	// MinSparseGroupCount is the number of groups on a loop from which idle ones have sparse heartbeats; 0 selects the default.
	MinSparseGroupCount int
	// PlanChange returns the arguments of Group.ChangeMembership for a group that this node
	// leads, or nil. It runs on the loop, a few times a second.
	PlanChange func(group directory.GroupID, current directory.Membership) (voters, learners []directory.NodeID)
	// OnFailure reports an entry or a checkpoint that this node cannot process.
	OnFailure func(error)
	// OnRollback reports that a replica has lost state that it had acknowledged.
	OnRollback func(error)
	// ObserveMembership, if set, sees each membership that a replica applies.
	ObserveMembership func(directory.GroupID, directory.Membership)
	// ObserveMembershipProposal, if set, sees each membership that a leader proposes.
	ObserveMembershipProposal func(directory.GroupID, directory.Membership)
	// ObserveLeadership, if set, sees each term that a replica begins to lead.
	ObserveLeadership func(group directory.GroupID, epoch directory.Epoch, term uint64)
	// ObserveApply, if set, sees each entry before it is applied; data is empty unless
	// the entry is a proposal of the Machine.
	ObserveApply func(group directory.GroupID, index, term uint64, data []byte)
}

const defaultRetainedLogBytes = 1 << 30

// Host runs the replicas of one node. It is safe for concurrent use.
type Host struct {
	config Config
	loops  []*loop
	// groups is replaced, never modified, under groupsMutex.
	groups      atomic.Pointer[map[directory.GroupID]*Group]
	groupsMutex sync.Mutex
	// sortedGroups is the result of ListGroups. It is replaced together with groups.
	sortedGroups atomic.Pointer[[]*Group]
	// tombstones requires groupsMutex.
	tombstones map[directory.GroupID]directory.Membership
	// confirmers does not change after Start. Their rounds start at firstReadRound, which differs
	// between starts, or a delayed reply could confirm a read.
	confirmers      []*Confirmer
	firstReadRound  uint64
	isDraining      atomic.Bool
	isCopyConfirmed atomic.Bool
	isCopyAccepted  atomic.Bool
	transfers       *transfer.Service
	backlogCount    atomic.Int64
	shedCount       atomic.Uint64
	branchCount     atomic.Uint64
	// firstLoadCount counts the replicas that are reading their checkpoints for the first time since the start.
	firstLoadCount atomic.Int64
	_              cpu.CacheLinePad
	// statusVersion rises after each replacement of a readStatus and each change of an admissionState, before the loop
	// sends or applies anything that follows from it. While it is unchanged, a Confirmer need not access the groups.
	statusVersion atomic.Uint64
	_             cpu.CacheLinePad
	// writtenLogBytes counts the records of all groups since the start, except base records.
	writtenLogBytes atomic.Int64
}

// CreateReplica writes the initial checkpoint of the replica of group on node
// into the directory at path. The replica exists once the caller has appended the
// returned record to the WAL.
func CreateReplica(
	fileSystem filesystem.FS, path string, node directory.NodeID, group directory.GroupID,
	membership directory.Membership, state []byte,
) (wal.Record, error) {
	initial := newInitialImage(directory.NewReplicaID(node, membership.Generation), membership)
	initial.storeNumber = 1
	store, err := checkpoint.Create(fileSystem, filepath.Join(path, getStoreName(group, initial.storeNumber)),
		checkpoint.Manifest{Metadata: initial.base, State: state})
	if err != nil {
		return wal.Record{}, fmt.Errorf("create the checkpoint of group %d: %w", group, err)
	}
	store.Close()
	return initial.encodeRecord(group), nil
}

// newInitialImage returns the state of one of the first replicas of a group, without a checkpoint.
func newInitialImage(id directory.ReplicaID, membership directory.Membership) *replicaImage {
	// Starting above index 0 makes a later replica fetch a checkpoint before the log.
	return &replicaImage{
		id:        id,
		base:      checkpoint.Metadata{Index: 1, Term: 1, Membership: membership},
		hardState: raftpb.HardState{Term: 1, Commit: 1},
	}
}

func getStoreName(group directory.GroupID, storeNumber uint64) string {
	return fmt.Sprintf("%d-%d", group, storeNumber)
}

// NewHost recovers the replicas in records, which the WAL returned, and registers
// with the endpoint. An error wraps codec.ErrCorrupt if a record is malformed.
func NewHost(config Config, records map[directory.GroupID][]wal.Record) (*Host, error) {
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	config.Accounts = cmp.Or(config.Accounts, flow.NewNodeMemory())
	config.Memory = cmp.Or(config.Memory, new(arena.Arena))
	config.ParallelApplyBytes = cmp.Or(config.ParallelApplyBytes, defaultParallelApplyBytes)
	config.MinSparseGroupCount = cmp.Or(config.MinSparseGroupCount, defaultMinSparseGroupCount)
	h := &Host{config: config, firstReadRound: 1 + config.Random.Uint64()>>2}
	h.tombstones = make(map[directory.GroupID]directory.Membership)
	h.groups.Store(&map[directory.GroupID]*Group{})
	h.sortedGroups.Store(new([]*Group))
	for loopIndex := range config.LoopCount {
		h.loops = append(h.loops, newLoop(h, config.Endpoint.GetPort(peer.RoleConsensus, loopIndex)))
	}
	usedStores := make(map[string]bool)
	for _, id := range slices.Sorted(maps.Keys(records)) {
		image, err := replayRecords(records[id])
		if err != nil {
			return nil, fmt.Errorf("recover group %d from the WAL: %w", id, err)
		}
		if image.id == 0 {
			h.tombstones[id] = image.base.Membership
			continue
		}
		h.getLoop(id).addGroup(id, image)
		usedStores[getStoreName(id, image.storeNumber)] = true
	}
	if err := h.removeUnusedStores(usedStores); err != nil {
		return nil, err
	}
	// A KindGroup message bypasses the ports only if it is relayed.
	for _, kind := range []peer.Kind{peer.KindVotes, peer.KindGroup} {
		config.Endpoint.Subscribe(kind, func(from directory.NodeID, payload []byte) { h.distributeMessages(from, payload, nil) })
	}
	config.Endpoint.SubscribeLoss(func(node directory.NodeID) {
		for _, each := range h.loops {
			each.executor.Post(func() { each.handlePeerLoss(node) })
		}
	})
	h.transfers = newTransferService(h)
	return h, nil
}

func (h *Host) removeUnusedStores(usedStores map[string]bool) error {
	fileSystem := h.config.FS
	if err := durable.CreateDirectory(fileSystem, h.config.Directory); err != nil {
		return err
	}
	names, err := fileSystem.List(h.config.Directory)
	for _, name := range names {
		if usedStores[name] || h.adoptPartialCopy(name) || h.adoptPartialBackfill(name) {
			continue
		}
		// A file with a damaged inode cannot be unlinked. Nothing reads it, so it only costs space.
		if err := fileSystem.RemoveAll(filepath.Join(h.config.Directory, name)); err != nil {
			h.config.Logger.Warn("could not remove an obsolete checkpoint", "error", err)
		}
	}
	return err
}

// Start loads the checkpoints and begins to tick.
func (h *Host) Start() {
	for _, each := range h.loops {
		each.executor.Post(each.flushGroups)
		each.executor.Post(each.handleTick)
		executor.RepeatAligned(each.executor, h.config.Clock, tickInterval, tickPhase, each.handleTick)
	}
	h.transfers.Start()
}

func (h *Host) getLoop(id directory.GroupID) *loop { return h.loops[h.getLoopIndex(id)] }

// getLoopIndex hashes id, because placement assigns nodes by a cell's ordinal too.
func (h *Host) getLoopIndex(id directory.GroupID) int {
	return int(uint64(uint32(id)*0x9e3779b9) * uint64(len(h.loops)) >> 32)
}

// GetGroup returns the local replica of a group, or nil.
func (h *Host) GetGroup(id directory.GroupID) *Group { return (*h.groups.Load())[id] }

// ListGroups returns the local replicas by group ID. The caller must not modify the result.
func (h *Host) ListGroups() []*Group { return *h.sortedGroups.Load() }

// publishGroup makes group, which may be nil, the local replica of id. It requires groupsMutex.
func (h *Host) publishGroup(id directory.GroupID, group *Group) {
	groups, sorted := maps.Clone(*h.groups.Load()), slices.Clone(h.ListGroups())
	index, isFound := slices.BinarySearchFunc(sorted, id, func(other *Group, id directory.GroupID) int {
		return cmp.Compare(other.id, id)
	})
	if isFound {
		delete(groups, id)
		sorted = slices.Delete(sorted, index, index+1)
	}
	if group != nil {
		groups[id] = group
		sorted = slices.Insert(sorted, index, group)
	}
	h.groups.Store(&groups)
	h.sortedGroups.Store(&sorted)
}

func (h *Host) registerGroup(group *Group) {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	h.publishGroup(group.id, group)
	delete(h.tombstones, group.id)
}

func (h *Host) replaceWithTombstone(id directory.GroupID, membership directory.Membership) {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	h.publishGroup(id, nil)
	h.tombstones[id] = membership
}

// hasQuorumReads reports whether all nodes understand samples, sync notices and log exchanges.
func (h *Host) hasQuorumReads() bool {
	return h.config.Endpoint.GetFeatureLevel() >= directory.FeatureLevelQuorumReads
}

// Drain makes the node transfer its leaderships and accept no new one.
func (h *Host) Drain() { h.isDraining.Store(true) }

// ReleaseLog makes the groups with ids stop depending on their older WAL records.
func (h *Host) ReleaseLog(ids []directory.GroupID) {
	for _, id := range ids {
		if group := h.GetGroup(id); group != nil {
			group.loop.executor.Post(group.truncation.requestCheckpoint)
		} else if owner := h.getLoop(id); id != 0 {
			owner.executor.Post(func() { owner.renewTombstone(id) })
		}
	}
}

// distributeMessages passes payload, which it retains, to each loop but excluded that has a message in it.
func (h *Host) distributeMessages(from directory.NodeID, payload []byte, excluded *loop) {
	var loopMask uint64
	err := splitMessages(payload, func(group directory.GroupID, _ []byte) { loopMask |= 1 << h.getLoopIndex(group) })
	if err != nil {
		h.config.Logger.Warn("dropped malformed group messages", "peer", from, "error", err)
		return
	}
	for index, target := range h.loops {
		if loopMask&(1<<index) != 0 && target != excluded {
			target.enqueuePayload(from, payload)
		}
	}
}
