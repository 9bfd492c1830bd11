package root

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// UpdateAddresses records those of announced that supersede the addresses in the directory.
func (c *Client) UpdateAddresses(announced []directory.Address, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{Addresses: announced}, timeout, done)
}
