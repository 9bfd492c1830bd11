package etcdapi

import (
	"context"
	"errors"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
)

type acquireFunc func(ctx context.Context, service *Service, lease int64) error

// runForLockAndElection runs test for both services. The leases 1 and 2 exist, and the first owns
// the name "n". suffixPattern matches what follows NAME/LEASE in the keys of that service.
func runForLockAndElection(t *testing.T, test func(_ *testing.T, _ *Service, _ acquireFunc, suffixPattern string)) {
	for name, acquire := range map[string]acquireFunc{
		"lock": func(ctx context.Context, service *Service, lease int64) error {
			_, err := lockService{service: service}.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("n"), Lease: lease})
			return err
		},
		"election": func(ctx context.Context, service *Service, lease int64) error {
			request := &v3electionpb.CampaignRequest{Name: []byte("n"), Lease: lease}
			_, err := electionService{service: service}.Campaign(ctx, request)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			service, suffixPattern := newLockingService(t), ""
			if name == "lock" {
				suffixPattern = `\.acquisition-[0-9a-f]{16}`
			}
			if err := acquire(t.Context(), service, 1); err != nil {
				t.Fatal(err)
			}
			test(t, service, acquire, suffixPattern)
		})
	}
}

// newLockingService returns a service with the leases 1 and 2.
func newLockingService(t *testing.T) *Service {
	service, _ := newFakeService(t)
	grantLease(t, service, 1)
	grantLease(t, service, 2)
	return service
}

// startWaiter starts the acquisition of lease 2, and returns once that watches the key of the owner. The watch gets no
// event until resume is closed.
func startWaiter(
	ctx context.Context, t *testing.T, service *Service, acquire acquireFunc, resume <-chan struct{},
) <-chan error {
	watching := make(chan struct{}, 1)
	service.backend.(*fakeBackend).intercept = func(kind namespace.Kind) error {
		if kind == namespace.KindReadEvents {
			sendSignal(watching)
			<-resume
		}
		return nil
	}
	results := make(chan error, 1)
	go func() { results <- acquire(ctx, service, 2) }()
	select {
	case err := <-results:
		t.Fatalf("the second acquisition ended with %v", err)
	case <-watching:
	}
	return results
}

func revokeLease(t *testing.T, service *Service, id int64) {
	t.Helper()
	if _, err := service.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: id}); err != nil {
		t.Fatal(err)
	}
}

func requireOnlyKey(t *testing.T, service *Service, expected string) {
	t.Helper()
	requireOnlyMatch(t, service, regexp.QuoteMeta(expected))
}

// requireOnlyMatch requires that service has one key, all of which matches the regular expression expected.
func requireOnlyMatch(t *testing.T, service *Service, expected string) {
	t.Helper()
	listed, err := service.Range(t.Context(), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	if err != nil || len(listed.Kvs) != 1 || !regexp.MustCompile("^"+expected+"$").Match(listed.Kvs[0].Key) {
		t.Fatalf("the range has the rows %v and the error %v; expected only %s", listed.GetKvs(), err, expected)
	}
}

func TestWaiterBecomesOwnerAfterRelease(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		resume := make(chan struct{})
		results := startWaiter(t.Context(), t, service, acquire, resume)
		revokeLease(t, service, 1)
		close(resume)
		if err := <-results; err != nil {
			t.Errorf("the waiter ended with %v", err)
		}
		requireOnlyMatch(t, service, "n/2"+suffixPattern)
	})
}

func TestWaiterWhoseLeaseHasEndedFails(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, _ string) {
		resume := make(chan struct{})
		results := startWaiter(t.Context(), t, service, acquire, resume)
		revokeLease(t, service, 2)
		revokeLease(t, service, 1)
		close(resume)
		if <-results == nil {
			t.Error("the waiter without a key has succeeded")
		}
	})
}

func TestCanceledWaiterDeletesItsKey(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		ctx, cancel := context.WithCancel(t.Context())
		results := startWaiter(ctx, t, service, acquire, t.Context().Done())
		cancel()
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("the canceled waiter ended with %v", err)
		}
		requireOnlyMatch(t, service, "n/1"+suffixPattern)
	})
}

