package client

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Pin keeps one snapshot readable beyond the retention window. Times are Unix microseconds.
type Pin struct {
	Name string
	// Snapshot is a cut or a time.
	Snapshot Snapshot
	// Keys are the keys that the pin keeps.
	Keys      Range
	CreatedAt int64
	// ExpiresAt is 0 if the pin does not expire.
	ExpiresAt int64
	// IsTemporary marks the pin of a Hold.
	IsTemporary bool
	// Schedule is the name of the schedule that created the pin, if any.
	Schedule string
	// DiskBytes is set only by MeasurePins.
	DiskBytes uint64
}

func convertPinnedRange(message *cutlinev1.KeyRange) Range {
	return Between(string(message.GetStart()), string(message.GetEnd()))
}

func convertPin(message *cutlinev1.Pin) Pin {
	return Pin{
		Name: message.Name, Snapshot: convertSnapshot(message.Snapshot), Keys: convertPinnedRange(message.Range), CreatedAt: message.CreatedAt,
		ExpiresAt: message.ExpiresAt, IsTemporary: message.Temporary, Schedule: message.Schedule, DiskBytes: message.DiskBytes,
	}
}

func validatePinName(name string) error {
	if len(name) == 0 || len(name) > cutlinev1.MaxPinNameBytes {
		return newInvalidError("pin name has %d bytes; it must have 1 to %d", len(name), cutlinev1.MaxPinNameBytes)
	}
	return nil
}

func convertTTL(ttl time.Duration) (milliseconds uint64, err error) {
	switch {
	case ttl < 0:
		return 0, newInvalidError("ttl is %v; it must not be negative", ttl)
	case ttl == 0:
		return 0, nil
	default:
		return uint64(max(ttl.Milliseconds(), 1)), nil
	}
}

// PinOption modifies CreatePin.
type PinOption func(*cutlinev1.CreatePinRequest)

// PinKeys limits a pin to keys. It then costs less space, and succeeds as long as those keys
// are retained.
func PinKeys(keys Range) PinOption {
	return func(request *cutlinev1.CreatePinRequest) { request.Range = keys.buildMessage() }
}

// CreatePin pins snapshot, which may be a time in the future, under name. The pin lasts for
// ttl from now or from that time, whichever is later, or until it is deleted if ttl is 0.
// After ErrOutcomeUnknown, ListPins shows whether the pin exists.
func (c *Client) CreatePin(ctx context.Context, name string, snapshot Snapshot, ttl time.Duration, options ...PinOption) (Pin, error) {
	err := validatePinName(name)
	if err != nil {
		return Pin{}, err
	}
	request := &cutlinev1.CreatePinRequest{Name: name, Snapshot: snapshot.buildMessage()}
	if request.TtlMs, err = convertTTL(ttl); err != nil {
		return Pin{}, err
	}
	for _, option := range options {
		option(request)
	}
	message, err := callChange[cutlinev1.Pin](ctx, c, cutlinev1.Store_CreatePin_FullMethodName, request)
	if err != nil {
		return Pin{}, err
	}
	return convertPin(message), nil
}

// ListPins returns all pins.
func (c *Client) ListPins(ctx context.Context) ([]Pin, error) {
	pins, _, err := c.fetchPins(ctx, &cutlinev1.ListPinsRequest{})
	return pins, err
}

// MeasurePins is ListPins with DiskBytes: the size, on all replicas, of the files that a pin
// needs and the retention windows do not. A file that several pins need counts for each. The
// sizes omit unreachableNodes.
func (c *Client) MeasurePins(ctx context.Context) (pins []Pin, unreachableNodes []string, err error) {
	return c.fetchPins(ctx, &cutlinev1.ListPinsRequest{WithDiskBytes: true})
}

func (c *Client) fetchPins(ctx context.Context, request *cutlinev1.ListPinsRequest) ([]Pin, []string, error) {
	response, err := callUnary[cutlinev1.ListPinsResponse](ctx, c, cutlinev1.Store_ListPins_FullMethodName, request)
	if err != nil {
		return nil, nil, err
	}
	pins := make([]Pin, len(response.Pins))
	for index, message := range response.Pins {
		pins[index] = convertPin(message)
	}
	return pins, response.UnreachableNodes, nil
}

// DeletePin removes the pin with name, or returns ErrNotFound.
func (c *Client) DeletePin(ctx context.Context, name string) error {
	if err := validatePinName(name); err != nil {
		return err
	}
	_, err := callChange[cutlinev1.DeletePinResponse](ctx, c, cutlinev1.Store_DeletePin_FullMethodName, &cutlinev1.DeletePinRequest{Name: name})
	return err
}

const (
	holdTTL           = 2 * time.Minute
	holdRenewInterval = holdTTL / 6
	// holdReleaseTimeout is short, because an unreleased pin only lasts until its TTL ends.
	holdReleaseTimeout = 2 * time.Second
)

