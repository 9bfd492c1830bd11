package cli

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// interruptedLeases renews a lease three times, is unavailable for outageDuration, and then reports its end.
type interruptedLeases struct {
	cutlinev1.UnimplementedLeasesServer
	outageDuration time.Duration

	mutex        sync.Mutex
	renewalCount int
	renewedAt    time.Time
}

func (s *interruptedLeases) RenewLeases(
	_ context.Context, request *cutlinev1.RenewLeasesRequest,
) (*cutlinev1.RenewLeasesResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	renewal := &cutlinev1.LeaseRenewal{Error: cutlinev1.NewLeaseNotFoundError(request.Ids[0])}
	if s.renewalCount < 3 {
		s.renewalCount++
		s.renewedAt = time.Now()
		renewal = &cutlinev1.LeaseRenewal{TtlMs: 1000}
	} else if time.Since(s.renewedAt) < s.outageDuration {
		renewal.Error = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell has no leader")
	}
	return &cutlinev1.RenewLeasesResponse{Renewals: []*cutlinev1.LeaseRenewal{renewal}}, nil
}

func TestKeepAliveOutlastsOutage(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	cutlinev1.RegisterLeasesServer(server, &interruptedLeases{outageDuration: 3500 * time.Millisecond})
	go func() { _ = server.Serve(frames.SplitListener(listener, serveScriptedFrames)) }()
	t.Cleanup(server.Stop)
	exitCode, _, stderr := runCommandLine(t, "lease keep-alive 7 --timeout 1s --endpoints "+listener.Addr().String())
	if exitCode != 3 || !strings.Contains(stderr, "retrying") {
		t.Fatalf("the exit code is %d; expected 3 after a retry. Standard error: %s", exitCode, stderr)
	}
}
