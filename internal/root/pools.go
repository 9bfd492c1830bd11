package root

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// ChangePools records all of changes or none. It needs directory.FeatureLevelNodePools.
func (c *Client) ChangePools(changes []directory.PoolChange, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{Pools: changes}, timeout, done)
}
