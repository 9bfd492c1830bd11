package root

import (
	"time"

	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// ChangeAccess applies change at most once, and returns a directory that shows it.
func (c *Client) ChangeAccess(change state.AccessChange, timeout time.Duration, done func(*directory.Directory, error)) {
	startCall(c, nil, timeout, newChange(state.Change{Access: &change}), directory.Decode, done)
}
