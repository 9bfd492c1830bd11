package grpcapi

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
)

func TestUnreadScansAreBounded(t *testing.T) {
	for _, closesConnection := range []bool{false, true} {
		backend := &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
			done(&cutlinev1.Result{Rows: []*cutlinev1.Row{{Value: largeValue}}})
		}}
		f := startServer(t, backend)
		channel, err := grpc.NewClient("passthrough:///"+f.address, grpc.WithNoProxy(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
		checkSuccess(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		// startScan returns nil once the node has queued the only page of a scan.
		startScan := func(store cutlinev1.StoreClient) error {
			backend.pages = []*replica.Page{{Rows: []*cutlinev1.Row{{Value: largeValue}}}}
			accountedBytes := f.memory.GetResponseBytes()
			scan, err := store.Scan(ctx, &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("key")}})
			checkSuccess(t, err)
			if _, _ = scan.Header(); store == f.StoreClient || f.memory.GetResponseBytes() == accountedBytes {
				_, err = scan.Recv()
			}
			return err
		}
		store := cutlinev1.NewStoreClient(channel)
		for scanCount := 0; err == nil && scanCount < flow.MaxClientBytes/len(largeValue); scanCount++ {
			err = startScan(store)
		}
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
		if size := f.memory.GetResponseBytes(); size < flow.MaxClientBytes/2 || size > flow.MaxClientBytes {
			t.Fatalf("%d bytes are accounted at the first refusal; the limit is %d", size, flow.MaxClientBytes)
		}
		// Unary calls and other connections are unaffected.
		_, err = store.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("key")}})
		checkSuccess(t, err)
		checkSuccess(t, startScan(f.StoreClient))
		if closesConnection {
			checkSuccess(t, channel.Close())
		} else {
			cancel()
		}
		waitForEmptyAccount(t, f.memory.GetResponseBytes)
	}
}

// sendingStream accepts every message.
type sendingStream struct {
	grpc.ServerStream
	getContext func() context.Context
}

func (s sendingStream) Context() context.Context { return s.getContext() }

func (sendingStream) SendMsg(any) error { return nil }

func TestUnreadScansRefuseNoWatchOfTheirConnection(t *testing.T) {
	s := new(Server)
	ctx := (&responseAccount{flow.NewNodeMemory()}).TagConn(t.Context(), nil)
	getConnectionAccounts(ctx).scans.addBytes(flow.MaxClientBytes)
	sendResponse := func(method string) error {
		call, stream := &grpc.StreamServerInfo{FullMethod: method}, sendingStream{getContext: func() context.Context { return ctx }}
		return s.interceptRowStream(nil, stream, call, func(_ any, accounted grpc.ServerStream) error {
			return accounted.SendMsg(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{ResumeToken: largeValue}}})
		})
	}
	checkSuccess(t, sendResponse(cutlinev1.Feed_Watch_FullMethodName))
	if err := sendResponse(cutlinev1.Feed_History_FullMethodName); !cutlinev1.FindError(err).IsUnreadStreams() {
		t.Errorf("a history beside unread scans has the error %v", err)
	}
}

func TestUnreadFeedsRefuseNoWatchOfTheirConnection(t *testing.T) {
	s := new(Server)
	ctx := (&responseAccount{flow.NewNodeMemory()}).TagConn(t.Context(), nil)
	sendResponse := func(method string) error {
		call, stream := &grpc.StreamServerInfo{FullMethod: method}, sendingStream{getContext: func() context.Context { return ctx }}
		return s.interceptRowStream(nil, stream, call, func(_ any, accounted grpc.ServerStream) error {
			return accounted.SendMsg(&cutlinev1.ChangesResponse{ResumeToken: largeValue})
		})
	}
	getConnectionAccounts(ctx).feeds.addBytes(flow.MaxClientBytes)
	checkSuccess(t, sendResponse(cutlinev1.Feed_Watch_FullMethodName))
	if err := sendResponse(cutlinev1.Feed_Changes_FullMethodName); !cutlinev1.FindError(err).IsUnreadStreams() {
		t.Errorf("a feed beside unread feeds has the error %v", err)
	}
}
