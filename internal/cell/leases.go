package cell

import (
	"bytes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

// storedLease is a lease and its entry in the table. It is valid until the table changes.
type storedLease struct {
	lease.Lease
	// key does not alias the table.
	key   []byte
	entry table.Entry
	row   record.Record
}

// findLease reports whether key has the record of a live or an ended lease.
func (c *Cell) findLease(key []byte) (stored storedLease, isFound bool) {
	stored.key = key
	stored.entry = c.table.Find(key, &stored.row)
	if !stored.row.Expiry.IsLeaseRecord() {
		return stored, false
	}
	stored.Lease = lease.Decode(stored.row.Value)
	return stored, true
}

// GetLeaseTTL returns the TTL of the lease record at key in microseconds, or 0 if there is none.
func (c *Cell) GetLeaseTTL(key []byte) int64 {
	stored, _ := c.findLease(key)
	return stored.TTL
}

// storeLease writes the next version of stored.
func (c *Cell) storeLease(stored *storedLease, expiry record.Expiry, observer Observer) {
	c.leaseValue = stored.AppendEncoding(c.leaseValue[:0])
	c.startVersion(stored.key, &stored.row, 0)
	c.version.Value = c.leaseValue
	c.version.Expiry = expiry
	c.commitVersion(stored.entry, &stored.row, observer)
}

// restartTTL stores a live lease that is due after its whole TTL, unless remainingTTL is positive.
func (c *Cell) restartTTL(id int64, stored *storedLease, remainingTTL int64, observer Observer) {
	if remainingTTL > 0 {
		c.renewForRemainingTTL(id, stored, remainingTTL, observer)
		return
	}
	expiry := c.newDeadline(c.revision + stored.TTL)
	expiry.Lease = id
	c.storeLease(stored, expiry, observer)
}

// setEnd makes the current revision the end of stored.
func (c *Cell) setEnd(stored *storedLease) {
	stored.EndRevision = c.revision
	if c.hasCorrectedRules {
		stored.Lifetime = lease.ClassifyLifetime(c.revision - stored.row.CreateRevision)
	}
}

// endLease keeps a live lease as an ended one, or deletes it if no cell has to learn of its end.
func (c *Cell) endLease(stored *storedLease, observer Observer) {
	c.setEnd(stored)
	if len(stored.ListRanges()) == 0 {
		c.deleteKey(stored.key, 0, stored.IsExpired, observer)
		return
	}
	expiry := stored.row.Expiry
	expiry.Basis = endedLeaseBasis
	c.leases.addNewlyEnded(expiry.Lease)
	c.storeLease(stored, expiry, observer)
}

// applyLeaseCommand executes a command with lease.Arguments. Only a grant and a revocation store their
// results, because repeating any other command is harmless. A renewal that is repeated until its
// request's deadline is one that the holder is still waiting for.
func (c *Cell) applyLeaseCommand(write *command, observer Observer) Outcome {
	arguments, err := lease.DecodeArguments(write.value)
	if err != nil {
		return c.storeFailure(write, newInvalidError("the arguments of the lease operation are malformed"))
	}
	if arguments.Action.IsKeyed() {
		c.expiry.markUsed(c.revision)
	}
	if rejection := c.expiry.leases.AdmitCommand(c, write.operationType, &arguments); rejection.Kind != 0 {
		return c.rejectCommand(rejection)
	}
	switch write.operationType {
	case cutlinev1.OperationExpire:
		c.applyLegacyExpire(&arguments, observer)
	case cutlinev1.OperationGrantLease:
		return c.grantLease(write, &arguments, observer)
	case cutlinev1.OperationReleaseKeys:
		return c.applyRelease(write, &arguments, observer)
	case cutlinev1.OperationRemoveLease:
		// A late duplicate must not remove a later lease with the same ID.
		stored, isFound := c.findLease(write.key)
		if isFound && arguments.Action == lease.ActionRepeatEnd {
			c.repeatLostEnd(&stored, &arguments, observer)
		} else if isFound && arguments.Action == lease.ActionMarkMissingKeys {
			c.markMissingKeys(&stored, observer)
		} else if stored.EndRevision != 0 && stored.EndRevision == arguments.EndRevision {
			c.deleteKey(write.key, 0, stored.IsExpired, observer)
		}
	default:
		return c.changeLease(write, &arguments, observer)
	}
	return Outcome{revision: c.revision}
}

func (c *Cell) grantLease(write *command, arguments *lease.Arguments, observer Observer) Outcome {
	isTTLValid := arguments.TTL > 0 && arguments.TTL <= cutlinev1.MaxTTL.Microseconds()
	if !isTTLValid || arguments.ID == 0 || !bytes.Equal(write.key, lease.BuildKey(arguments.ID)) {
		return c.storeFailure(write, newInvalidError("lease ID %d or TTL %d is invalid", arguments.ID, arguments.TTL))
	}
	stored, _ := c.findLease(write.key)
	if stored.entry.Exists() {
		return c.storeFailure(write, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"lease ID %s is in use", cutlinev1.FormatLeaseID(arguments.ID)))
	}
	stored.Lease = lease.Lease{Owner: write.principal, TTL: arguments.TTL, IsRestored: arguments.IsRestored, HasChosenID: arguments.HasChosenID}
	c.expiry.markUsed(c.revision)
	c.restartTTL(arguments.ID, &stored, arguments.RemainingTTL, observer)
	outcome := Outcome{revision: c.revision}
	c.results.addOutcome(&write.request, outcome)
	return outcome
}

