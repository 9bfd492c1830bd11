package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/muralto/cutline/internal/gateway"
)

// apiVersion is the version of etcd whose API is served. Clients select features by it.
const apiVersion = "3.7.0"

// MemberList lists the nodes in this node's copy of the directory.
func (s *Service) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	self, err := s.describeMember()
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if self.UsesTLS {
		scheme = "https://"
	}
	response := &pb.MemberListResponse{Header: s.newHeader(self.ClusterTime)}
	for _, node := range self.Directory.Nodes {
		if !node.Retired {
			response.Members = append(response.Members, &pb.Member{
				ID: uint64(node.ID), Name: node.Name, PeerURLs: []string{scheme + node.PeerAddress}, ClientURLs: []string{scheme + node.ClientAddress},
			})
		}
	}
	return response, nil
}

// Status names the preferred leader of the root as the leader, so that all nodes agree on one.
func (s *Service) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	self, err := s.describeMember()
	if err != nil {
		return nil, err
	}
	// etcdctl divides by the size.
	size := max(s.backend.GetMemoryBytes(), 1)
	return &pb.StatusResponse{
		Header: s.newHeader(self.ClusterTime), Version: apiVersion, Leader: uint64(self.Directory.Root.Voters[0].GetNode()),
		DbSize: size, DbSizeInUse: size, RaftTerm: raftTerm,
	}, nil
}

// Alarm lists no alarm, because a node accepts writes again as soon as it has space. The health
// check of etcdctl calls it.
func (s *Service) Alarm(_ context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		return nil, newUnsupportedError("alarms cannot be changed; the action is %v", request.Action)
	}
	self, err := s.describeMember()
	if err != nil {
		return nil, err
	}
	return &pb.AlarmResponse{Header: s.newHeader(self.ClusterTime)}, nil
}

// Compact deletes nothing: only retention and pins decide what history is kept.
func (s *Service) Compact(_ context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	now, err := s.checkRevision(request.Revision)
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.newHeader(now)}, nil
}

// checkRevision fails if no cell can have assigned revision yet. It returns the cluster time.
func (s *Service) checkRevision(revision int64) (now int64, err error) {
	self, err := s.describeMember()
	if err == nil && revision > self.ClusterTime+gateway.MaxAsOfLead {
		err = rpctypes.ErrGRPCFutureRev
	}
	return self.ClusterTime, err
}
