package cutlinev1

// ClusterIDHeader holds the ID of a cluster. A node of another cluster refuses a request with this header as
// UNAVAILABLE. An empty value matches every cluster, and makes the node return its own in the response headers, as
// Store.Scan and Store.Digest always do.
const ClusterIDHeader = "cutline-cluster-id"

// ClientReleaseHeader holds the Release of the client. Nodes also serve a request without it.
const ClientReleaseHeader = "cutline-client-release"

// LeaseRegionHeader is a request header of Leases.GrantLease, with the name of the region that stores the lease. It is a
// part of the request, and so equal in all attempts. A cluster of several regions requires it with a request ID.
const LeaseRegionHeader = "cutline-lease-region-bin"

// LeaseEndRevisionHeader is a request header of Leases.RevokeLease, with the decimal Error.lease_end_revision of an earlier
// attempt. The call then ends no lease, and continues to delete the keys of the one that ended at that revision.
const LeaseEndRevisionHeader = "cutline-lease-end-revision"

// Further response headers of Store.Scan, Store.Digest and Feed.Changes.
const (
	// RelayHeader is present if the node has to fetch some of the pages from other nodes.
	RelayHeader = "cutline-relay"
	// PositionHeader holds, in decimal, a revision at or above every put and delete that the read reflects.
	PositionHeader = "cutline-position"
)

// RestoreAttemptHeader holds the UpdateRestoreRequest.Attempt to which a call belongs. A node serves such a call only
// while that attempt is the current one of an incomplete restore.
const RestoreAttemptHeader = "cutline-restore-attempt"
