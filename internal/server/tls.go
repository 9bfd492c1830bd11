package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// startGuard loads the TLS files, and reloads them until ctx ends. It returns nil without TLS.
// caughtUp is set while a node runs whose directory has caught up.
func startGuard(ctx context.Context, options Options, identity *cutlinev1.NodeIdentity, caughtUp *atomic.Pointer[node.Node]) (*access.Guard, error) {
	host, _, _ := net.SplitHostPort(identity.ClientAddress) // getIdentity has built it.
	store, err := certificates.LoadNode(options.TLS, options.Name, host)
	if err != nil {
		return nil, classifyStartError("load the TLS files", err)
	} else if store == nil {
		return nil, nil
	}
	go store.WatchFiles(ctx, options.Logger)
	getDirectory := func() *directory.Directory {
		if serving := caughtUp.Load(); serving != nil {
			return serving.GetEnforcedDirectory()
		}
		return nil
	}
	startTime := time.Now()
	return access.NewGuard(store, getDirectory, func() time.Duration { return time.Since(startTime) }, options.Logger), nil
}

// wrapHTTPListener adds mutual TLS to listener, unless guard is nil.
func wrapHTTPListener(listener net.Listener, guard *access.Guard) net.Listener {
	if guard == nil {
		return listener
	}
	return tls.NewListener(listener, guard.Certificates.NewServerConfig("http/1.1"))
}

// listSecurityCollectors returns the metrics of TLS and access control; none if guard is nil.
func listSecurityCollectors(guard *access.Guard) []prometheus.Collector {
	if guard == nil {
		return nil
	}
	store := guard.Certificates
	newGauge := func(name, help string, measure func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "cutline", Name: name, Help: help}, measure)
	}
	newCounter := func(name, help string, count func(access.Counts) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "cutline", Name: name, Help: help},
			func() float64 { return float64(count(guard.GetCounts())) })
	}
	return []prometheus.Collector{
		newGauge("certificate_expiry_seconds", "Time until the node's certificate, or the authority that signed it, expires.",
			func() float64 { return time.Until(store.GetExpiry()).Seconds() }),
		newGauge("certificate_authorities", "Trusted authorities.", func() float64 { return float64(store.GetAuthorityCount()) }),
		newGauge("certificate_files_rejected", "1 while the TLS files are not usable, and the previous ones are in use.", func() float64 {
			if store.IsRejectingFiles() {
				return 1
			}
			return 0
		}),
		newCounter("rejected_connections_total", "Connections to the client port that did not authenticate.", func(counts access.Counts) uint64 { return counts.Rejected }),
		newCounter("denied_requests_total", "Requests without a grant.", func(counts access.Counts) uint64 { return counts.Denied }),
		newCounter("rate_limited_requests_total", "Requests beyond the rate limit of their principal.", func(counts access.Counts) uint64 { return counts.Limited }),
	}
}
