package tracing

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// ListSlowRequests returns the slowest of the matching records of all nodes.
func (s *Service) ListSlowRequests(
	request *cutlinev1.ListSlowRequestsRequest, timeout time.Duration,
	done func(*cutlinev1.ListSlowRequestsResponse, error),
) {
	var slowest []*cutlinev1.SlowRequest
	addAnswer := func(answer *cutlinev1.ListSlowRequestsResponse) {
		slowest = selectSlowest(append(slowest, answer.Requests...), getLimit(request))
	}
	askNodes(s, peer.MethodSlowRequests, request, timeout, addAnswer, func(unreachableNodes []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&cutlinev1.ListSlowRequestsResponse{Requests: slowest, UnreachableNodes: unreachableNodes}, nil)
	})
}

func (s *Service) listLocalSlowRequests(
	request *cutlinev1.ListSlowRequestsRequest,
) *cutlinev1.ListSlowRequestsResponse {
	var matches []*cutlinev1.SlowRequest
	cluster := s.config.GetDirectory()
	for _, recorder := range s.config.Recorders {
		recorder.Slow.visitOperations(func(slow *SlowOperation) {
			isWithinBounds := slow.FinishedAt >= request.Since && slow.Duration.Microseconds() >= request.MinDurationUs
			if isWithinBounds && slow.matchesFilter(request.Filter, cluster) {
				matches = append(matches, slow.buildMessage(cluster, s.config.Endpoint.GetNodeID()))
			}
		})
	}
	return &cutlinev1.ListSlowRequestsResponse{Requests: selectSlowest(matches, getLimit(request))}
}

func selectSlowest(requests []*cutlinev1.SlowRequest, limit int) []*cutlinev1.SlowRequest {
	slices.SortStableFunc(requests, func(left, right *cutlinev1.SlowRequest) int {
		return cmp.Compare(right.DurationUs, left.DurationUs)
	})
	return requests[:min(limit, len(requests))]
}

func (o *SlowOperation) buildMessage(cluster *directory.Directory, self directory.NodeID) *cutlinev1.SlowRequest {
	built := &cutlinev1.SlowRequest{
		Node:          getNodeName(cluster, self),
		FinishedAt:    o.FinishedAt,
		Operation:     getOperationName(o.Type),
		Key:           bytes.Clone(o.getKey()),
		KeyTruncated:  o.keyHash != 0,
		CellId:        uint64(o.Cell),
		Principal:     getPrincipalName(cluster, o.PrincipalID),
		ErrorCode:     o.ErrorCode,
		RetryCount:    o.RetryCount,
		ForwardedFrom: getNodeName(cluster, o.Origin),
		ForwardedTo:   getNodeName(cluster, o.Target),
	}
	for stage, duration := range o.Stages {
		if microseconds := duration.Microseconds(); microseconds > 0 {
			built.DurationUs += microseconds
			built.Stages = append(built.Stages, &cutlinev1.StageDuration{Stage: stageNames[stage], DurationUs: microseconds})
		}
	}
	return built
}

func getOperationName(operationType cutlinev1.OperationType) string {
	name, isPublic := cutlinev1.OperationType_name[int32(operationType)]
	switch {
	case isPublic:
		return strings.ToLower(strings.TrimPrefix(name, "OPERATION_TYPE_"))
	case operationType == cutlinev1.OperationListRange:
		return "list"
	case operationType.HasLeaseArguments():
		return "lease"
	case operationType.IsNamespaceOperation():
		return "etcd"
	default:
		return "other"
	}
}
