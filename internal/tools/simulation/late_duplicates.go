package simulation

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// duplicateMessagesTo delivers each message from senders to receiver again, up to maxDelay later, until ResetLinks.
func (c *Cluster) duplicateMessagesTo(receiver *Node, senders []*Node, maxDelay time.Duration) {
	for _, sender := range senders {
		link := c.Network.GetLink(sender.Machine, receiver.Machine)
		link.DuplicateProbability = 1
		link.ReorderDelay = maxDelay
		c.Network.SetLink(sender.Machine, receiver.Machine, link)
	}
}

// listNodesWithoutReplica returns the nodes of the region of cell that have no replica of it.
func (c *Cluster) listNodesWithoutReplica(cell directory.GroupID) []*Node {
	members := c.ListReplicaNodes(cell)
	return slices.DeleteFunc(c.ListRegionNodes(members[0].RegionIndex), func(candidate *Node) bool {
		return slices.Contains(members, candidate)
	})
}

// duplicateGetResults alternates puts and gets of a key through a node of its region without a replica.
// That node receives each result again while later gets wait. It returns false if there is no such node.
func (c *Cluster) duplicateGetResults() bool {
	for _, initial := range c.Initial.Cells {
		key := GetKeyPrefix(initial) + "forwarded"
		cell := c.FindCell([]byte(key)).ID
		members := c.ListReplicaNodes(cell)
		outsiders := c.listNodesWithoutReplica(cell)
		if len(outsiders) == 0 {
			continue
		}
		c.duplicateMessagesTo(outsiders[0], members, 20*time.Millisecond)
		client := c.NewClient("forwarded", outsiders[0])
		for range 20 {
			Await(c, func(done func(*checker.Operation)) { client.Put(key, done) })
			for range 2 {
				c.Scheduler.RunFor(time.Microsecond)
				Await(c, func(done func(*checker.Operation)) { client.Get(key, done) })
			}
		}
		c.ResetLinks()
		return true
	}
	return false
}

// delayMessagesPastRemoval removes a voter while copies of a new leader's announcements to it are in transit.
// Its node must not conclude from them that it has lost the replica. It returns false if no voter can move.
func (c *Cluster) delayMessagesPastRemoval() bool {
	for _, cell := range c.ListCells() {
		leader := c.FindLeader(cell.ID)
		members := c.ListReplicaNodes(cell.ID)
		for _, removed := range members {
			substitute := c.findSubstitute(removed)
			if removed == leader || substitute == nil {
				continue
			}
			c.duplicateMessagesTo(removed, members, 3*time.Second)
			// A new leader repeats its announcement until the voter responds.
			for _, member := range members {
				c.Network.SetBlocked(removed.Machine, member.Machine, member != removed)
			}
			leader.Kill()
			leader.Start()
			// The restarted node first waits for the blocked witness.
			c.WaitUntil(RecoveryTimeout, "the cell has a new leader", func() bool { return c.FindLeader(cell.ID) != nil })
			c.Scheduler.RunFor(2 * time.Second)
			c.Heal()
			c.RequestMove(cell.ID, removed, substitute)
			c.Scheduler.RunFor(time.Second)
			return true
		}
	}
	return false
}
