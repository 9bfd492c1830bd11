package grpcapi

import (
	"testing"
	"testing/synctest"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// delayedStream takes sendTime for each response.
type delayedStream struct {
	grpc.ServerStream
	sendTime time.Duration
}

func (s delayedStream) SendMsg(any) error {
	time.Sleep(s.sendTime)
	return nil
}

func TestEtcdWatchEndsOnlyIfItIsNotRead(t *testing.T) {
	for sendTime, expected := range map[time.Duration]codes.Code{4 * time.Second: codes.OK, 6 * time.Second: codes.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			call := &grpc.StreamServerInfo{FullMethod: etcdpb.Watch_Watch_FullMethodName}
			err := endUnreadEtcdWatch(nil, delayedStream{sendTime: sendTime}, call, func(_ any, stream grpc.ServerStream) (err error) {
				for range 3 {
					time.Sleep(time.Minute)
					err = stream.SendMsg(nil)
				}
				return err
			})
			if status.Code(err) != expected {
				t.Errorf("with sends of %v, the stream ended with %v", sendTime, err)
			}
			time.Sleep(time.Hour) // The handler outlasts its call.
		})
	}
}
