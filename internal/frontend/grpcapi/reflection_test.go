package grpcapi

import (
	"testing"

	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

// fetchDescriptors returns the file that defines symbol, and all its imports, through reflection.
func (f *fixture) fetchDescriptors(t *testing.T, symbol string) *descriptorpb.FileDescriptorSet {
	stream, err := reflectionv1.NewServerReflectionClient(f.channel).ServerReflectionInfo(t.Context())
	checkSuccess(t, err)
	query := &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: symbol}
	checkSuccess(t, stream.Send(&reflectionv1.ServerReflectionRequest{MessageRequest: query}))
	response, err := stream.Recv()
	checkSuccess(t, err)
	descriptors := new(descriptorpb.FileDescriptorSet)
	for _, encoded := range response.GetFileDescriptorResponse().GetFileDescriptorProto() {
		file := new(descriptorpb.FileDescriptorProto)
		checkSuccess(t, proto.Unmarshal(encoded, file))
		descriptors.File = append(descriptors.File, file)
	}
	return descriptors
}

func TestReflectionResolvesEveryService(t *testing.T) {
	f := startServer(t, &fakeBackend{})
	for service := range f.grpcServer.GetServiceInfo() {
		files, err := protodesc.NewFiles(f.fetchDescriptors(t, service))
		if err == nil {
			_, err = files.FindDescriptorByName(protoreflect.FullName(service))
		}
		if err != nil {
			t.Errorf("a client cannot resolve service %s: %v", service, err)
		}
	}
}
