package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// A change of access waits up to confirmationTimeout for the nodes, and asks each one that is
	// behind again after a delay that doubles.
	confirmationTimeout  = 3 * time.Second
	minConfirmationDelay = 2 * time.Millisecond
	maxConfirmationDelay = 50 * time.Millisecond
	// revocationRetryDelay separates the attempts to reach all nodes. The last one gets at least that long.
	revocationRetryDelay = 250 * time.Millisecond
	// A starting node waits up to catchUpTimeout for the root, and compares its directory with
	// those of up to catchUpPeerCount nodes of its region.
	catchUpTimeout   = time.Second
	catchUpPeerCount = 4
)

// UpdateAccess commits request, and then waits until every reachable node enforces it and has
// saved it, so that no restart brings back a revoked grant. A revocation also needs confirmRevocation.
// done runs once, on any goroutine.
func (n *Node) UpdateAccess(authorID uint32, request *cutlinev1.UpdateAccessRequest, timeout time.Duration, done func(*cutlinev1.UpdateAccessResponse, error)) {
	deadline := n.clock.GetElapsed() + timeout
	n.Root.ChangeAccess(state.AccessChange{AuthorID: authorID, Request: request}, timeout, func(version uint64, err error) {
		deadline = min(deadline, n.clock.GetElapsed()+confirmationTimeout)
		if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND && hasGrantDeletion(request) {
			// The request may repeat a deletion that confirmRevocation has failed.
			n.fetchDirectory(rootCallTimeout, func(fetchErr error) {
				if fetchErr != nil {
					done(nil, fetchErr)
					return
				}
				messageStart := cutlinev1.FindError(err).Message + ", so this attempt has changed nothing; if an earlier one has deleted it,"
				n.confirmRevocation(messageStart, n.listServingNodes(), n.GetDirectory().Version, deadline, func(unconfirmed error) {
					done(nil, cmp.Or(unconfirmed, err))
				})
			})
			return
		}
		if err != nil {
			done(nil, err)
			return
		}
		// This node is first, since it may not yet know all others.
		n.confirmDirectory(n.endpoint.GetNodeID(), version, minConfirmationDelay, deadline, func(bool) {
			n.confirmOnAllNodes(version, deadline, func(pendingNodes []string) {
				n.finishAccessUpdate(request, version, deadline, pendingNodes, done)
			})
		})
	})
}

func (n *Node) confirmOnAllNodes(version uint64, deadline time.Duration, done func(pendingNodes []string)) {
	n.confirmOnNodes(n.listServingNodes(), version, deadline, done)
}

// listServingNodes returns the nodes that may answer clients.
func (n *Node) listServingNodes() []directory.Node {
	current := n.GetDirectory()
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(node directory.Node) bool { return !policy.MayServe(current, &node) })
}

// confirmOnNodes passes the sorted names of the nodes that have not saved version to done, on controlLoop.
func (n *Node) confirmOnNodes(nodes []directory.Node, version uint64, deadline time.Duration, done func(pendingNodes []string)) {
	if len(nodes) == 0 {
		n.controlLoop.Post(func() { done(nil) })
	}
	var pendingNodes []string
	remainingCount := len(nodes)
	for _, node := range nodes {
		n.confirmDirectory(node.ID, version, minConfirmationDelay, deadline, func(isConfirmed bool) {
			if !isConfirmed {
				pendingNodes = append(pendingNodes, node.Name)
			}
			if remainingCount--; remainingCount == 0 {
				done(slices.Sorted(slices.Values(pendingNodes)))
			}
		})
	}
}

// confirmDirectory asks node, again after delay, until it has saved version, is unreachable, or
// deadline has passed. done runs on controlLoop.
func (n *Node) confirmDirectory(node directory.NodeID, version uint64, delay, deadline time.Duration, done func(isConfirmed bool)) {
	n.endpoint.Call(node, peer.MethodConfirmDirectory, codec.AppendUint(nil, version), deadline-n.clock.GetElapsed(), func(response []byte, err error) {
		isConfirmed := err == nil && codec.NewReader(response).ReadUint() >= version
		if isConfirmed || err != nil || n.clock.GetElapsed()+delay >= deadline {
			n.controlLoop.Post(func() { done(isConfirmed) })
		} else {
			n.controlLoop.PostAfter(delay, func() { n.confirmDirectory(node, version, min(2*delay, maxConfirmationDelay), deadline, done) })
		}
	})
}

// serveConfirmations answers with the saved and the current version of the directory. It
// fetches and saves the version in the request.
func (n *Node) serveConfirmations() {
	var isFetching atomic.Bool
	n.endpoint.Serve(peer.MethodConfirmDirectory, func(_ directory.NodeID, request []byte, respond func([]byte, error)) {
		version := codec.NewReader(request).ReadUint()
		if n.GetDirectory().Version < version && !isFetching.Swap(true) {
			n.fetchDirectory(rootCallTimeout, func(error) { isFetching.Store(false) })
		}
		n.diskLoop.Post(func() {
			if n.savedVersion < version && n.GetDirectory().Version >= version {
				n.updateDisk()
			}
			respond(codec.AppendUint(codec.AppendUint(nil, n.savedVersion), n.GetDirectory().Version), nil)
		})
	})
}

// fetchDirectory adopts the root's directory. done runs on controlLoop.
func (n *Node) fetchDirectory(timeout time.Duration, done func(error)) {
	n.Root.Sync(n.GetDirectory().Version, timeout, func(current *directory.Directory, _ *cut.Retention, err error) {
		if current != nil {
			n.acceptDirectory(current)
		}
		n.controlLoop.Post(func() { done(err) })
	})
}

// CatchUpDirectory calls done once the root or a node of the region has answered, and the
// directory is as new as any of their answers. Until then, a node that was down or has an old
// disk could honor a revoked grant.
func (n *Node) CatchUpDirectory(done func()) {
	n.fetchDirectory(catchUpTimeout, func(rootErr error) {
		self := n.GetDirectory().GetNode(n.endpoint.GetNodeID())
		nodes := n.GetDirectory().ListRegionNodes(self.Region)
		// The node itself is first.
		selfIndex := max(slices.Index(nodes, self.ID), 0)
		nodes = slices.Concat(nodes[selfIndex:], nodes[:selfIndex])[:min(len(nodes), 1+catchUpPeerCount)]
		remainingCount, isAnswered, highestVersion := len(nodes), rootErr == nil, uint64(0)
		for _, node := range nodes {
			n.endpoint.Call(node, peer.MethodConfirmDirectory, codec.AppendUint(nil, 0), catchUpTimeout, func(response []byte, err error) {
				n.controlLoop.Post(func() {
					reader := codec.NewReader(response)
					highestVersion = max(highestVersion, reader.ReadUint(), reader.ReadUint())
					isAnswered = isAnswered || err == nil && node != self.ID
					if remainingCount--; remainingCount > 0 {
						return
					}
					if isAnswered {
						n.awaitDirectory(highestVersion, done)
					} else {
						n.CatchUpDirectory(done)
					}
				})
			})
		}
	})
}

// awaitDirectory calls done once version has arrived from the root or from a peer.
func (n *Node) awaitDirectory(version uint64, done func()) {
	if n.GetDirectory().Version >= version {
		done()
	} else {
		n.controlLoop.PostAfter(maxConfirmationDelay, func() { n.awaitDirectory(version, done) })
	}
}
