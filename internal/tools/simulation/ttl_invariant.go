package simulation

import (
	"time"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// runningTTL is the deadline of one version of a record.
type runningTTL struct {
	expiry         record.Expiry
	version        uint64
	createRevision int64
	// endsAt is the simulated time of the first apply of the deadline, plus its TTL.
	endsAt time.Duration
}

// ttlObserver requires that each TTL runs from its commit, which a client cannot observe.
type ttlObserver struct {
	cell.Observer
	cluster *Cluster
	// runningTTLs has the records of all cells, by key.
	runningTTLs map[string]runningTTL
}

func (o ttlObserver) HandleVersion(version *record.Record) {
	o.Observer.HandleVersion(version)
	key, now := string(version.Key), o.cluster.Scheduler.GetTime()
	running, exists := o.runningTTLs[key]
	delete(o.runningTTLs, key)
	// A recovery may have lost the previous version.
	isSuccessor := exists && version.Version == running.version+1 && version.CreateRevision == running.createRevision
	isLeaseEnd := version.Expiry.IsLeaseRecord() && version.Expiry.Basis == 0
	switch {
	case version.Deleted && version.Expired || isLeaseEnd && lease.Decode(version.Value).IsExpired:
		if isSuccessor && now < running.endsAt {
			o.cluster.Failf("%q expires %v before its TTL has passed since its commit", key, running.endsAt-now)
		}
	case version.Deleted || isLeaseEnd || version.Expiry.ExpiresAt == 0 || version.SourceRevision != 0:
	default:
		// A merge shifts the basis of a deadline without a version, and starts no TTL.
		running.expiry.Basis = version.Expiry.Basis
		if !isSuccessor || running.expiry != version.Expiry {
			running.endsAt = now + time.Duration(version.Expiry.ExpiresAt-version.Revision)*time.Microsecond
		}
		// A version that keeps a deadline from before a recovery has an unknown TTL.
		if exists && !isSuccessor {
			running.endsAt = now
		}
		o.runningTTLs[key] = runningTTL{
			expiry: version.Expiry, version: version.Version, createRevision: version.CreateRevision, endsAt: running.endsAt,
		}
	}
}
