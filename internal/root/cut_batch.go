package root

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// fetchMode selects the cuts of a fetchRequest. The values are part of the peer protocol.
type fetchMode uint8

const (
	// fetchFrom waits for the cut with the number, and selects the cuts from it through the latest. It selects only
	// later ones if the source no longer has that cut in memory, and only the latest if the number is 0.
	fetchFrom fetchMode = iota
	// fetchNumber waits for the cut with the number, and selects it.
	fetchNumber
	// fetchLatest selects the latest cut of the nearest root replica.
	fetchLatest
	// fetchConfirmed selects a cut that is at least as new as every cut that was published before the request.
	fetchConfirmed
)

type fetchKey struct {
	mode   fetchMode
	number uint64
}

// fetchRequest asks a root replica, or a source in the tree, for a cutBatch.
type fetchRequest struct {
	fetchKey
	// knownLayouts are omitted from the response.
	knownLayouts []layoutHash
}

func (r *fetchRequest) encodeRequest() []byte {
	buffer := codec.AppendUint(codec.AppendUint(nil, uint64(r.mode)), r.number)
	for _, hash := range r.knownLayouts {
		buffer = appendLayoutHash(buffer, hash)
	}
	return buffer
}

func decodeFetchRequest(encoded []byte) (*fetchRequest, error) {
	reader := codec.NewReader(encoded)
	mode := reader.ReadUint()
	if mode > uint64(fetchConfirmed) {
		reader.Fail()
	}
	decoded := &fetchRequest{fetchKey: fetchKey{mode: fetchMode(mode), number: reader.ReadUint()}}
	for reader.HasMore() {
		decoded.knownLayouts = append(decoded.knownLayouts, readLayoutHash(reader))
	}
	return decoded, reader.Finish()
}

type layoutHash = xxh3.Uint128

func appendLayoutHash(buffer []byte, hash layoutHash) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, hash.Hi), hash.Lo)
}

func readLayoutHash(reader *codec.Reader) layoutHash {
	return layoutHash{Hi: reader.ReadUint(), Lo: reader.ReadUint()}
}

// cutLayout holds the range boundaries of a cut. They are about 100 times as large as its encoded positions, and
// change only with a split, so they are named by their hash.
type cutLayout struct {
	starts  [][]byte
	encoded []byte
	hash    layoutHash
}

func newCutLayout(starts [][]byte) *cutLayout {
	var encoded []byte
	for _, start := range starts {
		encoded = codec.AppendBytes(encoded, start)
	}
	return &cutLayout{starts: starts, encoded: encoded, hash: xxh3.Hash128(encoded)}
}

// decodeCutLayout retains encoded, which is not empty. It returns nil if that is malformed.
func decodeCutLayout(encoded []byte) *cutLayout {
	decoded := &cutLayout{encoded: encoded, hash: xxh3.Hash128(encoded)}
	reader := codec.NewReader(encoded)
	for reader.HasMore() {
		decoded.starts = append(decoded.starts, slices.Clip(reader.ReadBytes()))
	}
	if reader.Finish() != nil || len(decoded.starts[0]) > 0 {
		return nil
	}
	decoded.starts[0] = nil
	return decoded
}

// packedCut is an immutable cut with its encoding, which a node passes down the tree as a copy of bytes.
type packedCut struct {
	*cut.Cut
	layout  *cutLayout
	encoded []byte
}

func packCut(source *cut.Cut, layout *cutLayout) *packedCut {
	encoded := cut.AppendColumn(source.AppendPreamble(nil), source.Positions.Values, source.SealedAt)
	return &packedCut{Cut: source, layout: layout, encoded: encoded}
}

// unpackCut retains encoded.
func unpackCut(encoded []byte, layout *cutLayout) (*packedCut, error) {
	reader := codec.NewReader(encoded)
	decoded := cut.ReadWithPositions(reader, func(sealedAt int64) cut.Positions {
		values := make([]int64, len(layout.starts))
		cut.ReadColumn(reader, values, sealedAt)
		return cut.Positions{Starts: layout.starts, Values: values}
	})
	return &packedCut{Cut: decoded, layout: layout, encoded: encoded}, reader.Finish()
}

// batchHeader describes the root state from which a cutBatch was read.
type batchHeader struct {
	// epochStart is the result of getEpochStart.
	epochStart uint64
	// floorNumber is that of the oldest retained cut.
	floorNumber uint64
	// lostThrough is at least every revision in a lost interval of a cell.
	lostThrough int64
}

// getEpochStart returns the first cut number of the root's epoch. A recovery of the root and a restore raise it.
func getEpochStart(cluster *directory.Directory) uint64 {
	return cluster.GetFirstCut(uint64(cluster.Root.GetEpoch()))
}

// cutBatch holds one or more consecutive cuts. It is immutable.
type cutBatch struct {
	batchHeader
	cuts []*packedCut
}

func (b *cutBatch) getLast() *packedCut { return b.cuts[len(b.cuts)-1] }

func (b *cutBatch) encodeBatch(knownLayouts []layoutHash) []byte {
	buffer := codec.AppendInt(codec.AppendUint(codec.AppendUint(nil, b.epochStart), b.floorNumber), b.lostThrough)
	for index, packed := range b.cuts {
		hasNewLayout := index == 0 || packed.layout.hash != b.cuts[index-1].layout.hash
		buffer = codec.AppendBool(buffer, hasNewLayout)
		if hasNewLayout && slices.Contains(knownLayouts, packed.layout.hash) {
			buffer = appendLayoutHash(codec.AppendBytes(buffer, nil), packed.layout.hash)
		} else if hasNewLayout {
			buffer = codec.AppendBytes(buffer, packed.layout.encoded)
		}
		buffer = codec.AppendBytes(buffer, packed.encoded)
	}
	return buffer
}

func decodeCutBatch(encoded []byte, knownLayouts []*cutLayout) (*cutBatch, error) {
	reader := codec.NewReader(encoded)
	header := batchHeader{epochStart: reader.ReadUint(), floorNumber: reader.ReadUint(), lostThrough: reader.ReadInt()}
	batch := &cutBatch{batchHeader: header}
	var layout *cutLayout
	for len(batch.cuts) == 0 || reader.HasMore() {
		if reader.ReadBool() {
			layout = readCutLayout(reader, knownLayouts)
		}
		if layout == nil {
			return nil, codec.ErrCorrupt
		}
		packed, err := unpackCut(bytes.Clone(reader.ReadBytes()), layout)
		if err != nil || len(batch.cuts) > 0 && packed.Number != batch.getLast().Number+1 {
			return nil, codec.ErrCorrupt
		}
		batch.cuts = append(batch.cuts, packed)
	}
	return batch, reader.Finish()
}

// readCutLayout returns nil if the layout is malformed or unknown.
func readCutLayout(reader *codec.Reader, knownLayouts []*cutLayout) *cutLayout {
	if encoded := reader.ReadBytes(); len(encoded) > 0 {
		return decodeCutLayout(bytes.Clone(encoded))
	}
	hash := readLayoutHash(reader)
	for _, known := range knownLayouts {
		if known.hash == hash {
			return known
		}
	}
	return nil
}
