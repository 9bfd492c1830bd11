package provision

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/workload"
)

func buildIdentities(regionCount int) (nodes []*cutlinev1.NodeIdentity) {
	for index := range 3 * regionCount {
		name := fmt.Sprintf("r%02d-n%d", index/3, index%3)
		nodes = append(nodes, &cutlinev1.NodeIdentity{
			FeatureLevel: uint32(directory.MinPeerFeatureLevel),
			Name:         name, Region: name[:3], Zone: name[4:], PeerAddress: name + ":1", ClientAddress: name + ":2", DiskId: "disk-" + name,
		})
	}
	return nodes
}

// fakeNode implements the calls of a node that provisioning uses.
type fakeNode struct {
	cutlinev1.UnimplementedClusterServer
	cutlinev1.UnimplementedStoreServer
	// cutCallCount and statusCallCount make the third answer the first ready one.
	cutCallCount, statusCallCount atomic.Int64

	mutex       sync.Mutex
	description *cutlinev1.DescribeNodeResponse
	// failures are returned by the next calls of Bootstrap.
	failures []cutlinev1.ErrorCode
	// reportFailure, if set, runs before each of failures is returned.
	reportFailure func()
}

func (n *fakeNode) DescribeNode(context.Context, *cutlinev1.DescribeNodeRequest) (*cutlinev1.DescribeNodeResponse, error) {
	return n.getDescription(), nil
}

func (n *fakeNode) getDescription() *cutlinev1.DescribeNodeResponse {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.description
}

func (n *fakeNode) resetState(identity *cutlinev1.NodeIdentity, failures ...cutlinev1.ErrorCode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.description, n.failures = &cutlinev1.DescribeNodeResponse{Identity: identity}, failures
}

func (n *fakeNode) Bootstrap(_ context.Context, request *cutlinev1.BootstrapRequest) (*cutlinev1.BootstrapResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.failures) > 0 {
		code := n.failures[0]
		n.failures = n.failures[1:]
		if n.reportFailure != nil {
			n.reportFailure()
		}
		return nil, cutlinev1.Errorf(code, "injected failure")
	}
	initial, err := directory.Decode(request.Directory)
	if err != nil || n.description.ClusterId != "" {
		return nil, newInvalid("the node is initialized, or the directory is invalid: %v", err)
	}
	n.description = &cutlinev1.DescribeNodeResponse{Identity: n.description.Identity, ClusterId: initial.ClusterID, InitialDirectory: request.Directory}
	return new(cutlinev1.BootstrapResponse), nil
}

func (n *fakeNode) GetCut(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return &cutlinev1.Cut{Number: 1, Watermark: n.cutCallCount.Add(1) / 3}, nil
}

func (n *fakeNode) GetStatus(context.Context, *cutlinev1.GetStatusRequest) (*cutlinev1.Status, error) {
	status := &cutlinev1.Status{Root: &cutlinev1.RootStatus{Leader: "node"}, Cells: []*cutlinev1.CellStatus{{Leader: "node"}, {}}}
	if n.statusCallCount.Add(1) >= 3 {
		status.Cells[1].Leader = "node"
	}
	return status, nil
}

func startFakeNodes(t *testing.T) (nodes []*fakeNode, endpoints []string) {
	for _, identity := range buildIdentities(1) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		fake, server := new(fakeNode), grpc.NewServer()
		fake.resetState(identity)
		cutlinev1.RegisterClusterServer(server, fake)
		cutlinev1.RegisterStoreServer(server, fake)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		nodes, endpoints = append(nodes, fake), append(endpoints, listener.Addr().String())
	}
	return nodes, endpoints
}

func checkOneCluster(t *testing.T, nodes []*fakeNode) {
	t.Helper()
	expected := nodes[0].getDescription().InitialDirectory
	for index, checked := range nodes {
		if actual := checked.getDescription().InitialDirectory; len(actual) == 0 || !bytes.Equal(actual, expected) {
			t.Fatalf("node %d has directory %q, expected %q", index, actual, expected)
		}
	}
}

func checkErrorCode(t *testing.T, err error, expected cutlinev1.ErrorCode) {
	t.Helper()
	if cutlinev1.FindError(err).GetCode() != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}

