package grpcapi

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// outdatedClientHeaders are those of the Go clients of v0.1 and v0.2, which send no version. Both were built with
// this version of gRPC. Only a client that forces a codec has a subtype in its content type.
var outdatedClientHeaders = map[string]string{
	"user-agent":   "grpc-go/1.86.0",
	"content-type": "application/grpc+proto",
}

// refuseOutdatedClient returns an error if the call of ctx is from the Go client of v0.1 or v0.2. A backup of the
// first omits TTLs and leases, and one of the second has deadlines without the outages since their writes. Both call
// ListBoundaries before they read a row. Later Go clients name their cluster in each call.
func refuseOutdatedClient(ctx context.Context) error {
	if len(metadata.ValueFromIncomingContext(ctx, cutlinev1.ClusterIDHeader)) > 0 {
		return nil
	}
	for name, value := range outdatedClientHeaders {
		if !slices.Equal(metadata.ValueFromIncomingContext(ctx, name), []string{value}) {
			return nil
		}
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"this client is older than release 0.3, and its backups would lose or shorten TTLs and leases; "+
			"upgrade the cutline command or the Go client (another gRPC client avoids this check with the header %s)", cutlinev1.ClusterIDHeader)
}
