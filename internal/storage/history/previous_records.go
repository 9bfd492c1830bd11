package history

import (
	"bytes"
	"errors"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

// A page has all versions of its keys above query.After. A version therefore replaced either an earlier one of the page,
// or the record of its key at query.After. Those records are read in batches, in key order, so that a batch opens each
// file and reads each block at most once.
const (
	// A batch is for at least minPreviousBatchBytes of versions, unless its records exceed maxPreviousBatchBytes.
	minPreviousBatchBytes = 8 << 10
	maxPreviousBatchBytes = 8 << 20
	// Reading this number of keys from files takes about timeslice.Duration.
	readKeysPerSlice = 16
)

var errBatchTooLarge = errors.New("the records of a batch exceed maxPreviousBatchBytes")

// addPreviousRecords returns page in the format of ChangeQuery.WithPrevious.
func (v *View) addPreviousRecords(page ChangePage, query *ChangeQuery) (ChangePage, error) {
	extended := ChangePage{Position: page.Position, NextKey: page.NextKey}
	limit := pageLimit{maxBytes: query.MaxBytes, partBytes: query.getPartBytes()}
	// bodies holds the live record of each known key before the next version, or nil.
	bodies := map[string][]byte{}
	for remaining := page.Entries; len(remaining) > 0; {
		key, body, rest, _ := splitChangeEntry(remaining)
		if !limit.admitVersion(&extended, key, record.GetRevision(body)) {
			break
		}
		// Usually a record has about the size of the version that replaces it.
		batchBytes := max((query.MaxBytes-len(extended.Entries))/2, minPreviousBatchBytes)
		for _, isKnown := bodies[string(key)]; !isKnown; _, isKnown = bodies[string(key)] {
			err := v.readPreviousBatch(listUnknownKeys(remaining, batchBytes, bodies), query, bodies)
			if err != nil && !errors.Is(err, errBatchTooLarge) {
				return ChangePage{}, err
			}
			batchBytes /= 8
		}
		extended.Entries = appendChangeEntry(appendChangeEntry(extended.Entries, key, body), nil, bodies[string(key)])
		if record.IsTombstone(body) {
			body = nil
		}
		bodies[string(key)] = body
		remaining = rest
	}
	return extended, nil
}

// listUnknownKeys returns the sorted keys that bodies lacks, of the first entry and those within maxBytes.
func listUnknownKeys(entries []byte, maxBytes int, bodies map[string][]byte) (keys [][]byte) {
	for remaining := entries; len(remaining) > 0 && len(entries)-len(remaining) <= maxBytes; {
		key, _, rest, _ := splitChangeEntry(remaining)
		if _, isKnown := bodies[string(key)]; !isKnown {
			keys = append(keys, key)
		}
		remaining = rest
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// readPreviousBatch adds the records of keys at query.After to bodies. After an error, it has added none.
func (v *View) readPreviousBatch(keys [][]byte, query *ChangeQuery, bodies map[string][]byte) error {
	hull := keyspace.Range{Start: keys[0], End: keyspace.NewKeyRange(keys[len(keys)-1]).End}
	files, chains, err := v.listReadChains(hull, query.After)
	if err != nil {
		return err
	}
	found, totalBytes := make([][]byte, len(keys)), 0
	for _, part := range chains {
		finder := newKeyFinder(v.listSources(files, part, query.After), min(query.After, v.lastRevision))
		for index := 0; index < len(keys) && err == nil; index++ {
			if !part.keys.Contains(keys[index]) {
				continue
			}
			timeslice.YieldEvery(readKeysPerSlice, index)
			var previous *record.Record
			if previous, err = finder.findVersion(keys[index]); totalBytes > maxPreviousBatchBytes {
				err = errBatchTooLarge
			} else if err == nil && omitTombstone(previous) != nil {
				found[index] = previous.AppendBody(nil)
				totalBytes += len(found[index])
			}
		}
		if closeSources(finder.sources); err != nil {
			return err
		}
	}
	for index, key := range keys {
		bodies[string(key)] = found[index]
	}
	return nil
}
