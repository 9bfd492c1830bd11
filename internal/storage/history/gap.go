package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A copy may omit the files that the head does not need (copy_plan.go). The manifest then records a gap, which
// flushes, splits and further copies pass on. Reads stay exact, because each one checks its chain. The gap only changes
// what a broken chain means: another replica may have those versions, so the error is ErrIncomplete, not ErrExpired.
//
// A gap ends in one of three ways:
//
//   - FillGap takes the files of a peer that has those versions. If the peer has only some, it narrows the gap.
//   - Maintain finds that the floors have passed it, and that no pin needs it.
//   - AbandonGap records that no replica has its versions. Reads of them fail with ErrExpired from then on.
//
// For example, a new replica copies the base at 700 and the deltas through 900. Its gap is (0, 700). It has flushed
// through 1,000 when it gets a checkpoint of a peer whose head is 950. FillGap replaces all its files through 950 with
// those of the peer, and describes its delta (900, 1000] as (950, 1000].

// ErrIncomplete reports a read of versions that this history lacks, and that another replica may have.
var ErrIncomplete = errors.New("this replica has not yet copied that history")

// Gap describes the versions that a history lacks although they were not collected. Its zero value stands for none.
type Gap struct {
	// The positions between After and Before may be unreadable. Before is 0 once no copy is awaited.
	After, Before int64
	// LostBefore is the Before of an abandoned gap, until no floor or pin needs it.
	LostBefore int64
}

// IsOpen reports whether the history awaits the files of a peer.
func (g Gap) IsOpen() bool { return g.Before != 0 }

// Includes reports whether position lies in an open gap.
func (g Gap) Includes(position int64) bool { return g.After < position && position < g.Before }

// addInterval returns g widened so that it includes the positions between after and before, if there are any.
func (g Gap) addInterval(after, before int64) Gap {
	switch {
	case before <= after:
	case g.IsOpen():
		g.After, g.Before = min(g.After, after), max(g.Before, before)
	default:
		g.After, g.Before = after, before
	}
	return g
}

// GetGap returns the gap in the last durable manifest.
func (h *History) GetGap() Gap { return h.layout.Load().gap }

// GetLastMissingInterval returns the part of the gap that follows each file in it. A gap spans all omitted intervals,
// so a replica that has missed (100, 200) and (300, 400) has the gap (100, 400), and files for 200 to 300.
func (h *History) GetLastMissingInterval() Gap {
	files := h.layout.Load()
	gap := files.gap
	gap.After = max(gap.After, files.findLastRevisionIn(gap))
	return gap
}

// findLastRevisionIn returns the highest revision of a file that ends in gap, or 0.
func (l *layout) findLastRevisionIn(gap Gap) (revision int64) {
	for _, files := range [][]*tableFile{l.bases, l.deltas} {
		if count := countThrough(files, gap.Before-1); count > 0 && gap.Includes(files[count-1].revision) {
			revision = max(revision, files[count-1].revision)
		}
	}
	return revision
}

// checkReplacement fails unless files with the gap remaining may replace those of l. They must lack less than l, and
// nothing that l has, because l may be the last copy.
func (l *layout) checkReplacement(remaining Gap) error {
	isNarrower := remaining.Before < l.gap.Before || (remaining.Before == l.gap.Before && remaining.After > l.gap.After)
	if remaining.IsOpen() && (!isNarrower || l.findLastRevisionIn(remaining) != 0) {
		return fmt.Errorf("a history with the gap %+v cannot replace one with the gap %+v", remaining, l.gap)
	}
	return nil
}

// explainExpiry replaces an ErrExpired with ErrIncomplete if l has an open gap.
func (l *layout) explainExpiry(err error) error {
	if l.gap.IsOpen() && errors.Is(err, ErrExpired) {
		return l.newIncompleteError()
	}
	return err
}

// checkVersionsAfter precedes a read of the versions above position that omits collected ones instead of failing.
func (l *layout) checkVersionsAfter(position int64) error {
	if l.gap.IsOpen() && position < l.gap.Before {
		return l.newIncompleteError()
	}
	return nil
}

func (l *layout) newIncompleteError() error {
	return fmt.Errorf("%w: it lacks versions between revisions %d and %d", ErrIncomplete, l.gap.After, l.gap.Before)
}

// setGap replaces the gap in manifest, which the store has validated.
func setGap(manifest *checkpoint.Manifest, gap Gap) {
	stored, callerState, _ := decodeState(manifest.State)
	stored.gap = gap
	manifest.State = stored.encodeState(callerState)
}

