package node

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// homeConfirmationTimeout limits the wait of a creation for a slow node, which fetches the record on demand.
	homeConfirmationTimeout = 500 * time.Millisecond
	refreshTimeout          = 2 * time.Second
)

// namespaceState holds what a node needs to create and find namespaces.
type namespaceState struct {
	createdCount atomic.Uint64
	// refreshWaiters wait for the next fetch of the directory. It and isRefreshing belong to controlLoop.
	refreshWaiters []func(error)
	isRefreshing   bool
	// steppingIDs holds the namespaces whose steps this node is sending. It belongs to controlLoop.
	steppingIDs []uint64
}

// NewNamespace returns the record of a namespace without rows, with a new ID. The caller completes it.
func (n *Node) NewNamespace() (directory.Namespace, error) {
	now, isValid := n.clock.GetClusterTime()
	if !isValid {
		const unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		return directory.Namespace{}, cutlinev1.Errorf(unavailable, "the node has no valid cluster time")
	}
	var unique []byte
	for _, part := range []uint64{n.endpoint.GetStartID(), n.namespaces.createdCount.Add(1), uint64(now)} {
		unique = binary.LittleEndian.AppendUint64(unique, part)
	}
	return directory.Namespace{ID: max(xxh3.Hash(append(unique, n.config.Identity.Name...)), 1), CreatedAt: now}, nil
}

// GetRegion returns the region of this node.
func (n *Node) GetRegion() string { return n.config.Identity.Region }

// ChangeNamespace commits change, and waits until this node has saved it. done runs once, on any goroutine.
//
// A recovery of the root continues the newest directory of any survivor. The reachable nodes of the home region,
// which hold the rows, therefore save a new record too. All reachable nodes save the start of a deletion, so that none
// serves the namespace while its rows are destroyed.
func (n *Node) ChangeNamespace(
	change state.NamespaceChange, timeout time.Duration, done func(*directory.Directory, error),
) {
	deadline := n.clock.GetElapsed() + timeout
	n.Root.ChangeNamespace(change, timeout, func(version uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		n.confirmDirectory(n.endpoint.GetNodeID(), version, minConfirmationDelay, deadline, func(isConfirmed bool) {
			current := n.GetDirectory()
			if !isConfirmed {
				done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
					"the root has committed the change, but this node has not saved directory version %d", version))
				return
			}
			nodes, waitLimit := listConfirmingNodes(current, change)
			confirmationDeadline := min(deadline, n.clock.GetElapsed()+waitLimit)
			n.confirmOnNodes(nodes, version, confirmationDeadline, func([]string) { done(current, nil) })
		})
	})
}

// listConfirmingNodes returns the nodes for which ChangeNamespace waits, and for how long.
func listConfirmingNodes(current *directory.Directory, change state.NamespaceChange) ([]directory.Node, time.Duration) {
	nodes := slices.DeleteFunc(slices.Clone(current.Nodes), func(node directory.Node) bool { return node.Retired })
	if change.StartDeletion != 0 {
		return nodes, confirmationTimeout
	}
	changed := current.FindNamespaceByID(cmp.Or(change.Create, &directory.Namespace{ID: change.Open}).ID)
	if changed == nil {
		return nil, 0
	}
	// The cell stays in its region until the balancer has applied a new rule.
	regions := []string{current.GetHomeRegion(changed), current.Cells[current.FindCellIndex(changed.GetPrefix())].Region}
	isElsewhere := func(node directory.Node) bool { return !slices.Contains(regions, node.Region) }
	return slices.DeleteFunc(nodes, isElsewhere), homeConfirmationTimeout
}

// RefreshDirectory calls done once the directory has every namespace that was acknowledged before this call, or with an
// error. Concurrent calls share fetches. done runs once, on any goroutine.
func (n *Node) RefreshDirectory(done func(error)) {
	n.controlLoop.Post(func() {
		n.namespaces.refreshWaiters = append(n.namespaces.refreshWaiters, done)
		n.startRefresh()
	})
}

func (n *Node) startRefresh() {
	waiters := n.namespaces.refreshWaiters
	if n.namespaces.isRefreshing || len(waiters) == 0 {
		return
	}
	n.namespaces.isRefreshing = true
	n.namespaces.refreshWaiters = nil
	n.fetchConfirmedDirectory(func(err error) {
		for _, done := range waiters {
			done(err)
		}
		// The delay bounds the calls to the root that clients of an unknown namespace cause.
		n.controlLoop.PostAfter(minConfirmationDelay, func() {
			n.namespaces.isRefreshing = false
			n.startRefresh()
		})
	})
}

// fetchConfirmedDirectory is fetchDirectory, whose root replica may lag, and then waits for the version that a majority
// of the root confirms. The first fetch also works without that majority. done runs on controlLoop.
func (n *Node) fetchConfirmedDirectory(done func(error)) {
	deadline := n.clock.GetElapsed() + refreshTimeout
	n.fetchDirectory(refreshTimeout, func(err error) {
		if err != nil {
			done(err)
			return
		}
		n.Root.GetDirectoryVersion(deadline-n.clock.GetElapsed(), func(version uint64, err error) {
			if err != nil || n.GetDirectory().Version >= version {
				n.controlLoop.Post(func() { done(err) })
				return
			}
			n.confirmDirectory(n.endpoint.GetNodeID(), version, minConfirmationDelay, deadline, func(bool) {
				if n.GetDirectory().Version < version {
					const unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
					err = cutlinev1.Errorf(unavailable, "this node has not received directory version %d", version)
				}
				done(err)
			})
		})
	})
}
