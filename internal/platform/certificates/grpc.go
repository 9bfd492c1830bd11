package certificates

import (
	"context"
	"net"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// NewDialOption returns the transport credentials of a gRPC channel to a node. Each
// connection reloads the files first. A nil Store selects no TLS.
func (s *Store) NewDialOption() grpc.DialOption {
	return grpc.WithTransportCredentials(s.NewClientCredentials())
}

// NewClientCredentials returns the credentials of NewDialOption.
func (s *Store) NewClientCredentials() grpccredentials.TransportCredentials {
	if s == nil {
		return insecure.NewCredentials()
	}
	return &reloadingCredentials{grpccredentials.NewTLS(nil), s}
}

// reloadingCredentials configures each handshake from store.
type reloadingCredentials struct {
	grpccredentials.TransportCredentials
	store *Store
}

func (c *reloadingCredentials) ClientHandshake(ctx context.Context, address string, connection net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	_ = c.store.Reload() // The previous version stays in use.
	return grpccredentials.NewTLS(c.store.NewClientConfig(address, "")).ClientHandshake(ctx, address, connection)
}

func (c *reloadingCredentials) Clone() grpccredentials.TransportCredentials { return c }
