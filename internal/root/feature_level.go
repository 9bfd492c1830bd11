package root

import (
	"time"

	"github.com/muralto/cutline/internal/root/state"
)

// UpdateFeatureLevel records the level that a node supports. The root enables a level in the
// entry with which the last node reaches it.
func (c *Client) UpdateFeatureLevel(update state.FeatureLevelUpdate, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{FeatureLevel: &update}, timeout, done)
}
