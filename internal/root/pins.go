package root

import (
	"cmp"
	"strings"
	"time"
	"unicode/utf8"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	maxPinTTL          = 100 * 365 * 24 * time.Hour
	maxTemporaryPinTTL = 10 * time.Minute
	// maxPinTime is the end of the year 9999, the last that RFC 3339 can express.
	maxPinTime = 253_402_300_799_999_999
)

func validateName(kind, name string, maxBytes int) *cutlinev1.Error {
	if len(name) == 0 || len(name) > maxBytes {
		return newInvalid("%s name has %d bytes; it must have 1 to %d", kind, len(name), maxBytes)
	}
	if !utf8.ValidString(name) {
		return newInvalid("%s name %q is not valid UTF-8", kind, name)
	}
	return nil
}

func validatePinName(name string) *cutlinev1.Error {
	return validateName("pin", name, cutlinev1.MaxPinNameBytes)
}

func validateTTL(milliseconds uint64, isRequired bool, limit time.Duration) *cutlinev1.Error {
	if milliseconds > uint64(limit.Milliseconds()) {
		return newInvalid("ttl_ms is %d; the maximum is %d", milliseconds, limit.Milliseconds())
	}
	if isRequired && milliseconds == 0 {
		return newInvalid("ttl_ms is 0; a temporary pin and a schedule need a positive one")
	}
	return nil
}

func validatePinRequest(request *cutlinev1.CreatePinRequest) *cutlinev1.Error {
	ttlLimit := maxPinTTL
	if request.GetTemporary() {
		ttlLimit = maxTemporaryPinTTL
	}
	if err := cmp.Or(validatePinName(request.GetName()), validateRanges(request.GetRange()), validateTTL(request.GetTtlMs(), request.GetTemporary(), ttlLimit)); err != nil {
		return err
	}
	switch selector := request.Snapshot.GetSelector().(type) {
	case *cutlinev1.Snapshot_Cut:
		if selector.Cut == 0 {
			return newZeroCutError()
		}
	case *cutlinev1.Snapshot_AsOf:
		if selector.AsOf <= 0 || selector.AsOf > maxPinTime {
			return newInvalid("as_of is %d; it must be positive, and in Unix microseconds before the year 10000", selector.AsOf)
		}
	case *cutlinev1.Snapshot_Pin:
		return validatePinName(selector.Pin)
	}
	return nil
}

// CreatePin pins a snapshot, and waits if it is a cut that is not yet published. It
// fails as CONDITION_FAILED if the name is in use, as EXPIRED if the snapshot is
// neither retained nor pinned for all its keys, and as NO_SPACE at the limit of pins.
// It refuses to pin the latest cut if that is stale for the keys.
func (c *Client) CreatePin(request *cutlinev1.CreatePinRequest, timeout time.Duration, done func(*cutlinev1.Pin, error)) {
	c.CreatePinAs(0, request, timeout, done)
}

// CreatePinAs is CreatePin, and charges the pin to the quota of principal, unless that is 0.
func (c *Client) CreatePinAs(
	principal uint32, request *cutlinev1.CreatePinRequest, timeout time.Duration, done func(*cutlinev1.Pin, error),
) {
	snapshot := request.GetSnapshot()
	change := state.Change{CreatePin: &state.PinRequest{
		Name: request.GetName(), TTL: time.Duration(request.GetTtlMs()) * time.Millisecond, IsTemporary: request.GetTemporary(),
		CutNumber: snapshot.GetCut(), AsOf: snapshot.GetAsOf(), SourcePin: snapshot.GetPin(), Keys: apimodel.ConvertRange(request.GetRange()),
	}}
	change.CreatePin.Principal = principal
	invalid := cmp.Or(validatePinRequest(request), apimodel.CheckExistedAt(c.config.GetDirectory(), "as_of", snapshot.GetAsOf()),
		apimodel.CheckCutExisted(c.config.GetDirectory(), snapshot.GetCut()))
	deadline := c.config.Clock.GetElapsed() + timeout
	submitChange := func(refusal *cutlinev1.Error) {
		remaining := deadline - c.config.Clock.GetElapsed()
		startCall(c, refusal, remaining, newChange(change), unmarshalMessage[cutlinev1.Pin], done)
	}
	if invalid != nil || snapshot.GetSelector() != nil {
		submitChange(invalid)
		return
	}
	// The root pins this cut or a later one, whose positions are at least as high.
	lookup := &cutlinev1.GetCutRequest{Ranges: cmp.Or(request.Range, new(cutlinev1.KeyRange)), RequireCurrent: true}
	handleCut := c.requireCurrentCut(func(_ *cutlinev1.Cut, err error) { submitChange(cutlinev1.ConvertError(err)) })
	start := refuseInIsolation(c.newCutRead(lookup))
	startCall(c, c.checkCutRequest(lookup), timeout, start, unmarshalMessage[cutlinev1.Cut], handleCut)
}

