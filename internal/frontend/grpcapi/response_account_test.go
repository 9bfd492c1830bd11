package grpcapi

import (
	"context"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func waitForEmptyAccount(t *testing.T, getUnsentBytes func() int64) {
	t.Helper()
	for deadline := time.Now().Add(longTimeout); getUnsentBytes() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still accounted after %v", getUnsentBytes(), longTimeout)
		}
	}
}

// startUnreadLists leaves the responses of lists unread until one fails, and returns its error.
func startUnreadLists(ctx context.Context, t *testing.T, channel *grpc.ClientConn, request any) error {
	for range flow.MaxClientBytes / len(largeValue) {
		call, err := channel.NewStream(ctx, &grpc.StreamDesc{}, cutlinev1.Store_List_FullMethodName)
		checkSuccess(t, err)
		checkSuccess(t, call.SendMsg(request))
		if header, _ := call.Header(); header == nil {
			return call.RecvMsg(new(cutlinev1.ListResponse))
		}
	}
	return nil
}

func TestUnreadUnaryResponsesAreBounded(t *testing.T) {
	for _, closesConnection := range []bool{false, true} {
		f := startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
			done(&cutlinev1.Result{Rows: []*cutlinev1.Row{{Value: largeValue}}})
		}})
		channel, err := grpc.NewClient("passthrough:///"+f.address, grpc.WithNoProxy(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
		checkSuccess(t, err)
		t.Cleanup(func() { _ = channel.Close() })
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		request := &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("key")}}
		checkCode(t, startUnreadLists(ctx, t, channel, request), cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
		if size := f.memory.GetResponseBytes(); size < flow.MaxClientBytes/2 || size > flow.MaxClientBytes {
			t.Fatalf("%d bytes are accounted at the first refusal; the limit is %d", size, flow.MaxClientBytes)
		}
		// Small responses and other connections are unaffected.
		_, err = cutlinev1.NewStoreClient(channel).Put(ctx, &cutlinev1.PutRequest{Key: []byte("key")})
		checkSuccess(t, err)
		_, err = f.List(ctx, request)
		checkSuccess(t, err)
		if closesConnection {
			checkSuccess(t, channel.Close())
		} else {
			cancel()
		}
		waitForEmptyAccount(t, f.memory.GetResponseBytes)
	}
}

func TestCollectedResponseLeavesTheAccount(t *testing.T) {
	account := &connectionAccount{share: flow.NewAccount(flow.MaxClientBytes)}
	account.trackBuffer(make(mem.SliceBuffer, minAccountedResponseBytes))
	waitForEmptyAccount(t, func() int64 {
		runtime.GC()
		return account.share.GetHeldBytes()
	})
}

func TestEveryUnaryResponseIsAccounted(t *testing.T) {
	for method, permission := range permissions {
		ctx := (&responseAccount{flow.NewNodeMemory()}).TagConn(t.Context(), nil)
		account := &getConnectionAccounts(ctx).unary
		callMethod := func(value []byte) (any, error) {
			return accountResponse(ctx, nil, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
				return &cutlinev1.Row{Value: value}, nil
			})
		}
		value := make([]byte, minAccountedResponseBytes)
		response, err := callMethod(value)
		checkSuccess(t, err)
		if size := account.share.GetHeldBytes(); size < minAccountedResponseBytes {
			t.Errorf("%s: %d bytes are accounted for a value of %d bytes", method, size, len(value))
		}
		runtime.KeepAlive(response)
		account.addBytes(flow.MaxClientBytes)
		if _, err = callMethod(value); err == nil {
			t.Errorf("%s: a full account accepted a value of %d bytes", method, len(value))
		}
		if permission.hasEffect && !isRowRead(method) && getDiscardedResponseCode(method) != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			t.Errorf("%s: the error %q denies the effect of the call", method, err)
		}
		if _, err = callMethod(nil); err != nil && !isRowRead(method) {
			t.Errorf("%s: a full account refused an empty response: %v", method, err)
		}
	}
}

// The backend finishes each read, but no handler continues until one is refused.
func TestResultsThatAwaitTheirHandlerAreBounded(t *testing.T) {
	isFinished := make(chan struct{})
	blocked, releaseHandlers := context.WithCancel(t.Context())
	defer releaseHandlers()
	f := startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		done(&cutlinev1.Result{Rows: []*cutlinev1.Row{{Value: largeValue}}})
		isFinished <- struct{}{}
		<-blocked.Done()
	}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	callCount := flow.MaxClientBytes / len(largeValue)
	failures := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := f.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("key")}})
			failures <- err
		}()
		select {
		case <-isFinished:
		case err := <-failures:
			checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
			cancel()
			releaseHandlers()
			waitForEmptyAccount(t, func() int64 {
				runtime.GC()
				return f.memory.GetResponseBytes()
			})
			return
		}
	}
	t.Fatalf("%d results of %d bytes are held, and %d bytes are accounted", callCount, len(largeValue), f.memory.GetResponseBytes())
}

func TestShareOfConnectionFollowsFreeMemoryOfNode(t *testing.T) {
	memory := flow.NewNodeMemory()
	memory.SetLimits(2<<30, 1<<30)
	ctx := (&responseAccount{memory}).TagConn(t.Context(), nil)
	getConnectionAccounts(ctx).unary.addBytes(flow.MaxClientBytes / 4)
	for dataBytes, isRefusalExpected := range map[int64]bool{0: false, 2 << 30: true} {
		memory.Data.SetHeldBytes(dataBytes)
		_, err := accountResponse(ctx, nil, &grpc.UnaryServerInfo{FullMethod: cutlinev1.Store_Get_FullMethodName},
			func(context.Context, any) (any, error) { return &cutlinev1.Row{}, nil })
		if (err != nil) != isRefusalExpected {
			t.Errorf("a get beside %d bytes of data has the error %v", dataBytes, err)
		}
	}
}
