package client

import (
	"context"
	"slices"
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

// GetPin returns the pin that a snapshot with name denotes, or ErrNotFound.
func (c *Client) GetPin(ctx context.Context, name string) (Pin, error) {
	if err := validatePinName(name); err != nil {
		return Pin{}, err
	}
	pins, _, err := c.fetchPins(ctx, &cutlinev1.ListPinsRequest{Name: name})
	if err != nil {
		return Pin{}, err
	}
	index := slices.IndexFunc(pins, func(pin Pin) bool { return pin.Name == name })
	if index < 0 {
		return Pin{}, ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "pin %q does not exist", name))
	}
	return pins[index], nil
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
