package client

import (
	"context"
	"crypto/rand"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// NewChangeID returns an ID for one request of SetRule, UpdateAccess or CreatePinSchedule. That request can then be
// repeated after ErrOutcomeUnknown: it takes effect at most once, so no delayed attempt undoes a later change.
func (c *Client) NewChangeID(ctx context.Context) (*cutlinev1.ChangeId, error) {
	settings, err := callUnary[cutlinev1.GetSettingsResponse](
		ctx, c, cutlinev1.Bulk_GetSettings_FullMethodName, &cutlinev1.GetSettingsRequest{KnowsAllSettings: true})
	if err != nil {
		return nil, err
	}
	id := &cutlinev1.ChangeId{Random: make([]byte, cutlinev1.RequestIDBytes), ChangeCount: settings.ChangeCount}
	_, _ = rand.Read(id.Random) // It has no failing path.
	return id, nil
}
