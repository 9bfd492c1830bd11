package root

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// UpdateFeatureLevel records the level that a node advertises.
func (c *Client) UpdateFeatureLevel(update state.FeatureLevelUpdate, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{FeatureLevel: &update}, timeout, done)
}

// FinalizeUpgrade enables level, and returns a directory that has it. The caller must know that every node supports level.
func (c *Client) FinalizeUpgrade(
	level directory.FeatureLevel, authorID uint32, timeout time.Duration, done func(*directory.Directory, error),
) {
	startCall(c, nil, timeout, newChange(state.Change{FinalizeUpgrade: level, AuthorID: authorID}), directory.Decode, done)
}
