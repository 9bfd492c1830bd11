package grpcapi

import (
	"fmt"
	"path"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

// registerReflection is reflection.Register with descriptors whose imports a client can resolve.
func registerReflection(server *grpc.Server) {
	options := reflection.ServerOptions{Services: server, DescriptorResolver: linkedResolver{}}
	reflectionv1.RegisterServerReflectionServer(server, reflection.NewServerV1(options))
	reflectionv1alpha.RegisterServerReflectionServer(server, reflection.NewServer(options))
}

// linkedResolver looks up the result of linkDescriptors, which the first reflection request computes.
type linkedResolver struct{}

var getLinkedDescriptors = sync.OnceValues(linkDescriptors)

// FindFileByPath implements protodesc.Resolver.
func (linkedResolver) FindFileByPath(filePath string) (protoreflect.FileDescriptor, error) {
	files, err := getLinkedDescriptors()
	if err != nil {
		return nil, err
	}
	return files.FindFileByPath(filePath)
}

// FindDescriptorByName implements protodesc.Resolver.
func (linkedResolver) FindDescriptorByName(name protoreflect.FullName) (protoreflect.Descriptor, error) {
	files, err := getLinkedDescriptors()
	if err != nil {
		return nil, err
	}
	return files.FindDescriptorByName(name)
}

// linkDescriptors copies the global registry, and renames each import to the path under which its
// file is registered. etcd registers "kv.proto", for example, but imports "etcd/api/mvccpb/kv.proto".
func linkDescriptors() (*protoregistry.Files, error) {
	descriptors := new(descriptorpb.FileDescriptorSet)
	for file := range protoregistry.GlobalFiles.RangeFiles {
		descriptors.File = append(descriptors.File, protodesc.ToFileDescriptorProto(file))
	}
	for _, file := range descriptors.File {
		for index, importPath := range file.Dependency {
			if _, err := protoregistry.GlobalFiles.FindFileByPath(importPath); err != nil {
				file.Dependency[index] = path.Base(importPath)
			}
		}
	}
	// Libraries also register files that no service uses, and whose imports are not in the registry.
	files, err := protodesc.FileOptions{AllowUnresolvable: true}.NewFiles(descriptors)
	if err != nil {
		return nil, fmt.Errorf("link the descriptors of %d files: %w", len(descriptors.File), err)
	}
	return files, nil
}
