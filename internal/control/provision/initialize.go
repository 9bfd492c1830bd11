// Package provision creates a cluster from running, uninitialized nodes.
//
// A node that belongs to a cluster is never given another directory, and an
// initial directory goes only to the disks that it lists. So a repeated or
// concurrent call cannot create a second cluster over the same nodes, and cannot
// give an emptied node its former identity.
package provision

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// ErrAlreadyInitialized means that Initialize changed nothing, because the nodes
// already form a cluster.
var ErrAlreadyInitialized = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "the cluster is already initialized")

// Initialize waits until every endpoint answers, and bootstraps all of them as one
// cluster. After an interruption, a second call finishes with the directory of the
// first, and ignores plan.
func Initialize(ctx context.Context, endpoints []string, plan Plan) error {
	nodes, err := connectNodes(endpoints, plan.TLS, plan.NodeTimeout)
	if err != nil {
		return err
	}
	defer closeNodes(nodes)
	err = callNodes(ctx, nodes, func(ctx context.Context, described *node) error {
		return described.retryCall(ctx, "describe the node", described.fetchDescription)
	})
	if err != nil {
		return err
	}
	slices.SortStableFunc(nodes, func(left, right *node) int { return cmp.Compare(left.getName(), right.getName()) })
	members := slices.DeleteFunc(slices.Clone(nodes), func(member *node) bool { return member.description.GetClusterId() == "" })
	if len(members) > 0 {
		return resumeBootstrap(ctx, nodes, members, plan)
	}
	var identities []*cutlinev1.NodeIdentity
	var descriptions []*cutlinev1.DescribeNodeResponse
	for _, described := range nodes {
		if level := directory.FeatureLevel(described.description.GetIdentity().GetFeatureLevel()); level < directory.MinPeerFeatureLevel {
			return newInvalid("node %s supports only feature level %d, so its release precedes %s; upgrade the node",
				described.getName(), level, cutlinev1.MinPeerRelease)
		}
		descriptions = append(descriptions, described.description)
		identities = append(identities, described.description.GetIdentity())
	}
	if statedID, err := getStatedClusterID(plan.TLS); err != nil || statedID != "" {
		return cmp.Or(err, newInvalid("%s is a certificate of cluster %q, so a new cluster would refuse it; "+
			"issue one with `cutline certs client admin --cluster-id ''`", plan.TLS.CertFile, statedID))
	}
	initial, err := plan.BuildDirectory(rand.Text(), identities)
	if err != nil {
		return err
	}
	initial.CreatedAt = computeCreationTime(descriptions)
	if plan.IsForRestore {
		initial.Restore = new(directory.Restore)
	} else {
		initial.AddDefaultNamespace()
	}
	plan.reportProgress("Creating cluster %s with %d nodes and %d cells.", initial.ClusterID, len(initial.Nodes), len(initial.Cells))
	return bootstrapNodes(ctx, nodes, initial.ClusterID, initial.Encode())
}

// resumeBootstrap gives the initial directory of members to those of nodes that
// it lists and that do not have it yet.
func resumeBootstrap(ctx context.Context, nodes, members []*node, plan Plan) error {
	clusterID := members[0].description.GetClusterId()
	var encoded []byte
	for _, member := range members {
		if other := member.description.GetClusterId(); other != clusterID {
			return newInvalid("node %s belongs to cluster %s, but node %s belongs to cluster %s",
				members[0].getName(), clusterID, member.getName(), other)
		}
		if len(encoded) == 0 {
			encoded = member.description.GetInitialDirectory()
		}
	}
	initial := new(directory.Directory)
	if len(encoded) > 0 {
		var err error
		if initial, err = directory.Decode(encoded); err != nil {
			return fmt.Errorf("initial directory of cluster %s: %w", clusterID, err)
		}
	}
	var pending []*node
	for _, candidate := range nodes {
		switch {
		case candidate.description.GetClusterId() != "":
		case initial.FindNodeByDisk(candidate.description.GetIdentity().GetDiskId()) != nil:
			pending = append(pending, candidate)
		default:
			plan.reportProgress("Node %s has a new data directory; it enters cluster %s through `cutline server --join`.", candidate.getName(), clusterID)
		}
	}
	if len(pending) == 0 {
		return fmt.Errorf("%w with ID %s; nothing was changed", ErrAlreadyInitialized, clusterID)
	}
	plan.reportProgress("Finishing the initialization of cluster %s on %d nodes, with its original layout.", clusterID, len(pending))
	return bootstrapNodes(ctx, pending, clusterID, encoded)
}

// bootstrapNodes bootstraps nodes[0] before the others, so that of two concurrent
// initializations one fails before it has changed any node.
func bootstrapNodes(ctx context.Context, nodes []*node, clusterID string, encoded []byte) error {
	bootstrap := func(ctx context.Context, target *node) error {
		return target.retryCall(ctx, "bootstrap node "+target.getName(), func(ctx context.Context) error {
			return target.attemptBootstrap(ctx, clusterID, encoded)
		})
	}
	err := bootstrap(ctx, nodes[0])
	if err == nil {
		err = callNodes(ctx, nodes[1:], bootstrap)
	}
	if cutlinev1.FindError(err).GetCode().IsRefusal() {
		// Another node, or one whose response was lost, may have saved the directory.
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the initialization is incomplete; repeat it: %v", err)
	}
	return err
}

func (n *node) attemptBootstrap(ctx context.Context, clusterID string, encoded []byte) error {
	_, err := n.cluster.Bootstrap(ctx, &cutlinev1.BootstrapRequest{Directory: encoded})
	if err == nil || n.fetchDescription(ctx) != nil {
		return err
	}
	// The node may have entered a cluster in the meantime, through a join or another initialization.
	switch actualID := n.description.GetClusterId(); {
	case actualID == clusterID:
		return nil
	case actualID != "":
		return permanentError{cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"node %s has entered cluster %s during the initialization of cluster %s", n.getName(), actualID, clusterID)}
	}
	if typed := cutlinev1.FindError(err); typed != nil && !typed.GetCode().IsRefusal() {
		return permanentError{fmt.Errorf("bootstrap node %s: %w", n.getName(), typed)}
	}
	return err
}
