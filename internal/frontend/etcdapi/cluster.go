package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// apiVersion is the version of etcd whose API is served. Clients select features by it.
const apiVersion = "3.7.0"

// describeMemberWithHeader also returns the header of a response that covers no key.
func (s *Service) describeMemberWithHeader(ctx context.Context) (Member, *pb.ResponseHeader, error) {
	self, err := s.describeMember()
	if err != nil {
		return Member{}, nil, err
	}
	revision, err := s.awaitMemberRevision(ctx)
	return self, s.newHeader(revision), err
}

// MemberList lists the nodes in this node's copy of the directory.
func (s *Service) MemberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	self, header, err := s.describeMemberWithHeader(ctx)
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if self.UsesTLS {
		scheme = "https://"
	}
	response := &pb.MemberListResponse{Header: header}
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
func (s *Service) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	self, header, err := s.describeMemberWithHeader(ctx)
	if err != nil {
		return nil, err
	}
	// etcdctl divides by the size.
	size := max(s.backend.GetMemoryBytes(), 1)
	return &pb.StatusResponse{
		Header: header, Version: apiVersion, Leader: uint64(self.Directory.Root.Voters[0].GetNode()),
		DbSize: size, DbSizeInUse: size, RaftTerm: raftTerm,
	}, nil
}

// Alarm lists NOSPACE for each full node. The health check of etcdctl calls it.
func (s *Service) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		return nil, newUnsupportedError("alarms cannot be changed; the action is %v", request.Action)
	}
	// The pongs that complete the bounds also state which peers are full.
	if _, err := s.awaitTimeBounds(ctx, false); err != nil {
		return nil, err
	}
	_, header, err := s.describeMemberWithHeader(ctx)
	if err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: header}
	for _, node := range s.backend.ListFullNodes() {
		response.Alarms = append(response.Alarms, &pb.AlarmMember{MemberID: uint64(node), Alarm: pb.AlarmType_NOSPACE})
	}
	return response, nil
}

// Compact deletes nothing: only retention and pins decide what history is kept.
func (s *Service) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	revision, err := s.awaitHeaderRevision(ctx, request.Revision)
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.newHeader(revision)}, nil
}
