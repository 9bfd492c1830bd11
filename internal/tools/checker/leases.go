package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// LeaseKeyMarker precedes the last segment of every key of a LeaseTrace.
const LeaseKeyMarker = "/leased/"

// leaseClientName is the Operation.Client of the puts of all traces.
const leaseClientName = "lease-holder"

// NewLeasePut returns the record of request, a put with a TTL, a lease or a fence that returned revision and err.
func NewLeasePut(request *cutlinev1.PutRequest, call, now Timestamp, revision int64, err error) *Operation {
	put := &Operation{
		Client: leaseClientName, Kind: KindPut, Key: ByteString(request.Key), Value: ByteString(request.Value),
		IfRevision: request.IfRevision, Call: call, Return: now, Outcome: ClassifyError(err), Revision: revision,
	}
	if err != nil {
		// A failed condition or an absent lease may concern another key, so it shows only that the put had no effect.
		put.forgetResult(put.Outcome == OutcomeUnknown)
		put.Error = err.Error()
	}
	if request.FenceLease == 0 {
		put.ExpiresFrom = call
	}
	return put
}

// buildExpiry returns the delete that may follow o, or nil if o has written no expiring row.
func (o *Operation) buildExpiry() *Operation {
	if o.ExpiresFrom == 0 || o.Outcome != OutcomeOK && o.Outcome != OutcomeUnknown {
		return nil
	}
	return &Operation{
		Client: "expiry", Kind: KindDelete, Key: o.Key, Value: o.Value,
		Call: o.ExpiresFrom, Return: o.ExpiresFrom, Outcome: OutcomeUnknown, isExpiry: true,
	}
}

// LeaseTrace is what one client has observed of one lease, of one further tenure of a lease, or of one key
// with a TTL. Timestamps of events that did not happen are 0.
type LeaseTrace struct {
	// Lease is 0 for a key with a TTL.
	Lease int64         `json:"lease,omitempty"`
	TTL   time.Duration `json:"ttl_ns"`
	// GrantReturn is the acknowledgement of the grant.
	GrantReturn Timestamp `json:"grant_return,omitempty"`
	// RenewalCall is the call of the last acknowledged grant or renewal, or of the put with the TTL.
	RenewalCall Timestamp `json:"renewal_call"`
	// RevocationCall is the call of a revocation, and RevocationReturn its acknowledgement.
	RevocationCall   Timestamp `json:"revocation_call,omitempty"`
	RevocationReturn Timestamp `json:"revocation_return,omitempty"`
	// FirstEndReturn is the first response that showed the end: an absent key or lease.
	FirstEndReturn Timestamp `json:"first_end_return,omitempty"`
	// FirstFencedReturn is the first rejection of a fenced write. Unless a recovery explains it, it also shows the end.
	FirstFencedReturn Timestamp `json:"first_fenced_return,omitempty"`
	// LastLiveCall is the call of the last request that succeeded under the lease, and LastKeyCall that
	// of the last read that found one of its keys.
	LastLiveCall Timestamp `json:"last_live_call,omitempty"`
	LastKeyCall  Timestamp `json:"last_key_call,omitempty"`
	// Lock is the key that the client has acquired with the lease, at the revision Token.
	Lock         ByteString     `json:"lock,omitempty"`
	Token        int64          `json:"token,omitempty"`
	FencedWrites []*FencedWrite `json:"fenced_writes,omitempty"`
	// KeyPrefixes holds the part before LeaseKeyMarker of each key that the client has tried to put.
	KeyPrefixes []ByteString `json:"key_prefixes,omitempty"`
}

// overlapsRange reports whether lost may contain the record of the lease or one of its keys. A lease tracks many
// keys as one range, so all keys with one of KeyPrefixes count.
func (t *LeaseTrace) overlapsRange(lost LostRange) bool {
	leaseKey := ByteString(fmt.Sprintf("%s%016x", cutlinev1.LeaseKeyPrefix, uint64(t.Lease)))
	if t.Lease != 0 && lost.overlaps(leaseKey, leaseKey+"\x00") {
		return true
	}
	return slices.ContainsFunc(t.KeyPrefixes, func(prefix ByteString) bool {
		return lost.overlaps(prefix+LeaseKeyMarker, prefix+LeaseKeyMarker+"\xff")
	})
}

// getEarliestEnd returns the time before which neither the lease nor its keys may end.
func (t *LeaseTrace) getEarliestEnd() Timestamp {
	deadline := t.RenewalCall + Timestamp(t.TTL)
	return min(deadline, cmp.Or(t.RevocationCall, deadline))
}

