package etcdhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
)

const (
	// maxMessageBytes bounds one JSON message. The largest valid request has 2 MiB in base64.
	maxMessageBytes = 4 << 20
	// maxObjectCount bounds the JSON objects of one message. Decoded, each takes about objectBytes, and each further
	// element of a list about elementBytes.
	maxObjectCount = 128 << 10
	objectBytes    = 200
	elementBytes   = 8
	// A client must read writeChunkBytes of a response in each writeTimeout.
	writeChunkBytes = 64 << 10
	writeTimeout    = 10 * time.Second
)

// requestBody bounds the input of each message of a request. Only releaseDecodedBytes is safe for concurrent use.
type requestBody struct {
	io.ReadCloser
	connection *Connection
	// fail ends the call with a gRPC status.
	fail context.CancelCauseFunc
	// messageBytes is the input since the last message. It is reserved in input while isDecoding.
	messageBytes, reservedBytes int
	isDecoding                  bool

	// mutex guards decodedBytes, the reservation for the elements of the last message, and hasEnded.
	mutex        sync.Mutex
	decodedBytes int
	hasEnded     bool
}

func (b *requestBody) reserveDecodedBytes(byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.hasEnded && b.connection.Input.ResizeReservation(&b.decodedBytes, byteCount)
}

// releaseDecodedBytes follows the response. The reader of a stream may still be running.
func (b *requestBody) releaseDecodedBytes() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasEnded = true
	b.connection.Input.ResizeReservation(&b.decodedBytes, 0)
}

// decodeWithinBudget reserves the memory of the next message before it builds that. An empty object takes 3 bytes of text.
func (b *requestBody) decodeWithinBudget(decoder *json.Decoder, message any) error {
	b.reserveDecodedBytes(0)
	var text json.RawMessage
	if err := decoder.Decode(&text); err != nil {
		return err
	}
	// Keys and values are in base64, so they add to neither count.
	objectCount, commaCount := bytes.Count(text, []byte("{")), bytes.Count(text, []byte(","))
	switch {
	case objectCount > maxObjectCount:
		return fmt.Errorf("cutline: the request has %d objects; the limit is %d", objectCount, maxObjectCount)
	case !b.reserveDecodedBytes(objectCount*objectBytes + commaCount*elementBytes):
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	return newMarshaler().Unmarshal(text, message)
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.messageBytes += byteCount
	switch {
	case b.messageBytes > maxMessageBytes:
		return 0, rpctypes.ErrGRPCRequestTooLarge
	case b.isDecoding && !b.connection.Input.ResizeReservation(&b.reservedBytes, b.messageBytes):
		return 0, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return byteCount, err
}

// decodeMessage ends the call after invalid input. The generated handler of a stream would only stop reading, and
// leave its client without a response.
func (b *requestBody) decodeMessage(decoder *json.Decoder, message any) error {
	b.isDecoding = true
	err := b.decodeWithinBudget(decoder, message)
	b.isDecoding = false
	messageBytes := b.messageBytes
	b.messageBytes = 0
	b.connection.Input.ResizeReservation(&b.reservedBytes, 0)
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Errorf(codes.InvalidArgument, "%.1000v", err)
	}
	if b.connection.Caller.ChargeInvalidCall(messageBytes) != nil {
		err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	b.fail(inputError{err})
	return err
}

// inputError is the cause of a call that its request body has ended.
type inputError struct{ error }

// findCause returns the inputError that has ended ctx, or else err.
func findCause(ctx context.Context, err error) error {
	if cause, isInputError := errors.AsType[inputError](context.Cause(ctx)); isInputError {
		return cause.error
	}
	return err
}

// marshaler has the JSON options of etcd.
type marshaler struct{ *runtime.JSONPb }

func newMarshaler() marshaler {
	return marshaler{&runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}
}

// NewDecoder requires a *requestBody.
func (marshaler) NewDecoder(body io.Reader) runtime.Decoder {
	decoder := json.NewDecoder(body)
	return runtime.DecoderFunc(func(message any) error { return body.(*requestBody).decodeMessage(decoder, message) })
}

// timedWriter fails once the client stops reading, which releases the memory of the response.
type timedWriter struct{ http.ResponseWriter }

func (w timedWriter) Write(data []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := w.ResponseWriter.Write(chunk)
		writtenBytes += byteCount
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Unwrap serves http.ResponseController.
func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
