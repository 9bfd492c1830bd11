package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// The copy that gives a replica its Machine may omit older history, so that the replica votes sooner. The Machine then
// has a gap, which it fills while it runs:
//
//  1. It copies the checkpoint of any peer without a gap into a directory beside its own, as background work. The name
//     of that directory has the peer, so the copy resumes after a restart of either node.
//  2. It applies the log through the index of that checkpoint, and writes a checkpoint of its own.
//  3. The Machine takes the files of the copy in one update of its manifest, and the directory is removed.
//
// For example, a replica that has started at index 100 copies a checkpoint at index 150. Its own next checkpoint is at
// index 170. The files of the copy replace its own through index 150, and the own files supply the rest.
//
// A replica that finds no such peer accepts one whose gap differs from its own, and so narrows or closes its gap.
//
// Nothing changes before step 3, so any failure only repeats the copy. history_copies.go has the part of the leader.

const (
	// maxBackfillRetryInterval bounds the backoff of a replica that finds no source or no space.
	maxBackfillRetryInterval = 5 * time.Second
	// A replica that is still joining after awaitedHistoryDelay waits for its own history to become a voter.
	awaitedHistoryDelay = 2 * time.Second
	// A source with a gap may need a second copy, so it is accepted only after minFailureCountForGap attempts, which
	// include one for each other replica of a usual cell.
	minFailureCountForGap = 8
	// backfillSeparator lies between the name of a checkpoint and the node from which it copies older history.
	backfillSeparator = "-from-"
)

// HistoryGap describes the older history that a Machine lacks. Its zero value stands for none.
type HistoryGap struct {
	IsOpen bool
	// The Machine can read no position between After and Before. It may lack earlier ones too.
	After, Before int64
}

// HistoryMachine is a Machine that can run before it has its older history.
type HistoryMachine interface {
	GetHistoryGap() HistoryGap
	// PrepareFill announces FillGap, once the Machine has applied the index of complete. If it has changed the Machine, a
	// checkpoint of a later index follows it.
	PrepareFill(complete *checkpoint.Manifest) (isChanged bool)
	// FillGap takes the older files of complete, and calls done on a worker.
	FillGap(complete *checkpoint.Version, done func(error))
	// AbandonGap gives up the older history, because no replica has it. It may be repeated.
	AbandonGap()
}

type backfillState uint8

const (
	backfillIdle backfillState = iota
	backfillCopying
	// backfillApplying waits until the replica has applied the index of the copy, and backfillFlushing until it has a
	// later checkpoint.
	backfillApplying
	backfillFlushing
	backfillFilling
)

// backfill fills the gap of a HistoryMachine.
type backfill struct {
	group *Group
	state backfillState
	// directoryName is that of the present or the interrupted copy from source, or empty.
	directoryName string
	source        directory.NodeID
	// The next attempt waits for source until awaitsSourceUntil.
	awaitsSourceUntil time.Duration
	// lastCopy is the running or the interrupted copy, or nil.
	lastCopy *transfer.Copy
	// isCancelled belongs to the last attempt.
	isCancelled *atomic.Bool
	// complete is the finished copy, in backfillApplying and backfillFlushing.
	complete *checkpoint.Store
	// awaitedIndex ends those two states.
	awaitedIndex uint64
	// hasChangedMachine is the result of PrepareFill.
	hasChangedMachine bool
	// minIndex is that of the first checkpoint of the Machine. A source must have reached it.
	minIndex uint64
	// firstAttemptAt is the time of the first call of startCopy for the Machine.
	firstAttemptAt time.Duration

	// removalCount counts the running removals of directories, whose names the next copy could have.
	removalCount  int
	failureCount  int
	nextAttemptAt time.Duration
	// unavailableSince is the time since which this leader has known of no replica without a gap, or 0.
	unavailableSince time.Duration
}

func (g *Group) getHistoryGap() HistoryGap {
	if machine, hasHistory := g.machine.(HistoryMachine); hasHistory {
		return machine.GetHistoryGap()
	}
	return HistoryGap{}
}

