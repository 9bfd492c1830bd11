package checker

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	fencedKeyName = "fenced"
	// maxLeaseStepDelay separates the requests of a LeaseWorkload.
	maxLeaseStepDelay = 300 * time.Millisecond
)

// LeaseStore sends the requests of a LeaseWorkload. Its methods block, and its errors carry a
// cutlinev1.Error.
type LeaseStore interface {
	GetTimestamp() Timestamp
	// Sleep returns false if the workload must end.
	Sleep(duration time.Duration) bool
	GrantLease(ttl time.Duration) (id int64, err error)
	RenewLease(id int64) error
	RevokeLease(id int64) error
	PutKey(request *cutlinev1.PutRequest) (revision int64, err error)
	// PutFencedKey is PutKey for a request with a fence, whose lease has acquired lock at lockRevision.
	PutFencedKey(request *cutlinev1.PutRequest, lock string, lockRevision int64) (revision int64, err error)
	// GetRevision returns 0 if key is absent.
	GetRevision(key string) (int64, error)
	// GetKey fails as NOT_FOUND if key is absent.
	GetKey(key string) error
}

// LeaseWorkload is one client of TTLs, leases and locks. A holder stops renewing at a random time and
// goes on writing, as a process does after a pause.
type LeaseWorkload struct {
	Store  LeaseStore
	Random *rand.Rand
	// Prefixes lie in different cells, and are the same for all clients. The first one holds the lock.
	Prefixes []string

	trace *LeaseTrace
	// keys holds the acknowledged keys that end with the trace.
	keys []string
	puts []*Operation
	// tenures are those of RunContendedTrace, and releases its puts that do not depend on the lease.
	tenures  []*LeaseTrace
	releases []*Operation
}