// FencedWrite is the only put of its key, and is conditional on the lease of its LeaseTrace.
type FencedWrite struct {
	Key      ByteString `json:"key"`
	Outcome  Outcome    `json:"outcome"`
	Revision int64      `json:"revision,omitempty"`
}

// LeaseHistory is the part of a History about TTLs, leases and locks.
type LeaseHistory struct {
	Traces []*LeaseTrace `json:"traces"`
	// FinalRows holds the keys of all traces that exist long after the last renewal.
	FinalRows []Row `json:"final_rows"`
	// HasFinalRows is unset if FinalRows could not be read.
	HasFinalRows bool `json:"has_final_rows"`
}

// SetFinalRows replaces FinalRows, and reports whether every key that must expire has.
func (h *LeaseHistory) SetFinalRows(rows []Row) bool {
	h.FinalRows = rows
	h.HasFinalRows = true
	return !slices.ContainsFunc(rows, mustExpire)
}

// mustExpire holds for all keys of a LeaseTrace but those of its FencedWrites.
func mustExpire(row Row) bool {
	return !strings.Contains(string(row.Key), LeaseKeyMarker+fencedKeyName)
}

func (v *verifier) countLeases() {
	for _, trace := range v.history.Leases.Traces {
		if trace.Token != 0 {
			v.report.countRequest("lock", OutcomeOK)
		}
		if trace.RevocationReturn != 0 {
			v.report.countRequest("lease_revocation", OutcomeOK)
		} else if trace.FirstEndReturn != 0 {
			v.report.countRequest("expiry", OutcomeOK)
		}
		for _, write := range trace.FencedWrites {
			v.report.countRequest("fenced_put", write.Outcome)
		}
	}
}

func (v *verifier) checkLeases() {
	history := &v.history.Leases
	if len(history.Traces) > 0 && !history.HasFinalRows {
		v.report.addInconclusive("the keys of the leases have no final read")
	}
	finalRevisions := map[ByteString]int64{}
	for _, row := range history.FinalRows {
		finalRevisions[row.Key] = row.Revision
		v.checkTrace(PromiseLeaseEnd, mustExpire(row), "a key was never deleted", row)
	}
	traces := slices.SortedFunc(slices.Values(history.Traces), func(left, right *LeaseTrace) int {
		return cmp.Or(cmp.Compare(left.Lock, right.Lock), cmp.Compare(left.Token, right.Token))
	})
	for index, trace := range traces {
		v.checkLifetime(trace)
		var nextToken int64
		for _, next := range traces[index+1:] {
			if next.Lock != trace.Lock || len(trace.FencedWrites) == 0 {
				break
			}
			// The holder may update its own lock.
			if next.Lease != trace.Lease {
				nextToken = next.Token
				break
			}
		}
		for _, write := range trace.FencedWrites {
			v.checkFencedWrite(trace, write, finalRevisions[write.Key], nextToken)
		}
	}
}

func (v *verifier) checkTrace(promise Promise, isViolated bool, description string, event any) {
	if v.report.countCheck(promise, isViolated) {
		v.report.addViolation(promise, "%s: %s", description, formatEvent(event))
	}
}

func (v *verifier) checkLifetime(trace *LeaseTrace) {
	for _, end := range []Timestamp{trace.FirstEndReturn, trace.FirstFencedReturn} {
		if end == 0 {
			continue
		}
		isEarly := end < trace.getEarliestEnd()
		v.checkTrace(PromiseNoEarlyExpiry, isEarly, "the end was observed before the TTL had passed", trace)
		v.checkTrace(PromiseLeaseEnd, trace.LastLiveCall > end, "the lease was used after its end", trace)
	}
	if trace.RevocationReturn != 0 {
		isUsed := max(trace.LastLiveCall, trace.LastKeyCall) > trace.RevocationReturn
		v.checkTrace(PromiseLeaseEnd, isUsed, "the lease or one of its keys existed after its revocation", trace)
	}
}

// checkFencedWrite takes the revision of the key at the end, and the token of the next holder. Each may be 0.
func (v *verifier) checkFencedWrite(trace *LeaseTrace, write *FencedWrite, finalRevision, nextToken int64) {
	isLate := nextToken != 0 && max(write.Revision, finalRevision) >= nextToken
	v.checkTrace(PromiseFencing, isLate, "the former holder of a lock wrote "+string(write.Key), trace)
	if v.history.Leases.HasFinalRows && write.Outcome != OutcomeUnknown {
		v.checkTrace(PromiseFencing, finalRevision != write.Revision, "the final row contradicts the outcome", write)
	}
}
