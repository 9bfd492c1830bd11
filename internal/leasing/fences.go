package leasing

import (
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// Applying a command depends on these limits, so changing one needs a feature level.
const (
	// takeoverTimeout is how long, in microseconds, a rejected put has to take a key before its holder can open the
	// fence again. Without it, a holder that writes often would cancel every takeover.
	takeoverTimeout = 2_000_000
	// maxReleasedFences is the number of fences of one lease in the state fenceReleased at which the cell has them closed.
	maxReleasedFences = 256
)

// getRowLease returns the lease to which row is attached, or 0.
func getRowLease(row *record.Record) int64 {
	if row.Expiry.IsLeaseRecord() {
		return 0
	}
	return row.Expiry.Lease
}

func hasKey(cell Cell, id int64, key string) bool {
	var row record.Record
	cell.FindRecord([]byte(key), &row)
	return getRowLease(&row) == id
}

// deriveFence returns the fence of row, if the table has none.
func (t *fenceTable) deriveFence(row *record.Record) fence {
	derived := fence{lease: getRowLease(row), startRevision: row.CreateRevision, liveRevision: row.Expiry.Basis}
	if row.CreateRevision < t.startRevision {
		derived.startRevision = row.Revision
	}
	return derived
}

// RecordVersion must receive each version that the cell commits, and its predecessor, if either has a lease.
func (s *State) RecordVersion(previous, version *record.Record) {
	formerID, id := getRowLease(previous), getRowLease(version)
	if !s.IsKeyed() || formerID == 0 && id == 0 {
		return
	}
	key := string(version.Key)
	s.migrateRow(key, previous)
	current, isStored := s.fences.byKey.Get(key)
	switch {
	case id == 0 && current.state == fenceOpen:
		current.state = fenceReleased
		s.fences.setFence(key, current)
	case id == 0 && current.state == fenceClosed:
		s.fences.removeFence(key)
	case id == 0 || id == formerID && isStored:
	case id == formerID:
		s.fences.setClosedFence(version, s.fences.deriveFence(previous).startRevision)
	default:
		// Txn.AdmitWrites has found the former fence closed.
		s.fences.setClosedFence(version, version.Revision)
	}
}

// setClosedFence stores the fence of row only if deriveFence would not find its startRevision.
func (t *fenceTable) setClosedFence(row *record.Record, startRevision int64) {
	closed := t.deriveFence(row)
	if closed.startRevision == startRevision {
		t.removeFence(string(row.Key))
		return
	}
	closed.startRevision = startRevision
	t.setFence(string(row.Key), closed)
}

// openFence is step 2 for token of the lease with id.
func (t *fenceTable) openFence(cell Cell, id int64, token lease.Token) lease.Verdict {
	var row record.Record
	cell.FindRecord(token.Key, &row)
	current, isStored := t.byKey.Get(string(token.Key))
	if !isStored {
		current = t.deriveFence(&row)
	}
	switch {
	case id == 0 || current.lease != id:
		return lease.TokenInvalid
	case token.Revision < current.startRevision || token.Revision >= cell.GetRevision():
		return lease.TokenInvalid
	case current.closingRevision != 0 && getRowLease(&row) != id:
		return lease.TokenInvalid
	case current.closingRevision != 0 && cell.GetRevision() < current.closingRevision+takeoverTimeout:
		return lease.TokenContested
	case current.state == fenceOpen || current.state == fenceReleased:
		return lease.TokenValid
	}
	current.state = fenceOpen
	current.closingRevision = 0
	t.setFence(string(token.Key), current)
	if t.startClosingReleasedFences(id, cell.GetRevision()) {
		return lease.TokenValidWithClosingFences
	}
	return lease.TokenValid
}

// startClosingReleasedFences bounds the fences of a lease that acquires and releases ever more keys. It does nothing
// and returns false if the lease with id has fewer than maxReleasedFences.
func (t *fenceTable) startClosingReleasedFences(id, revision int64) bool {
	keys := slices.Collect(t.scanKeys(id, fenceReleased))
	if len(keys) < maxReleasedFences {
		return false
	}
	for _, key := range keys {
		t.startClosing(key, revision)
	}
	return true
}

// startClosing takes the key of a fence that is not closed.
func (t *fenceTable) startClosing(key string, revision int64) {
	if current, _ := t.byKey.Get(key); current.state != fenceClosing {
		current.state = fenceClosing
		current.closingRevision = revision
		t.setFence(key, current)
	}
}

// startTakeovers is step 4 for each key that writes attach to a lease while its fence is not closed. It returns the
// lease of the first of those fences, or 0.
func (t *fenceTable) startTakeovers(cell Cell, writes map[string]record.Record) (formerID int64) {
	if t.byKey.Len() == 0 {
		return 0
	}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		id := writes[key].Expiry.Lease
		current, _ := t.byKey.Get(key)
		if id == 0 || current.state == fenceClosed || hasKey(cell, id, key) {
			continue
		}
		// Only one lease is closed at a time, so the timeout of the others must not start yet.
		if formerID == 0 || formerID == current.lease {
			formerID = current.lease
			t.startClosing(key, cell.GetRevision())
		}
	}
	return formerID
}

// closeFences is step 7 for the lease with id, after a rejection at rejectionRevision.
func (t *fenceTable) closeFences(cell Cell, id, rejectionRevision int64) {
	for _, key := range slices.Collect(t.scanKeys(id, fenceClosing)) {
		switch current, _ := t.byKey.Get(key); {
		case current.closingRevision > rejectionRevision:
		case hasKey(cell, id, key):
			current.state = fenceClosed
			t.setFence(key, current)
		default:
			t.removeFence(key)
		}
	}
}

// RemoveFences follows the deletion of keys of the lease with id, which ended at endRevision. Step 6 has preceded that
// deletion, so the fences of the keys that the lease no longer has are closed.
func (s *State) RemoveFences(id, endRevision int64) {
	for _, state := range []fenceState{fenceReleased, fenceClosing} {
		for _, key := range slices.Collect(s.fences.scanKeys(id, state)) {
			// A late duplicate must keep the fences of a later lease with the same ID.
			if current, _ := s.fences.byKey.Get(key); current.liveRevision < endRevision {
				s.fences.removeFence(key)
			}
		}
	}
}
