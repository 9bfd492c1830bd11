package replica

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

func TestCheckpointKeepsPartsOfItsCellWithinLimit(t *testing.T) {
	lostKeys, busyKeys := keyspace.Range{End: []byte("m")}, keyspace.Range{Start: []byte("m")}
	cluster := &directory.Directory{Cells: []directory.Cell{{ID: 2, Range: lostKeys}, {ID: 3, Range: busyKeys}}}
	var log, restored committedParts
	home := &twophase.CommittedPart{Revision: 1, Key: []byte("x"), HomeKey: []byte("x"), PartKeys: [][]byte{[]byte("a")}}
	log.addPart(home, cluster)
	log.addPart(&twophase.CommittedPart{Revision: 2, Key: []byte("b"), HomeKey: []byte("a")}, cluster)
	largeKey := bytes.Repeat([]byte("x"), 4096)
	for revision := range int64(2 * maxSavedPartBytes / len(largeKey)) {
		log.addPart(&twophase.CommittedPart{Revision: 3 + revision, Key: largeKey, HomeKey: []byte("y")}, cluster)
	}
	state := &cell.State{Range: busyKeys}
	var encoded bytes.Buffer
	_, _ = (&stateWithParts{state: state, parts: log.selectParts(busyKeys), completeAfter: 7}).WriteTo(&encoded)
	// A replica can be loaded several times in one process.
	for range 2 {
		saved, remainder, err := cutSavedParts(encoded.Bytes())
		if err != nil || saved.completeAfter != 7 || !bytes.Equal(remainder, state.Encode()) || encoded.Len() > maxSavedPartBytes {
			t.Fatalf("the state of %d bytes has the parts %+v and the error %v", encoded.Len(), saved, err)
		}
		restored.addSavedParts(saved.parts)
	}
	if parts, isComplete := restored.listParts(lostKeys, 0); len(parts) != 1 || !reflect.DeepEqual(parts[0], home) || !isComplete {
		t.Errorf("the lost cell has the parts %v, and isComplete is %t; expected only %v", parts, isComplete, home)
	}
	if parts, isComplete := restored.listParts(busyKeys, 0); isComplete || len(parts) == 0 {
		t.Errorf("the busy cell has %d parts, and isComplete is %t", len(parts), isComplete)
	}
}
