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

var errUnresolvedHead = errors.New("the peer has collected the late versions that follow the local history")

// CopyPlanner is the checkpoint.CopyPlanner of histories. A position is the revision of a head.
type CopyPlanner struct {
	// SkipsCompression is that of Config.
	SkipsCompression bool
}

// GetPosition implements checkpoint.CopyPlanner.
func (CopyPlanner) GetPosition(local *checkpoint.Manifest) uint64 {
	// The progress needs no file, and their number may be too large for an event loop.
	own, err := decodeFiles(&checkpoint.Manifest{State: local.State}, &layout{})
	if err != nil {
		return 0
	}
	return uint64(own.headRevision)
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

// SelectFiles implements checkpoint.CopyPlanner. The kept and the fetched files together can read each position that
// the peer can, unless local has collected it.
func (CopyPlanner) SelectFiles(local, remote *checkpoint.Manifest) (kept, fetched []checkpoint.File, err error) {
	own, ownErr := decodeLayout(local, &layout{})
	peer, peerErr := decodeFiles(remote, &layout{})
	if err := errors.Join(ownErr, peerErr); err != nil {
		return nil, nil, err
	}
	if peer.headRevision < own.headRevision || peer.flushedRevision < own.flushedRevision {
		return nil, nil, fmt.Errorf("the history of the peer has progress %+v, before the local %+v", peer.progress, own.progress)
	}
	if !peer.absorbed.describesFilesOf(own.absorbed) {
		return nil, nil, fmt.Errorf("local files precede the merge of cells at revision %d", peer.absorbed.lastRevision)
	}
	head := own.headRevision
	deltas := peer.deltas[countThrough(peer.deltas, head):]
	bases := peer.bases[countThrough(peer.bases, head):]
	if isGapless(deltas, head, peer.headRevision) {
		bases = selectSparseBases(bases, deltas)
	} else if ownHead, _ := own.findHeadChain(); ownHead.getResolvedRevision() < head {
		// The chain of a pin between the two revisions would end in the gap.
		return nil, nil, fmt.Errorf("%w: revision %d is resolved only through %d",
			errUnresolvedHead, head, ownHead.getResolvedRevision())
	}
	selected := make(map[uint64]*tableFile, len(deltas)+len(bases))
	for _, file := range slices.Concat(deltas, bases) {
		selected[file.number] = file
	}
	for _, listed := range remote.Files {
		file := selected[listed.Number]
		if file != nil && !file.isBase && file.afterRevision < head {
			listed.Description = file.startAfter(head).encodeDescription()
		}
		if file != nil || isStateFile(listed) {
			fetched = append(fetched, listed)
		}
	}
	return slices.DeleteFunc(slices.Clone(local.Files), isStateFile), fetched, nil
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