// GetPin returns the pin with name, or NOT_FOUND. It sees every pin change that was
// acknowledged before the call.
func (c *Client) GetPin(name string, timeout time.Duration, done func(*cutlinev1.Pin, error)) {
	start := refuseInIsolation(newRead(callGetPin, []byte(name)))
	startCall(c, validatePinName(name), timeout, start, unmarshalMessage[cutlinev1.Pin], done)
}

// FindPins is ListPins for the pins whose full or short name is name. The result may include others.
func (c *Client) FindPins(name string, timeout time.Duration, done func([]*cutlinev1.Pin, error)) {
	// The permission check of a change or a scan can begin with this call, or with ListPinSchedules.
	start := refuseInIsolation(newRead(callListPins, []byte(name)))
	startCall(c, validatePinName(name), timeout, start, unmarshalMessage[cutlinev1.ListPinsResponse],
		func(message *cutlinev1.ListPinsResponse, err error) { done(message.GetPins(), err) })
}

// ListPins returns all pins by name. It sees every pin change that was acknowledged
// before the call.
func (c *Client) ListPins(timeout time.Duration, done func([]*cutlinev1.Pin, error)) {
	startCall(c, nil, timeout, newRead(callListPins, nil), unmarshalMessage[cutlinev1.ListPinsResponse],
		func(message *cutlinev1.ListPinsResponse, err error) { done(message.GetPins(), err) })
}

// DeletePin removes the pin with name, or fails as NOT_FOUND. If expected is not nil, a pin with
// another scope counts as absent, as it does for RenewPin and DeletePinSchedule.
func (c *Client) DeletePin(name string, expected *state.PinScope, timeout time.Duration, done func(error)) {
	c.DeletePinAs(0, name, expected, timeout, done)
}

// DeletePinAs is DeletePin, and names the principal with authorID in the audit log.
func (c *Client) DeletePinAs(
	authorID uint32, name string, expected *state.PinScope, timeout time.Duration, done func(error),
) {
	change := state.Change{AuthorID: authorID, DeletePin: &name, ExpectedScope: expected}
	c.applyChange(validatePinName(name), change, timeout, done)
}

// RenewPin restarts the TTL of a temporary pin.
func (c *Client) RenewPin(name string, expected *state.PinScope, timeout time.Duration, done func(*cutlinev1.Pin, error)) {
	change := state.Change{Retention: &state.RetentionChange{RenewPin: name}, ExpectedScope: expected}
	startCall(c, validatePinName(name), timeout, newChange(change), unmarshalMessage[cutlinev1.Pin], done)
}

// CreatePinSchedule creates a schedule, whose first pin is at the start of the next period.
func (c *Client) CreatePinSchedule(request *cutlinev1.PinSchedule, timeout time.Duration, done func(*cutlinev1.PinSchedule, error)) {
	c.CreatePinScheduleAs(0, request, timeout, done)
}

