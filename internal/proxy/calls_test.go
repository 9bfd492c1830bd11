package proxy

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/muralto/cutline/client"
)

func TestUnaryCallEndsBeforeDeadlineOfCaller(t *testing.T) {
	for timeout, expectedMargin := range map[time.Duration]time.Duration{50 * time.Millisecond: 10 * time.Millisecond, time.Minute: maxDeadlineMargin} {
		synctest.Test(t, func(t *testing.T) {
			// The handler of this test does not use the client, which therefore never connects.
			s, err := NewServer(client.Config{Endpoints: []string{"127.0.0.1:1"}}, slog.New(slog.DiscardHandler))
			requireNoError(t, err)
			defer s.stopCalls()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, _ = s.interceptUnaryCall(ctx, nil, new(grpc.UnaryServerInfo), func(ctx context.Context, _ any) (any, error) {
				<-ctx.Done()
				return nil, nil
			})
			if deadline, _ := ctx.Deadline(); time.Until(deadline) != expectedMargin {
				t.Errorf("a call with a timeout of %v ended %v before it; expected %v", timeout, time.Until(deadline), expectedMargin)
			}
		})
	}
}
