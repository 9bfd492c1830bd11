package history

import (
	"errors"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// WriteSearchResult tells whether a key has a version above a position. A higher result overrides a lower one.
type WriteSearchResult uint8

const (
	// KeyUnwritten means that the key has no such version.
	KeyUnwritten WriteSearchResult = iota
	// KeyHistoryExpired means that such a version may have been collected.
	KeyHistoryExpired
	// KeyWritten means that the key has such a version.
	KeyWritten
)

// SearchWrites searches for the versions above position of keys, which are sorted. It visits the index of each key
// whose result is not KeyUnwritten. That of a key outside the view is KeyHistoryExpired.
func (v *View) SearchWrites(keys [][]byte, position int64, visit func(index int, result WriteSearchResult)) error {
	if len(keys) == 0 {
		return nil
	}
	covered := keyspace.Range{Start: keys[0], End: keyspace.NewKeyRange(keys[len(keys)-1]).End}
	position = min(position, v.lastRevision)
	files, chains, err := v.listReadChains(covered, position)
	if err == nil {
		err = files.checkVersionsAfter(position)
	}
	if err != nil && !errors.Is(err, ErrExpired) {
		return err
	}
	index := 0
	for _, part := range chains {
		changes, isRetained := files.findChangeChain(Comparison{Keys: part.keys, Low: position, High: v.lastRevision})
		if !isRetained {
			continue
		}
		for ; index < len(keys) && string(keys[index]) < string(part.keys.Start); index++ {
			visit(index, KeyHistoryExpired)
		}
		finder := newKeyFinder(v.listSources(files, changes, v.lastRevision), v.lastRevision)
		for ; index < len(keys) && part.keys.Contains(keys[index]); index++ {
			version, err := finder.findVersion(keys[index])
			if err != nil {
				closeSources(finder.sources)
				return err
			}
			if version != nil && version.Revision > position {
				visit(index, KeyWritten)
			}
		}
		closeSources(finder.sources)
	}
	for ; index < len(keys); index++ {
		visit(index, KeyHistoryExpired)
	}
	return nil
}