func TestLateCancellationKeepsKeyThatRetryOwns(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		ctx, cancel := context.WithCancel(t.Context())
		results := startWaiter(ctx, t, service, acquire, t.Context().Done())
		revokeLease(t, service, 1)
		if err := acquire(t.Context(), service, 2); err != nil {
			t.Error(err)
		}
		cancel()
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("the canceled waiter ended with %v", err)
		}
		requireOnlyMatch(t, service, "n/2"+suffixPattern)
	})
}

// Other attempts with the lease of a waiter delete its key and create it again.
func TestCampaignReturnsRevisionOfRecreatedKey(t *testing.T) {
	service, _ := newFakeService(t)
	elections := electionService{service: service}
	var leader *v3electionpb.LeaderKey
	runCampaign := func(ctx context.Context, _ *Service, lease int64) error {
		response, err := elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("n"), Lease: lease})
		leader = response.GetLeader()
		return err
	}
	grantLease(t, service, 1)
	grantLease(t, service, 2)
	if err := runCampaign(t.Context(), service, 1); err != nil {
		t.Fatal(err)
	}
	resume := make(chan struct{})
	results := startWaiter(t.Context(), t, service, runCampaign, resume)
	_, deleteErr := service.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("n/2")})
	_, putErr := service.Put(t.Context(), &pb.PutRequest{Key: []byte("n/2"), Lease: 2})
	revokeLease(t, service, 1)
	close(resume)
	if err := errors.Join(deleteErr, putErr, <-results); err != nil {
		t.Fatal(err)
	}
	if _, err := elections.Proclaim(t.Context(), &v3electionpb.ProclaimRequest{Leader: leader}); err != nil {
		t.Errorf("Proclaim with the leader key {%v} ended with %v", leader, err)
	}
}

func TestDeniedWaiterLeavesNoKey(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		results := startWaiter(t.Context(), t, service, acquire, t.Context().Done())
		backend := service.backend.(*fakeBackend)
		backend.isRevoked.Store(true)
		if err := <-results; !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("the waiter without a grant ended with %v", err)
		}
		backend.isRevoked.Store(false)
		requireOnlyMatch(t, service, "n/1"+suffixPattern)
	})
}

// Only a unique key can be withdrawn, after which the call has had no effect.
func TestDeniedOwnerHasUnknownOutcome(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		resume := make(chan struct{})
		results := startWaiter(t.Context(), t, service, acquire, resume)
		revokeLease(t, service, 1)
		service.backend.(*fakeBackend).isRevoked.Store(true)
		close(resume)
		err, expected := <-results, rpctypes.ErrGRPCTimeout
		service.backend.(*fakeBackend).isRevoked.Store(false)
		if suffixPattern == "" {
			requireOnlyKey(t, service, "n/2")
		} else {
			expected = rpctypes.ErrGRPCPermissionDenied
			requireNoKeys(t, service)
		}
		if !errors.Is(err, expected) {
			t.Errorf("the owner without a grant ended with %v; expected %v", err, expected)
		}
	})
}

func TestRefusedCampaignKeepsItsKey(t *testing.T) {
	service, backend := newFakeService(t)
	backend.quotaBytes = 4096
	grantLease(t, service, 1)
	request := &v3electionpb.CampaignRequest{Name: []byte("n"), Lease: 1}
	if _, err := (electionService{service: service}).Campaign(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	request.Value = make([]byte, backend.quotaBytes)
	for _, request.Lease = range []int64{1, 0} {
		if _, err := (electionService{service: service}).Campaign(t.Context(), request); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
			t.Errorf("the campaign of lease %d beyond the quota ended with %v", request.Lease, err)
		}
	}
	requireOnlyKey(t, service, "n/1")
	if listed, err := service.LeaseLeases(t.Context(), new(pb.LeaseLeasesRequest)); err != nil || len(listed.Leases) != 1 {
		t.Errorf("the leases are %v, and the error is %v", listed.GetLeases(), err)
	}
}

