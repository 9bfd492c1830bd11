package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/codec"
)

// formatVersion starts Manifest.State, and covers the descriptions and the files.
const formatVersion = 3

// progress is the part of Manifest.State that belongs to this package.
type progress struct {
	// headRevision is that of the newest flushed version. The history has no version
	// in (headRevision, flushedRevision], so an idle cell needs no empty deltas.
	headRevision, flushedRevision int64
}

// NewInitialState returns the Manifest.State of an empty history with the caller's state.
func NewInitialState(state []byte) []byte { return progress{}.encodeState(state) }

func (p progress) encodeState(callerState []byte) []byte {
	buffer := codec.AppendUint(make([]byte, 0, 1+2*binary.MaxVarintLen64+len(callerState)), formatVersion)
	return append(codec.AppendInt(codec.AppendInt(buffer, p.headRevision), p.flushedRevision), callerState...)
}

// description is the File.Description of a base or a delta.
type description struct {
	isBase bool
	// A delta holds the versions in (afterRevision, revision]. A base holds the live
	// records at revision, and its afterRevision is 0.
	afterRevision, revision int64
	// The index is at the end of the file.
	indexBytes    int64
	indexChecksum uint64
}

func (d description) encode() []byte {
	buffer := codec.AppendInt(codec.AppendBool(nil, d.isBase), d.afterRevision)
	return codec.AppendUint(codec.AppendInt(codec.AppendInt(buffer, d.revision), d.indexBytes), d.indexChecksum)
}

func decodeDescription(encoded []byte) (description, error) {
	reader := codec.NewReader(encoded)
	decoded := description{
		isBase: reader.ReadBool(), afterRevision: reader.ReadInt(), revision: reader.ReadInt(),
		indexBytes: reader.ReadInt(), indexChecksum: reader.ReadUint(),
	}
	if decoded.afterRevision < 0 || decoded.afterRevision >= decoded.revision || decoded.indexBytes < 0 {
		reader.Fail()
	}
	return decoded, reader.Finish()
}

// layout is a decoded manifest. It is immutable, and does not keep files on disk.
type layout struct {
	progress
	manifest *checkpoint.Manifest
	// The caller's state is stateFile if that is not nil, and otherwise inlineState.
	inlineState []byte
	stateFile   *checkpoint.File
	// bases and deltas are sorted by revision.
	bases, deltas []*tableFile
}

// decodeLayout decodes manifest. It shares the files that previous has in common
// with it, and so their cached indexes.
func decodeLayout(manifest *checkpoint.Manifest, previous *layout) (*layout, error) {
	if manifest == previous.manifest {
		return previous, nil
	}
	reader := codec.NewReader(manifest.State)
	if version := reader.ReadUint(); reader.Err() == nil && version != formatVersion {
		return nil, fmt.Errorf("%w: history has format %d, supported %d", codec.ErrNewerFormat, version, formatVersion)
	}
	decoded := &layout{
		progress: progress{headRevision: reader.ReadInt(), flushedRevision: reader.ReadInt()},
		manifest: manifest, inlineState: reader.ReadRest(),
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode history state: %w", err)
	}
	knownFiles := map[uint64]*tableFile{}
	for _, file := range slices.Concat(previous.bases, previous.deltas) {
		knownFiles[file.number] = file
	}
	for index, listed := range manifest.Files {
		if isStateFile(listed) {
			decoded.stateFile = &manifest.Files[index]
			continue
		}
		file := knownFiles[listed.Number]
		if file == nil {
			content, err := decodeDescription(listed.Description)
			if err != nil {
				return nil, fmt.Errorf("decode description of history file %d: %w", listed.Number, err)
			}
			file = &tableFile{description: content, number: listed.Number, size: listed.Size}
		}
		if file.isBase {
			decoded.bases = append(decoded.bases, file)
		} else {
			decoded.deltas = append(decoded.deltas, file)
		}
	}
	compareRevisions := func(a, b *tableFile) int { return cmp.Compare(a.revision, b.revision) }
	slices.SortFunc(decoded.bases, compareRevisions)
	slices.SortFunc(decoded.deltas, compareRevisions)
	if _, isComplete := decoded.findChain(decoded.headRevision); !isComplete {
		return nil, fmt.Errorf("%w: history files do not reach the head revision %d", codec.ErrCorrupt, decoded.headRevision)
	}
	return decoded, nil
}

// chain holds the files that a read at one position needs.
type chain struct {
	// base is nil for the empty state at revision 0.
	base *tableFile
	// deltas are sorted by revision. The first may start before the base, and the last
	// may end after the position.
	deltas []*tableFile
}

func (c chain) getBaseRevision() int64 {
	if c.base == nil {
		return 0
	}
	return c.base.revision
}

// listFiles returns the files of the chain, oldest first.
func (c chain) listFiles() []*tableFile {
	if c.base == nil {
		return c.deltas
	}
	return append([]*tableFile{c.base}, c.deltas...)
}

// countThrough returns the number of files whose revision is at most revision.
func countThrough(files []*tableFile, revision int64) int {
	return sort.Search(len(files), func(index int) bool { return files[index].revision > revision })
}

// findChain returns the chain of position, or false if it has a gap.
func (l *layout) findChain(position int64) (chain, bool) {
	position = min(position, l.headRevision)
	var found chain
	if count := countThrough(l.bases, position); count > 0 {
		found.base = l.bases[count-1]
	}
	reachedRevision := found.getBaseRevision()
	start := countThrough(l.deltas, reachedRevision)
	end := start
	for ; reachedRevision < position; end++ {
		if end == len(l.deltas) || l.deltas[end].afterRevision > reachedRevision {
			return chain{}, false
		}
		reachedRevision = l.deltas[end].revision
	}
	found.deltas = l.deltas[start:end:end]
	return found, true
}