// Hold is a temporary pin that renews itself. If the process ends without Release, the pin
// expires within 2 minutes.
type Hold struct {
	// Snapshot is the cut or the time that is held.
	Snapshot Snapshot

	client       *Client
	name         string
	stopRenewing context.CancelFunc
}

// HoldSnapshot keeps keys readable at snapshot until Release or Close; ctx limits only this
// call. If renewals fail for 2 minutes, the pin may expire, and reads then fail with ErrExpired.
func (c *Client) HoldSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (*Hold, error) {
	makeTemporary := func(request *cutlinev1.CreatePinRequest) { request.Temporary = true }
	pin, err := c.CreatePin(ctx, "hold-"+rand.Text(), snapshot, holdTTL, PinKeys(keys), makeTemporary)
	if err != nil {
		return nil, err
	}
	renewalContext, stopRenewing := context.WithCancel(context.Background())
	hold := &Hold{Snapshot: pin.Snapshot, client: c, name: pin.Name, stopRenewing: stopRenewing}
	go hold.renewUntilStopped(renewalContext, holdRenewInterval)
	return hold, nil
}

func (h *Hold) renewUntilStopped(ctx context.Context, interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		_, err := callUnary[cutlinev1.Pin](ctx, h.client, cutlinev1.Store_RenewPin_FullMethodName, &cutlinev1.RenewPinRequest{Name: h.name})
		h.client.mutex.Lock()
		isClosed := h.client.isClosed
		h.client.mutex.Unlock()
		if isClosed || errors.Is(err, ErrNotFound) {
			return
		}
	}
}

// Release removes the pin. It waits at most 2 s; if it fails, the pin expires by itself.
func (h *Hold) Release() {
	h.stopRenewing()
	ctx, cancel := context.WithTimeout(context.Background(), holdReleaseTimeout)
	defer cancel()
	_ = h.client.DeletePin(ctx, h.name)
}

// PinPeriod is the interval of a PinSchedule.
type PinPeriod = cutlinev1.PinPeriod

// The periods of a PinSchedule.
const (
	Hourly  = cutlinev1.PinPeriod_PIN_PERIOD_HOURLY
	Daily   = cutlinev1.PinPeriod_PIN_PERIOD_DAILY
	Monthly = cutlinev1.PinPeriod_PIN_PERIOD_MONTHLY
)

// PinSchedule pins the start of each period, under the name NAME@TIME, with the RFC 3339
// time in TimeZone.
type PinSchedule struct {
	Name   string
	Period PinPeriod
	// TTL is how long each pin lasts after its time. It must be positive.
	TTL  time.Duration
	Keys Range
	// TimeZone is an IANA name such as Europe/Berlin; empty means UTC.
	TimeZone string
	// NextTime is the time of the next pin, in Unix microseconds. CreatePinSchedule ignores it.
	NextTime int64
}

func convertSchedule(message *cutlinev1.PinSchedule) PinSchedule {
	return PinSchedule{
		Name: message.Name, Period: message.Period, TTL: time.Duration(message.TtlMs) * time.Millisecond,
		Keys: convertPinnedRange(message.Range), TimeZone: message.TimeZone, NextTime: message.NextTime,
	}
}

// CreatePinSchedule creates schedule, or returns ErrConditionFailed if its name is in use.
func (c *Client) CreatePinSchedule(ctx context.Context, schedule PinSchedule) (_ PinSchedule, err error) {
	request := &cutlinev1.PinSchedule{Name: schedule.Name, Period: schedule.Period, Range: schedule.Keys.buildMessage(), TimeZone: schedule.TimeZone}
	if request.TtlMs, err = convertTTL(schedule.TTL); err != nil {
		return PinSchedule{}, err
	}
	message, err := callChange[cutlinev1.PinSchedule](ctx, c, cutlinev1.Store_CreatePinSchedule_FullMethodName, request)
	if err != nil {
		return PinSchedule{}, err
	}
	return convertSchedule(message), nil
}

// ListPinSchedules returns all schedules.
func (c *Client) ListPinSchedules(ctx context.Context) (schedules []PinSchedule, _ error) {
	response, err := callUnary[cutlinev1.ListPinSchedulesResponse](ctx, c, cutlinev1.Store_ListPinSchedules_FullMethodName, &cutlinev1.ListPinSchedulesRequest{})
	if err != nil {
		return nil, err
	}
	for _, message := range response.Schedules {
		schedules = append(schedules, convertSchedule(message))
	}
	return schedules, nil
}

// DeletePinSchedule removes the schedule with name, or returns ErrNotFound. Its pins of past
// times stay until they expire.
func (c *Client) DeletePinSchedule(ctx context.Context, name string) error {
	_, err := callChange[cutlinev1.DeletePinResponse](ctx, c, cutlinev1.Store_DeletePinSchedule_FullMethodName, &cutlinev1.DeletePinRequest{Name: name})
	return err
}
