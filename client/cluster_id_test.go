package client

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

var errNoGrant = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the caller has no grant")

// fakeAccess lists one grant, or denies the call.
type fakeAccess struct {
	cutlinev1.UnimplementedAccessServer
	hasGrant bool
	isListed atomic.Bool
}

func (f *fakeAccess) ListAccess(context.Context, *cutlinev1.ListAccessRequest) (*cutlinev1.ListAccessResponse, error) {
	if !f.hasGrant {
		return nil, errNoGrant
	}
	f.isListed.Store(true)
	return &cutlinev1.ListAccessResponse{Grants: []*cutlinev1.Grant{{Prefix: []byte("tenant/")}}}, nil
}

// startLegacyNode starts a node of 7bd288b. If access is set, the node denies LocateCells until that has listed a grant.
func startLegacyNode(t *testing.T, clusterID string, access *fakeAccess) *fakeNode {
	node := &fakeNode{omitsClusterID: true}
	if access != nil {
		node.access = access
	}
	node.handleLocateCells = func() (*cutlinev1.LocateCellsResponse, error) {
		if access != nil && !access.isListed.Swap(false) {
			return nil, errNoGrant
		}
		return &cutlinev1.LocateCellsResponse{ClusterId: clusterID}, nil
	}
	return startNode(t, node)
}

// requireRefusedPut requires that node receives no operation, and that the error of a put contains expectedText.
func requireRefusedPut(t *testing.T, store *Client, node *fakeNode, expectedText string) {
	t.Helper()
	for deadline := time.Now().Add(longTimeout); ; {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := store.Put(ctx, "key", nil)
		cancel()
		node.mutex.Lock()
		attemptCount := len(node.attempts)
		node.mutex.Unlock()
		if err == nil || attemptCount > 0 || time.Now().After(deadline) {
			t.Fatalf("the put has %d attempts and the error %v, expected 0 and %q", attemptCount, err, expectedText)
		}
		if errors.Is(err, ErrRefused) && strings.Contains(err.Error(), expectedText) {
			return
		}
	}
}

func TestClientChecksClusterOfEarlierRelease(t *testing.T) {
	for name, test := range map[string]struct {
		configuredID, expectedError string
		access                      *fakeAccess
	}{
		"same cluster":            {configuredID: "actual"},
		"same cluster as tenant":  {configuredID: "actual", access: &fakeAccess{hasGrant: true}},
		"any cluster, no grant":   {access: new(fakeAccess)},
		"other cluster":           {configuredID: "intended", expectedError: `"actual"`},
		"other cluster as tenant": {configuredID: "intended", access: &fakeAccess{hasGrant: true}, expectedError: `"actual"`},
		"no grant":                {configuredID: "actual", access: new(fakeAccess), expectedError: "names no cluster"},
	} {
		t.Run(name, func(t *testing.T) {
			node := startLegacyNode(t, "actual", test.access)
			config := Config{Endpoints: []string{node.address}, ClusterID: test.configuredID, Timeout: longTimeout}
			store := newTestClient(t, config)
			if test.expectedError != "" {
				requireRefusedPut(t, store, node, test.expectedError)
			} else if _, err := store.Put(t.Context(), "key", nil); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestClientStaysWithClusterOfEarlierRelease(t *testing.T) {
	for _, usesGRPC := range []bool{false, true} {
		first, other := startLegacyNode(t, "first", nil), startLegacyNode(t, "other", nil)
		store := connectConfiguredClient(t, Config{Timeout: longTimeout, UseGRPCStream: usesGRPC}, first)
		if _, err := store.Put(t.Context(), "key", nil); err != nil {
			t.Fatal(err)
		}
		store.mutex.Lock()
		store.closeConnection(store.endpoints[0].connection, "the address is reused")
		store.endpoints = []*endpoint{{address: other.address}}
		store.updateConnections(store.getElapsed())
		store.unlockAndFlush()
		requireRefusedPut(t, store, other, `"other"`)
	}
}

// A client that reaches only another cluster has nothing to compare.
func TestKnownBugNewClientWithoutClusterIDUsesAnyCluster(t *testing.T) {
	store := connectConfiguredClient(t, Config{Timeout: longTimeout}, startLegacyNode(t, "other", nil))
	if _, err := store.Put(t.Context(), "key", nil); err != nil {
		t.Fatalf("the put has the error %v, so the bug is fixed", err)
	}
}

func TestNewClientRefusesEndpointsOfTwoClusters(t *testing.T) {
	for _, usesGRPC := range []bool{false, true} {
		nodes := []*fakeNode{startLegacyNode(t, "other", nil), startNode(t, new(fakeNode))}
		store := newTestClient(t, Config{Endpoints: []string{nodes[0].address, nodes[1].address}, UseGRPCStream: usesGRPC})
		// Only the answers end the comparison, however slow the machine is.
		store.comparison.deadline = 2 * longTimeout
		for range 2 {
			_, err := store.Put(t.Context(), "key", nil)
			checkError(t, err, ErrInvalid)
			_, err = store.GetSettings(t.Context())
			checkError(t, err, ErrInvalid)
		}
		for _, node := range nodes {
			node.mutex.Lock()
			if len(node.attempts) > 0 {
				t.Errorf("node %s has received %d attempts; expected 0", node.address, len(node.attempts))
			}
			node.mutex.Unlock()
		}
	}
}

func TestNewClientUsesOnlyEndpointThatAnswers(t *testing.T) {
	silent, live := new(fakeNode), startNode(t, new(fakeNode))
	silent.isSilent.Store(true)
	store := newTestClient(t, Config{Endpoints: []string{startNode(t, silent).address, live.address}})
	_, err := store.Put(t.Context(), "key", nil)
	checkError(t, err, nil)
}

func TestComparisonEndsWithoutReadyNode(t *testing.T) {
	config := Config{}
	for range 2 {
		node := new(fakeNode)
		node.hasNoTime.Store(true)
		node.handleLocateCells = func() (*cutlinev1.LocateCellsResponse, error) { return new(cutlinev1.LocateCellsResponse), nil }
		config.Endpoints = append(config.Endpoints, startNode(t, node).address)
	}
	_, err := callUnary[cutlinev1.LocateCellsResponse](
		t.Context(), newTestClient(t, config), cutlinev1.Bulk_LocateCells_FullMethodName, new(cutlinev1.LocateCellsRequest))
	checkError(t, err, nil)
}
