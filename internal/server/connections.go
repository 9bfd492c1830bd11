package server

import (
	"log/slog"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/muralto/cutline/internal/network/connlimit"
)

const (
	// A node has a read or merge worker for every two cores, each with up to 33 open history files,
	// and five loops for every four cores, with 4 descriptors each. The base covers the WAL, one more
	// worker, three more loops, the listeners and the runtime.
	baseStorageDescriptors    = 192
	storageDescriptorsPerCore = 40
	// A peer has four connections, and more after simultaneous dials and while certificates are renewed.
	// In a region of three nodes each loop has one too, which spareNodeCount and the storage reserve cover.
	descriptorsPerPeer = 12
	// spareNodeCount covers nodes that join while clients hold all of their connections.
	spareNodeCount        = 3
	maxPeerHandshakes     = 8192
	maxMonitorConnections = 1024
	dropWarningInterval   = 10 * time.Second
)

// connectionLimits divides the file descriptors that storage and established peer connections
// do not need. Without it, a WAL segment could fail to open, which ends the process.
type connectionLimits struct {
	clientCount, peerHandshakeCount, monitorCount int
}

// computeConnectionLimits caps each reserve, so that a low descriptorLimit still admits clients.
func computeConnectionLimits(descriptorLimit, coreCount, nodeCount int) connectionLimits {
	limits := connectionLimits{
		peerHandshakeCount: min(descriptorLimit/16, maxPeerHandshakes),
		monitorCount:       min(descriptorLimit/32, maxMonitorConnections),
	}
	storageCount := min(baseStorageDescriptors+storageDescriptorsPerCore*coreCount, descriptorLimit/2)
	remainingCount := descriptorLimit - storageCount - limits.peerHandshakeCount - limits.monitorCount
	peerCount := min(descriptorsPerPeer*(nodeCount+spareNodeCount), remainingCount*7/8)
	limits.clientCount = remainingCount - peerCount
	return limits
}

// getDescriptorLimit is not cached, because prlimit changes the limit of a running process.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}

// portLimiters holds the limiter of each listener of a process, and their metrics.
type portLimiters struct {
	client, peer, monitor *connlimit.Limiter
	collectors            []prometheus.Collector
	logger                *slog.Logger
}

func newPortLimiters(getNodeCount func() int, logger *slog.Logger) *portLimiters {
	getLimits := func() connectionLimits {
		return computeConnectionLimits(getDescriptorLimit(), reserveProcessors(), getNodeCount())
	}
	limiters := &portLimiters{logger: logger}
	limiters.client = limiters.addLimiter("client", func() int { return getLimits().clientCount })
	limiters.peer = limiters.addLimiter("peer", func() int { return getLimits().peerHandshakeCount })
	limiters.monitor = limiters.addLimiter("metrics", func() int { return getLimits().monitorCount })
	return limiters
}

func (p *portLimiters) addLimiter(portName string, getLimit func() int) *connlimit.Limiter {
	describeMetric := func(name, help string) prometheus.GaugeOpts {
		labels := prometheus.Labels{"port": portName}
		return prometheus.GaugeOpts{Namespace: "cutline", Name: name, Help: help, ConstLabels: labels}
	}
	dropCounter := prometheus.NewCounter(prometheus.CounterOpts(
		describeMetric("dropped_connections_total", "Connections that were refused or evicted at the limit.")))
	var lastWarningTime atomic.Pointer[time.Time]
	limiter := &connlimit.Limiter{GetLimit: getLimit, OnDrop: func() {
		dropCounter.Inc()
		if last := lastWarningTime.Load(); last != nil && time.Since(*last) < dropWarningInterval {
			return
		}
		lastWarningTime.Store(new(time.Now()))
		p.logger.Warn("dropping connections at the limit; close idle ones, or raise the limit of open files",
			"port", portName, "connection_limit", getLimit(), "open_file_limit", getDescriptorLimit())
	}}
	p.collectors = append(p.collectors, dropCounter,
		prometheus.NewGaugeFunc(describeMetric("connections", "Open connections; on the peer port, only handshakes."),
			func() float64 { return float64(limiter.GetOpenCount()) }),
		prometheus.NewGaugeFunc(describeMetric("connection_limit", "The limit of cutline_connections."),
			func() float64 { return float64(getLimit()) }))
	return limiter
}
