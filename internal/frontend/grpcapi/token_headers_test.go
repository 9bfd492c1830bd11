package grpcapi

import (
	"testing"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestWriteWithTokenHeaderNeedsFenceLease(t *testing.T) {
	const invalid = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		if operation.Type.IsWrite() {
			t.Errorf("the backend has received %v", operation)
		}
		done(&cutlinev1.Result{Revision: 3})
	}})
	for _, header := range []string{cutlinev1.FenceKeyHeader, cutlinev1.FenceRevisionHeader} {
		ctx, key := metadata.AppendToOutgoingContext(t.Context(), header, "7"), []byte("key")
		_, err := f.Put(ctx, &cutlinev1.PutRequest{Key: key})
		checkCode(t, err, invalid)
		_, err = f.Txn(ctx, (&cutlinev1.PutRequest{Key: key, Lease: 5}).BuildTxn())
		checkCode(t, err, invalid)
		_, err = f.Delete(ctx, &cutlinev1.DeleteRequest{Key: key})
		checkCode(t, err, invalid)
		_, err = f.Increment(ctx, &cutlinev1.IncrementRequest{Key: key, Delta: 1})
		checkCode(t, err, invalid)
		_, err = f.Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{{Type: typePut, Key: key}}})
		checkCode(t, err, invalid)
		stream, err := f.Stream(ctx)
		checkSuccess(t, err)
		_ = stream.CloseSend() // Recv returns any error of the stream.
		_, err = stream.Recv()
		checkCode(t, err, invalid)
		_, err = f.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: key}})
		checkSuccess(t, err)
	}
}
