package checker

import (
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// contendedLockCount is small, so that the clients take each other's locks.
	contendedLockCount = 4
	contendedStepCount = 24
	contendedLeaseTTL  = 2500 * time.Millisecond
)

// RunContendedTrace is a RunTrace whose lease acquires several locks, also by overwriting their holders and after losing
// them. It goes on writing with the tokens of all its tenures.
func (w *LeaseWorkload) RunContendedTrace() bool {
	w.trace = &LeaseTrace{TTL: contendedLeaseTTL, RenewalCall: w.Store.GetTimestamp()}
	w.keys, w.puts = nil, nil
	var err error
	if w.trace.Lease, err = w.Store.GrantLease(contendedLeaseTTL); err != nil {
		w.Store.Sleep(maxLeaseStepDelay)
		w.trace = nil
		return false
	}
	w.trace.GrantReturn = w.Store.GetTimestamp()
	for range contendedStepCount {
		if !w.Store.Sleep(1+time.Duration(w.Random.Int64N(int64(maxLeaseStepDelay/2)))) || w.trace.FirstEndReturn != 0 {
			break
		}
		switch choice := w.Random.IntN(10); {
		case choice < 2:
			w.useLease(w.renewLease)
		case choice < 5 || len(w.tenures) == 0:
			w.takeLock(w.chooseContendedLock())
		case choice < 6:
			w.releaseLock(w.chooseContendedLock())
		default:
			// The last tenures are the most likely to be valid.
			tenure := w.tenures[len(w.tenures)-1-w.Random.IntN(min(len(w.tenures), 3))]
			w.useLease(func() error { return w.putFencedKey(tenure) })
		}
	}
	return true
}

// chooseContendedLock returns one of two keys in each of the first and the last cell.
func (w *LeaseWorkload) chooseContendedLock() []byte {
	index := w.Random.IntN(contendedLockCount)
	return fmt.Appendf(nil, "%s%scontended-%d", w.Prefixes[index%2*(len(w.Prefixes)-1)], LeaseKeyMarker, index)
}

// takeLock acquires lock with a compare-and-swap, whoever holds it.
func (w *LeaseWorkload) takeLock(lock []byte) {
	current, err := w.Store.GetRevision(string(lock))
	if err != nil {
		return
	}
	w.useLease(func() error {
		revision, err := w.putKey(&cutlinev1.PutRequest{Key: lock, IfRevision: &current, Lease: w.trace.Lease})
		if err == nil {
			w.tenures = append(w.tenures, &LeaseTrace{Lease: w.trace.Lease, Lock: ByteString(lock), Token: revision})
		}
		return err
	})
}

// releaseLock overwrites lock without a lease, and lets it expire.
func (w *LeaseWorkload) releaseLock(lock []byte) {
	// The history has the outcome.
	_, _ = w.putKey(&cutlinev1.PutRequest{Key: lock, TtlMs: 1})
	w.releases = append(w.releases, w.puts[len(w.puts)-1])
}

// recordTenures adds a trace for each tenure of the last run, which has only a token and its writes.
func (w *LeaseWorkload) recordTenures(history *History) {
	for _, tenure := range w.tenures {
		tenure.KeyPrefixes = slices.Clone(w.trace.KeyPrefixes)
		history.Leases.Traces = append(history.Leases.Traces, tenure)
	}
	w.tenures, w.releases = nil, nil
}
