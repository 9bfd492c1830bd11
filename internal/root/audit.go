package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/root/state"
)

// ListAuditRecords returns a page of the audit log. It sees every change that was acknowledged before the call, and
// needs directory.FeatureLevelAuditLog.
func (c *Client) ListAuditRecords(
	request *cutlinev1.ListAuditRecordsRequest, timeout time.Duration,
	done func(*cutlinev1.ListAuditRecordsResponse, error),
) {
	start := refuseInIsolation(newRead(callListAuditRecords, marshalMessage(request)))
	startCall(c, request.Validate(), timeout, start, unmarshalMessage[cutlinev1.ListAuditRecordsResponse], done)
}

// limitAuthor returns state.Change.AuthorID.
func (c *Client) limitAuthor(authorID uint32) uint32 {
	return c.config.GetDirectory().LimitAuthor(authorID)
}

func (m *machine) serveListAuditRecords(incoming *request, argument []byte) {
	query, err := unmarshalMessage[cutlinev1.ListAuditRecordsRequest](argument)
	if err != nil {
		incoming.sendError(newInvalid("decode the request for audit records: %v", err))
		return
	}
	snapshot, now := m.state.Audit, m.state.Time
	m.service.config.ReadWorkers.Post(func() { incoming.sendBody(marshalMessage(snapshot.ListRecords(query, now))) })
}

// logAuditedChange writes the records to the node's log too, where no principal can displace them.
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
