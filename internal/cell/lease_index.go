package cell

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/muralto/cutline/internal/model/record"
)

const (
	// endedLeaseBasis is the record.Expiry.Basis of an ended lease. Every deadline is above it.
	endedLeaseBasis = 0
	// leaseEntryBytes is the size of a leaseEntry in nodes that are half full.
	leaseEntryBytes = 48
	// maxNewlyEndedLeases bounds leaseIndex.newlyEndedIDs, which only a leader drains.
	maxNewlyEndedLeases = 1024
)

// leaseEntry is a lease, its deadline in measured time, and the commit delay of that deadline.
type leaseEntry struct{ deadline, id, commitDelay int64 }

// isBefore orders equal deadlines as the keys of their leases.
func (e leaseEntry) isBefore(other leaseEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && uint64(e.id) < uint64(other.id)
}

// leaseIndex orders the records of leases by deadline, so the ended ones come first. It is separate from
// the expiry index of keys because each renewal changes it, and here that touches only the oldest and the
// newest nodes (journal/leases.md). Like that index, it is derived from the records. Its zero value is empty.
type leaseIndex struct {
	entries *btree.BTreeG[leaseEntry]
	// reservedKeys holds the keys of Cell.scanReservedRows, and those that a split has given away.
	reservedKeys btree.Set[string]
	// newlyEndedIDs is the queue of Cell.TakeNewlyEndedLeases. It is no replicated state.
	newlyEndedIDs []int64
}

func (x *leaseIndex) addNewlyEnded(id int64) {
	if len(x.newlyEndedIDs) == maxNewlyEndedLeases {
		x.newlyEndedIDs = x.newlyEndedIDs[1:]
	}
	x.newlyEndedIDs = append(x.newlyEndedIDs, id)
}

func (x *leaseIndex) addLease(expiry *record.Expiry, commitDelay int64) {
	if x.entries == nil {
		x.entries = btree.NewBTreeGOptions(leaseEntry.isBefore, btree.Options{NoLocks: true})
	}
	x.entries.Set(leaseEntry{deadline: expiry.Basis, id: expiry.Lease, commitDelay: commitDelay})
}

func (x *leaseIndex) removeLease(expiry *record.Expiry) (commitDelay int64) {
	removed, _ := x.entries.Delete(leaseEntry{deadline: expiry.Basis, id: expiry.Lease})
	return removed.commitDelay
}

// scanFrom yields the entries from first on.
func (x *leaseIndex) scanFrom(first leaseEntry) iter.Seq[leaseEntry] {
	return func(yield func(leaseEntry) bool) {
		if x.entries != nil {
			x.entries.Ascend(first, yield)
		}
	}
}

func (x *leaseIndex) scanLiveLeases() iter.Seq[leaseEntry] {
	return x.scanFrom(leaseEntry{deadline: endedLeaseBasis + 1})
}

// scanDeadlines is the deadlineScanner of the leases.
func (x *leaseIndex) scanDeadlines(firstDeadline int64) iter.Seq[deadlineEntry] {
	return func(yield func(deadlineEntry) bool) {
		for entry := range x.scanFrom(leaseEntry{deadline: firstDeadline}) {
			if !yield(deadlineEntry{deadline: entry.deadline, commitDelay: entry.commitDelay, leaseID: entry.id}) {
				return
			}
		}
	}
}

func (x *leaseIndex) countEntries() int {
	if x.entries == nil {
		return 0
	}
	return x.entries.Len()
}

func (x *leaseIndex) getMemoryBytes() int64 { return int64(x.countEntries()) * leaseEntryBytes }

// CountLeases includes the leases that a split has given away, until they are purged.
func (c *Cell) CountLeases() int { return c.leases.countEntries() }
