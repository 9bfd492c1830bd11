package history

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// maxComparedDeltaCount bounds the deltas that a comparison merges by choice, each of which needs its read buffers.
const maxComparedDeltaCount = 256

// Comparison selects the keys that may differ between two positions.
type Comparison struct {
	Keys keyspace.Range
	// Low must not exceed High.
	Low, High int64
	// VisitKey receives the live records of key at Low and at High, each nil if there is none. It runs in key order,
	// until it returns false, for every key whose records differ. It also runs for the other keys that the comparison
	// passes, so that the caller can bound the work. Their records are equal, or both nil.
	VisitKey func(key []byte, low, high *record.Record) bool
	// VisitVersion, if set, receives the versions of a key in (Low, High] before VisitKey runs for that key. The
	// comparison then fails with ErrExpired if some of them were collected.
	VisitVersion func(*record.Record)
}

// ComparePositions runs comparison. Its requirements and errors are those of Read at both positions.
//
// Where the deltas between the positions are retained, it merges only those, and looks up each of their keys at Low.
// Where they were collected, or are larger than both states, it joins a read at each position.
func (v *View) ComparePositions(comparison Comparison) error {
	if _, _, err := v.listReadChains(comparison.Keys, comparison.High); err != nil {
		return err
	}
	files, chains, err := v.listReadChains(comparison.Keys, comparison.Low)
	if err != nil || comparison.Low == comparison.High {
		return err
	}
	if keys := comparison.Keys.Intersect(v.keys); comparison.Low <= 0 && !keys.IsEmpty() {
		for _, part := range v.absorbed.divideKeys(keys, 0) {
			chains = append(chains, chain{keys: part})
		}
	}
	part := comparison
	shouldContinue := true
	part.VisitKey = func(key []byte, low, high *record.Record) bool {
		shouldContinue = comparison.VisitKey(key, low, high)
		return shouldContinue
	}
	for index := 0; index < len(chains) && shouldContinue && err == nil; index++ {
		part.Keys = chains[index].keys
		err = v.compareChain(files, chains[index], part)
	}
	return err
}

// compareChain runs comparison, whose keys have lowChain at its low position.
func (v *View) compareChain(files *layout, lowChain chain, comparison Comparison) error {
	changes, isRetained := files.findChangeChain(comparison)
	if comparison.VisitVersion != nil && !isRetained {
		return files.explainExpiry(newChangesExpiredError(comparison.Low, comparison.Keys))
	}
	if comparison.VisitVersion == nil && (!isRetained || v.isJoinCheaper(files, lowChain, changes, comparison.High)) {
		return v.joinReads(comparison)
	}
	finder := newKeyFinder(v.listSources(files, lowChain, comparison.Low), min(comparison.Low, v.lastRevision))
	defer closeSources(finder.sources)
	sources := v.listSources(files, changes, comparison.High)
	// The shared index of a segment may hold versions that are newer than the view.
	comparison.High = min(comparison.High, v.lastRevision)
	return compareChangedKeys(sources, finder, comparison)
}

// findChangeChain returns the deltas that hold the flushed versions in (comparison.Low, comparison.High], or false if
// some were collected. No file has a version above its own revision, so late versions are in those deltas too.
func (l *layout) findChangeChain(comparison Comparison) (chain, bool) {
	bases := l.bases[:countThrough(l.bases, comparison.Low)]
	found, isComplete := l.findChainFrom(bases, comparison.Keys, min(comparison.High, l.headRevision))
	// Below its floor, an absorbed span has only the states at its pins.
	isComplete = isComplete && comparison.Low >= l.absorbed.findSpan(comparison.Keys).Floor
	return chain{keys: comparison.Keys, deltas: found.deltas[countThrough(found.deltas, comparison.Low):]}, isComplete
}

// isJoinCheaper reports whether changes is larger than lowChain and the chain at highPosition together.
func (v *View) isJoinCheaper(files *layout, lowChain, changes chain, highPosition int64) bool {
	if len(changes.deltas) > maxComparedDeltaCount {
		return true
	}
	highChain, isComplete := files.findChain(changes.keys, highPosition)
	if !isComplete || highChain.base == lowChain.base {
		return false
	}
	return v.measureChain(changes) > v.measureChain(lowChain)+v.measureChain(highChain)
}

// measureChain omits a file whose index is unreadable. A read that needs the file reports the error.
func (v *View) measureChain(measured chain) (sizeBytes int64) {
	for _, file := range measured.listFiles() {
		if size, err := measureRange(v.version, file, measured.keys); err == nil {
			sizeBytes += size.ownBytes
		}
	}
	return sizeBytes
}

