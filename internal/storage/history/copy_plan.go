package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// Replicas flush at different revisions, so they share no files. They do hold the same versions, and a file names the
// revisions that it covers. A replica that has fallen behind therefore keeps its own files, which are complete through
// its head, and copies only the peer's files that end after that head.
//
// The first of the peer's deltas may start before the head, and after merges most of it may. The peer sends that delta
// without the earlier versions. If it is too large for that, has few of them, or the peer runs v0.3, it is copied whole,
// and described as starting at the head, so the deltas stay disjoint. Its earlier versions change no read: they are all
// versions of an interval, so one of them is the newest of its key in that file only if it is the newest in the history.

// A base of the peer is copied once the deltas since the last copied one have copiedBaseFactor times its size. The bases
// then add at most a third to the deltas, and no read merges much more than three bases' worth of copied deltas.
const copiedBaseFactor = 3

// A delta is trimmed only if that removes at least 1/minTrimmedDivisor of it. The trimmed content depends on the head of
// the receiver, which its first flush after a restart raises, so a resumed copy can have to fetch that file again.
const minTrimmedDivisor = 8

// A copy omits older files only if they exceed 1/minDeferredDivisor of the chain of the head. Smaller ones delay the
// first vote by less than that, and are not worth a second copy.
const minDeferredDivisor = 8

var errUnresolvedHead = errors.New("the later history has collected the late versions that follow the earlier one")

// CopyPlanner is the checkpoint.CopyPlanner of histories. A position is the revision of a head.
type CopyPlanner struct {
	// SkipsCompression is that of Config.
	SkipsCompression bool
}

// GetPosition implements checkpoint.CopyPlanner.
func (CopyPlanner) GetPosition(local *checkpoint.Manifest, scope checkpoint.CopyScope) uint64 {
	if scope == checkpoint.ScopeGap {
		// The files before a gap may prove useless, and a trimmed delta would then be useless too.
		return 0
	}
	own, _, _ := decodeState(local.State)
	return uint64(own.headRevision)
}

// HasGap implements checkpoint.CopyPlanner.
func (CopyPlanner) HasGap(manifest *checkpoint.Manifest) bool {
	stored, _, _ := decodeState(manifest.State)
	return stored.gap.IsOpen()
}

// TrimFile implements checkpoint.CopyPlanner.
func (p CopyPlanner) TrimFile(version *checkpoint.Version, position uint64) (trimmed checkpoint.File, content []byte, err error) {
	files, err := decodeLayout(version.Manifest, &layout{})
	if err != nil {
		return trimmed, nil, err
	}
	head := int64(position)
	deltas := files.deltas[countThrough(files.deltas, head):]
	if len(deltas) == 0 || deltas[0].afterRevision >= head || deltas[0].getUncompressedSize() > maxMergeBytes {
		return trimmed, nil, nil
	}
	encoder := History{config: Config{BlockBytes: defaultBlockBytes, SkipsCompression: p.SkipsCompression}}
	var buffer bytes.Buffer
	shortened := deltas[0].startAfter(head)
	shortened.isFormat4 = false
	described, err := encoder.writeTable(&buffer, shortened, filePart{sources: listFileSources(version, deltas[:1])})
	if err != nil || int64(buffer.Len()) > deltas[0].size-deltas[0].size/minTrimmedDivisor {
		return trimmed, nil, err
	}
	return checkpoint.File{
		Number: deltas[0].number, Size: int64(buffer.Len()), Checksum: xxh3.Hash(buffer.Bytes()),
		Description: described.encodeDescription(),
	}, buffer.Bytes(), nil
}

