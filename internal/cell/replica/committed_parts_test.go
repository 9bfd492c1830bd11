package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

func TestBusyCellDisplacesNoPartOfLostCell(t *testing.T) {
	lostKeys, busyKeys := keyspace.Range{End: []byte("m")}, keyspace.Range{Start: []byte("m")}
	cluster := &directory.Directory{Cells: []directory.Cell{{ID: 2, Range: lostKeys}, {ID: 3, Range: busyKeys}}}
	var log committedParts
	log.addPart(&twophase.CommittedPart{Revision: 1, Key: []byte("x"), HomeKey: []byte("a")}, cluster)
	largeKey := make([]byte, 4096)
	for revision := range int64(2 * maxCommittedPartBytes / len(largeKey)) {
		log.addPart(&twophase.CommittedPart{Revision: 2 + revision, Key: largeKey, HomeKey: []byte("y")}, cluster)
	}
	if parts, isComplete := log.listParts(lostKeys, 0); len(parts) != 1 || !isComplete {
		t.Errorf("the lost cell has %d parts, and isComplete is %t; expected 1 and true", len(parts), isComplete)
	}
	if _, isComplete := log.listParts(busyKeys, 0); isComplete || log.sizeBytes > maxCommittedPartBytes {
		t.Errorf("the log has %d bytes, and isComplete is %t for the busy cell", log.sizeBytes, isComplete)
	}
}
