package cutlinev1

import (
	"cmp"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Transport settings that the server and the Go client share.
const (
	// MaxMessageBytes bounds a gRPC message. It is far above MaxBatchBytes, so that
	// an oversized request gets an Error that names the limit that it exceeds.
	MaxMessageBytes = 32 << 20
	// StreamWindowBytes and ConnectionWindowBytes are static HTTP/2 flow-control
	// windows. Dynamic windows cost a PING frame per round trip.
	StreamWindowBytes     = 4 << 20
	ConnectionWindowBytes = 16 << 20
)

// maxDecodedOperations bounds the memory of a decoded batch, whose operations may
// be 100 times as large as in wire format.
const maxDecodedOperations = 16 * MaxBatchOperations

// maxDecodedElements does the same for other requests. One may cancel and start all watches of a stream.
const maxDecodedElements = 2 * MaxWatchCount

// EncodedMessage is a message in wire format, of which Codec sends a copy.
type EncodedMessage []byte

// messageHandler makes Codec pass a received message on in wire format.
type messageHandler func(message []byte)

// ReceiveMessages calls handleMessage for each message of stream, which uses Codec, until
// either fails. A message is in wire format, and valid only during the call.
func ReceiveMessages(stream interface{ RecvMsg(any) error }, handleMessage func(message []byte) error) error {
	var handlerErr error
	handler := messageHandler(func(message []byte) { handlerErr = handleMessage(message) })
	for handlerErr == nil {
		if err := stream.RecvMsg(handler); err != nil {
			return err
		}
	}
	return handlerErr
}

// Receive decodes the next message of stream, which uses Codec.
func (b *ScanBuffer) Receive(stream interface{ RecvMsg(any) error }) error {
	var decodeErr error
	err := stream.RecvMsg(messageHandler(func(message []byte) { decodeErr = b.Decode(message) }))
	return cmp.Or(err, decodeErr)
}

// Codec is a gRPC codec with the standard protobuf wire format. It uses the
// generated marshalling code of this package, and the default codec for all other
// messages. Set it on a connection or a server; it is not registered globally.
type Codec struct{}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Name returns the content subtype.
func (Codec) Name() string { return protocodec.Name }

// Marshal returns the wire format of value.
func (c Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case CompressibleMessage:
		return c.marshalCompressible(message.Message)
	case EncodedMessage:
		buffer := allocateBuffer(len(message))
		copy(buffer.ReadOnlyData(), message)
		return mem.BufferSlice{buffer}, nil
	case generatedMessage:
		buffer := allocateBuffer(message.SizeVT())
		if _, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
			buffer.Free()
			return nil, err
		}
		return mem.BufferSlice{buffer}, nil
	default:
		return marshalWithDefaultCodec(value)
	}
}

// marshalWithDefaultCodec copies a message out of a much larger buffer. The default pool takes 1 MiB for
// any message above 32 KiB, and an unsent response would hold all of it.
func marshalWithDefaultCodec(value any) (mem.BufferSlice, error) {
	encoded, err := encoding.GetCodecV2(protocodec.Name).Marshal(value)
	if err != nil || len(encoded) == 0 || cap(encoded[0].ReadOnlyData()) <= 2*encoded.Len() {
		return encoded, err
	}
	defer encoded.Free()
	buffer := allocateBuffer(encoded.Len())
	encoded.CopyTo(buffer.ReadOnlyData())
	return mem.BufferSlice{buffer}, nil
}

// Unmarshal merges data into value, which does not reference data afterwards.
func (c Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if compressible, isCompressible := value.(CompressibleMessage); isCompressible {
		return c.unmarshalCompressible(data, compressible.Message)
	}
	message, isGenerated := value.(generatedMessage)
	handler, isHandler := value.(messageHandler)
	if !isGenerated && !isHandler && data.Len() > MaxBatchBytes {
		return newInvalid("message has %d bytes; the limit is %d", data.Len(), MaxBatchBytes)
	}
	buffer := data.MaterializeToBuffer(&messageBuffers)
	defer buffer.Free()
	if isHandler {
		handler(buffer.ReadOnlyData())
		return nil
	}
	if request, isTxn := value.(*TxnRequest); isTxn {
		return unmarshalTxn(request, buffer.ReadOnlyData())
	}
	if err := checkElementCount(value, buffer.ReadOnlyData()); err != nil {
		return err
	}
	if !isGenerated {
		return encoding.GetCodecV2(protocodec.Name).Unmarshal(mem.BufferSlice{buffer}, value)
	}
	return message.UnmarshalVT(buffer.ReadOnlyData())
}

func allocateBuffer(size int) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(size) {
		return make(mem.SliceBuffer, size)
	}
	return mem.NewBuffer(messageBuffers.Get(size), &messageBuffers)
}
