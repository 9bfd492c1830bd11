package node

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// A node that is cut off goes on honoring its grants, and a recovery of the root keeps only what its source has saved.
// A revocation is therefore acknowledged only once all nodes have saved it, and all that have left are known to serve no client.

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
	isConfirmed := len(pendingNodes) == 0 && len(policy.ListUnconfirmedStops(n.GetDirectory())) == 0
	if isConfirmed || !n.mayRevoke(request, version) {
		done(&cutlinev1.UpdateAccessResponse{PendingNodes: pendingNodes}, nil)
		return
	}
	unconfirmedNodes := selectNamedNodes(n.listServingNodes(), pendingNodes)
	n.confirmRevocation("the root has revoked the grant, but", unconfirmedNodes, version, deadline, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(new(cutlinev1.UpdateAccessResponse), nil)
	})
}

func selectNamedNodes(nodes []directory.Node, names []string) []directory.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node directory.Node) bool { return !slices.Contains(names, node.Name) })
}

// confirmRevocation fails as OUTCOME_UNKNOWN unless all of nodes have saved version, or have left, by deadline. done
// runs on controlLoop. messageStart tells what the request has changed.
func (n *Node) confirmRevocation(messageStart string, nodes []directory.Node, version uint64, deadline time.Duration, done func(error)) {
	n.confirmOnNodes(nodes, version, deadline, func(pendingNodes []string) {
		unconfirmedNodes := selectNamedNodes(n.listServingNodes(), pendingNodes)
		switch {
		case len(unconfirmedNodes) == 0:
			done(n.checkDepartedNodes(messageStart))
		case n.clock.GetElapsed()+revocationRetryDelay < deadline-revocationRetryDelay:
			n.controlLoop.PostAfter(revocationRetryDelay, func() {
				n.confirmRevocation(messageStart, unconfirmedNodes, version, deadline, done)
			})
		default:
			done(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"%s the nodes %q have not saved that. Those that run may still honor the grant, and a recovery of the root from "+
					"them would undo the revocation; repeat the request once they are reachable, or stopped and "+
					"decommissioned, or after such a recovery", messageStart, pendingNodes))
		}
	})
}

// checkDepartedNodes fails as OUTCOME_UNKNOWN if a node that has left the cluster may still honor its old grants.
func (n *Node) checkDepartedNodes(messageStart string) error {
	names := policy.ListUnconfirmedStops(n.GetDirectory())
	if len(names) == 0 {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"%s the nodes %q were decommissioned or replaced without their confirmation. If one runs cut off, it still honors the "+
			"grant; stop each, run `cutline node confirm-stopped NAME`, and repeat the request", messageStart, names)
}

// ConfirmNodeStopped serves that call of the API. done runs once, on any goroutine.
func (n *Node) ConfirmNodeStopped(
	authorID uint32, request *cutlinev1.ConfirmNodeStoppedRequest, timeout time.Duration,
	done func(*cutlinev1.ConfirmNodeStoppedResponse, error),
) {
	if request.Name == "" {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the name of the node is empty"))
		return
	}
	change := state.PlacementChange{AuthorID: authorID, ConfirmStop: request.Name, MaxRetiredVersion: request.DirectoryVersion}
	n.changePlacement(change, timeout, func(result root.PlacementResult, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&cutlinev1.ConfirmNodeStoppedResponse{DirectoryVersion: result.Directory.Version}, nil)
	})
}

// updateDrained precedes the publication of current, which the report of this node proves to the root leader.
func (n *Node) updateDrained(current *directory.Directory) {
	n.isDrained.Store(policy.IsDrained(current, current.FindNodeByDisk(n.diskID)))
}

// GetEnforcedDirectory returns the directory whose grants the clients of this node have. It returns nil while the node
// is drained: the root may then retire it at any time, and revocations no longer wait for it.
func (n *Node) GetEnforcedDirectory() *directory.Directory {
	if n.isDrained.Load() {
		return nil
	}
	return n.GetDirectory()
}
