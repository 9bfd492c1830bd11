package client

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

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

func TestClientRefusesNodeOfOtherOrUnknownCluster(t *testing.T) {
	for expectedError, node := range map[string]*fakeNode{`"other"`: {clusterID: "other"}, "names no cluster": {omitsClusterID: true}} {
		config := Config{Endpoints: []string{startNode(t, node).address}, ClusterID: "intended", Timeout: longTimeout}
		requireRefusedPut(t, newTestClient(t, config), node, expectedError)
	}
}

func TestClientStaysWithItsFirstCluster(t *testing.T) {
	for _, usesGRPC := range []bool{false, true} {
		first, other := startNode(t, new(fakeNode)), startNode(t, &fakeNode{clusterID: "other"})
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

// New opens no connection.
func TestClientOutsideLoopbackNeedsClusterID(t *testing.T) {
	for endpoint, expected := range map[string]error{
		"127.0.0.2:1": nil, "[::1]:1": nil, "localhost:1": nil, ":1": nil,
		"192.0.2.1:1": ErrInvalid, "[2001:db8::1]:1": ErrInvalid, "node.invalid:1": ErrInvalid, "localhost.invalid:1": ErrInvalid,
	} {
		config := Config{Endpoints: []string{"127.0.0.1:1", endpoint}}
		_, err := New(config)
		checkError(t, err, expected)
		config.ClusterID = "intended"
		_, err = New(config)
		checkError(t, err, nil)
	}
}

func TestNewClientUsesOnlyEndpointThatAnswers(t *testing.T) {
	silent, live := new(fakeNode), startNode(t, new(fakeNode))
	silent.isSilent.Store(true)
	store := newTestClient(t, Config{Endpoints: []string{startNode(t, silent).address, live.address}})
	_, err := store.Put(t.Context(), "key", nil)
	checkError(t, err, nil)
}

func TestUnaryCallNeedsNoReadyNode(t *testing.T) {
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

func TestCallsNameTheReleaseOfTheClient(t *testing.T) {
	var releases atomic.Value
	node := startNode(t, &fakeNode{handleGetCut: func(ctx context.Context, _ *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
		releases.Store(strings.Join(metadata.ValueFromIncomingContext(ctx, cutlinev1.ClientReleaseHeader), ","))
		return &cutlinev1.Cut{Number: 1}, nil
	}})
	if _, err := connectClient(t, node).FindCut(t.Context(), 1); err != nil || releases.Load() != cutlinev1.Release {
		t.Errorf("the call has the release %q and the error %v; expected %q", releases.Load(), err, cutlinev1.Release)
	}
}
