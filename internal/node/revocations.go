package node

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A recovery of the root may continue from any one root replica, and keeps what that node has saved. A revocation is
// therefore acknowledged only once the nodes of all root replicas have saved it.

func hasGrantDeletion(request *cutlinev1.UpdateAccessRequest) bool {
	return slices.ContainsFunc(request.Grants, func(grant *cutlinev1.Grant) bool {
		return grant.Level == cutlinev1.AccessLevel_ACCESS_LEVEL_NONE
	})
}

// mayRevoke reports whether request, which the directory with version shows, deletes or lowers a grant, or repeats
// such a change.
func (n *Node) mayRevoke(request *cutlinev1.UpdateAccessRequest, version uint64) bool {
	current := n.GetDirectory()
	isLowered := current.Access.NewLoweredGrantCheck()
	return hasGrantDeletion(request) || slices.ContainsFunc(request.Grants, func(grant *cutlinev1.Grant) bool {
		return current.Version < version || isLowered(grant.Principal, grant.Prefix)
	})
}

// finishAccessUpdate follows the confirmations of version, which pendingNodes have not given.
func (n *Node) finishAccessUpdate(request *cutlinev1.UpdateAccessRequest, version uint64, deadline time.Duration,
	pendingNodes []string, done func(*cutlinev1.UpdateAccessResponse, error),
) {
	pendingRootNodes := selectNamedNodes(n.listRootNodes(), pendingNodes)
	if len(pendingRootNodes) == 0 || !n.mayRevoke(request, version) {
		done(&cutlinev1.UpdateAccessResponse{PendingNodes: pendingNodes}, nil)
		return
	}
	n.confirmRevocation("the root has revoked the grant, but", pendingRootNodes, version, deadline, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		isConfirmed := func(name string) bool { return len(selectNamedNodes(pendingRootNodes, []string{name})) > 0 }
		done(&cutlinev1.UpdateAccessResponse{PendingNodes: slices.DeleteFunc(pendingNodes, isConfirmed)}, nil)
	})
}

// listRootNodes returns the nodes that have a root replica and are not retired.
func (n *Node) listRootNodes() []directory.Node {
	current := n.GetDirectory()
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(node directory.Node) bool {
		return node.Retired || !current.Root.HasNode(node.ID)
	})
}

func selectNamedNodes(nodes []directory.Node, names []string) []directory.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node directory.Node) bool { return !slices.Contains(names, node.Name) })
}

// confirmRevocation fails as OUTCOME_UNKNOWN unless all of rootNodes have saved version by deadline. done runs on
// controlLoop. messageStart tells what the request has changed.
func (n *Node) confirmRevocation(messageStart string, rootNodes []directory.Node, version uint64, deadline time.Duration, done func(error)) {
	n.confirmOnNodes(rootNodes, version, deadline, func(pendingNodes []string) {
		switch {
		case len(pendingNodes) == 0:
			done(nil)
		case n.clock.GetElapsed()+revocationRetryDelay < deadline-revocationRetryDelay:
			n.controlLoop.PostAfter(revocationRetryDelay, func() {
				n.confirmRevocation(messageStart, selectNamedNodes(rootNodes, pendingNodes), version, deadline, done)
			})
		default:
			done(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"%s the root replicas on %q have not saved that, and a recovery from them would undo it; "+
					"repeat the request once they are reachable or replaced, or after such a recovery", messageStart, pendingNodes))
		}
	})
}
