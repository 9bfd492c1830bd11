package root

import (
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/state"
)

// ChangeAccess applies change at most once, and returns the version of a directory that shows it.
func (c *Client) ChangeAccess(change state.AccessChange, timeout time.Duration, done func(version uint64, err error)) {
	id := change.Request.GetChangeId()
	if id != nil {
		// The request becomes a part of the log.
		change.Request = change.Request.CloneVT()
		change.Request.ChangeId = nil
	}
	start := newIdentifiedChange(state.Change{Access: &change}, change.AuthorID, id)
	startCall(c, validateChangeID(id), timeout, start, decodeVersion, done)
}

// ChangeRestore applies change, and returns the version of a directory that shows it.
func (c *Client) ChangeRestore(
	authorID uint32, change state.RestoreChange, timeout time.Duration, done func(version uint64, err error),
) {
	c.changeDirectory(state.Change{AuthorID: authorID, Restore: &change}, timeout, done)
}

// ChangeNamespace applies change at most once, and returns the version of a directory that shows it.
func (c *Client) ChangeNamespace(change state.NamespaceChange, timeout time.Duration, done func(version uint64, err error)) {
	c.changeDirectory(state.Change{Namespace: &change}, timeout, done)
}

func (c *Client) changeDirectory(change state.Change, timeout time.Duration, done func(version uint64, err error)) {
	startCall(c, nil, timeout, newChange(change), decodeVersion, done)
}

func decodeVersion(body []byte) (uint64, error) {
	reader := codec.NewReader(body)
	return reader.ReadUint(), reader.Finish()
}
