package tracing

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// A node that is silent for nodeTimeout is listed as unreachable.
	nodeTimeout = 2 * time.Second
	// A node has at most maxQueryCount queries of its clients in progress, and maxPeerQueryCount of other nodes.
	maxQueryCount     = 8
	maxPeerQueryCount = 64
)

var errOverloaded = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "the node has too many queries for samples and slow requests",
	RetryAfterMs: 100,
}

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint  *peer.Endpoint
	Clock     clock.Clock
	Recorders []*Recorder
	// Worker runs one task at a time, each for up to some milliseconds.
	Worker       executor.Executor
	GetDirectory func() *directory.Directory
}

// Service merges the records of all nodes. Its methods are safe for concurrent use, do not block, and call done once,
// on any goroutine. They check no grant.
type Service struct {
	config                     Config
	queryCount, peerQueryCount atomic.Int64
	// sampleBuffer belongs to Config.Worker.
	sampleBuffer []sample
}

// NewService returns a Service that is registered with config.Endpoint.
func NewService(config Config) *Service {
	s := &Service{config: config}
	serveQuery(s, peer.MethodTopLoad, s.measureLocalLoad)
	serveQuery(s, peer.MethodSlowRequests, s.listLocalSlowRequests)
	return s
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

type messagePointer[Message any] interface {
	*Message
	message
}

// query is a GetTopLoadRequest or a ListSlowRequestsRequest.
type query interface {
	message
	GetFilter() *cutlinev1.OperationFilter
	GetLimit() uint32
	Validate() *cutlinev1.Error
}

func getLimit(request query) int {
	return cmp.Or(int(request.GetLimit()), cutlinev1.DefaultDiagnosticRows)
}

func serveQuery[Request any, Pointer messagePointer[Request], Response message](
	s *Service, method peer.Method, buildResponse func(Pointer) Response,
) {
	s.config.Endpoint.Serve(method, func(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
		request := Pointer(new(Request))
		if err := request.UnmarshalVT(payload); err != nil {
			respond(nil, err)
			return
		}
		if s.peerQueryCount.Add(1) > maxPeerQueryCount {
			s.peerQueryCount.Add(-1)
			respond(nil, errOverloaded)
			return
		}
		s.config.Worker.Post(func() {
			s.peerQueryCount.Add(-1)
			respond(buildResponse(request).MarshalVT())
		})
	})
}

// askNodes sends request to the nodes that it selects. addAnswer runs on Config.Worker for each that answers, and done
// after the last one.
func askNodes[Answer any, Pointer messagePointer[Answer]](
	s *Service, method peer.Method, request query, timeout time.Duration,
	addAnswer func(Pointer), done func(unreachableNodes []string, err error),
) {
	nodes, invalid := s.selectNodes(request.GetFilter().GetNode())
	if invalid = cmp.Or(request.Validate(), invalid); invalid != nil {
		done(nil, invalid)
		return
	}
	if s.queryCount.Add(1) > maxQueryCount {
		s.queryCount.Add(-1)
		done(nil, errOverloaded)
		return
	}
	payload, _ := request.MarshalVT() // It has no failing path.
	var unreachableNodes []string
	pendingCount := len(nodes)
	for _, node := range nodes {
		s.config.Endpoint.Call(node.ID, method, payload, min(timeout, nodeTimeout), func(response []byte, err error) {
			s.config.Worker.Post(func() {
				if answer := Pointer(new(Answer)); err == nil && answer.UnmarshalVT(response) == nil {
					addAnswer(answer)
				} else {
					unreachableNodes = append(unreachableNodes, node.Name)
				}
				pendingCount--
				if pendingCount == 0 {
					s.queryCount.Add(-1)
					slices.Sort(unreachableNodes)
					done(unreachableNodes, nil)
				}
			})
		})
	}
}

// selectNodes returns the node with name, or all nodes if name is empty.
func (s *Service) selectNodes(name string) (selected []*directory.Node, _ *cutlinev1.Error) {
	nodes := s.config.GetDirectory().Nodes
	for index := range nodes {
		if node := &nodes[index]; !node.Retired && (name == "" || node.Name == name) {
			selected = append(selected, node)
		}
	}
	if len(selected) == 0 {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "%.100q is not a node of this cluster", name)
	}
	return selected, nil
}

// matchesFilter requires a prefix of at most MaxKeyBytes. Access control depends on the check of that prefix.
func (s *Subject) matchesFilter(filter *cutlinev1.OperationFilter, cluster *directory.Directory) bool {
	hasCell := filter.GetCellId() == 0 || filter.CellId == uint64(s.Cell)
	hasPrincipal := filter.GetPrincipal() == "" || filter.Principal == getPrincipalName(cluster, s.PrincipalID)
	return hasCell && hasPrincipal && bytes.HasPrefix(s.getKey(), filter.GetPrefix())
}

func getPrincipalName(cluster *directory.Directory, id uint32) string {
	if id == 0 {
		return ""
	}
	name, _ := cluster.Access.GetName(id)
	return name
}

func getNodeName(cluster *directory.Directory, id directory.NodeID) string {
	if node := cluster.GetNode(id); node != nil {
		return node.Name
	}
	return ""
}
