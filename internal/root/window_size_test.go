package root

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestWindowBoundsCopiesOfDeclaredPrefixes(t *testing.T) {
	const maxSizeBytes = 32 << 20
	cluster := new(directory.Directory)
	config := ClientConfig{Clock: zeroClock{}, GetDirectory: func() *directory.Directory { return cluster }}
	cache := &cutCache{client: &Client{config: config}}
	var declared cut.CrossCell
	for index := range 1000 {
		declared.CrossCellKeys = append(declared.CrossCellKeys, keyspace.NewPrefixRange(fmt.Appendf(nil, "%0127d/", index)))
	}
	for number := range uint64(200) {
		added := &cut.Cut{Header: cut.Header{Number: number + 1}, Positions: cut.Positions{Values: []int64{1}}, CrossCell: declared}
		cache.extendWindow(&cutBatch{cuts: []*packedCut{{Cut: added}}})
	}
	window := cache.window.Load()
	if sizeBytes := 2 * len(declared.AppendTo(nil)) * len(window.cuts); sizeBytes > maxSizeBytes || window.getLast().Number != 200 {
		t.Errorf("the window has %d bytes through cut %d; expected at most %d through cut 200", sizeBytes, window.getLast().Number, maxSizeBytes)
	}
}