// compareChangedKeys runs comparison for the keys of sources, which hold every version between its positions.
func compareChangedKeys(sources []source, finder *keyFinder, comparison Comparison) error {
	// newest is a copy of the first entry of the current key. The key is visited once all its entries have been.
	var newest entry
	var version record.Record
	finishKey := func() (shouldContinue bool, _ error) {
		if len(newest.key) == 0 {
			return true, nil
		}
		key := newest.key
		newest.key = key[:0]
		if newest.revision <= comparison.Low {
			return comparison.VisitKey(key, nil, nil), nil
		}
		low, err := finder.findVersion(key)
		if err = cmp.Or(err, version.DecodeBody(key, newest.body)); err != nil {
			return false, err
		}
		return comparison.VisitKey(key, omitTombstone(low), omitTombstone(&version)), nil
	}
	selected := selection{keys: comparison.Keys, position: comparison.High, isNewestOnly: comparison.VisitVersion == nil}
	err := mergeSources(sources, selected, func(current *entry) (bool, error) {
		if !bytes.Equal(current.key, newest.key) {
			if shouldContinue, err := finishKey(); !shouldContinue {
				return false, err
			}
			newest.key = append(newest.key, current.key...)
			newest.revision = current.revision
			newest.body = append(newest.body[:0], current.body...)
		}
		if comparison.VisitVersion != nil && current.revision > comparison.Low {
			if err := version.DecodeBody(current.key, current.body); err != nil {
				return false, err
			}
			comparison.VisitVersion(&version)
		}
		return true, nil
	})
	if err == nil {
		_, err = finishKey()
	}
	return err
}

func omitTombstone(version *record.Record) *record.Record {
	if version == nil || version.Deleted {
		return nil
	}
	return version
}

// keyFinder is findNewest for ascending keys. Its sources stay open, so it decodes each block at most once.
type keyFinder struct {
	position int64
	// cursors has an element for each of sources.
	sources []source
	cursors []lazyCursor
	found   record.Record
}

// lazyCursor is the current entry of a source. Its key is empty before the first seek.
type lazyCursor struct {
	entry
	isExhausted bool
}

func newKeyFinder(sources []source, position int64) *keyFinder {
	return &keyFinder{position: position, sources: sources, cursors: make([]lazyCursor, len(sources))}
}

// findVersion returns the newest version of key, which is valid until the next call, or nil.
func (f *keyFinder) findVersion(key []byte) (*record.Record, error) {
	for index := len(f.sources) - 1; index >= 0; index-- {
		input, current := f.sources[index], &f.cursors[index]
		if !current.isExhausted && current.compareVersion(key, f.position) < 0 {
			isValid, err := input.mayContainKey(key)
			if isValid {
				isValid, err = input.seekEntry(key, f.position, &current.entry)
				current.isExhausted = !isValid
			}
			if err != nil {
				return nil, err
			}
			if !isValid {
				continue
			}
		}
		if !current.isExhausted && bytes.Equal(current.key, key) {
			return &f.found, f.found.DecodeBody(key, current.body)
		}
	}
	return nil, nil
}

// joinReads runs comparison for every key that is live at either position.
func (v *View) joinReads(comparison Comparison) error {
	var lowErr error
	readLow, stopLow := iter.Pull(func(yield func(*record.Record) bool) {
		lowErr = v.Read(comparison.Keys, comparison.Low, yield)
	})
	defer stopLow()
	low, _ := readLow()
	shouldContinue := lowErr == nil
	// visitLow visits and consumes low. After a failed read, a further key would appear as created.
	visitLow := func(high *record.Record) {
		shouldContinue = comparison.VisitKey(low.Key, low, high)
		low, _ = readLow()
		shouldContinue = shouldContinue && lowErr == nil
	}
	highErr := v.Read(comparison.Keys, comparison.High, func(high *record.Record) bool {
		for shouldContinue && low != nil && bytes.Compare(low.Key, high.Key) < 0 {
			visitLow(nil)
		}
		switch {
		case !shouldContinue:
		case low != nil && bytes.Equal(low.Key, high.Key):
			visitLow(high)
		default:
			shouldContinue = comparison.VisitKey(high.Key, nil, high)
		}
		return shouldContinue
	})
	for shouldContinue && low != nil && highErr == nil {
		visitLow(nil)
	}
	return cmp.Or(highErr, lowErr)
}
