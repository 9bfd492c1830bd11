package root

import (
	"cmp"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

// PlacementResult is the result of a state.PlacementChange.
type PlacementResult struct {
	// Directory shows the change. It may also show later ones, which may have undone it, so no result may be
	// derived from it.
	Directory *directory.Directory
	// Rule is the rule as an update that is no deletion has left it.
	Rule *cutlinev1.Rule
}

// ruleMarker is no format version of a directory. It starts a response that has a rule before its directory.
const ruleMarker = 0xff

// ChangePlacement applies change at most once.
func (c *Client) ChangePlacement(change state.PlacementChange, timeout time.Duration, done func(PlacementResult, error)) {
	keepBody := func(body []byte) ([]byte, error) { return body, nil }
	var id *cutlinev1.ChangeId
	if change.UpdateRule != nil {
		id = change.UpdateRule.ChangeID
	}
	start := newIdentifiedChange(state.Change{Placement: &change}, change.AuthorID, id)
	startCall(c, validateChangeID(id), timeout, start, keepBody, func(body []byte, err error) {
		if err != nil {
			done(PlacementResult{}, err)
			return
		}
		// ClientConfig.Loop also sends the reports of the node, and a large directory would delay those by milliseconds.
		c.config.DirectoryWorkers.Post(func() {
			if result, err := decodePlacementResult(body, change.UpdateRule); err != nil {
				done(PlacementResult{}, newDecodeError(err))
			} else {
				done(result, nil)
			}
		})
	})
}

func prependRule(rule *cutlinev1.Rule, encodedDirectory []byte) []byte {
	if rule == nil {
		return encodedDirectory
	}
	return append(codec.AppendBytes([]byte{ruleMarker}, marshalMessage(rule)), encodedDirectory...)
}

func decodePlacementResult(body []byte, update *policy.RuleUpdate) (result PlacementResult, err error) {
	if len(body) > 0 && body[0] == ruleMarker {
		reader := codec.NewReader(body[1:])
		if result.Rule, err = unmarshalMessage[cutlinev1.Rule](reader.ReadBytes()); err != nil || reader.Err() != nil {
			return result, cmp.Or(err, reader.Err())
		}
		body = body[len(body)-reader.GetRemainingBytes():]
	}
	if result.Directory, err = directory.Decode(body); err != nil || update == nil || update.IsDelete {
		return result, err
	}
	if result.Rule == nil {
		// The stored result of a request from before directory.FeatureLevelRetentionBounds has no rule.
		result.Rule = apimodel.DescribeRule(result.Directory, update.Prefix)
	}
	result.Rule.Prefix = update.Prefix
	return result, nil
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
	message.ChangeCount = new(m.state.PinChangeCount)
	incoming.response.isProvisional = !isConfirmed
	m.service.config.ReadWorkers.Post(func() {
		message.Rules = apimodel.ListRules(cluster)
		incoming.sendBody(marshalMessage(message))
	})
}