// CreatePinScheduleAs is CreatePinSchedule, and charges the schedule to the quota of principal, unless that is 0.
func (c *Client) CreatePinScheduleAs(
	principal uint32, request *cutlinev1.PinSchedule, timeout time.Duration, done func(*cutlinev1.PinSchedule, error),
) {
	schedule := state.Schedule{
		Name: request.GetName(), Period: request.GetPeriod(), TTL: time.Duration(request.GetTtlMs()) * time.Millisecond,
		Keys: apimodel.ConvertRange(request.GetRange()), TimeZone: request.GetTimeZone(), Principal: principal,
	}
	invalid := cmp.Or(validateName("schedule", schedule.Name, state.MaxScheduleNameBytes), validateRanges(request.GetRange()), validateTTL(request.GetTtlMs(), true, maxPinTTL))
	if invalid == nil && strings.Contains(state.GetShortName(schedule.Name), "@") {
		invalid = newInvalid("schedule name %q contains @, which separates it from the time in the names of its pins", schedule.Name)
	}
	if _, err := schedule.PlanPin(0); invalid == nil && err != nil {
		invalid = newInvalid("%.300v", err)
	}
	change := state.Change{Retention: &state.RetentionChange{CreateSchedule: &state.ScheduleRequest{Schedule: schedule}}}
	invalid = cmp.Or(invalid, validateChangeID(request.GetChangeId()))
	start := newIdentifiedChange(change, principal, request.GetChangeId())
	startCall(c, invalid, timeout, start, unmarshalMessage[cutlinev1.Pin], func(first *cutlinev1.Pin, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		schedule.NextTime = first.Snapshot.GetAsOf()
		done(schedule.BuildMessage(), nil)
	})
}

// ListPinSchedules returns all schedules by name. It sees every change that was
// acknowledged before the call.
func (c *Client) ListPinSchedules(timeout time.Duration, done func(*cutlinev1.ListPinSchedulesResponse, error)) {
	start := refuseInIsolation(newRead(callListPinSchedules, nil))
	startCall(c, nil, timeout, start, unmarshalMessage[cutlinev1.ListPinSchedulesResponse], done)
}

// DeletePinSchedule removes a schedule and its pin of a future time, or fails as NOT_FOUND.
func (c *Client) DeletePinSchedule(name string, expected *state.PinScope, timeout time.Duration, done func(error)) {
	c.DeletePinScheduleAs(0, name, expected, timeout, done)
}

// DeletePinScheduleAs is DeletePinSchedule, and names the principal with authorID in the audit log.
func (c *Client) DeletePinScheduleAs(
	authorID uint32, name string, expected *state.PinScope, timeout time.Duration, done func(error),
) {
	change := state.Change{Retention: &state.RetentionChange{DeleteSchedule: name}, ExpectedScope: expected}
	change.AuthorID = authorID
	c.applyChange(validateName("schedule", name, state.MaxScheduleNameBytes), change, timeout, done)
}

func (m *machine) serveGetPin(incoming *request, name string) {
	pin, err := m.state.GetPin(name)
	if err != nil {
		incoming.sendError(err)
		return
	}
	incoming.sendBody(marshalMessage(pin.BuildMessage()))
}

func (m *machine) serveListPins(incoming *request, name string) {
	pins := m.state.Pins
	m.service.config.ReadWorkers.Post(func() {
		var message cutlinev1.ListPinsResponse
		for index := range pins {
			if pin := &pins[index]; name == "" || pin.Name == name || state.GetShortName(pin.Name) == name {
				message.Pins = append(message.Pins, pin.BuildMessage())
			}
		}
		incoming.sendBody(marshalMessage(&message))
	})
}

func (m *machine) listPinSchedules() *cutlinev1.ListPinSchedulesResponse {
	message := new(cutlinev1.ListPinSchedulesResponse)
	for _, schedule := range m.state.Schedules {
		message.Schedules = append(message.Schedules, schedule.BuildMessage())
	}
	return message
}

// prepareSchedule plans the first pin of created, and calls finish, or fails incoming.
func (m *machine) prepareSchedule(incoming *request, created *state.ScheduleRequest, finish func()) {
	now, isValid, _ := m.getMajorityTime()
	if !isValid {
		incoming.sendError(newUnavailable("node %d has no valid cluster time", m.service.config.Endpoint.GetNodeID()))
		return
	}
	var err error
	if created.FirstPin, err = created.Schedule.PlanPin(max(now, m.state.Time)); err != nil {
		incoming.sendError(newInvalid("%v", err))
		return
	}
	finish()
}
