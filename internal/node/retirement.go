package node

import (
	"fmt"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// A node is retired when another disk joins under its name, which also happens when it starts
// before its volume is mounted. Retirement is therefore no evidence that a disk has lost anything,
// and never makes a node abandon data that a group may need. Only witnesses and admission decide
// whether a replica may vote.

// checkRetirement returns the error with which this node must stop under current, or nil.
func (n *Node) checkRetirement(current *directory.Directory) error {
	self := current.GetNode(n.endpoint.GetNodeID())
	switch {
	case !self.Retired || n.hasLocalSuccessor(current):
		return nil
	case current.HasReplicaOn(self.ID):
		// A group may have no quorum without this node, so it runs until its replicas have moved.
		return nil
	case current.FindNodeByName(self.Name) == nil:
		return ErrDecommissioned
	default:
		return fmt.Errorf("node %q was replaced by another with the same name", self.Name)
	}
}

// hasLocalSuccessor reports whether the node that has taken the name of this one has last run at its present address.
func (n *Node) hasLocalSuccessor(current *directory.Directory) bool {
	newest := &directory.Directory{Root: current.Root, Nodes: n.addresses.gossip.ApplyTo(current.Nodes)}
	return policy.FindLocalSuccessor(newest, newest.GetNode(n.endpoint.GetNodeID())) != nil
}

// requestReinstatement asks the root to give this node its name back, if a disk that ran at the
// same address has taken it. It runs on controlLoop, and is repeated until the directory shows the result.
func (n *Node) requestReinstatement() {
	current := n.GetDirectory()
	self := current.GetNode(n.endpoint.GetNodeID())
	if !self.Retired || n.isReinstating || !n.hasLocalSuccessor(current) {
		return
	}
	n.config.Logger.Warn("another data directory has taken the name of this node; requesting reinstatement")
	n.isReinstating = true
	change := state.PlacementChange{ReinstateNode: self.ID}
	n.changePlacement(change, rootCallTimeout, func(_ root.PlacementResult, err error) {
		if err != nil {
			n.config.Logger.Warn("the root has not reinstated this node yet", "error", err)
		}
		n.controlLoop.Post(func() { n.isReinstating = false })
	})
}
