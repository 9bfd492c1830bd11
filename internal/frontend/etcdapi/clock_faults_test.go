package etcdapi

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
)

// startingBackend opens no watch session, and has partial time bounds until measuredAt.
type startingBackend struct {
	*fakeBackend
	measuredAt time.Time
}

func (b *startingBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	if now := time.Now(); now.Before(b.measuredAt) {
		return gateway.TimeBounds{Earliest: now.UnixMicro(), Latest: now.UnixMicro(), IsPartial: true}, nil
	}
	return b.fakeBackend.GetTimeBounds()
}

func (*startingBackend) OpenWatchSession(context.Context) (*feed.Session, <-chan struct{}, error) {
	return nil, nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is starting")
}

func TestFirstCallWaitsForMeasurementOfClocks(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := &startingBackend{newFakeBackend(map[string]time.Duration{"ahead": time.Second}), time.Now().Add(time.Second / 4)}
		backend.measuredOffset = time.Second
		acknowledged := backend.commitEntry("ahead", 0)
		response, err := newService(backend).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
		if response.GetHeader().GetRevision() < acknowledged {
			t.Errorf("the get returned %v and the error %v after a write at %d", response, err, acknowledged)
		}
	})
}

// surveyingBackend has surveys that read the true clocks, of which only those in leaderOffsets assign revisions.
type surveyingBackend struct {
	*fakeBackend
	leaderOffsets []time.Duration
}

func (b *surveyingBackend) SurveyTimeBounds(context.Context) (gateway.TimeBounds, error) {
	return gateway.TimeBounds{
		Earliest: time.Now().Add(slices.Min(b.leaderOffsets)).UnixMicro(), Latest: time.Now().Add(slices.Max(b.leaderOffsets)).UnixMicro(),
	}, nil
}

// The estimate either omits the offsets, as after a step, or has that of a faulty clock which assigns no revision.
func TestHeadersFollowSurveyInsteadOfEstimate(t *testing.T) {
	const offset = 300 * time.Millisecond
	for _, measuredOffset := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			backend := &surveyingBackend{newFakeBackend(map[string]time.Duration{"ahead": offset, "behind": -offset}), []time.Duration{offset, -offset}}
			backend.measuredOffset = measuredOffset
			before := backend.commitEntry("ahead", 0)
			response, err := newService(backend).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
			after := backend.commitEntry("behind", 0)
			if revision := response.GetHeader().GetRevision(); revision < before || revision >= after {
				t.Errorf("with the estimate %v, the get has revision %d and the error %v between writes at %d and %d",
					measuredOffset, revision, err, before, after)
			}
		})
	}
}

func TestLargeClockOffsetRefusesWritesButNotLeaseCalls(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := newFakeBackend(nil)
		backend.measuredOffset = time.Minute
		service, startTime := newService(backend), time.Now()
		_, err := service.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
		if status.Code(err) != codes.FailedPrecondition || len(backend.revisions) > 0 {
			t.Errorf("the put ended with %v, and left the revisions %v", err, backend.revisions)
		}
		if _, err := service.newCurrentHeader(t.Context()); err != nil || time.Since(startTime) > 0 {
			t.Errorf("the header of a lease call took %v, and has the error %v", time.Since(startTime), err)
		}
	})
}

// resumingBackend measures a clock that is 5 s behind, after resumedAt and until correctedAt.
type resumingBackend struct {
	*fakeBackend
	resumedAt, correctedAt time.Time
}

func (b *resumingBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	if now := time.Now(); now.After(b.resumedAt) && now.Before(b.correctedAt) {
		return gateway.TimeBounds{Earliest: now.Add(-5 * time.Second).UnixMicro(), Latest: now.UnixMicro(), IsPartial: true}, nil
	}
	return b.fakeBackend.GetTimeBounds()
}

func TestCommittedPutWaitsForCorrectionOfClock(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := &resumingBackend{newFakeBackend(nil), time.Now(), time.Now().Add(time.Second / 2)}
		_, err := newService(backend).Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
		if delay := time.Since(backend.correctedAt); err != nil || delay < 0 || delay > time.Second/4 {
			t.Errorf("the put ended %v after the correction, with the error %v", delay, err)
		}
	})
}

// partialSurveyBackend has a correct estimate, and the bounds of its resumingBackend in surveys.
type partialSurveyBackend struct{ *resumingBackend }

