package state

import (
	"maps"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// No record is dropped, so only a rate bounds the disk space that the administrator of a prefix takes. Deletions and
// revocations always pass, because each undoes an earlier change. These values decide the result of Apply.
const (
	auditBytesPerDay = 4 << 20
	auditBurstBytes  = 16 << 20
	// auditByteCost is the time in which a principal earns one byte, in microseconds.
	auditByteCost = int64(24*time.Hour/time.Microsecond) / auditBytesPerDay
)

// chargeRecords counts records against the budget of principal.
func (l *AuditLog) chargeRecords(principal string, records []*AuditRecord, now int64) {
	refilledAt := max(l.RefilledAt[principal], now)
	for _, record := range records {
		if !strings.HasSuffix(record.Action, ".delete") {
			refilledAt += int64(record.getSizeBytes()) * auditByteCost
		}
	}
	// A snapshot of the state may share the map.
	next := map[string]int64{}
	maps.Copy(next, l.RefilledAt)
	next[principal] = refilledAt
	maps.DeleteFunc(next, func(_ string, refilledAt int64) bool { return refilledAt <= now })
	l.RefilledAt = next
}

// checkAuditBudget refuses change if its author has used up its budget. The last change before that may exceed it.
func (s *State) checkAuditBudget(change *Change) *cutlinev1.Error {
	authorID := change.findAuthorID()
	if len(s.Audit.RefilledAt) == 0 || !policy.HasQuota(&s.Directory.Access, authorID) {
		return nil
	}
	name, _ := s.Directory.Access.GetName(authorID)
	delay := s.Audit.RefilledAt[name] - s.Time - auditBurstBytes*auditByteCost
	if delay <= 0 || !s.needsAuditBudget(change) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
		"the principal has exceeded its budget in the audit log, which is %d bytes and %d more each day; for the next %v it "+
			"can only delete settings and lower grants",
		auditBurstBytes, auditBytesPerDay, (time.Duration(delay)*time.Microsecond).Truncate(time.Second)+time.Second)
}

// needsAuditBudget reports whether change creates or sets something that has a record.
func (s *State) needsAuditBudget(change *Change) bool {
	switch {
	case change.CreatePin != nil:
		return !change.CreatePin.IsTemporary
	case change.Retention != nil:
		return change.Retention.CreateSchedule != nil
	case change.Placement != nil:
		return change.Placement.UpdateRule != nil && !change.Placement.UpdateRule.IsDelete
	default:
		// A repeated revocation requests the level that is held.
		isRaised := func(requested, held directory.AccessLevel) bool { return requested > held }
		return change.Access != nil && policy.AnyGrantMatches(&s.Directory.Access, change.Access.Request, isRaised)
	}
}