func (b *backfill) handleTick(now time.Duration) {
	g := b.group
	if !g.getHistoryGap().IsOpen {
		if g.machine != nil && b.directoryName != "" {
			b.discardCopy()
		}
		return
	}
	b.settleLostHistory(now)
	if g.getStorageState() != storageLoaded || !g.IsServing() {
		return
	}
	machine := g.machine.(HistoryMachine)
	switch {
	case b.state == backfillIdle && now >= b.nextAttemptAt && b.removalCount == 0 && !g.recovery.isPending():
		b.startCopy(now)
	case b.state == backfillApplying && g.applied.index >= b.awaitedIndex:
		b.hasChangedMachine = machine.PrepareFill(b.complete.GetManifest())
		b.state, b.awaitedIndex = backfillFlushing, g.applied.index+1
	case b.state == backfillFlushing && b.awaitedIndex > g.applied.index && !b.hasChangedMachine && g.getRole() == roleLeaderless:
		// No further entry may come before a recovery, which waits for this history.
		b.awaitedIndex = g.applied.index
	case b.state == backfillFlushing && g.base.Index >= b.awaitedIndex:
		b.fillGap(machine)
	case b.state == backfillFlushing && g.applied.index >= b.awaitedIndex && !g.truncation.isCheckpointRunning:
		g.truncation.requestCheckpoint()
	}
}

func (b *backfill) startCopy(now time.Duration) {
	g := b.group
	b.nextAttemptAt = now + recoveryRetryInterval
	b.firstAttemptAt = cmp.Or(b.firstAttemptAt, now)
	known := g.changes.getNewestMembership()
	isJoining := known.IsChanging() && !known.IsJoint() && slices.Contains(known.ListJoining(), g.replicaID)
	if isJoining && now < b.firstAttemptAt+awaitedHistoryDelay {
		return
	}
	source := b.selectSource(now)
	if source == 0 {
		return
	}
	b.minIndex = cmp.Or(b.minIndex, g.base.Index)
	name := getStoreName(g.id, g.storeNumber) + backfillSeparator + strconv.FormatUint(uint64(source), 10)
	if name != b.directoryName {
		b.removeDirectory()
	}
	isCancelled := new(atomic.Bool)
	started := g.host.transfers.FetchCheckpoint(transfer.Request{
		Source: source, Group: g.id, Minimum: transfer.Minimum{Index: b.minIndex},
		Path: filepath.Join(g.host.config.Directory, name), IsResumed: name == b.directoryName, Interrupted: b.lastCopy,
		Local: g.recovery.store.Acquire(), Scope: checkpoint.ScopeGap, Class: transfer.ClassHistory, IsAwaited: isJoining,
		RefusesGap: b.failureCount < minFailureCountForGap, IsCancelled: isCancelled.Load, CopiedBytes: &g.copiedBytes,
		CheckSpace: func(writtenBytes, remainingBytes int64) error {
			return g.host.config.CheckHistorySpace(g.id, writtenBytes, remainingBytes)
		},
	}, func(complete *checkpoint.Store, err error) {
		g.loop.executor.Post(func() { b.finishCopy(complete, err) })
	})
	if started != nil {
		b.state, b.directoryName, b.source = backfillCopying, name, source
		b.lastCopy, b.isCancelled = started, isCancelled
	}
}

// selectSource returns the source of an interrupted copy, or else each live peer in turn, or 0. The peers in this region
// are first, and among them the leader, whose files the first copy probably has.
func (b *backfill) selectSource(now time.Duration) directory.NodeID {
	g, endpoint := b.group, b.group.host.config.Endpoint
	sources := g.recovery.listSources(g.changes.getNewestMembership().ListReplicas())
	if b.directoryName != "" {
		b.awaitsSourceUntil = cmp.Or(b.awaitsSourceUntil, now+maxBlockingSourceWait)
	}
	switch isAwaiting := now < b.awaitsSourceUntil; {
	case isAwaiting && slices.Contains(sources, b.source):
		return b.source
	case isAwaiting || len(sources) == 0:
		return 0
	}
	isRemote := func(node directory.NodeID) bool { return !endpoint.IsRegional(node) }
	regional := slices.DeleteFunc(slices.Clone(sources), isRemote)
	// A regional peer may only be busy, so each gets several attempts for one of a remote peer.
	sources = slices.Concat(regional, regional, regional, sources)
	return sources[b.failureCount%len(sources)]
}

