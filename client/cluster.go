package client

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Pin keeps one snapshot readable beyond the retention window. Times are Unix microseconds.
type Pin struct {
	Name string
	// Snapshot is a cut or a time.
	Snapshot  Snapshot
	CreatedAt int64
	// ExpiresAt is 0 if the pin does not expire.
	ExpiresAt int64
}

func convertPin(message *cutlinev1.Pin) Pin {
	return Pin{Name: message.Name, Snapshot: convertSnapshot(message.Snapshot), CreatedAt: message.CreatedAt, ExpiresAt: message.ExpiresAt}
}

func validatePinName(name string) error {
	if len(name) == 0 || len(name) > cutlinev1.MaxPinNameBytes {
		return newInvalidError("pin name has %d bytes; it must have 1 to %d", len(name), cutlinev1.MaxPinNameBytes)
	}
	return nil
}

// CreatePin pins snapshot under name for ttl, or until it is deleted if ttl is 0.
// After ErrOutcomeUnknown, ListPins shows whether the pin exists.
func (c *Client) CreatePin(ctx context.Context, name string, snapshot Snapshot, ttl time.Duration) (Pin, error) {
	if err := validatePinName(name); err != nil {
		return Pin{}, err
	}
	if ttl < 0 {
		return Pin{}, newInvalidError("ttl is %v; it must not be negative", ttl)
	}
	request := &cutlinev1.CreatePinRequest{Name: name, Snapshot: snapshot.buildMessage()}
	if ttl > 0 {
		request.TtlMs = uint64(max(ttl.Milliseconds(), 1))
	}
	message, err := callChange[cutlinev1.Pin](ctx, c, cutlinev1.Store_CreatePin_FullMethodName, request)
	if err != nil {
		return Pin{}, err
	}
	return convertPin(message), nil
}

// ListPins returns all pins.
func (c *Client) ListPins(ctx context.Context) ([]Pin, error) {
	response, err := callUnary[cutlinev1.ListPinsResponse](ctx, c, cutlinev1.Store_ListPins_FullMethodName, &cutlinev1.ListPinsRequest{})
	if err != nil {
		return nil, err
	}
	pins := make([]Pin, len(response.Pins))
	for index, message := range response.Pins {
		pins[index] = convertPin(message)
	}
	return pins, nil
}

// DeletePin removes the pin with name, or returns ErrNotFound.
func (c *Client) DeletePin(ctx context.Context, name string) error {
	if err := validatePinName(name); err != nil {
		return err
	}
	_, err := callChange[cutlinev1.DeletePinResponse](ctx, c, cutlinev1.Store_DeletePin_FullMethodName, &cutlinev1.DeletePinRequest{Name: name})
	return err
}

// GetStatus returns the nodes, the cells and the root, as one node sees them.
func (c *Client) GetStatus(ctx context.Context) (*cutlinev1.Status, error) {
	response, err := callUnary[cutlinev1.Status](ctx, c, cutlinev1.Cluster_GetStatus_FullMethodName, &cutlinev1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	return response, nil
}
