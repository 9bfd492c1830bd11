package etcdapi

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
)

// Version is the version of etcd whose API is served. Clients select features by it.
const Version = "3.7.0"

// listMembers returns the nodes of the namespace's regions, from this node's copy of the directory.
func (c *call) listMembers() (members []*directory.Node, self Member, _ error) {
	self, err := c.service.backend.DescribeMember()
	if err != nil {
		return nil, self, convertError(err)
	}
	// The rule can name other regions, as after a recovery or before a move.
	cell := &self.Directory.Cells[self.Directory.FindCellIndex(c.target.Prefix)]
	regions := self.Directory.ListRegions(cell.Membership.ListVoters())
	for index := range self.Directory.Nodes {
		if node := &self.Directory.Nodes[index]; !node.Retired && slices.Contains(regions, node.Region) {
			members = append(members, node)
		}
	}
	if len(members) == 0 {
		// All those nodes are being decommissioned.
		members = append(members, self.Directory.GetNode(self.ID))
	}
	return members, self, nil
}

// MemberList lists the nodes of the namespace's regions.
func (s *Service) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	started, err := s.startCall(ctx, readLevel, request)
	if err != nil {
		return nil, err
	}
	members, self, err := started.listMembers()
	if err != nil {
		return nil, err
	}
	scheme := "http://"
	if self.UsesTLS {
		scheme = "https://"
	}
	response := &pb.MemberListResponse{Header: started.newHeader(0)}
	// A client that synchronizes its endpoints with the addresses of the nodes would leave the namespace of its host name.
	authority := s.backend.FindNamespaceAuthority(ctx)
	for _, node := range members {
		response.Members = append(response.Members, &pb.Member{
			ID: uint64(node.ID), Name: node.Name, PeerURLs: []string{scheme + node.PeerAddress},
			ClientURLs: []string{scheme + cmp.Or(authority, node.ClientAddress)},
		})
	}
	return response, nil
}

// Status names the first member as the leader, so that all nodes agree on one.
func (s *Service) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	started, described, err := s.executeOnce(ctx, readLevel, request, &namespace.Request{Kind: namespace.KindDescribe})
	if err != nil {
		return nil, err
	}
	members, _, err := started.listMembers()
	if err != nil {
		return nil, err
	}
	// etcdctl divides by the size.
	size := max(described.LiveBytes+described.HistoryBytes, 1)
	return &pb.StatusResponse{
		Header: started.newHeader(described.Revision), Version: Version, Leader: uint64(members[0].ID), RaftTerm: raftTerm,
		DbSize: size, DbSizeInUse: size, DbSizeQuota: started.target.QuotaBytes,
	}, nil
}

// Alarm lists NOSPACE for each full node. The health check of etcdctl calls it.
func (s *Service) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		return nil, newUnsupportedError("alarms cannot be changed; the action is %v", request.Action)
	}
	started, described, err := s.executeOnce(ctx, readLevel, request, &namespace.Request{Kind: namespace.KindDescribe})
	if err != nil {
		return nil, err
	}
	response := &pb.AlarmResponse{Header: started.newHeader(described.Revision)}
	for _, node := range s.backend.ListFullNodes() {
		response.Alarms = append(response.Alarms, &pb.AlarmMember{MemberID: uint64(node), Alarm: pb.AlarmType_NOSPACE})
	}
	return response, nil
}
