package cutlinev1

// The response headers of Store.Scan and Store.Digest.
const (
	// ClusterIDHeader holds the ID of the cluster that answers.
	ClusterIDHeader = "cutline-cluster-id"
	// RelayHeader is present if the node has to fetch some of the pages from other nodes.
	RelayHeader = "cutline-relay"
)
