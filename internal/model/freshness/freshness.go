// Package freshness bounds the staleness of a copy of some keys, without comparing the clocks of two machines.
//
// The holder of the copy notes its own time, and then reads the revision of the keys linearizably. That is a probe.
// Every write that was acknowledged before the noted time is committed or prepared at or below that revision. Once the
// copy has reached the revision, its staleness is therefore at most the time since the start of the probe. A slow or
// paused probe only yields an older proof (journal/bounded-reads.md).
package freshness

import (
	"slices"
	"time"
)

// maxProofCount bounds Proofs.
const maxProofCount = 8

// Instant is a reading of the clocks of one machine.
type Instant struct {
	Elapsed time.Duration
	// WallTime is in Unix microseconds.
	WallTime int64
	// ClusterTime is in Unix microseconds, or 0 outside a node. It follows the regional peers after a freeze of the machine.
	ClusterTime int64
}

// GetMaxAge returns an upper bound of the real time from i to now, if any clock has run at 90% of the real rate or
// more. A time daemon can slow all by up to 10%.
func (i Instant) GetMaxAge(now Instant) time.Duration {
	measured := i.MeasureAge(now)
	return measured + measured/9
}

// MeasureAge returns the time from i to now. The monotonic clock stops while the machine is suspended, and the wall
// clock can be set back, so the largest difference counts.
func (i Instant) MeasureAge(now Instant) time.Duration {
	return max(now.Elapsed-i.Elapsed, time.Duration(max(now.WallTime-i.WallTime, now.ClusterTime-i.ClusterTime))*time.Microsecond)
}

// Proof is the result of one probe.
type Proof struct {
	// StartedAt precedes the sending of the probe.
	StartedAt Instant
	Revision  int64
}

// Proofs is an immutable list of the proofs for one copy, oldest first. An older proof requires a lower revision, so
// a lagging copy can still use it.
type Proofs []Proof

// AddProof returns p with added, and without the proofs that a copy at appliedRevision no longer needs.
func (p Proofs) AddProof(added Proof, appliedRevision int64) Proofs {
	if len(p) > 0 && added.StartedAt.Elapsed < p[len(p)-1].StartedAt.Elapsed {
		return p
	}
	for len(p) > 1 && p[1].Revision <= appliedRevision {
		p = p[1:]
	}
	if added.Revision <= appliedRevision {
		p = nil
	}
	// A full list drops its newest proof. If it dropped the oldest, a lagging copy would never reach any.
	return append(slices.Clip(p[:min(len(p), maxProofCount-1)]), added)
}

// FindOldest returns the oldest proof whose age at now is at most maxAge, or nil.
func (p Proofs) FindOldest(maxAge time.Duration, now Instant) *Proof {
	for index := range p {
		if p[index].StartedAt.GetMaxAge(now) <= maxAge {
			return &p[index]
		}
	}
	return nil
}

// FindNewestApplied returns the newest proof that a copy at appliedRevision has reached, or nil.
func (p Proofs) FindNewestApplied(appliedRevision int64) *Proof {
	for index := range slices.Backward(p) {
		if p[index].Revision <= appliedRevision {
			return &p[index]
		}
	}
	return nil
}