func TestWaiterKeepsItsKeyAfterCompaction(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		// The first watch starts at a compacted revision, as a resumed one would. The owner leaves before the second.
		var watchCount atomic.Int32
		service.backend.(*fakeBackend).intercept = func(kind namespace.Kind) (err error) {
			if kind != namespace.KindDescribe {
				return nil
			}
			switch watchCount.Add(1) {
			case 1:
				var put *pb.PutResponse
				if put, err = service.Put(t.Context(), &pb.PutRequest{Key: []byte("other"), Lease: 1}); err == nil {
					_, err = service.Compact(t.Context(), &pb.CompactionRequest{Revision: put.Header.Revision})
				}
			case 2:
				_, err = service.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1})
			}
			return err
		}
		if err := acquire(t.Context(), service, 2); err != nil {
			t.Errorf("the waiter ended with %v", err)
		}
		requireOnlyMatch(t, service, "n/2"+suffixPattern)
	})
}

func requireLock(t *testing.T, service *Service, lease int64) (key string) {
	t.Helper()
	response, err := lockService{service: service}.Lock(t.Context(), &v3lockpb.LockRequest{Name: []byte("n"), Lease: lease})
	if err != nil {
		t.Fatal(err)
	}
	return string(response.Key)
}

func requireUnlock(t *testing.T, service *Service, key string) {
	t.Helper()
	if _, err := (lockService{service: service}).Unlock(t.Context(), &v3lockpb.UnlockRequest{Key: []byte(key)}); err != nil {
		t.Fatal(err)
	}
}

func TestDelayedUnlockKeepsLaterAcquisition(t *testing.T) {
	service := newLockingService(t)
	first := requireLock(t, service, 1)
	requireUnlock(t, service, first)
	second := requireLock(t, service, 1)
	requireUnlock(t, service, first)
	requireOnlyKey(t, service, second)
	if repeated := requireLock(t, service, 1); repeated != second {
		t.Errorf("a repeated call has returned the key %s; expected %s", repeated, second)
	}
	// A client may build the key itself.
	requireUnlock(t, service, "n/1")
	requireOnlyKey(t, service, requireLock(t, service, 2))
}

func TestLockKeepsKeyFromBeforeUpgrade(t *testing.T) {
	service := newLockingService(t)
	// The Lock of release 0.4 has written this key.
	if _, err := service.Put(t.Context(), &pb.PutRequest{Key: []byte("n/1"), Lease: 1}); err != nil {
		t.Fatal(err)
	}
	if repeated := requireLock(t, service, 1); repeated != "n/1" {
		t.Errorf("the call has returned the key %s; expected n/1", repeated)
	}
}

// Two calls with one lease are one acquisition, so the second Lock must return the key that the Unlock names.
func TestKnownBugUnconfirmedUnlockReleasesRepeatedLock(t *testing.T) {
	service := newLockingService(t)
	key := requireLock(t, service, 1)
	// The Unlock has timed out before this call, and takes effect after it.
	requireLock(t, service, 1)
	requireUnlock(t, service, key)
	if listed, err := service.Range(t.Context(), &pb.RangeRequest{Key: []byte("n/"), RangeEnd: []byte("n0")}); err != nil || len(listed.Kvs) != 0 {
		t.Errorf("the range has the rows %v and the error %v, so the bug no longer shows", listed.GetKvs(), err)
	}
}

// The client of a delayed call may have acquired and released the lock through another node.
func TestCanceledLockReleasesKeyThatNoCallHasReturned(t *testing.T) {
	service := newLockingService(t)
	requireLock(t, service, 1)
	ctx, cancel := context.WithCancel(t.Context())
	results := startWaiter(ctx, t, service, func(ctx context.Context, service *Service, lease int64) error {
		_, err := lockService{service: service}.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("n"), Lease: lease})
		return err
	}, t.Context().Done())
	revokeLease(t, service, 1)
	cancel()
	if err := <-results; !errors.Is(err, context.Canceled) {
		t.Errorf("the canceled owner ended with %v", err)
	}
	requireNoKeys(t, service)
}

