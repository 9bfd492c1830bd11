package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/root/auditlog"
	"github.com/muralto/cutline/internal/root/state"
)

// ListAuditRecords returns a page of the audit log. It sees every change that was acknowledged before the call, and
// needs directory.FeatureLevelAuditLog.
func (c *Client) ListAuditRecords(
	request *cutlinev1.ListAuditRecordsRequest, timeout time.Duration,
	done func(*cutlinev1.ListAuditRecordsResponse, error),
) {
	start := refuseInIsolation(newRead(callListAuditRecords, marshalMessage(request)))
	deadline := c.config.Clock.GetElapsed() + timeout
	decode := unmarshalMessage[cutlinev1.ListAuditRecordsResponse]
	startCall(c, request.Validate(), timeout, start, decode, func(page *cutlinev1.ListAuditRecordsResponse, err error) {
		afterNumber, isIncomplete := auditlog.FindCursor(page)
		if !isIncomplete {
			done(page, err)
			return
		}
		next := request.CloneVT()
		next.AfterNumber = afterNumber
		c.ListAuditRecords(next, deadline-c.config.Clock.GetElapsed(), func(rest *cutlinev1.ListAuditRecordsResponse, err error) {
			if err == nil {
				rest.Gaps = page.Gaps
			}
			done(rest, err)
		})
	})
}

func (m *machine) serveListAuditRecords(incoming *request, argument []byte) {
	query, err := unmarshalMessage[cutlinev1.ListAuditRecordsRequest](argument)
	if err != nil {
		incoming.sendError(newInvalid("decode the request for audit records: %v", err))
		return
	}
	view := m.archive.NewView(m.state)
	m.service.config.ReadWorkers.Post(func() {
		defer view.Release()
		if page, err := view.ListRecords(query); err != nil {
			m.group.GetLoop().Post(func() {
				m.isArchiveVerified = false
				incoming.sendError(m.convertLogError(err))
			})
		} else {
			incoming.sendBody(marshalMessage(page))
		}
	})
}

// shouldReplaceCorruptAuditFiles reports whether a file may be corrupt while this replica is the only voter, as after a
// recovery. No peer can then repair that file, and no new replica can copy the checkpoint.
func (m *machine) shouldReplaceCorruptAuditFiles() bool {
	return !m.isArchiveVerified && m.group.IsAwaitingRepair() && m.group.IsLeader() && len(m.group.GetMembership().ListVoters()) == 1
}

// logAuditedChange writes the records to the node's log too.
func (m *machine) logAuditedChange(audited state.AuditedChange) {
	// One change of grants can have thousands of records.
	m.service.config.ResponseWorkers.Post(func() {
		for _, record := range audited.Records {
			m.service.config.Logger.Info("administrative change", "number", record.Number, "principal", audited.Principal,
				"action", record.Action, "target", string(record.Target), "settings", record.Settings,
				"previous_settings", record.PreviousSettings)
		}
	})
}
