package grpcapi

import (
	"context"
	"testing"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func TestOnlyHeadersOfOutdatedGoClientAreRefused(t *testing.T) {
	const userAgent, contentType = "grpc-go/1.86.0", "application/grpc+proto"
	for _, test := range []struct {
		client    string
		headers   []string
		isRefused bool
	}{
		{"v0.1", []string{"user-agent", userAgent, "content-type", contentType}, true},
		{"a named release", []string{"user-agent", userAgent, "content-type", contentType, cutlinev1.ClientReleaseHeader, "0.6"}, false},
		{"v0.3", []string{"user-agent", userAgent, "content-type", contentType, cutlinev1.ClusterIDHeader, "cluster"}, false},
		{"generated Go", []string{"user-agent", userAgent, "content-type", "application/grpc"}, false},
		{"another language", []string{"user-agent", "grpc-node-js/1.12.0", "content-type", contentType}, false},
	} {
		err := refuseOutdatedClient(metadata.NewIncomingContext(t.Context(), metadata.Pairs(test.headers...)))
		if (err != nil) != test.isRefused {
			t.Errorf("the client %s has the error %v; expected a refusal: %t", test.client, err, test.isRefused)
		}
	}
}

func TestBackupOfOutdatedGoClientIsRefusedWithAnyGRPCVersion(t *testing.T) {
	for name, test := range map[string]struct {
		requests  []any
		isRefused bool
	}{
		"v0.1":      {[]any{new(cutlinev1.ListRulesRequest)}, true},
		"v0.2":      {[]any{new(cutlinev1.GetSettingsRequest), new(cutlinev1.ListAccessRequest)}, true},
		"no backup": {[]any{new(cutlinev1.ListAccessRequest)}, false},
	} {
		headers := metadata.Pairs("user-agent", "grpc-go/1.90.0", "content-type", outdatedContentType)
		ctx := metadata.NewIncomingContext((&responseAccount{flow.NewNodeMemory()}).TagConn(t.Context(), nil), headers)
		for _, request := range test.requests {
			_, _ = recordBackupCall(ctx, request, nil, func(context.Context, any) (any, error) { return nil, nil })
		}
		if err := refuseOutdatedClient(ctx); (err != nil) != test.isRefused {
			t.Errorf("the client %s has the error %v; expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
