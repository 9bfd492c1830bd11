package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/record"
)

const microsecondsPerMillisecond = 1000

// errLeaseRejection aborts the evaluation of a transaction whose leaseRejection is set, which then leaves no result.
var errLeaseRejection = new(cutlinev1.Error)

// acceptLeaseChecks precedes the conditions of request.
func (t *transaction) acceptLeaseChecks(request *cutlinev1.TxnRequest) *cutlinev1.Error {
	t.leases, t.leaseRejection = t.cell.expiry.leases.StartTxn(t.cell, request)
	if t.leaseRejection.Kind != 0 {
		return errLeaseRejection
	}
	return t.leases.CheckFence(request.FenceLease)
}

func (c *Cell) rejectCommand(rejection leasing.Rejection) Outcome {
	return Outcome{revision: c.revision, code: codeLeaseRejection, rejection: rejection.Kind, detail: rejection.Lease}
}

// computeExpiry returns the expiry of the version that put writes after current.
func (t *transaction) computeExpiry(put *cutlinev1.TxnPut, current *record.Record) (record.Expiry, *cutlinev1.Error) {
	switch {
	case put.KeepExpiry:
		return current.Expiry, nil
	case put.TtlMs != 0:
		t.startsTTL = true
		return t.startTTL(int64(put.TtlMs) * microsecondsPerMillisecond), nil
	case put.ExpiresAt != 0:
		return t.cell.newDeadline(put.ExpiresAt), nil
	case put.Lease == 0:
		return record.Expiry{}, nil
	}
	return t.leases.ComputeExpiry(put, current)
}

// startTTL returns the expiry of a version with ttl, in microseconds. It starts at the revision of the transaction.
func (t *transaction) startTTL(ttl int64) record.Expiry {
	if t.votesTTLs {
		return record.Expiry{ExpiresAt: -ttl}
	}
	expiry := t.cell.newDeadline(t.cell.revision + ttl)
	expiry.ExpiresAt -= t.resolveDelay
	expiry.Basis -= t.getTTLAge()
	return expiry
}

// getTTLAge returns how long before the revision of the cell the new TTLs start. It adds to their commit delay. A
// Resolve that is later than maxEntryInterval moves their deadlines instead, as an outage does.
func (t *transaction) getTTLAge() int64 {
	if t.resolveDelay > maxEntryInterval {
		return 0
	}
	return t.resolveDelay
}
