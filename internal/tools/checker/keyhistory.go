package checker

import (
	"cmp"
	"fmt"
	"slices"
)

// keyHistory is the part of a History that concerns one key.
type keyHistory struct {
	key    ByteString
	writes []*Operation // whatever their outcome
	reads  []keyRead    // successful gets, lists and snapshot reads
}

// keyRead is what one read said about one key.
type keyRead struct {
	// Exactly one of operation and snapshot is set.
	operation *Operation
	snapshot  *SnapshotRead
	row       *Row // nil if the key was absent
	// position is the revision at which the key was evaluated. It is -1 if that is
	// not known, as for a list, which may evaluate its parts at several.
	position int64
}

func (r keyRead) getPromise() Promise {
	if r.snapshot != nil {
		return r.snapshot.getPromise()
	}
	return PromiseLinearizable
}

func (r keyRead) getReturn() Timestamp {
	if r.snapshot != nil {
		return r.snapshot.Return
	}
	return r.operation.Return
}

// String describes the request without the rows of other keys.
func (r keyRead) String() string {
	if r.snapshot != nil {
		request := *r.snapshot
		request.Rows = nil
		return fmt.Sprintf("%s returned %s at position %d", formatEvent(request), formatEvent(r.row), r.position)
	}
	request := *r.operation
	request.Rows = nil
	return fmt.Sprintf("%s returned %s", formatEvent(request), formatEvent(r.row))
}

// buildKeyHistories splits the history by key. A range read says something about
// every key in its range, whether or not it returned a row for it.
func (v *verifier) buildKeyHistories() {
	byKey := map[ByteString]*keyHistory{}
	for _, operation := range v.history.Operations {
		if !operation.isWrite() && operation.Kind != KindGet {
			continue
		}
		key := byKey[operation.Key]
		if key == nil {
			key = &keyHistory{key: operation.Key}
			byKey[operation.Key] = key
			v.keys = append(v.keys, key)
		}
		if operation.isWrite() {
			key.writes = append(key.writes, operation)
		}
		if expiry := operation.buildExpiry(); expiry != nil {
			key.writes = append(key.writes, expiry)
		}
	}
	slices.SortFunc(v.keys, func(a, b *keyHistory) int { return cmp.Compare(a.key, b.key) })

	for _, operation := range v.history.Operations {
		switch {
		case operation.Kind == KindGet && operation.isAnswered():
			v.distributeRows(keyRead{operation: operation}, operation.Key, operation.Key+"\x00", operation.Rows,
				func(ByteString) int64 { return operation.Revision })
		case operation.Kind == KindReadTxn && operation.Outcome == OutcomeOK:
			v.distributeRows(keyRead{operation: operation}, operation.Key, operation.End, operation.Rows,
				func(ByteString) int64 { return operation.Revision })
		case operation.Kind == KindList && operation.Outcome == OutcomeOK:
			v.distributeRows(keyRead{operation: operation}, operation.Key, operation.End, operation.Rows,
				func(ByteString) int64 { return -1 })
		}
	}
	for _, read := range v.history.SnapshotReads {
		if read.Outcome != OutcomeOK {
			continue
		}
		getPosition := func(ByteString) int64 { return read.AsOf }
		if read.Cut != 0 {
			cut := v.cuts[read.Cut]
			if cut == nil || len(cut.Ranges) == 0 {
				v.report.addInconclusive("cut %d was read, but its ranges were not recorded", read.Cut)
				continue
			}
			getPosition = cut.getPosition
		}
		v.distributeRows(keyRead{snapshot: read}, read.Start, read.End, read.Rows, getPosition)
	}
}

// distributeRows adds read to the history of each key in [start, end).
func (v *verifier) distributeRows(read keyRead, start, end ByteString, rows []Row, getPosition func(ByteString) int64) {
	first, _ := slices.BinarySearchFunc(v.keys, start, func(key *keyHistory, start ByteString) int {
		return cmp.Compare(key.key, start)
	})
	for _, key := range v.keys[first:] {
		if !isBelowEnd(key.key, end) {
			break
		}
		read.row, read.position = nil, getPosition(key.key)
		if len(rows) > 0 && rows[0].Key == key.key {
			read.row, rows = &rows[0], rows[1:]
		}
		key.reads = append(key.reads, read)
	}
	if len(rows) > 0 {
		read.row = &rows[0]
		v.report.addViolation(read.getPromise(), "a row is out of order, duplicated, outside the range or never written: %v", read)
	}
}

// findWrites returns the writes of kind with outcome.
func (k *keyHistory) findWrites(kind Kind, outcome Outcome) []*Operation {
	var matches []*Operation
	for _, write := range k.writes {
		if write.Kind == kind && write.Outcome == outcome {
			matches = append(matches, write)
		}
	}
	return matches
}

func (k *keyHistory) isCounter() bool {
	return slices.ContainsFunc(k.writes, func(write *Operation) bool { return write.Kind == KindIncrement })
}
