package cell

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

func encodeCompressibleEntry() []byte {
	var keys []string
	for index := range 500 {
		keys = append(keys, fmt.Sprintf("vm/tenant/instance-%04d", index))
	}
	return encodeEntry(10, newRowWrite(1, 5, keys...), newWrite(put, 2, keys[7], "later"))
}

func TestCompressedEntryHasEffectOfOriginal(t *testing.T) {
	original := encodeCompressibleEntry()
	compressed := CompressEntry(slices.Clone(original))
	if level := GetFeatureLevel(compressed); level != directory.FeatureLevelCompressedEntries {
		t.Fatalf("the compressed entry needs feature level %d", level)
	}
	if len(compressed) > len(original)/2 {
		t.Fatalf("an entry of %d bytes is compressed to %d; expected at most half", len(original), len(compressed))
	}
	var expected, actual rowObserver
	err := errors.Join(
		newHarness(t, keyspace.Range{}).cell.Apply(original, &expected),
		newHarness(t, keyspace.Range{}).cell.Apply(compressed, &actual))
	if err != nil || actual.outcome != expected.outcome || !slices.Equal(actual.versions, expected.versions) {
		t.Fatalf("the effects are %v, with error %v; expected %v", actual, err, expected)
	}
}

func TestCompressedEntryNeedsLevelOfItsCommands(t *testing.T) {
	entry := encodeCompressibleEntry()
	commandStart := len(entry)
	entry = AppendCommand(entry, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")})
	EnableCheckedRules(entry[commandStart:])
	compressed := CompressEntry(entry)
	if level := GetFeatureLevel(compressed); !IsCompressedEntry(compressed) || level != directory.FeatureLevelCheckedState {
		t.Fatalf("the entry of type %#x needs feature level %d; expected %d", compressed[0], level, directory.FeatureLevelCheckedState)
	}
}

func TestMalformedCompressedEntryHasNoEffect(t *testing.T) {
	compressed := CompressEntry(encodeCompressibleEntry())
	for name, entry := range map[string][]byte{
		"empty":     compressed[:1],
		"truncated": compressed[:len(compressed)-1],
		"oversized": binary.AppendUvarint([]byte{compressedEntryType}, 1<<31),
	} {
		subject := newHarness(t, keyspace.Range{}).cell
		initialRevision := subject.GetRevision()
		err := subject.Apply(entry, discardingObserver{})
		if !errors.Is(err, codec.ErrCorrupt) || subject.GetRevision() != initialRevision {
			t.Errorf("the %s entry leads to revision %d, with error %v", name, subject.GetRevision(), err)
		}
	}
}

func FuzzCompressedEntry(f *testing.F) {
	f.Add(CompressEntry(encodeCompressibleEntry())[1:])
	f.Fuzz(func(t *testing.T, block []byte) {
		var observer rowObserver
		subject := newHarness(t, keyspace.Range{}).cell
		defer subject.Release()
		err := subject.Apply(append([]byte{compressedEntryType}, block...), &observer)
		if err != nil && len(observer.versions) > 0 {
			t.Fatalf("the entry stored %d versions before error %v", len(observer.versions), err)
		}
	})
}