func requireNoKeys(t *testing.T, service *Service) {
	t.Helper()
	if listed, err := service.Range(t.Context(), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}); err != nil || len(listed.Kvs) != 0 {
		t.Fatalf("the range has the rows %v and the error %v; expected none", listed.GetKvs(), err)
	}
}

// slowCommitBackend calls cancel during its first write. If the caller then stops waiting, that write remains in pending.
type slowCommitBackend struct {
	*fakeBackend
	cancel  context.CancelFunc
	pending *cutlinev1.Operation
}

func (b *slowCommitBackend) Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if b.cancel != nil && operation.Type.IsWrite() {
		b.cancel()
		if b.cancel = nil; ctx.Err() != nil {
			b.pending = operation
			return nil, ctx.Err()
		}
	}
	return b.fakeBackend.Execute(ctx, operation)
}

func TestCanceledLockAwaitsPutOfItsKey(t *testing.T) {
	service := newLockingService(t)
	ctx, cancel := context.WithCancel(t.Context())
	backend := &slowCommitBackend{fakeBackend: service.backend.(*fakeBackend), cancel: cancel}
	service.backend = backend
	if _, err := (lockService{service: service}).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("n"), Lease: 1}); err == nil {
		t.Error("the canceled call has succeeded")
	}
	if backend.pending != nil {
		if _, err := backend.Execute(t.Context(), backend.pending); err != nil {
			t.Fatal(err)
		}
	}
	requireNoKeys(t, service)
}

// The backend routes a put for as long as the deadline of its context permits.
func TestAcquisitionKeepsDeadlineOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newLockingService(t)
		backend := service.backend.(*fakeBackend)
		service.backend = partitionedBackend{backend, time.Now(), time.Now().Add(1500 * time.Millisecond)}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		request := &v3electionpb.CampaignRequest{Name: []byte("n"), Lease: 1}
		if _, err := (electionService{service: service}).Campaign(ctx, request); err == nil {
			t.Error("the campaign has succeeded during the partition")
		}
		service.backend = backend
		requireNoKeys(t, service)
	})
}

func TestDeniedOwnerWhoseKeyRetryHasReturnedHasUnknownOutcome(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		resume := make(chan struct{})
		results := startWaiter(t.Context(), t, service, acquire, resume)
		revokeLease(t, service, 1)
		if err := acquire(t.Context(), service, 2); err != nil {
			t.Error(err)
		}
		backend := service.backend.(*fakeBackend)
		backend.isRevoked.Store(true)
		close(resume)
		if err := <-results; !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Errorf("the owner without a grant ended with %v", err)
		}
		backend.isRevoked.Store(false)
		requireOnlyMatch(t, service, "n/2"+suffixPattern)
	})
}

func TestCanceledRepetitionKeepsKeyOfHolder(t *testing.T) {
	runForLockAndElection(t, func(t *testing.T, service *Service, acquire acquireFunc, suffixPattern string) {
		ctx, cancel := context.WithCancel(t.Context())
		service.backend = &slowCommitBackend{fakeBackend: service.backend.(*fakeBackend), cancel: cancel}
		if err := acquire(ctx, service, 1); !errors.Is(err, context.Canceled) {
			t.Errorf("the canceled call ended with %v", err)
		}
		requireOnlyMatch(t, service, "n/1"+suffixPattern)
	})
}

func TestCanceledLockAwaitsItsPutUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newLockingService(t)
		backend, healsAt := service.backend.(*fakeBackend), time.Now().Add(30*time.Second)
		service.backend = partitionedBackend{backend, time.Now(), healsAt}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		time.AfterFunc(time.Second, cancel)
		_, err := lockService{service: service}.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("n"), Lease: 1})
		if err == nil || time.Now().Before(healsAt) {
			t.Errorf("the call has ended with %v, %v before its put could commit", err, time.Until(healsAt))
		}
		requireNoKeys(t, service)
	})
}