func (b *backfill) finishCopy(complete *checkpoint.Store, err error) {
	if err == nil && !b.isCancelled.Load() {
		b.state, b.complete, b.lastCopy = backfillApplying, complete, nil
		b.awaitedIndex = complete.GetManifest().Index
		b.group.wakeAt = 0
		return
	}
	if err == nil {
		complete.Close()
	}
	b.finishAttempt(err)
}

func (b *backfill) fillGap(machine HistoryMachine) {
	g, complete := b.group, b.complete
	b.state, b.complete = backfillFilling, nil
	// A recovery may have given the indexes of the copy to other entries.
	if epoch := complete.GetManifest().Membership.GetEpoch(); epoch != g.base.Membership.GetEpoch() {
		complete.Close()
		b.finishAttempt(fmt.Errorf("the copy is from epoch %d, which is not that of the replica", epoch))
		return
	}
	version := complete.Acquire()
	machine.FillGap(version, func(err error) {
		complete.Close()
		version.Release()
		g.loop.executor.Post(func() {
			if err == nil {
				g.logger.Info("copied the older history", "source", b.source)
			}
			b.finishAttempt(err)
		})
	})
}

// finishAttempt follows the last use of the directory by a worker.
func (b *backfill) finishAttempt(err error) {
	b.state = backfillIdle
	if err == nil || b.isCancelled.Load() {
		b.discardCopy()
		return
	}
	b.failureCount++
	delay := min(time.Duration(b.failureCount)*recoveryRetryInterval, maxBackfillRetryInterval)
	if isPowerOfTwo := b.failureCount&(b.failureCount-1) == 0; isPowerOfTwo && b.failureCount > 2 {
		b.group.logger.Warn("could not copy the older history", "failure_count", b.failureCount, "error", err)
	}
	if errors.Is(err, transfer.ErrInterrupted) {
		// As for any copy, the wait is at most as long as starting again.
		duration, progressedAt := b.lastCopy.GetProgress()
		b.awaitsSourceUntil = max(b.awaitsSourceUntil, progressedAt+min(duration, maxSourceWait))
		delay = recoveryRetryInterval
	} else {
		b.removeDirectory()
	}
	b.nextAttemptAt = b.group.loop.getNow() + delay
}

// discardCopy follows the end of the gap or of the Machine. If a worker uses the directory, finishAttempt repeats the call.
func (b *backfill) discardCopy() {
	switch b.state {
	case backfillCopying, backfillFilling:
		b.isCancelled.Store(true)
		return
	case backfillApplying, backfillFlushing:
		b.complete.Close()
	case backfillIdle:
	}
	b.removeDirectory()
	*b = backfill{group: b.group, removalCount: b.removalCount}
}

func (b *backfill) removeDirectory() {
	if b.directoryName != "" {
		b.removalCount++
		b.group.removeDirectory(filepath.Join(b.group.host.config.Directory, b.directoryName), func() { b.removalCount-- })
	}
	b.directoryName, b.source, b.lastCopy, b.awaitsSourceUntil = "", 0, nil, 0
}

// IsBackfillName reports whether name is that of a directory with a copy of older history, which is no replica.
func IsBackfillName(name string) bool { return strings.Contains(name, backfillSeparator) }

// adoptPartialBackfill reports whether name, an unused directory, holds an interrupted copy of the older history of a local
// replica, which then owns it. It runs before Start.
func (h *Host) adoptPartialBackfill(name string) bool {
	storeName, sourceText, _ := strings.Cut(name, backfillSeparator)
	groupText, _, _ := strings.Cut(storeName, "-")
	id, groupError := strconv.ParseUint(groupText, 10, 64)
	source, sourceError := strconv.ParseUint(sourceText, 10, 32)
	g := h.GetGroup(directory.GroupID(id))
	if groupError != nil || sourceError != nil || g == nil || storeName != getStoreName(g.id, g.storeNumber) || g.backfill.directoryName != "" {
		return false
	}
	g.backfill.directoryName, g.backfill.source = name, directory.NodeID(source)
	return true
}
