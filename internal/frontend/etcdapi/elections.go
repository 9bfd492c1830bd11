package etcdapi

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	electionpb "github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
)

// observerLease stands for the lease of a session that adds no key.
const observerLease = -1

var (
	// errMissingLeaderKey has the text of etcd.
	errMissingLeaderKey = errors.New(`"leader" field must be provided`)
	errObservationEnded = newResumableError(errors.New("the node can no longer observe the election"))
)

// electionService implements etcd's Election service.
type electionService struct {
	electionpb.UnimplementedElectionServer
	service *Service
}

// Campaign returns once the lease of request leads the election.
func (e electionService) Campaign(
	ctx context.Context, request *electionpb.CampaignRequest,
) (*electionpb.CampaignResponse, error) {
	response := new(electionpb.CampaignResponse)
	runCampaign := func(ctx context.Context, session *concurrency.Session) error {
		election := concurrency.NewElection(session, string(request.Name))
		owner, err := acquireOwnership(ctx, session, request.Name, func(*contender) error {
			return election.Campaign(ctx, string(request.Value))
		})
		if err != nil {
			return err
		}
		response.Header = election.Header()
		response.Leader = &electionpb.LeaderKey{
			Name: request.Name, Key: owner.Kvs[0].Key, Rev: owner.Kvs[0].CreateRevision, Lease: int64(session.Lease()),
		}
		return nil
	}
	return response, e.service.runSession(ctx, writeLevel, request, request.Lease, runCampaign)
}

// Proclaim changes the value of a leader that still leads.
func (e electionService) Proclaim(
	ctx context.Context, request *electionpb.ProclaimRequest,
) (*electionpb.ProclaimResponse, error) {
	header, err := e.runAsLeader(ctx, request, request.Leader, func(election *concurrency.Election, ctx context.Context) error {
		return election.Proclaim(ctx, string(request.Value))
	})
	return &electionpb.ProclaimResponse{Header: header}, err
}

// Resign ends a leadership.
func (e electionService) Resign(
	ctx context.Context, request *electionpb.ResignRequest,
) (*electionpb.ResignResponse, error) {
	header, err := e.runAsLeader(ctx, request, request.Leader, (*concurrency.Election).Resign)
	return &electionpb.ResignResponse{Header: header}, err
}

func (e electionService) runAsLeader(
	ctx context.Context, request proto.Message, leader *electionpb.LeaderKey,
	change func(*concurrency.Election, context.Context) error,
) (header *pb.ResponseHeader, err error) {
	if leader == nil {
		_, err := e.service.startCall(ctx, writeLevel, request)
		return nil, cmp.Or(err, errMissingLeaderKey)
	}
	runChange := func(ctx context.Context, session *concurrency.Session) error {
		election := concurrency.ResumeElection(session, string(leader.Name), string(leader.Key), leader.Rev)
		err := change(election, ctx)
		header = election.Header()
		return err
	}
	err = e.service.runSession(ctx, writeLevel, request, leader.Lease, runChange)
	return header, err
}

// Leader returns the key and the value of the current leader.
func (e electionService) Leader(
	ctx context.Context, request *electionpb.LeaderRequest,
) (*electionpb.LeaderResponse, error) {
	response := new(electionpb.LeaderResponse)
	readLeader := func(ctx context.Context, session *concurrency.Session) error {
		leader, err := concurrency.NewElection(session, string(request.Name)).Leader(ctx)
		if err == nil {
			response.Header = leader.Header
			response.Kv = leader.Kvs[0]
		}
		return err
	}
	return response, e.service.runSession(ctx, readLevel, request, observerLease, readLeader)
}

// Observe sends the values of the leaders in their order.
func (e electionService) Observe(request *electionpb.LeaderRequest, stream electionpb.Election_ObserveServer) error {
	sendLeaders := func(ctx context.Context, session *concurrency.Session) error {
		for leader := range concurrency.NewElection(session, string(request.Name)).Observe(ctx) {
			if err := stream.Send(&electionpb.LeaderResponse{Header: leader.Header, Kv: leader.Kvs[0]}); err != nil {
				return err
			}
		}
		// Election.Observe does not report the cause of its end.
		return cmp.Or(ctx.Err(), findSessionCall(ctx).checkAccess(readLevel), errObservationEnded)
	}
	return e.service.runSession(stream.Context(), readLevel, request, observerLease, sendLeaders)
}
