package grpcapi

import (
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/frontend/feed"
)

// endUnreadEtcdWatch ends a stream that its client does not read. It must precede the guard, whose wait for the rate
// limit is no fault of the client. Only the end of the call unblocks a send, so next runs on another goroutine.
func endUnreadEtcdWatch(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	if call.FullMethod != etcdpb.Watch_Watch_FullMethodName {
		return next(service, stream)
	}
	timed := &timedStream{ServerStream: stream, timer: time.NewTimer(feed.SlowConsumerTimeout)}
	timed.timer.Stop()
	results := make(chan error, 1)
	go func() { results <- next(service, timed) }()
	select {
	case err := <-results:
		return err
	case <-timed.timer.C:
		return status.Errorf(codes.Unavailable, "cutline: the watch stream was not read for %v", feed.SlowConsumerTimeout)
	}
}

// timedStream runs timer during each send.
type timedStream struct {
	grpc.ServerStream
	timer *time.Timer
}

func (s *timedStream) SendMsg(response any) error {
	s.timer.Reset(feed.SlowConsumerTimeout)
	defer s.timer.Stop()
	return s.ServerStream.SendMsg(response)
}
