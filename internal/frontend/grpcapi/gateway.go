package grpcapi

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/frontend/stream"
)

// StoreBackend serves the Store service.
type StoreBackend struct {
	Gateway     *gateway.Gateway
	Streams     *stream.Server
	Root        RootBackend
	Feeds       *feed.Hub
	Leases      *leases.Service
	Placement   PlacementBackend
	Access      AccessBackend
	Namespaces  NamespaceBackend
	Diagnostics DiagnosticsBackend
}

// SetStore starts serving Store calls, and makes the server SERVING unless it is draining.
func (s *Server) SetStore(backend StoreBackend) {
	s.setBackend(&storeBackend{
		clusterID:      backend.Gateway.GetClusterID(),
		keys:           backend.Gateway,
		cells:          backend.Gateway,
		root:           backend.Root,
		feeds:          backend.Feeds,
		leases:         backend.Leases,
		placement:      backend.Placement,
		access:         backend.Access,
		namespaces:     backend.Namespaces,
		diagnostics:    backend.Diagnostics,
		listBoundaries: backend.Gateway.ListBoundaries,
		listRoutes:     backend.Gateway.ListDirectRoutes,
		streams:        backend.Streams,
		openScan: func(request *cutlinev1.ScanRequest, digestOnly bool, done func(pageReader, error)) {
			backend.Gateway.OpenScan(request, digestOnly, func(scan *gateway.Scan, err error) { done(scan, err) })
		},
	})
}
