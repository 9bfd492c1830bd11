package node

import (
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/cut"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/peer"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// A change of access waits up to confirmationTimeout for the nodes, and asks each one that is
	// behind once per confirmationInterval.
	confirmationTimeout  = 3 * time.Second
	confirmationInterval = 20 * time.Millisecond
)

// UpdateAccess commits request, and then waits until every reachable node enforces it and has
// saved it, so that no restart brings back a revoked grant. done runs once, on any goroutine.
func (n *Node) UpdateAccess(authorID uint32, request *cutlinev1.UpdateAccessRequest, timeout time.Duration, done func(*cutlinev1.UpdateAccessResponse, error)) {
	deadline := n.clock.GetElapsed() + timeout
	n.Root.ChangeAccess(state.AccessChange{AuthorID: authorID, Request: request}, timeout, func(current *directory.Directory, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		n.acceptDirectory(current)
		deadline = min(deadline, n.clock.GetElapsed()+confirmationTimeout)
		nodes := slices.DeleteFunc(slices.Clone(current.Nodes), func(node directory.Node) bool { return node.Retired })
		response, remainingCount := new(cutlinev1.UpdateAccessResponse), len(nodes)
		for _, node := range nodes {
			n.confirmDirectory(node.ID, current.Version, deadline, func(isConfirmed bool) {
				if !isConfirmed {
					response.PendingNodes = append(response.PendingNodes, node.Name)
				}
				if remainingCount--; remainingCount == 0 {
					slices.Sort(response.PendingNodes)
					done(response, nil)
				}
			})
		}
	})
}

// confirmDirectory asks node until it has saved version, is unreachable, or deadline has passed.
// done runs on controlLoop.
func (n *Node) confirmDirectory(node directory.NodeID, version uint64, deadline time.Duration, done func(isConfirmed bool)) {
	n.endpoint.Call(node, peer.MethodConfirmDirectory, codec.AppendUint(nil, version), deadline-n.clock.GetElapsed(), func(response []byte, err error) {
		isConfirmed := err == nil && codec.NewReader(response).ReadBool()
		if isConfirmed || err != nil || n.clock.GetElapsed()+confirmationInterval >= deadline {
			n.controlLoop.Post(func() { done(isConfirmed) })
		} else {
			n.controlLoop.PostAfter(confirmationInterval, func() { n.confirmDirectory(node, version, deadline, done) })
		}
	})
}

// serveConfirmations answers whether a version of the directory is saved, and fetches it if not.
func (n *Node) serveConfirmations() {
	var isFetching atomic.Bool
	n.endpoint.Serve(peer.MethodConfirmDirectory, func(_ directory.NodeID, request []byte, respond func([]byte, error)) {
		version := codec.NewReader(request).ReadUint()
		if known := n.GetDirectory().Version; known < version && !isFetching.Swap(true) {
			n.Root.Sync(known, rootCallTimeout, func(current *directory.Directory, _ *cut.Retention, _ error) {
				if current != nil {
					n.acceptDirectory(current)
				}
				n.controlLoop.Post(func() { isFetching.Store(false) })
			})
		}
		n.diskLoop.Post(func() {
			if n.savedVersion < version && n.GetDirectory().Version >= version {
				n.updateDisk()
			}
			respond(codec.AppendBool(nil, n.savedVersion >= version), nil)
		})
	})
}
