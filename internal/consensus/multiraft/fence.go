package multiraft

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	// FencedDirectoryName is beside Config.Directory, and holds the checkpoints of the fenced replicas.
	FencedDirectoryName = "fenced"
	// preservationDelay lets the reads that a replica accepted before its fence end.
	preservationDelay = 4 * tickInterval
)

// fence keeps the replicas of different epochs apart.
//
// A recovery has continued the group from one replica, whose log may differ from those of the others even in
// committed entries. If two of those others return, they are a majority of their own membership. They would elect
// a leader, answer reads with outdated values and acknowledge writes that nobody sees. Three rules prevent that.
//
//  1. A replica that sees a later epoch without itself is fenced: it is no longer admitted, and vouches for no
//     other. A restarted node sees each recovery that its reachable witnesses know before it vouches for any
//     replica (package peer). If the group has mirrors, that must include a witness in another region. While a
//     recovery is pending on its node, a replica does not become admitted, and even an admitted one vouches for no other.
//  2. The source has kept its ID, so the earlier replicas can address it. It ignores them, and tells them the epoch.
//  3. A fenced replica may hold the only copy of acknowledged writes. It stays intact while the new epoch has only
//     its source, so that a repeated recovery can use it. Its checkpoint then moves to FencedDirectoryName. That of a
//     replica that cannot be a source moves at once (PreserveIfIncomplete).
//
// testdata/scripts/fence has a script for each rule.
type fence struct {
	group *Group
	// newestEpoch is the highest epoch of any membership that the replica has seen.
	newestEpoch directory.Epoch
	state       fenceState
	fencedAt    time.Duration
	// isIncomplete is set by PreserveIfIncomplete.
	isIncomplete bool
}

type fenceState uint8

const (
	fenceAbsent fenceState = iota
	// In fenceIntact the replica can still become a source.
	fenceIntact
	// In fenceSaving it has applied its uncommitted entries, and waits for a checkpoint with them.
	fenceSaving
	fenceMoving
	fencePreserved
)

func (f *fence) isFenced() bool { return f.state != fenceAbsent }

// mayBeSuperseded reports whether the replica is fenced, or its node cannot tell yet.
func (f *fence) mayBeSuperseded() bool {
	check := f.group.host.config.MayBeSuperseded
	// Between the reads, a reply of a peer can add a pending recovery and satisfy check, or a directory can resolve one.
	return f.isFenced() || f.isRecoveryPending() ||
		check != nil && check(f.group, f.group.changes.getNewestMembership()) || f.isRecoveryPending()
}

func (f *fence) isRecoveryPending() bool {
	check := f.group.host.config.IsRecoveryPending
	return check != nil && check(f.group.id, max(f.newestEpoch, f.group.GetStartedEpoch()))
}

// observeMembership applies rule 1 to a committed membership.
func (f *fence) observeMembership(membership directory.Membership) {
	g, epoch := f.group, membership.GetEpoch()
	isNewest := epoch > f.newestEpoch
	f.newestEpoch = max(f.newestEpoch, epoch)
	switch {
	case !isNewest || epoch <= g.replicaID.GetEpoch():
	case f.state == fenceAbsent && !membership.Contains(g.replicaID):
		g.logger.Warn("fenced the replica, because its group was recovered without it", "epoch", f.newestEpoch)
		f.fenceReplica()
	case f.state == fenceIntact && membership.Contains(g.replicaID):
		// The source of the previous epoch was lost too, and this replica is the next one.
		f.state, f.isIncomplete = fenceAbsent, false
	}
}

// PreserveIfIncomplete fences a replica that is from before the epoch of current, and moves its checkpoint to
// FencedDirectoryName, even if current names it as the source. isIncomplete runs on the loop once the replica has applied
// its log, and reports whether it lacks keys that a source needs. It is safe for concurrent use.
func (g *Group) PreserveIfIncomplete(current directory.Membership, isIncomplete func() bool) {
	g.loop.executor.Post(func() {
		g.changes.observeMembership(current)
		isEarlier := g.GetStartedEpoch() < current.GetEpoch() && g.fence.newestEpoch == current.GetEpoch()
		if !isEarlier || g.isDeleted() || !g.drainBacklog() || g.getDataState() != DataLoaded || !isIncomplete() {
			return
		}
		if current.IsEpochStart() && current.IsVoter(g.replicaID) && !g.fence.isFenced() {
			// This epoch never starts, so no other membership has the next generation.
			g.logger.Warn("fenced the source of a recovery, because it has split since the survey", "epoch", current.GetEpoch())
			g.fence.fenceReplica()
			g.removal.recordRemoval(&directory.Membership{Generation: current.Generation + 1})
		}
		g.fence.isIncomplete = g.fence.isFenced()
	})
}