// AbandonGap ends an open gap without its versions. It must not run concurrently with Maintain.
func (h *History) AbandonGap() error {
	gap := h.GetGap()
	if !gap.IsOpen() {
		return nil
	}
	return h.storeGap(Gap{LostBefore: max(gap.LostBefore, gap.Before)})
}

func (h *History) storeGap(gap Gap) error {
	if err := h.prepareWrite(); err != nil {
		return err
	}
	return h.updateManifest(func(manifest *checkpoint.Manifest) { setGap(manifest, gap) })
}

// dropExpiredGap forgets a gap that retention does not need. An outdated retention needs more than the current one.
func (h *History) dropExpiredGap(retention *cut.Retention) error {
	files := h.layout.Load()
	if files.gap == (Gap{}) {
		return nil
	}
	for _, span := range retention.ListSpans(h.GetStoredRange()) {
		isUnreadable := func(position int64) bool {
			_, isComplete := files.listChains(span.Keys, position)
			return !isComplete
		}
		if span.Floor < max(files.gap.Before, files.gap.LostBefore) || slices.ContainsFunc(span.Pinned, isUnreadable) {
			return nil
		}
	}
	return h.storeGap(Gap{})
}

// PrepareFill makes later flushes describe the merges of cells that the files of complete need. The source of the first
// copy may have forgotten them, because its own files were all newer. It belongs to the event loop.
func (h *History) PrepareFill(complete *checkpoint.Manifest) (isChanged bool) {
	if peer, _, err := decodeState(complete.State); err == nil && h.GetGap().IsOpen() && peer.absorbed.describesFilesOf(h.absorbed) {
		isChanged = len(peer.absorbed.spans) > 0
		h.absorbed.spans = peer.absorbed.spans
	}
	return isChanged
}

// FillGap replaces the files through the head of complete, an earlier checkpoint of the same log, with hard links to the
// files of complete. A flush must have followed PrepareFill. It must not run concurrently with Maintain.
func (h *History) FillGap(complete *checkpoint.Version) error {
	if err := h.prepareWrite(); err != nil {
		return err
	}
	version := h.config.Store.Acquire()
	defer version.Release()
	own, ownErr := decodeLayout(version.Manifest, h.layout.Load())
	peer, peerErr := decodeLayout(complete.Manifest, &layout{})
	if err := errors.Join(ownErr, peerErr); err != nil || !own.gap.IsOpen() {
		return err
	}
	if peer.headRevision < own.gap.Before {
		return fmt.Errorf("a history with head %d cannot fill the gap %+v", peer.headRevision, own.gap)
	}
	if err := own.checkReplacement(peer.gap); err != nil {
		return err
	}
	deltas, bases, err := own.listFilesAfter(peer)
	if err != nil {
		return err
	}
	added, err := h.config.Store.LinkFiles(complete, slices.DeleteFunc(slices.Clone(complete.Manifest.Files), isStateFile))
	if err != nil {
		return err
	}
	if len(deltas) > 0 && deltas[0].afterRevision < peer.headRevision {
		// A description is immutable, so the shortened delta needs a new number.
		listed, _ := version.FindFile(deltas[0].number)
		listed.Description = deltas[0].startAfter(peer.headRevision).encodeDescription()
		shortened, err := h.config.Store.LinkFiles(version, []checkpoint.File{listed})
		if err != nil {
			h.config.Store.DiscardFiles(added)
			return err
		}
		added, deltas = append(added, shortened...), deltas[1:]
	}
	isObsolete := make(map[uint64]bool)
	for _, file := range slices.Concat(own.bases[:len(own.bases)-len(bases)], own.deltas[:len(own.deltas)-len(deltas)]) {
		isObsolete[file.number] = true
	}
	// Concurrent flushes only add files after the head, so the plan is still valid.
	return h.updateManifest(func(manifest *checkpoint.Manifest) {
		setGap(manifest, peer.gap)
		manifest.Files = append(slices.DeleteFunc(manifest.Files, func(listed checkpoint.File) bool { return isObsolete[listed.Number] }), added...)
	})
}

func (g Gap) appendEncoding(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, g.After), g.Before), g.LostBefore)
}

func readGap(reader *codec.Reader) Gap {
	return Gap{After: reader.ReadInt(), Before: reader.ReadInt(), LostBefore: reader.ReadInt()}
}