func TestInterruptedInitializationResumes(t *testing.T) {
	nodes, endpoints := startFakeNodes(t)
	nodes[2].resetState(buildIdentities(1)[2], cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	checkErrorCode(t, Initialize(t.Context(), endpoints, Plan{CellCount: 4}), cutlinev1.ErrorCode_ERROR_CODE_INTERNAL)
	if err := Initialize(t.Context(), endpoints, Plan{CellCount: 9}); err != nil {
		t.Fatal(err)
	}
	checkOneCluster(t, nodes)
	if initial, err := directory.Decode(nodes[2].getDescription().InitialDirectory); err != nil || len(initial.Cells) != 4 {
		t.Fatalf("directory is %+v, %v; expected the 4 cells of the first call", initial, err)
	}
}

func TestPartialInitializationIsNoRefusal(t *testing.T) {
	nodes, endpoints := startFakeNodes(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	nodes[2].resetState(buildIdentities(1)[2], cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	nodes[2].mutex.Lock()
	nodes[2].reportFailure = cancel
	nodes[2].mutex.Unlock()
	checkErrorCode(t, Initialize(ctx, endpoints, Plan{}), cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	if nodes[0].getDescription().ClusterId == "" {
		t.Fatal("the first node has no cluster ID; expected it to be initialized")
	}
}

func TestEmptiedNodeIsNotBootstrapped(t *testing.T) {
	nodes, endpoints := startFakeNodes(t)
	if err := Initialize(t.Context(), append(endpoints, endpoints[0]), Plan{}); err != nil {
		t.Fatal(err)
	}
	emptied := buildIdentities(1)[0]
	emptied.DiskId = "new disk"
	nodes[0].resetState(emptied)
	if err := Initialize(t.Context(), endpoints, Plan{}); !errors.Is(err, ErrAlreadyInitialized) || nodes[0].getDescription().ClusterId != "" {
		t.Fatalf("error is %v, and the emptied node is %v", err, nodes[0].getDescription())
	}
}

func TestConcurrentInitializationsCreateOneCluster(t *testing.T) {
	nodes, endpoints := startFakeNodes(t)
	var calls sync.WaitGroup
	for range 4 {
		calls.Go(func() {
			err := Initialize(t.Context(), endpoints, Plan{})
			if err != nil && cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	checkOneCluster(t, nodes)
}

func TestNodesOfTwoClustersAreRefused(t *testing.T) {
	_, first := startFakeNodes(t)
	_, second := startFakeNodes(t)
	if err := errors.Join(Initialize(t.Context(), first, Plan{}), Initialize(t.Context(), second, Plan{})); err != nil {
		t.Fatal(err)
	}
	checkErrorCode(t, Initialize(t.Context(), []string{first[0], second[1]}, Plan{}), cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	checkErrorCode(t, Initialize(t.Context(), []string{"no port"}, Plan{}), cutlinev1.ErrorCode_ERROR_CODE_INVALID)
}

func TestSilentEndpointTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	err = Initialize(t.Context(), []string{listener.Addr().String()}, Plan{NodeTimeout: retryDelay})
	checkErrorCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestWaitUntilReadyNeedsCutsAndLeaders(t *testing.T) {
	nodes, endpoints := startFakeNodes(t)
	if err := WaitUntilReady(t.Context(), endpoints, Plan{}.TLS); err != nil {
		t.Fatal(err)
	}
	var statusCallCount int64
	for index, checked := range nodes {
		statusCallCount += checked.statusCallCount.Load()
		if count := checked.cutCallCount.Load(); count != 3 {
			t.Errorf("node %d had %d calls of GetCut, expected 3", index, count)
		}
	}
	if statusCallCount != 3 {
		t.Errorf("%d calls of GetStatus, expected 3", statusCallCount)
	}
}

func TestPlanPlacesRegionPrefixes(t *testing.T) {
	for _, regionCount := range []int{1, 2, 6} {
		for _, cellCount := range []int{1, 2, 12, 100, 2400} {
			var progress strings.Builder
			built, err := Plan{CellCount: cellCount, Progress: &progress}.BuildDirectory("cluster", buildIdentities(regionCount))
			if err != nil {
				t.Fatal(err)
			}
			expectedCount := max(cellCount, 2*regionCount-1)
			if len(built.Cells) != expectedCount || (progress.Len() > 0) != (expectedCount != cellCount) {
				t.Errorf("%d regions: %d cells, expected %d; message %q", regionCount, len(built.Cells), expectedCount, progress.String())
			}
			last := fmt.Sprintf("r%02d", regionCount-1)
			for key, expected := range map[string]string{"a": "r00", last: "r00", last + "/": last, last + "/\xff": last, last + "0": "r00"} {
				if actual := built.Cells[built.FindCellIndex([]byte(key))].Region; actual != expected {
					t.Errorf("key %q is in region %s, expected %s", key, actual, expected)
				}
			}
		}
	}
}

func TestSplitPrefixIsEven(t *testing.T) {
	if actual, expected := splitPrefix([]byte("r/"), 3), [][]byte{[]byte("r/8"), []byte("r/P"), []byte("r/g")}; !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("split keys are %q, expected %q", actual, expected)
	}
}

func TestPlanAdaptsWorkloadToCluster(t *testing.T) {
	loaded, err := workload.Load("../../../workloads/control-plane.json")
	if err != nil {
		t.Fatal(err)
	}
	loaded.KeyCount = 100_000
	built, err := Plan{CellCount: 40, Workload: loaded}.BuildDirectory("cluster", buildIdentities(2))
	if err != nil {
		t.Fatal(err)
	}
	if region := built.Cells[built.FindCellIndex([]byte("vm/r01/a"))].Region; len(built.Cells) != 40 || region != "r01" || loaded.RegionCount != 6 {
		t.Fatalf("%d cells, vm/r01/ in %s, workload with %d regions", len(built.Cells), region, loaded.RegionCount)
	}
}
