package root

import (
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/state"
)

// ChangeAccess applies change at most once, and returns the version of a directory that shows it.
func (c *Client) ChangeAccess(change state.AccessChange, timeout time.Duration, done func(version uint64, err error)) {
	decodeVersion := func(body []byte) (uint64, error) {
		reader := codec.NewReader(body)
		return reader.ReadUint(), reader.Finish()
	}
	startCall(c, nil, timeout, newChange(state.Change{Access: &change}), decodeVersion, done)
}
