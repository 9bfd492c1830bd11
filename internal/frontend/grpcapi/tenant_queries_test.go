package grpcapi

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// pendingDiagnostics keeps its queries in progress.
type pendingDiagnostics struct {
	DiagnosticsBackend
	callbacks []func(*cutlinev1.GetTopLoadResponse, error)
}

func (d *pendingDiagnostics) GetTopLoad(_ *cutlinev1.GetTopLoadRequest, _ time.Duration, done func(*cutlinev1.GetTopLoadResponse, error)) {
	d.callbacks = append(d.callbacks, done)
}

func TestQueriesOfTenantsLeaveCapacityToOthers(t *testing.T) {
	const callCount = 8
	f, diagnostics := startGuardedServer(t, &fakeBackend{}), new(pendingDiagnostics)
	f.store.Store(&storeBackend{diagnostics: diagnostics})
	checkStartedCount := func(principal string, expectedCount int) {
		caller, err := f.guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, principal))
		checkSuccess(t, err)
		ctx, cancel := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: caller}}))
		cancel()
		previousCount := len(diagnostics.callbacks)
		for range callCount {
			_, _ = (&diagnosticsService{server: f.Server}).GetTopLoad(ctx, new(cutlinev1.GetTopLoadRequest))
		}
		if startedCount := len(diagnostics.callbacks) - previousCount; startedCount != expectedCount {
			t.Errorf("%d queries of %s have started; expected %d", startedCount, principal, expectedCount)
		}
	}
	checkStartedCount("service", maxPrincipalQueryCount)
	checkStartedCount(cutlinev1.AdminPrincipal, callCount)
	diagnostics.callbacks[0](nil, nil)
	checkStartedCount("service", 1)
}