func (f *fence) fenceReplica() {
	g := f.group
	g.drainUntilApplyPauses()
	if g.IsLeader() {
		g.leadership.stepDown()
	}
	if g.IsLeader() {
		// The only voter always has its quorum, so only a later term deposes it. This heartbeat names no leader.
		g.stepLibrary(&raftpb.Message{Type: raftpb.MsgHeartbeat, Term: g.hardState.Term + 1})
	}
	g.election.forgetLeader()
	f.state = fenceIntact
	f.fencedAt = g.loop.getNow()
	// This drops the votes and acknowledgements that wait for the WAL.
	g.epoch++
	g.setAdmissionState(admissionRevoked)
	g.isMirror.Store(false)
}

// isOutdatedSender applies rule 2. The source is the only member whose ID can be from an earlier epoch, apart
// from the replicas that a split has created.
func (f *fence) isOutdatedSender(sender directory.ReplicaID) bool {
	return max(sender.GetEpoch(), f.group.replicaID.GetEpoch()) < f.newestEpoch &&
		!f.group.changes.getNewestMembership().Contains(sender)
}

// preserveReplica applies rule 3 to a replica that is about to be deleted. It takes one step in each call, and
// reports whether the deletion may proceed.
func (f *fence) preserveReplica(removedBy *directory.Membership) (isDone bool) {
	g := f.group
	switch f.state {
	case fenceIntact:
		if g.getLastEntry().index == 0 {
			// The replica holds nothing, and after a restart it would know no peer that could fence it again.
			return true
		}
		isReplaced := len(removedBy.Voters) != 1 || removedBy.HasNode(g.replicaID.GetNode())
		if (isReplaced || f.isIncomplete) && g.loop.getNow() >= f.fencedAt+preservationDelay {
			f.applyUncommitted()
		}
	case fenceSaving:
		if g.machine != nil && (g.applied.index > g.base.Index || g.getStorageState().isBranch()) {
			g.truncation.requestCheckpoint()
		} else {
			f.moveCheckpoint()
		}
	}
	return f.state == fenceAbsent || f.state == fencePreserved
}

// applyUncommitted adds the last writes to the history. The commit index reaches the disk only with later
// entries, so these writes may have been acknowledged, and the child of a split among them may wait for its keys.
func (f *fence) applyUncommitted() {
	g := f.group
	f.state = fenceSaving
	if g.machine != nil && !g.options.PublishesEntries {
		g.forceCommit(g.hardState.Term+1, nil, g.ListUncommitted())
	}
}

func (f *fence) moveCheckpoint() {
	g := f.group
	f.state = fenceMoving
	g.markStoreCorrupt()
	g.recovery.closeMachine()
	path := g.host.getStorePath(g.id, g.storeNumber)
	g.host.config.Workers.Post(func() {
		fencedPath, err := MoveToFencedDirectory(g.host.config.FS, path)
		if err == nil {
			g.logger.Warn("kept the data of the fenced replica", "path", fencedPath)
		} else if !errors.Is(err, fs.ErrNotExist) {
			g.logger.Warn("could not move the data of the fenced replica", "error", err)
			g.loop.executor.PostAfter(time.Second, func() { f.state = fenceSaving })
			return
		}
		g.loop.executor.Post(func() { f.state = fencePreserved })
	})
}

// MoveToFencedDirectory moves the checkpoint at path to FencedDirectoryName, beside its parent directory.
func MoveToFencedDirectory(fileSystem filesystem.FS, path string) (fencedPath string, _ error) {
	fencedPath = filepath.Join(filepath.Dir(filepath.Dir(path)), FencedDirectoryName, filepath.Base(path))
	return fencedPath, moveDirectory(fileSystem, path, fencedPath)
}

// moveDirectory renames path to newPath durably.
func moveDirectory(fileSystem filesystem.FS, path, newPath string) error {
	if err := durable.CreateDirectory(fileSystem, filepath.Dir(newPath)); err != nil {
		return err
	}
	renameErr := fileSystem.Rename(path, newPath)
	// An earlier attempt may have renamed the directory, and then failed.
	return cmp.Or(
		durable.SyncDirectory(fileSystem, filepath.Dir(newPath)),
		durable.SyncDirectory(fileSystem, filepath.Dir(path)),
		renameErr,
	)
}

// QueryChildMembership makes node send its membership or its tombstone of this group, if a split has created a
// replica there. An empty replica is discarded discardDelay after the first query. It is safe for concurrent use.
func (g *Group) QueryChildMembership(node directory.NodeID) {
	if node != g.replicaID.GetNode() {
		g.loop.executor.Post(func() { g.removal.queryChild(node) })
	}
}
