package cell

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// drawBatchEntry returns an entry that may be empty, long, compressed or malformed. Some writes reuse a request ID.
func drawBatchEntry(random *rand.Rand) []byte {
	writes := make([]*cutlinev1.Operation, []int{0, 1, 3, 2*prefetchedCommandCount + 1}[random.IntN(4)])
	for index := range writes {
		operationType := []cutlinev1.OperationType{put, put, remove, increment}[random.IntN(4)]
		key := fmt.Sprint("key/", random.IntN(20_000))
		writes[index] = newWrite(operationType, random.IntN(100_000), key, strings.Repeat("1", random.IntN(100)))
	}
	entry := encodeEntry(1, writes...)
	switch random.IntN(10) {
	case 0:
		return CompressEntry(entry)
	case 1:
		return entry[:len(entry)-1]
	default:
		return entry
	}
}

func TestEntryBatchChangesNoResult(t *testing.T) {
	type pendingEntry struct {
		cellIndex int
		data      []byte
	}
	random := rand.New(rand.NewPCG(1, 1))
	var batched, single []*harness
	for range 3 {
		batched = append(batched, newHarness(t, keyspace.Range{}))
		single = append(single, newHarness(t, keyspace.Range{}))
	}
	var batch EntryBatch
	for range 300 {
		var pending []pendingEntry
		for cellIndex, subject := range batched {
			for range random.IntN(4) {
				data := drawBatchEntry(random)
				if isAnnounced := random.IntN(10) > 0; isAnnounced {
					batch.AddEntry(subject.cell, data)
				}
				if isApplied := random.IntN(10) > 0; isApplied {
					pending = append(pending, pendingEntry{cellIndex, data})
				}
			}
		}
		for _, entry := range pending {
			actual, expected := batched[entry.cellIndex], single[entry.cellIndex]
			err := batch.TakeEntry(actual.cell, entry.data).Apply(actual)
			if expectedErr := expected.cell.Apply(entry.data, expected); (err == nil) != (expectedErr == nil) {
				t.Fatalf("Apply returned %v, expected %v", err, expectedErr)
			}
		}
	}
	for index, actual := range batched {
		expected := single[index]
		if !slices.Equal(actual.outcomes, expected.outcomes) || !reflect.DeepEqual(actual.records, expected.records) {
			t.Errorf("cell %d has other outcomes or versions than without a batch", index)
		}
		if !bytes.Equal(actual.cell.CaptureState().Encode(), expected.cell.CaptureState().Encode()) {
			t.Errorf("cell %d has another state than without a batch", index)
		}
	}
}

func TestEntryBatchDecodesReusedMemoryAgain(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	first := encodeEntry(1, newWrite(put, 1, "a", "v"))
	reused := encodeEntry(2, newWrite(put, 2, "b", "v"))
	var batch EntryBatch
	batch.AddEntry(subject.cell, first)
	batch.AddEntry(subject.cell, reused)
	err := errors.Join(batch.TakeEntry(subject.cell, first).Apply(subject), subject.cell.Apply(reused, subject))
	copy(reused, encodeEntry(3, newWrite(put, 3, "c", "v")))
	if err = errors.Join(err, batch.TakeEntry(subject.cell, reused).Apply(subject)); err != nil {
		t.Fatal(err)
	}
	if len(subject.records) != 3 {
		t.Fatalf("three puts stored %d keys", len(subject.records))
	}
}