// changeLease executes the commands that need the owner of an existing lease.
func (c *Cell) changeLease(write *command, arguments *lease.Arguments, observer Observer) Outcome {
	stored, isFound := c.findLease(write.key)
	if !isFound {
		return c.refuseLeaseChange(write, codeLeaseNotFound, arguments.ID)
	}
	change := leasing.Change{
		Arguments: arguments, Type: write.operationType, Principal: write.principal, Revision: c.revision,
		GrantRevision: stored.row.CreateRevision, MayHaveLostEnd: c.mayHaveLostEnd(&stored),
		// Only the commands of directory.FeatureLevelStrictApply have a fingerprint.
		IsExact: write.flags&hasFingerprint != 0,
	}
	switch c.expiry.leases.DecideChange(&change, &stored.Lease) {
	case leasing.RefuseAsAbsent:
		return c.refuseLeaseChange(write, codeLeaseNotFound, arguments.ID)
	case leasing.RefuseAsForeign:
		return c.refuseLeaseChange(write, codeForeignLease, arguments.ID)
	case leasing.RejectAsStale:
		return c.rejectCommand(leasing.Rejection{Kind: leasing.StaleCheck})
	case leasing.ReportEnd:
		return Outcome{revision: c.revision}
	case leasing.ApplyChange:
	}
	switch write.operationType {
	case cutlinev1.OperationRenewLease:
		if arguments.Action == lease.ActionConfirmRenewal {
			stored.ConfirmedRevision = c.revision
		}
		c.restartTTL(stored.row.Expiry.Lease, &stored, arguments.RemainingTTL, observer)
		if stored.MayHaveLostKeys {
			return Outcome{revision: c.revision, code: codeUnconfirmedRenewal, detail: arguments.ID}
		}
	case cutlinev1.OperationAttachToLease:
		if change.ApplyAttachment(&stored.Lease) {
			c.storeLease(&stored, stored.row.Expiry, observer)
		}
	default:
		return c.revokeLease(write, &stored, observer)
	}
	return Outcome{revision: c.revision, detail: stored.TTL}
}

// buildAttachmentResult returns the lease in the row of its result.
func (c *Cell) buildAttachmentResult(
	outcome Outcome, operation *cutlinev1.Operation, buffer *ResultBuffer,
) *cutlinev1.Result {
	result := outcome.BuildResult(operation, buffer)
	stored, _ := c.findLease(operation.Key)
	stored.row.Value = bytes.Clone(stored.row.Value)
	result.Row = buffer.setRow(0, &stored.row, operation.Key)
	return result
}

// refuseLeaseChange stores the refusal of a revocation. A client may grant the same ID afterwards, and a
// delayed copy of the revocation would otherwise end that lease and delete its keys (I9).
func (c *Cell) refuseLeaseChange(write *command, code outcomeCode, id int64) Outcome {
	refusal := Outcome{revision: c.revision, code: code, detail: id}
	if write.operationType != cutlinev1.OperationEndLease {
		return refusal
	}
	return c.storeFailure(write, refusal.buildError(&cutlinev1.Operation{Key: write.key}))
}

// revokeLease returns the ended lease in the row of its result.
func (c *Cell) revokeLease(write *command, stored *storedLease, observer Observer) Outcome {
	isLive := stored.EndRevision == 0
	if isLive {
		c.setEnd(stored)
		stored.Revoker = write.principal
	}
	result := &cutlinev1.Result{Row: &cutlinev1.Row{Value: stored.AppendEncoding(nil)}}
	if isLive {
		c.endLease(stored, observer)
	}
	return c.storeResult(write, result)
}
