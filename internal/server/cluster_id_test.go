package server

import (
	"context"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A node of 7bd288b with the same authority sends no cluster ID header, and denies DescribeNode to a joining node.
func TestJoinSkipsEndpointThatHidesItsCluster(t *testing.T) {
	denyCall := func(context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption) error {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the caller has no grant")
	}
	// denyCall answers every call, so the channel never connects.
	channel, err := grpc.NewClient("passthrough:///127.0.0.1:0",
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(denyCall))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = channel.Close() })
	err = checkEndpointCluster(t.Context(), channel, "intended")
	if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE {
		t.Fatalf("the check has the error %v, expected the code UNAVAILABLE", err)
	}
}
