package history

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/record"
)

// SplitOff ends p with the first revision in which addEntry reports that p is full, and returns the remainder, or nil.
// addEntry gets each version before that. Like a small page, p ends with a NextKey and has no remainder if that revision
// continues for smallRevisionPartBytes. p must have no NextKey. A malformed entry leaves it unchanged.
func (p *ChangePage) SplitOff(withPrevious bool, addEntry func(key []byte, sizeBytes int) (isFull bool)) *ChangePage {
	var version record.Record
	isFull, lastRevision, fullBytes := false, int64(0), 0
	for offset := 0; offset < len(p.Entries); {
		key, body, rest, isValid := splitChangeEntry(p.Entries[offset:])
		if isValid && withPrevious {
			_, _, rest, isValid = splitChangeEntry(rest)
		}
		if !isValid || version.DecodeBody(key, body) != nil {
			return nil
		}
		end := len(p.Entries) - len(rest)
		switch {
		case !isFull:
			isFull, lastRevision, fullBytes = addEntry(key, end-offset), version.Revision, end
		case version.Revision > lastRevision:
			remainder := &ChangePage{Entries: p.Entries[offset:], Position: p.Position, HasMore: p.HasMore}
			// The copy keeps the changes of p from retaining the whole page.
			*p = ChangePage{Entries: bytes.Clone(p.Entries[:offset]), Position: lastRevision, HasMore: true}
			return remainder
		case offset-fullBytes >= smallRevisionPartBytes:
			*p = ChangePage{Entries: p.Entries[:offset], Position: lastRevision - 1, HasMore: true, NextKey: key}
			return nil
		}
		offset = end
	}
	return nil
}