// RunTrace uses one lease or one TTL until after its end. It returns false if it could not create one.
// RecordTrace must follow in either case.
func (w *LeaseWorkload) RunTrace() bool {
	ttl := cutlinev1.MinLeaseTTL + time.Duration(w.Random.IntN(1500))*time.Millisecond
	w.trace = &LeaseTrace{TTL: ttl, RenewalCall: w.Store.GetTimestamp()}
	w.keys, w.puts = nil, nil
	var err error
	if w.Random.IntN(5) == 0 {
		err = w.putExpiringKey(&cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
	} else {
		w.trace.Lease, err = w.Store.GrantLease(ttl)
		w.trace.GrantReturn = w.Store.GetTimestamp()
	}
	if err != nil {
		w.Store.Sleep(maxLeaseStepDelay)
		w.trace = nil
		return false
	}
	if w.trace.Lease != 0 {
		w.runSteps(time.Duration(w.Random.Int64N(int64(2*ttl))), true)
	}
	if w.trace.Lease != 0 && w.Random.IntN(2) == 0 {
		w.revokeLease()
		w.runSteps(2*maxLeaseStepDelay, false)
	} else {
		w.runSteps(ttl+time.Second, false)
	}
	return true
}

// RunLockAttempt is a RunTrace that only grants a lease with ttl and tries once to acquire lock. The caller may
// revoke the lease at any time. It returns nil if the grant fails.
func (w *LeaseWorkload) RunLockAttempt(lock string, ttl time.Duration) *LeaseTrace {
	call := w.Store.GetTimestamp()
	w.trace, w.puts = nil, nil
	if id, err := w.Store.GrantLease(ttl); err == nil {
		w.trace = &LeaseTrace{Lease: id, TTL: ttl, RenewalCall: call}
		w.useLease(func() error { return w.acquireLock(lock) })
		w.trace.RevocationCall = w.Store.GetTimestamp()
	}
	return w.trace
}

// RecordTrace adds the trace and the puts of the last run to history. It returns their highest revision.
func (w *LeaseWorkload) RecordTrace(history *History) (highestRevision int64) {
	for _, put := range w.puts {
		highestRevision = max(highestRevision, put.Revision)
		if put.ExpiresFrom != 0 && w.trace != nil && !slices.Contains(w.releases, put) {
			put.ExpiresFrom = max(put.Call, w.trace.getEarliestEnd())
		}
	}
	history.Operations = append(history.Operations, w.puts...)
	if w.trace != nil {
		history.Leases.Traces = append(history.Leases.Traces, w.trace)
		history.Leases.HasFinalRows = false
		w.recordTenures(history)
	}
	return highestRevision
}

// putKey sends request with a unique value.
func (w *LeaseWorkload) putKey(request *cutlinev1.PutRequest) (int64, error) {
	return w.recordPut(request, w.Store.PutKey)
}

func (w *LeaseWorkload) recordPut(request *cutlinev1.PutRequest, sendPut func(*cutlinev1.PutRequest) (int64, error)) (int64, error) {
	request.Value = fmt.Appendf(nil, "%x-%d", w.trace.Lease, len(w.puts))
	prefix, _, _ := strings.Cut(string(request.Key), LeaseKeyMarker)
	if !slices.Contains(w.trace.KeyPrefixes, ByteString(prefix)) {
		w.trace.KeyPrefixes = append(w.trace.KeyPrefixes, ByteString(prefix))
	}
	call := w.Store.GetTimestamp()
	revision, err := sendPut(request)
	w.puts = append(w.puts, NewLeasePut(request, call, w.Store.GetTimestamp(), revision, err))
	return revision, err
}

func (w *LeaseWorkload) runSteps(duration time.Duration, isRenewing bool) {
	end := w.Store.GetTimestamp() + Timestamp(duration)
	for w.Store.GetTimestamp() < end && w.Store.Sleep(1+time.Duration(w.Random.Int64N(int64(maxLeaseStepDelay)))) {
		switch choice := w.Random.IntN(8); {
		case len(w.keys) > 0 && (choice < 2 || w.trace.Lease == 0):
			w.readKey()
		case choice < 3:
			w.useLease(func() error { return w.putExpiringKey(&cutlinev1.PutRequest{Lease: w.trace.Lease}) })
		case choice < 5 && isRenewing:
			w.useLease(w.renewLease)
		case choice < 5 && (w.trace.FirstEndReturn != 0 || w.trace.FirstFencedReturn != 0):
			// This detects a revived lease. It keeps RenewalCall, by which the end that preceded it is judged.
			w.useLease(func() error { return w.Store.RenewLease(w.trace.Lease) })
		case w.trace.Token == 0:
			w.useLease(func() error { return w.acquireLock(w.Prefixes[0] + LeaseKeyMarker + "lock") })
		default:
			w.useLease(w.putKeyWithOnlyToken)
		}
	}
}

// useLease records what a request that needs a live lease shows.
func (w *LeaseWorkload) useLease(sendRequest func() error) {
	call := w.Store.GetTimestamp()
	switch ClassifyError(sendRequest()) {
	case OutcomeOK:
		w.trace.LastLiveCall = call
	case OutcomeNotFound:
		w.recordEnd()
	default:
	}
}

func (w *LeaseWorkload) recordEnd() {
	w.trace.FirstEndReturn = cmp.Or(w.trace.FirstEndReturn, w.Store.GetTimestamp())
}

func (w *LeaseWorkload) newKey(name string) []byte {
	prefix := w.Prefixes[w.Random.IntN(len(w.Prefixes))]
	return fmt.Appendf(nil, "%s%s%s-%016x", prefix, LeaseKeyMarker, name, w.Random.Uint64())
}

func (w *LeaseWorkload) putExpiringKey(request *cutlinev1.PutRequest) error {
	request.Key = w.newKey("expiring")
	_, err := w.putKey(request)
	if err == nil {
		w.keys = append(w.keys, string(request.Key))
	}
	return err
}

func (w *LeaseWorkload) readKey() {
	call := w.Store.GetTimestamp()
	switch ClassifyError(w.Store.GetKey(w.keys[w.Random.IntN(len(w.keys))])) {
	case OutcomeOK:
		w.trace.LastKeyCall = call
	case OutcomeNotFound:
		w.recordEnd()
	default:
	}
}

func (w *LeaseWorkload) renewLease() error {
	call := w.Store.GetTimestamp()
	err := w.Store.RenewLease(w.trace.Lease)
	if err == nil {
		w.trace.RenewalCall = call
	}
	return err
}

func (w *LeaseWorkload) revokeLease() {
	w.trace.RevocationCall = w.Store.GetTimestamp()
	if w.Store.RevokeLease(w.trace.Lease) == nil {
		w.trace.RevocationReturn = w.Store.GetTimestamp()
	}
}

func (w *LeaseWorkload) acquireLock(key string) error {
	revision, err := w.putKey(
		&cutlinev1.PutRequest{Key: []byte(key), IfRevision: new(int64(0)), Lease: w.trace.Lease},
	)
	if err == nil {
		w.trace.Lock = ByteString(key)
		w.trace.Token = revision
	}
	return err
}

// putKeyWithOnlyToken is for a lock that no client overwrites, so a rejection shows the end of the lease.
func (w *LeaseWorkload) putKeyWithOnlyToken() error {
	err := w.putFencedKey(w.trace)
	if ClassifyError(err) == OutcomeConditionFailed {
		w.trace.FirstFencedReturn = cmp.Or(w.trace.FirstFencedReturn, w.Store.GetTimestamp())
	}
	return err
}

// putFencedKey writes with the token of tenure, and records the write there.
func (w *LeaseWorkload) putFencedKey(tenure *LeaseTrace) error {
	key := w.newKey(fencedKeyName)
	revision, err := w.recordPut(&cutlinev1.PutRequest{Key: key, FenceLease: tenure.Lease}, func(request *cutlinev1.PutRequest) (int64, error) {
		return w.Store.PutFencedKey(request, string(tenure.Lock), tenure.Token)
	})
	tenure.FencedWrites = append(tenure.FencedWrites, &FencedWrite{Key: ByteString(key), Outcome: ClassifyError(err), Revision: revision})
	return err
}
