package grpcapi

import (
	"slices"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
)

// A stream whose client does not read holds a queued response, the response that waits behind it, and its prefetched
// pages. This file counts the first two, and ends a stream that would add a response above the share of its connection.
// It never waits, because a waiting stream would keep its pages.

// scanMethods, watchMethods and Feed.Changes are the streaming methods that return rows. Only Ranges.Revert has an
// effect, and it turns an error after a write into an unknown outcome.
var (
	scanMethods = []string{
		cutlinev1.Store_Scan_FullMethodName, cutlinev1.Feed_History_FullMethodName, etcdpb.KV_RangeStream_FullMethodName,
		cutlinev1.Ranges_ScanRange_FullMethodName, cutlinev1.Ranges_Diff_FullMethodName,
		cutlinev1.Ranges_Revert_FullMethodName,
	}
	watchMethods = []string{
		cutlinev1.Feed_Watch_FullMethodName, etcdpb.Watch_Watch_FullMethodName,
		v3electionpb.Election_Observe_FullMethodName,
	}
)

// interceptRowStream must be the outermost stream interceptor, because its stream sends accountedResponse values.
func (s *Server) interceptRowStream(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	switch {
	case slices.Contains(scanMethods, call.FullMethod):
		stream = &accountedStream{ServerStream: stream, account: &getConnectionAccounts(stream.Context()).scans}
	case slices.Contains(watchMethods, call.FullMethod):
		stream = &accountedStream{ServerStream: stream, account: &getConnectionAccounts(stream.Context()).watches}
	case call.FullMethod == cutlinev1.Feed_Changes_FullMethodName:
		stream = &accountedStream{ServerStream: stream, account: &getConnectionAccounts(stream.Context()).feeds}
	}
	return s.compressScans(service, stream, call, next)
}

type accountedStream struct {
	grpc.ServerStream
	account *connectionAccount
	// previousBytes is what the last counted response added to account.
	previousBytes int64
}

// SendMsg permits an excess of two responses of the stream, which even a fast client may not have read yet.
func (s *accountedStream) SendMsg(response any) error {
	isFull := -s.account.share.GetFreeBytes() > 2*s.previousBytes
	// A sender that repeats a refused response does not pay for its encoding.
	if sized, hasSize := response.(interface{ SizeVT() int }); isFull && hasSize && sized.SizeVT() >= minAccountedResponseBytes {
		return cutlinev1.NewUnreadStreamsError(s.account.share.GetLimitBytes())
	}
	encoded, err := cutlinev1.Codec{}.Marshal(response)
	if err != nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "encode the response: %v", err)
	}
	if encoded.Len() < minAccountedResponseBytes {
		return s.ServerStream.SendMsg(accountedResponse(encoded))
	}
	if -s.account.share.GetFreeBytes() > 2*s.previousBytes {
		encoded.Free()
		return cutlinev1.NewUnreadStreamsError(s.account.share.GetLimitBytes())
	}
	s.previousBytes = 0
	for index, buffer := range encoded {
		s.previousBytes += int64(cap(buffer.ReadOnlyData()))
		encoded[index] = s.account.trackBuffer(buffer)
	}
	return s.ServerStream.SendMsg(accountedResponse(encoded))
}