func (b partialSurveyBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	return b.fakeBackend.GetTimeBounds()
}

func (b partialSurveyBackend) SurveyTimeBounds(context.Context) (gateway.TimeBounds, error) {
	return b.resumingBackend.GetTimeBounds()
}

func TestPutRepeatsPartialSurveyBeforeItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := partialSurveyBackend{&resumingBackend{newFakeBackend(nil), time.Time{}, time.Now().Add(time.Second / 2)}}
		response, err := newService(backend).Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
		if revision := response.GetHeader().GetRevision(); revision < backend.correctedAt.UnixMicro() {
			t.Errorf("the put has revision %d and the error %v; the correction was at %d", revision, err, backend.correctedAt.UnixMicro())
		}
	})
}

type fakeWatchServer struct {
	pb.Watch_WatchServer
	ctx context.Context
}

func (s fakeWatchServer) Context() context.Context { return s.ctx }

func TestWatchEndsWithNoLeaderOnlyOnRequest(t *testing.T) {
	service := newService(&startingBackend{fakeBackend: newFakeBackend(nil)})
	for value, expectsNoLeader := range map[string]bool{"": false, rpctypes.MetadataHasLeader: true} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, value))
		err := service.Watch(fakeWatchServer{ctx: ctx})
		if status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) != expectsNoLeader {
			t.Errorf("with the metadata value %q, the stream ended with %v", value, err)
		}
	}
}

// invalidatedBackend has no valid clock after invalidAt.
type invalidatedBackend struct {
	*fakeBackend
	invalidAt time.Time
}

func (*invalidatedBackend) DescribeMember() (Member, error) {
	return Member{ID: 1, Directory: &directory.Directory{Nodes: []directory.Node{{ID: 1}}}, ClusterTime: time.Now().UnixMicro()}, nil
}

func (b *invalidatedBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	if time.Now().After(b.invalidAt) {
		return gateway.TimeBounds{}, nil
	}
	return b.fakeBackend.GetTimeBounds()
}

type recordingWatchServer struct {
	fakeWatchServer
	responses []*pb.WatchResponse
}

func (s *recordingWatchServer) Send(response *pb.WatchResponse) error {
	s.responses = append(s.responses, response)
	return nil
}

func TestTransientClockErrorCancelsNoWatch(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		server := &recordingWatchServer{fakeWatchServer: fakeWatchServer{ctx: t.Context()}}
		backend := &invalidatedBackend{newFakeBackend(nil), time.Now().Add(time.Second / 2)}
		stream := &watchStream{service: newService(backend), stream: server}
		err := stream.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: time.Now().Add(time.Second).UnixMicro()})
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) || len(server.responses) > 0 {
			t.Errorf("the creation ended with the error %v and the responses %v", err, server.responses)
		}
	})
}

// steppedBackend takes all clocks to be step ahead, as a node does whose own clock has stepped while it is cut off.
type steppedBackend struct {
	*fakeBackend
	step time.Duration
}

func (b *steppedBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	now := time.Now().Add(b.step).UnixMicro()
	return gateway.TimeBounds{Earliest: now, Latest: now}, nil
}

func TestHeadersReturnToClusterTimeAfterClockStepsBack(t *testing.T) {
	readKey := func(service *Service) (int64, error) {
		response, err := service.Range(context.Background(), &pb.RangeRequest{Key: []byte("key")})
		return response.GetHeader().GetRevision(), err
	}
	readMemberRevision := func(service *Service) (int64, error) { return service.awaitMemberRevision(context.Background()) }
	for name, test := range map[string]struct {
		step         time.Duration
		readRevision func(*Service) (int64, error)
	}{
		"a get after a small step":   {2 * time.Second, readKey},
		"a get after a large step":   {10 * time.Minute, readKey},
		"a lease after a large step": {10 * time.Minute, readMemberRevision},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &steppedBackend{newFakeBackend(nil), test.step}
			service := newService(upgradedBackend{backend})
			if _, err := service.getCurrentRevision(t.Context()); err != nil {
				t.Fatal(err)
			}
			backend.step = 0
			revision, err := test.readRevision(service)
			if next := backend.commitEntry("other", 0); err != nil || revision >= next {
				t.Errorf("%s has revision %d and the error %v before a write at %d", name, revision, err, next)
			}
		})
	}
}
