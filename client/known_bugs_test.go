package client

import "testing"

// Like a node of 7bd288b, fakeNode names no cluster in its responses.
func TestKnownBugClientAcceptsNodeThatNamesNoCluster(t *testing.T) {
	store := connectConfiguredClient(t, Config{ClusterID: "intended", Timeout: longTimeout}, startNode(t, new(fakeNode)))
	if _, err := store.Put(t.Context(), "key", nil); err != nil {
		t.Fatalf("the put has the error %v, so the bug is fixed", err)
	}
}
