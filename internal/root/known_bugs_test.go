package root

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A batch omits a layout that its receiver knows, but not the declared prefixes.
func TestKnownBugEachCutRepeatsCrossCellPrefixes(t *testing.T) {
	const prefixCount, prefixBytes, cutCount = 1000, 128, 10
	var declared cut.CrossCell
	for index := range prefixCount {
		prefix := fmt.Appendf(nil, "%0*d/", prefixBytes-1, index)
		declared.CrossCellKeys = append(declared.CrossCellKeys, keyspace.NewPrefixRange(prefix))
	}
	layout, batch := newCutLayout([][]byte{nil}), new(cutBatch)
	for number := range uint64(cutCount) {
		sealed := &cut.Cut{Header: cut.Header{Number: number + 1}, Positions: cut.Positions{Values: []int64{1}}, CrossCell: declared}
		batch.cuts = append(batch.cuts, packCut(sealed, layout))
	}
	if sizeBytes := len(batch.encodeBatch([]layoutHash{layout.hash})); sizeBytes < cutCount*prefixCount*prefixBytes {
		t.Fatalf("%d cuts with equal prefixes take %d bytes, so the bug is fixed", cutCount, sizeBytes)
	}
}