// PlanCopy implements checkpoint.CopyPlanner. Outside its gap, the result can read each position that the peer can,
// unless local has collected it.
func (CopyPlanner) PlanCopy(local, remote *checkpoint.Manifest, scope checkpoint.CopyScope) (checkpoint.CopyPlan, error) {
	own, ownErr := &layout{}, error(nil)
	if local != nil {
		own, ownErr = decodeLayout(local, own)
	}
	peer, peerErr := decodeFiles(remote, &layout{})
	if err := errors.Join(ownErr, peerErr); err != nil {
		return checkpoint.CopyPlan{}, err
	}
	if scope == checkpoint.ScopeGap {
		return planGapCopy(own, peer)
	}
	selected, err := selectMissedFiles(own, peer)
	if err != nil {
		return checkpoint.CopyPlan{}, err
	}
	// If the peer has a gap and local has none, local may be the last whole history, from which all others fill their gaps.
	mayBeLastCopy := local != nil && !own.gap.IsOpen() && peer.gap.IsOpen()
	if scope == checkpoint.ScopeCurrent && !mayBeLastCopy {
		selected = selected.deferOlderFiles()
	}
	return selected.buildPlan(), nil
}

// copySelection is a copy that keeps all files of own, and fetches those in fetched from peer.
type copySelection struct {
	// own has no manifest if the copy keeps nothing.
	own, peer *layout
	fetched   []*tableFile
	gap       Gap
}

func selectMissedFiles(own, peer *layout) (copySelection, error) {
	selected := copySelection{own: own, peer: peer, fetched: slices.Concat(peer.deltas, peer.bases), gap: peer.gap}
	if own.manifest == nil {
		return selected, nil
	}
	deltas, bases, err := peer.listFilesAfter(own)
	selected.gap = own.gap
	if isGapless(deltas, own.headRevision, peer.headRevision) {
		bases = selectSparseBases(bases, deltas)
	} else {
		selected.gap = own.gap.addInterval(own.headRevision, peer.gap.Before)
		selected.gap.LostBefore = max(own.gap.LostBefore, peer.gap.LostBefore)
	}
	selected.fetched = slices.Concat(deltas, bases)
	return selected, err
}

// listFilesAfter returns the files of l that end after the head of earlier, or an error unless they can follow its files.
func (l *layout) listFilesAfter(earlier *layout) (deltas, bases []*tableFile, _ error) {
	head := earlier.headRevision
	if l.headRevision < head || l.flushedRevision < earlier.flushedRevision {
		return nil, nil, fmt.Errorf("a history with progress %+v cannot follow one with %+v", l.progress, earlier.progress)
	}
	if !l.absorbed.describesFilesOf(earlier.absorbed) {
		return nil, nil, fmt.Errorf("the earlier files precede the merge of cells at revision %d", l.absorbed.lastRevision)
	}
	deltas = l.deltas[countThrough(l.deltas, head):]
	if resolved := earlier.getResolvedHead(); resolved < head && !isGapless(deltas, head, l.headRevision) {
		// The chain of a pin between the two revisions would end in the collected interval.
		return nil, nil, fmt.Errorf("%w: revision %d is resolved only through %d", errUnresolvedHead, head, resolved)
	}
	return deltas, l.bases[countThrough(l.bases, head):], nil
}

func (l *layout) getResolvedHead() int64 {
	head, _ := l.findHeadChain()
	return head.getResolvedRevision()
}

// deferOlderFiles returns s with only the chain of the head of the peer, if that is sufficiently smaller.
func (s copySelection) deferOlderFiles() copySelection {
	ownHead := s.own.headRevision
	head, isComplete := s.peer.findHeadChain()
	if !isComplete || head.getBaseRevision() <= ownHead || len(head.deltas) > 0 && head.deltas[0].afterRevision <= ownHead {
		return s
	}
	headBytes := sumSizes(head.listFiles())
	if sumSizes(s.fetched)-headBytes <= headBytes/minDeferredDivisor {
		return s
	}
	s.fetched = head.listFiles()
	if s.own.getResolvedHead() < ownHead {
		// The chains of the last own positions end in the gap, so collection may drop their files.
		ownHead = 0
	}
	s.gap = s.gap.addInterval(ownHead, head.base.revision)
	s.gap.LostBefore = max(s.gap.LostBefore, s.peer.gap.LostBefore)
	return s
}

func sumSizes(files []*tableFile) (size int64) {
	for _, file := range files {
		size += file.size
	}
	return size
}

