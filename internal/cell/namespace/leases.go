package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// MaxLeaseSeconds is etcd's limit of a TTL.
	MaxLeaseSeconds = 9_000_000_000

	microsecondsPerSecond = 1_000_000
	// leaseBytes is what a lease counts against the quota.
	leaseBytes = 256
)

// Lease describes a lease of a namespace.
type Lease struct {
	ID int64
	// TTL is the granted one, in seconds. In a response it is 0 for a lease that does not exist.
	TTL int64
	// Deadline is a cluster time, in microseconds.
	Deadline int64
}

func (v *view) hasLease(id int64) bool {
	return v.rows.FindRow(v.buildLeaseKey(leaseSection, id, nil), &v.found)
}

func (v *view) findLease(id int64) Lease {
	if !v.hasLease(id) {
		return Lease{ID: id}
	}
	return v.decodeLease(&v.found)
}

func (v *view) decodeLease(row *record.Record) Lease {
	id := int64(binary.BigEndian.Uint64(v.getSuffix(leaseSection, row)))
	return Lease{ID: id, TTL: codec.NewReader(row.Value).ReadInt(), Deadline: v.rows.GetDeadline(row)}
}

// listLeases returns the leases from the encoded ID start on.
func (v *view) listLeases(start []byte, response *Response) {
	for row := range v.rows.ScanRows(v.buildRange(leaseSection, keyspace.Range{Start: start})) {
		if len(response.Leases) == maxVisitedRows {
			response.NextKey = v.getSuffix(leaseSection, row)
			return
		}
		v.visitedCount++
		response.Leases = append(response.Leases, v.decodeLease(row))
	}
}

// listAttachedKeys returns keys of the lease with id from start on, until they have maxBytes. They alias the cell.
func (v *view) listAttachedKeys(id int64, start []byte, maxBytes int64) (keys [][]byte, nextKey []byte) {
	attachments := keyspace.NewPrefixRange(bytes.Clone(v.buildLeaseKey(attachmentSection, id, nil)))
	attachments.Start = append(slices.Clip(attachments.Start), start...)
	for row := range v.rows.ScanRows(attachments) {
		key := v.getSuffix(attachmentSection, row)[leaseIDBytes:]
		if maxBytes <= 0 {
			return keys, key
		}
		v.visitedCount++
		maxBytes -= measureRow(key, nil)
		keys = append(keys, key)
	}
	return keys, nil
}

func (e *editor) writeLease(id, ttlSeconds, remainingMicroseconds int64) {
	e.value = codec.AppendInt(e.value[:0], ttlSeconds)
	e.store.PutRow(e.buildLeaseKey(leaseSection, id, nil), e.value, remainingMicroseconds)
}

func (e *editor) grantLease(granted Lease) Status {
	switch {
	case granted.ID == e.state.endingLease:
		return StatusPending
	case e.hasLease(granted.ID):
		return StatusLeaseExists
	case e.exceedsQuota(leaseBytes):
		return StatusNoSpace
	}
	e.writeLease(granted.ID, granted.TTL, granted.TTL*microsecondsPerSecond)
	e.state.leaseCount++
	return StatusOK
}

// renewLeases returns the TTL of each requested lease. An ID may repeat.
func (e *editor) renewLeases(requested []Lease) []Lease {
	renewed := make([]Lease, len(requested))
	for index, lease := range requested {
		renewed[index] = Lease{ID: lease.ID}
		if lease.ID != e.state.endingLease {
			renewed[index].TTL = e.findLease(lease.ID).TTL
		}
		if ttl := renewed[index].TTL; ttl != 0 && e.found.Revision != e.store.GetRevision() {
			e.writeLease(lease.ID, ttl, ttl*microsecondsPerSecond)
		}
	}
	return renewed
}

func (e *editor) revokeLease(id int64) Status {
	if !e.hasLease(id) {
		return StatusLeaseNotFound
	}
	e.endLease(id)
	return StatusOK
}

// endLease deletes the keys of a lease at one revision, and then its row, if it has one. Until the last step that row stays,
// so that an expiry is repeated.
func (e *editor) endLease(id int64) {
	for hasMore := true; hasMore; {
		keys, nextKey := e.listAttachedKeys(id, nil, PageBytes/8)
		hasMore = nextKey != nil
		for index, key := range keys {
			keys[index] = bytes.Clone(key)
		}
		if len(e.deleteKeys(keys)) > 0 {
			e.state.endingLease = id
			return
		}
	}
	if e.hasLease(id) {
		e.store.DeleteRow(e.buildLeaseKey(leaseSection, id, nil))
		e.state.leaseCount--
	}
	e.state.endingLease = 0
	e.finishRevision()
}

// IsLeaseKey reports whether key is that of a lease in a namespace.
func IsLeaseKey(key []byte) bool {
	prefix := keyspace.FindNamespacePrefix(key)
	suffix, isInSection := bytes.CutPrefix(key[len(prefix):], []byte(leaseSection))
	return prefix != nil && isInSection && len(suffix) == leaseIDBytes
}

// ExpireLease executes one step towards the end of the lease whose row has key, which must not alias the cell. The row stays
// due until the last step. It takes revisions of the cell for itself, and returns the number of deleted keys.
func ExpireLease(store Store, key []byte, discardsValues bool) (deletedCount int) {
	store.AdvanceRevision()
	defer store.AdvanceRevision()
	e := newEditor(store, &Target{Prefix: keyspace.FindNamespacePrefix(key), DiscardsValues: discardsValues})
	defer e.releaseEditor()
	switch {
	case e.state.phase != phaseOpen && !store.HasIntent():
		// A restore or a load may still be adding the keys of the lease. editor.reopen deletes them.
		store.DeleteRow(key)
	case e.isPending():
		e.executeNextStep()
	default:
		e.revokeLease(int64(binary.BigEndian.Uint64(key[len(key)-leaseIDBytes:])))
	}
	e.finishCommand()
	return e.step.deletedCount
}
