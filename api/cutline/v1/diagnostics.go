package cutlinev1

import (
	"slices"
	"strings"
)

const (
	// MaxDiagnosticRows bounds each list in a response of the Diagnostics service.
	MaxDiagnosticRows = 1000
	// DefaultDiagnosticRows is the default limit of GetTopLoad and ListSlowRequests.
	DefaultDiagnosticRows = 10
	// MaxTracedKeyBytes is the length to which samples and slow requests truncate their keys.
	MaxTracedKeyBytes = 128
)

// The values of AuditRecord.Action.
const (
	AuditRuleSet          = "rule.set"
	AuditRuleDelete       = "rule.delete"
	AuditGrantSet         = "grant.set"
	AuditGrantDelete      = "grant.delete"
	AuditLimitSet         = "limit.set"
	AuditLimitDelete      = "limit.delete"
	AuditDefaultNamespace = "principal.set_namespace"
	AuditPinCreate        = "pin.create"
	AuditPinDelete        = "pin.delete"
	AuditScheduleCreate   = "schedule.create"
	AuditScheduleDelete   = "schedule.delete"
	AuditNamespaceCreate  = "namespace.create"
	AuditNamespaceDelete  = "namespace.delete"
	AuditCellSplit        = "cell.split"
	AuditCellMerge        = "cell.merge"
	AuditNodeJoin         = "node.join"
	AuditNodeDecommission = "node.decommission"
	AuditNodeCancel       = "node.cancel_decommission"
	AuditNodeRetire       = "node.retire"
	AuditNodeReinstate    = "node.reinstate"
	AuditNodeConfirmStop  = "node.confirm_stopped"
	AuditNodeRevoke       = "node.revoke_certificates"
	AuditAddressChange    = "address.change"
	AuditRecoverCell      = "recovery.cell"
	AuditRecoverRoot      = "recovery.root"
	AuditLostChanges      = "recovery.merge_lost_changes"
	AuditRestoreBegin     = "restore.begin"
	AuditRestoreFinish    = "restore.finish"
	AuditRetentionShrink  = "retention.shrink"
	AuditArchiveSet       = "archive.set"
	AuditArchiveDisable   = "archive.disable"
	AuditClusterUpgrade   = "cluster.upgrade"
)

var auditActions = []string{
	AuditRuleSet, AuditRuleDelete, AuditGrantSet, AuditGrantDelete, AuditLimitSet, AuditLimitDelete,
	AuditDefaultNamespace, AuditPinCreate, AuditPinDelete, AuditScheduleCreate, AuditScheduleDelete,
	AuditNamespaceCreate, AuditNamespaceDelete, AuditNodeJoin, AuditNodeDecommission, AuditNodeCancel, AuditNodeConfirmStop,
	AuditNodeRetire, AuditNodeReinstate, AuditNodeRevoke, AuditAddressChange, AuditRecoverCell, AuditRecoverRoot,
	AuditLostChanges, AuditRestoreBegin, AuditRestoreFinish, AuditRetentionShrink, AuditClusterUpgrade,
	AuditCellSplit, AuditCellMerge, AuditArchiveSet, AuditArchiveDisable,
}

// GetAuditKind returns the part of action before its period.
func GetAuditKind(action string) string {
	kind, _, _ := strings.Cut(action, ".")
	return kind
}

// Validate refuses an unknown action or field, because the result would look like an answer to it.
func (r *ListAuditRecordsRequest) Validate() *Error {
	var kinds []string
	for _, action := range auditActions {
		kinds = append(kinds, GetAuditKind(action))
	}
	switch {
	case r.Action != "" && !slices.Contains(auditActions, r.Action) && !slices.Contains(kinds, r.Action):
		return newInvalid("action is %.100q; it must be an action such as %s, or one of the kinds %s",
			r.Action, AuditRuleSet, strings.Join(slices.Compact(kinds), ", "))
	case r.Since < 0 || r.Until != 0 && r.Until <= r.Since:
		return newInvalid("since is %d and until is %d; since must not be negative, and until must be later",
			r.Since, r.Until)
	case len(r.Principal) > MaxKeyBytes || len(r.TargetPrefix) > MaxKeyBytes:
		return newInvalid("principal and target_prefix have %d and %d bytes; the limit is %d",
			len(r.Principal), len(r.TargetPrefix), MaxKeyBytes)
	}
	return CheckKnownFields(r)
}

// Validate returns an error unless r is within the limits.
func (r *GetTopLoadRequest) Validate() *Error {
	if err := CheckKnownFields(r); err != nil {
		return err
	}
	return validateOperationQuery(r.Filter, r.Limit)
}

// Validate returns an error unless r is within the limits.
func (r *ListSlowRequestsRequest) Validate() *Error {
	if err := CheckKnownFields(r); err != nil {
		return err
	}
	if r.Since < 0 || r.MinDurationUs < 0 {
		return newInvalid("since is %d and min_duration_us is %d; neither may be negative", r.Since, r.MinDurationUs)
	}
	return validateOperationQuery(r.Filter, r.Limit)
}

func validateOperationQuery(filter *OperationFilter, limit uint32) *Error {
	switch {
	case limit > MaxDiagnosticRows:
		return newInvalid("limit is %d; the maximum is %d", limit, MaxDiagnosticRows)
	case len(filter.GetPrefix()) > MaxTracedKeyBytes:
		return newInvalid("prefix has %d bytes; nodes record only the first %d of a key",
			len(filter.Prefix), MaxTracedKeyBytes)
	case len(filter.GetPrincipal()) > MaxKeyBytes:
		return newInvalid("principal has %d bytes; the limit is %d", len(filter.Principal), MaxKeyBytes)
	}
	return CheckKnownFields(filter)
}
