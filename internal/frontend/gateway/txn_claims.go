package gateway

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/twophase"
)

// Attempts with several Prepares cannot queue in the cells, and abort each other if they share keys. The coordinators
// of one loop therefore claim the keys that they will lock exclusively, and wait while another has claimed one of
// theirs. Claims affect no safety property. journal/two-phase-commit.md has the alternatives.

// keyClaim is the part of a coordinator that a claimTable uses. Keys are represented by their hashes.
type keyClaim struct {
	// accessedKeys must be unclaimed before an attempt. Its first exclusiveCount elements are then claimed.
	accessedKeys   []uint64
	exclusiveCount int
	heldKeys       []uint64
	// timer is set while the coordinator is a waiter of blockingKey.
	timer       executor.Timer
	blockingKey uint64
}

// newKeyClaim returns an empty claim if plan has at most one Prepare. Ranges count as their first keys.
func newKeyClaim(plan *twophase.Plan) keyClaim {
	if len(plan.Parts) <= 2 {
		return keyClaim{}
	}
	var exclusiveKeys, otherKeys []uint64
	for index, part := range plan.Parts {
		for _, access := range part.Request.ListAccesses() {
			if isHome := index == 0; access.IsWrite && !isHome {
				exclusiveKeys = append(exclusiveKeys, xxh3.Hash(access.Key))
			} else {
				otherKeys = append(otherKeys, xxh3.Hash(access.Key))
			}
		}
	}
	return keyClaim{accessedKeys: append(exclusiveKeys, otherKeys...), exclusiveCount: len(exclusiveKeys)}
}

// claimTable holds the claims of one loop. A waiter holds no claim, so an unreachable cell delays only the
// transactions that share a key with one of its own. maxCoordinatedBytes bounds the waiters.
type claimTable struct {
	holders map[uint64]*coordinator
	// waiters is in the order of the deadlines of the calls.
	waiters map[uint64][]*coordinator
}

// acquireClaim runs t.prepareParts once no other coordinator holds one of the keys of t.
func (c *claimTable) acquireClaim(t *coordinator) {
	claim := &t.claim
	for _, key := range claim.accessedKeys {
		if holder := c.holders[key]; holder != nil && holder != t {
			c.addWaiter(key, t)
			c.releaseClaim(t, nil)
			return
		}
	}
	for _, key := range claim.accessedKeys[:claim.exclusiveCount] {
		c.holdKey(key, t)
	}
	if claim.timer != nil {
		claim.timer.Stop()
	}
	t.prepareParts()
}

// holdKey does nothing if key has a holder.
func (c *claimTable) holdKey(key uint64, t *coordinator) {
	if c.holders == nil {
		c.holders = make(map[uint64]*coordinator)
		c.waiters = make(map[uint64][]*coordinator)
	}
	if c.holders[key] == nil {
		c.holders[key] = t
		t.claim.heldKeys = append(t.claim.heldKeys, key)
	}
}

func (c *claimTable) addWaiter(key uint64, t *coordinator) {
	index, _ := slices.BinarySearchFunc(c.waiters[key], t, func(waiter, added *coordinator) int {
		return cmp.Or(cmp.Compare(waiter.call.deadline, added.call.deadline), -1)
	})
	c.waiters[key] = slices.Insert(c.waiters[key], index, t)
	claim := &t.claim
	claim.blockingKey = key
	if claim.timer == nil {
		claim.timer = t.front.port.GetLoop().NewTimer(func() {
			c.removeWaiter(t)
			t.prepareParts()
		})
	}
	// The keys of a large transaction may never be unclaimed at the same time. It therefore continues without its claim
	// after three quarters of its remaining time, and has the highest priority in the cells by then.
	if !claim.timer.IsSet() {
		claim.timer.Reset((t.call.deadline - t.front.now) * 3 / 4)
	}
}

func (c *claimTable) removeWaiter(t *coordinator) {
	key := t.claim.blockingKey
	index := slices.Index(c.waiters[key], t)
	c.waiters[key] = slices.Delete(c.waiters[key], index, index+1)
	if len(c.waiters[key]) == 0 {
		delete(c.waiters, key)
	}
}

// releaseClaim releases the keys of t, and continues their waiters. t holds conflictKey, unless that is nil, until its
// next attempt. Its delay thus applies to all coordinators of the loop that need conflictKey.
func (c *claimTable) releaseClaim(t *coordinator, conflictKey []byte) {
	releasedKeys := t.claim.heldKeys
	t.claim.heldKeys = nil
	for _, key := range releasedKeys {
		delete(c.holders, key)
	}
	if conflictKey != nil && len(t.claim.accessedKeys) > 0 {
		c.holdKey(xxh3.Hash(conflictKey), t)
	}
	for _, key := range releasedKeys {
		for len(c.waiters[key]) > 0 && c.holders[key] == nil {
			waiter := c.waiters[key][0]
			c.removeWaiter(waiter)
			c.acquireClaim(waiter)
		}
	}
}