func (s copySelection) buildPlan() checkpoint.CopyPlan {
	selected := make(map[uint64]*tableFile, len(s.fetched))
	for _, file := range s.fetched {
		selected[file.number] = file
	}
	remote, head := s.peer.manifest, s.own.headRevision
	plan := checkpoint.CopyPlan{Manifest: &checkpoint.Manifest{Metadata: remote.Metadata, State: remote.State}}
	if s.gap != s.peer.gap {
		setGap(plan.Manifest, s.gap)
	}
	for _, listed := range remote.Files {
		file := selected[listed.Number]
		if file != nil && !file.isBase && file.afterRevision < head {
			listed.Description = file.startAfter(head).encodeDescription()
		}
		if file != nil || isStateFile(listed) {
			plan.Manifest.Files = append(plan.Manifest.Files, listed)
		}
	}
	if s.own.manifest == nil {
		return plan
	}
	isKept := make(map[uint64]bool)
	for _, file := range slices.Concat(s.own.deltas, s.own.bases) {
		isKept[file.number] = true
	}
	plan.KeptFiles = slices.DeleteFunc(slices.Clone(s.own.manifest.Files), func(listed checkpoint.File) bool { return !isKept[listed.Number] })
	return plan
}

// planGapCopy plans a checkpoint with the files of own before its gap, and those of peer after them. If the former were
// partly collected, it has only files of peer. Those that own has from its first copy are not fetched again.
func planGapCopy(own, peer *layout) (checkpoint.CopyPlan, error) {
	before := &layout{progress: progress{headRevision: own.gap.After, absorbed: own.absorbed}, manifest: own.manifest}
	before.deltas = own.deltas[:countThrough(own.deltas, own.gap.After)]
	before.bases = own.bases[:countThrough(own.bases, own.gap.After)]
	_, isComplete := before.findHeadChain()
	selected, err := selectMissedFiles(before, peer)
	if err != nil || !isComplete || own.gap.After == 0 {
		selected, _ = selectMissedFiles(&layout{}, peer)
	}
	if selected.gap.IsOpen() {
		selected.gap.After = max(selected.gap.After, peer.gap.After)
	}
	plan := selected.buildPlan()
	if err := own.checkReplacement(selected.gap); err != nil || own.manifest == nil {
		return plan, err
	}
	ownFiles := make(map[uint64]checkpoint.File, len(own.manifest.Files))
	for _, listed := range own.manifest.Files {
		ownFiles[listed.Checksum] = listed
	}
	plan.Manifest.Files = slices.DeleteFunc(plan.Manifest.Files, func(listed checkpoint.File) bool {
		if isStateFile(listed) {
			return true
		}
		same, isOwned := ownFiles[listed.Checksum]
		if isOwned = isOwned && same.Size == listed.Size; isOwned {
			same.Description = listed.Description
			plan.KeptFiles = append(plan.KeptFiles, same)
		}
		return isOwned
	})
	return plan, nil
}

// startAfter returns d, a delta, without the versions that were applied through head.
func (d description) startAfter(head int64) description {
	lowerBound := max(d.getLowerBound(), head-d.maxDelay)
	d.afterRevision = head
	d.lateSpan = head - lowerBound
	return d
}

// isGapless reports whether deltas hold the versions of all keys in (afterRevision, revision].
func isGapless(deltas []*tableFile, afterRevision, revision int64) bool {
	for _, delta := range deltas {
		if delta.afterRevision > afterRevision || !delta.coversRange(keyspace.Range{}) {
			return false
		}
		afterRevision = delta.revision
	}
	return afterRevision >= revision
}

// selectSparseBases returns those of bases that shorten the chains over deltas enough to be worth their copy.
func selectSparseBases(bases, deltas []*tableFile) (selected []*tableFile) {
	var deltaBytes int64
	for _, base := range bases {
		for ; len(deltas) > 0 && deltas[0].revision <= base.revision; deltas = deltas[1:] {
			deltaBytes += deltas[0].size
		}
		if base.coversRange(keyspace.Range{}) && deltaBytes >= copiedBaseFactor*base.size {
			selected = append(selected, base)
			deltaBytes = 0
		}
	}
	return selected
}

// AcquireFiles returns the present checkpoint, which the caller must release. It is safe on any goroutine.
func (h *History) AcquireFiles() *checkpoint.Version { return h.config.Store.Acquire() }
