package grpcapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// fieldPath leads from a request to one of its fields.
type fieldPath []protoreflect.FieldDescriptor

func (p fieldPath) getLeaf() protoreflect.FieldDescriptor { return p[len(p)-1] }

// encodeRequest returns a request in which the message of the leaf holds only encodedFields.
func (p fieldPath) encodeRequest(encodedFields []byte) []byte {
	for _, parent := range slices.Backward(p[:len(p)-1]) {
		encodedFields = encodeDelimited(parent.Number(), encodedFields)
	}
	return encodedFields
}

func encodeDelimited(number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
}

func isText(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind
}

// listElementEncodings returns each encoding of elementCount zero elements of field.
func listElementEncodings(field protoreflect.FieldDescriptor, elementCount int) [][]byte {
	if field.Message() != nil || isText(field) {
		return [][]byte{bytes.Repeat(encodeDelimited(field.Number(), nil), elementCount)}
	}
	unpacked := append(protowire.AppendTag(nil, field.Number(), protowire.VarintType), 0)
	return [][]byte{bytes.Repeat(unpacked, elementCount), encodeDelimited(field.Number(), make([]byte, elementCount))}
}

func listFieldPaths(message protoreflect.MessageDescriptor, parents fieldPath) (paths []fieldPath) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		path := append(slices.Clone(parents), field)
		paths = append(paths, path)
		isSameType := func(parent protoreflect.FieldDescriptor) bool { return parent.Message() == field.Message() }
		if field.Message() != nil && !slices.ContainsFunc(parents, isSameType) {
			paths = append(paths, listFieldPaths(field.Message(), path)...)
		}
	}
	return paths
}

// visitRequestFields calls visit for each field of the request of each registered method.
func visitRequestFields(t *testing.T, server *Server, visit func(method string, path fieldPath)) {
	for service := range server.grpcServer.GetServiceInfo() {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service))
		checkSuccess(t, err)
		for _, method := range server.grpcServer.GetServiceInfo()[service].Methods {
			request := descriptor.(protoreflect.ServiceDescriptor).Methods().ByName(protoreflect.Name(method.Name)).Input()
			for _, path := range listFieldPaths(request, nil) {
				visit("/"+service+"/"+method.Name, path)
			}
		}
	}
}

func TestEveryRepeatedFieldIsBoundedBeforeDecoding(t *testing.T) {
	checkedCount := 0
	visitRequestFields(t, startServer(t, &fakeBackend{}).Server, func(method string, path fieldPath) {
		leaf := path.getLeaf()
		if leaf.Cardinality() != protoreflect.Repeated {
			return
		}
		if kind := leaf.Kind().String(); leaf.IsMap() || strings.Contains(kind, "fixed") || kind == "float" || kind == "double" {
			t.Fatalf("the request limits do not support the type of %s", leaf.FullName())
		}
		requestType, err := protoregistry.GlobalTypes.FindMessageByName(path[0].ContainingMessage().FullName())
		checkSuccess(t, err)
		for _, elements := range listElementEncodings(leaf, 2*cutlinev1.MaxWatchCount+1) {
			checkedCount++
			request := requestType.New()
			err := cutlinev1.Codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(path.encodeRequest(elements))}, request.Interface())
			if txn, isTxn := request.Interface().(*cutlinev1.TxnRequest); isTxn {
				_, err = txn.BuildOperation()
			}
			if request.Has(path[0]) || cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID {
				t.Errorf("%s: the elements of %s were decoded; the error is %v", method, leaf.FullName(), err)
			}
		}
	})
	if checkedCount == 0 {
		t.Fatal("no field was checked")
	}
}

func sendEncodedRequest(ctx context.Context, channel *grpc.ClientConn, method string, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := channel.NewStream(ctx, description, method, grpc.ForceCodecV2(cutlinev1.Codec{}))
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(cutlinev1.EncodedMessage(request)), stream.CloseSend() // RecvMsg reports a failure.
	return cutlinev1.ReceiveMessages(stream, func([]byte) error { return errors.New("the call returned a response") })
}

// The server has no backend, so a request that reaches its handler does not fail with its size.
func TestEveryFieldIsBoundedBeforeItsHandler(t *testing.T) {
	f := startUninitializedServer(t, &fakeBackend{})
	checkedCount := 0
	visitRequestFields(t, f.Server, func(method string, path fieldPath) {
		if validatesElements(method) {
			return
		}
		leaf := path.getLeaf()
		oversizedLength := 2 * cutlinev1.MaxKeyBytes
		unknownFieldHeaderBytes := 4
		if leaf.FullName() == "cutline.v1.Row.value" {
			oversizedLength = cutlinev1.MaxNamespaceValueBytes + 1
			unknownFieldHeaderBytes = 5
		}
		oversized := [][]byte{encodeDelimited(1000, make([]byte, oversizedLength-unknownFieldHeaderBytes))}
		// These two grow with the number of cells, and their decoders check them.
		if isText(leaf) && leaf.Name() != "directory" && leaf.Name() != "resume_token" {
			oversized = append(oversized, encodeDelimited(leaf.Number(), make([]byte, oversizedLength)))
		}
		if leaf.IsList() {
			oversized = append(oversized, listElementEncodings(leaf, oversizedLength)...)
		}
		for _, fields := range oversized {
			checkedCount++
			err := sendEncodedRequest(t.Context(), f.channel, method, path.encodeRequest(fields))
			failure := cutlinev1.FindError(err)
			if failure.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID || !strings.Contains(failure.Message, fmt.Sprint(oversizedLength)) {
				t.Errorf("%s with an oversized %s ended with %.200v", method, leaf.FullName(), err)
			}
		}
	})
	if checkedCount == 0 {
		t.Fatal("no field was checked")
	}
}

func TestErrorsFitInDefaultMetadataLimit(t *testing.T) {
	const conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		done(&cutlinev1.Result{Error: cutlinev1.Errorf(conditionFailed, string(operation.Value), operation.Key)})
	}})
	channel, err := grpc.NewClient("passthrough:///"+f.address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithMaxHeaderListSize(8<<10))
	checkSuccess(t, err)
	defer func() { checkSuccess(t, channel.Close()) }()
	for _, format := range []string{"key %[1]q is the cause, as is %[1]q", "%s is the cause"} {
		for _, unit := range []string{"a", "ж", "\xff", "\x00", `"`, "%"} {
			key := bytes.Repeat([]byte(unit), cutlinev1.MaxKeyBytes/len(unit))
			_, err := cutlinev1.NewStoreClient(channel).Put(t.Context(), &cutlinev1.PutRequest{Key: key, Value: []byte(format)})
			if failure := cutlinev1.FindError(err); failure.GetCode() != conditionFailed || !strings.Contains(failure.Message, "is the cause") {
				t.Errorf("the error %q for a key of %q arrived as %.200v", format, unit, err)
			}
		}
	}
}
