package cutlinev1

const (
	// Release is the release of this module, and the newest section of CHANGELOG.md.
	Release = "0.6"
	// MinPeerRelease is the oldest release whose nodes can share a cluster with those of Release. It does not state its name.
	MinPeerRelease = "0.5"
)
