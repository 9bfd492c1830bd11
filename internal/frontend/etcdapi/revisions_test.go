package etcdapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const commitDuration = time.Millisecond

// fakeBackend has a cell for each key, and routes that still show one cell, as after a split.
type fakeBackend struct {
	Backend
	// clockOffsets holds the offset of the leader of each cell. measuredOffset widens the time bounds.
	clockOffsets   map[string]time.Duration
	measuredOffset time.Duration
	advanceErr     error

	mutex        sync.Mutex
	revisions    map[string]int64
	advanceCount int
}

func newFakeBackend(clockOffsets map[string]time.Duration) *fakeBackend {
	return &fakeBackend{clockOffsets: clockOffsets, revisions: map[string]int64{}}
}

func (*fakeBackend) DescribeMember() (Member, error) {
	return Member{Directory: new(directory.Directory)}, nil
}
func (*fakeBackend) CheckRead(context.Context, keyspace.Range) error { return nil }
func (*fakeBackend) FindCellRange([]byte) keyspace.Range             { return keyspace.Range{} }
func (*fakeBackend) GetTimeout(context.Context) time.Duration        { return time.Second }

func (b *fakeBackend) GetTimeBounds() (gateway.TimeBounds, error) {
	return gateway.TimeBounds{
		Earliest: time.Now().Add(-b.measuredOffset).UnixMicro(),
		Latest:   time.Now().Add(b.measuredOffset).UnixMicro(),
	}, nil
}

// SurveyTimeBounds fails as before the upgrade of all nodes.
func (*fakeBackend) SurveyTimeBounds(context.Context) (gateway.TimeBounds, error) {
	return gateway.TimeBounds{}, errors.ErrUnsupported
}

// upgradedBackend has surveys, which agree with the estimate of its Backend.
type upgradedBackend struct{ Backend }

func (b upgradedBackend) SurveyTimeBounds(context.Context) (gateway.TimeBounds, error) {
	return b.GetTimeBounds()
}

type serviceFactory func(Backend) *Service

// runBeforeAndAfterUpgrade runs test on a fake clock, without and with surveys.
func runBeforeAndAfterUpgrade(t *testing.T, test func(*testing.T, serviceFactory)) {
	for name, factory := range map[string]serviceFactory{
		"estimate": newService,
		"survey":   func(backend Backend) *Service { return newService(upgradedBackend{backend}) },
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, factory) }) })
	}
}

// commitEntry returns the revision of a new entry in the cell of key.
func (b *fakeBackend) commitEntry(key string, afterRevision int64) int64 {
	entryTime := time.Now().Add(b.clockOffsets[key]).UnixMicro()
	time.Sleep(commitDuration)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.revisions[key] = max(b.revisions[key]+1, entryTime, afterRevision+1)
	return b.revisions[key]
}

func (b *fakeBackend) AdvanceCell(key []byte, revision int64, _ time.Duration) error {
	b.commitEntry(string(key), revision)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceCount++
	return b.advanceErr
}

func (b *fakeBackend) Execute(_ context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if operation.Type.IsWrite() {
		return &cutlinev1.Result{Revision: b.commitEntry(string(operation.Key), operation.AfterRevision)}, nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return &cutlinev1.Result{Revision: b.revisions[string(operation.Key)]}, nil
}

func TestHeadersAreOrderedWithNativeWritesDespiteClockOffsets(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		const offset = 90 * time.Millisecond
		backend := newFakeBackend(map[string]time.Duration{"ahead": offset, "behind": -offset})
		backend.measuredOffset = offset
		for index := range 4 {
			// A new service has no state from earlier calls, like that of another node.
			service := newService(backend)
			before := backend.commitEntry("ahead", 0)
			var response interface{ GetHeader() *pb.ResponseHeader }
			var err error
			if index%2 == 0 {
				response, err = service.Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
			} else {
				response, err = service.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
			}
			after := backend.commitEntry("behind", 0)
			if revision := response.GetHeader().GetRevision(); revision < before || revision >= after {
				t.Errorf("%T has revision %d and the error %v between writes at %d and %d",
					response, revision, err, before, after)
			}
		}
	})
}

// readConcurrently requires a current revision from a get of each of keys.
func readConcurrently(t *testing.T, service *Service, keys []string) {
	minRevision := time.Now().UnixMicro() - 1
	var readers sync.WaitGroup
	for _, key := range keys {
		readers.Go(func() {
			response, err := service.Range(t.Context(), &pb.RangeRequest{Key: []byte(key)})
			if revision := response.GetHeader().GetRevision(); revision < minRevision {
				t.Errorf("the get of %q has revision %d and the error %v; expected %d", key, revision, err, minRevision)
			}
		})
	}
	readers.Wait()
}

func TestConcurrentReadsShareAdvanceEntries(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := newFakeBackend(nil)
		service := newService(backend)
		readConcurrently(t, service, slices.Repeat([]string{"key"}, 1000))
		synctest.Wait()
		if backend.advanceCount > 2 || len(service.advancer.nextRounds) != 0 {
			t.Errorf("the reads took %d advance entries, and left %v",
				backend.advanceCount, service.advancer.nextRounds)
		}
	})
}

func TestReadAdvancesItsOwnCellAfterUnknownSplit(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		readConcurrently(t, newService(newFakeBackend(nil)), []string{"a", "b", "c", "d", "e"})
	})
}

func TestErrorsStateWhetherCallHadEffect(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := newFakeBackend(map[string]time.Duration{"key": time.Hour})
		service := newService(backend)
		get := &pb.RangeRequest{Key: []byte("key")}
		if _, err := service.Put(t.Context(), &pb.PutRequest{Key: get.Key}); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Errorf("a put to a cell with a faulty clock ended with %v", err)
		}
		if _, err := service.Range(t.Context(), get); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a get from a cell with a faulty clock ended with %v", err)
		}
		response, err := service.Put(t.Context(), &pb.PutRequest{Key: []byte("other")})
		if err != nil || response.Header.Revision > time.Now().UnixMicro() {
			t.Errorf("a later put to a healthy cell returned %v and the error %v", response, err)
		}
		backend.advanceErr = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "leadership changed")
		if _, err := service.Range(t.Context(), get); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("a get whose advance has an unknown outcome ended with %v", err)
		}
	})
}
