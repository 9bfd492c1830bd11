package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// ChangePlacement applies change, and returns a directory that shows it.
func (c *Client) ChangePlacement(change state.PlacementChange, timeout time.Duration, done func(*directory.Directory, error)) {
	startCall(c, nil, timeout, newChange(state.Change{Placement: &change}), directory.Decode, done)
}

// RecordSplits adds splits to the directory, in order, unless it has them. It fails as INVALID
// if the directory lacks an earlier split that one depends on.
func (c *Client) RecordSplits(splits []directory.Split, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{Splits: &splits}, timeout, done)
}

// ListRules returns all rules. It sees every change that was acknowledged before the call.
func (c *Client) ListRules(timeout time.Duration, done func(*cutlinev1.ListRulesResponse, error)) {
	startCall(c, nil, timeout, newRead(callListRules, nil), unmarshalMessage[cutlinev1.ListRulesResponse], done)
}

func (m *machine) serveListRules(incoming *request) {
	cluster := m.state.Directory
	m.service.config.ReadWorkers.Post(func() { incoming.sendBody(marshalMessage(apimodel.ListRules(cluster))) })
}

// GetSettings returns the rules and the pin schedules. Without a majority of the root, they are the
// newest among the replicas that answer within timeout.
func (c *Client) GetSettings(timeout time.Duration, done func(*cutlinev1.GetSettingsResponse, error)) {
	startCall(c, nil, timeout, newRead(callGetSettings, nil), unmarshalMessage[cutlinev1.GetSettingsResponse], done)
}

func (m *machine) serveGetSettings(incoming *request, isConfirmed bool) {
	cluster := m.state.Directory
	message := &cutlinev1.GetSettingsResponse{Schedules: m.listPinSchedules(), Confirmed: isConfirmed}
	incoming.response.isProvisional = !isConfirmed
	m.service.config.ReadWorkers.Post(func() {
		message.Rules = apimodel.ListRules(cluster)
		incoming.sendBody(marshalMessage(message))
	})
}
