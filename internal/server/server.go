// Package server runs one node as a process: it supplies the real disk, network,
// clock and goroutines, serves gRPC and metrics, and takes the node from an empty
// data directory into a cluster.
package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/balancer"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/grpcapi"
	"github.com/muralto/cutline/internal/frontend/stream"
	"github.com/muralto/cutline/internal/monitor"
	"github.com/muralto/cutline/internal/network/linkemulation"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/memorylimit"
	"github.com/muralto/cutline/internal/platform/timeslice"
	"github.com/muralto/cutline/internal/server/heap"
	"github.com/muralto/cutline/internal/server/pinning"
	"github.com/muralto/cutline/internal/storage/volume"
)

const (
	// A graceful stop waits up to transferTimeout for leaderships to move, then up to
	// requestGracePeriod for requests to end.
	transferTimeout    = 2 * time.Second
	requestGracePeriod = 2 * time.Second
	// executorStopTimeout bounds the wait for background work, which is safe to interrupt.
	executorStopTimeout = 5 * time.Second
)

// DecommissionedFileName marks the data directory of a node that has left its cluster.
const DecommissionedFileName = "DECOMMISSIONED"

// Run runs a node until ctx ends or the node fails. Invalid options, and a data
// directory that is in use, result in a *cutlinev1.Error with the code INVALID.
// getDroppedLineCount counts the records of options.Logger that were not written.
func Run(ctx context.Context, options Options, getDroppedLineCount func() uint64) error {
	identity, err := options.getIdentity()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running atomic.Pointer[monitor.Running]
	var caughtUp atomic.Pointer[node.Node]
	guard, err := startGuard(ctx, options, identity, &caughtUp)
	if err != nil {
		return err
	}
	options.ClusterID, err = guard.GetCertificates().SelectClusterID(options.ClusterID)
	if err != nil {
		return newInvalid("%v", err)
	}
	if err := durable.CreateDirectory(filesystem.System, options.DataDirectory); err != nil {
		return classifyStartError("create the data directory", err)
	}
	lock, err := filesystem.LockFile(filepath.Join(options.DataDirectory, "LOCK"))
	if errors.Is(err, syscall.EAGAIN) {
		return newInvalid("data directory %q is in use by another process", options.DataDirectory)
	} else if err != nil {
		return classifyStartError("lock the data directory", err)
	}
	// Closing a lock file that holds no data cannot lose anything.
	defer func() { _ = lock.Close() }()
	if _, err := os.Stat(filepath.Join(options.DataDirectory, DecommissionedFileName)); err == nil {
		return newInvalid("the node of data directory %q has been decommissioned; empty the directory to join as a new node", options.DataDirectory)
	}
	disk, err := node.OpenDisk(node.DiskConfig{
		FS: volume.New(filesystem.System, options.DataDirectory), Path: options.DataDirectory,
		GetFileIdentity: getFileIdentity, GetFileOrigin: getFileOrigin, Random: newRandom(), Logger: options.Logger,
	})
	if err != nil {
		return fmt.Errorf("open the data directory: %w", err)
	}

	timeslice.Enable()
	limiters := newPortLimiters(func() int { return countNodes(running.Load()) }, options.Logger)
	if options.MetricsListen != "" {
		// The HTTP port stays open during a graceful stop, so that probes see it.
		monitorContext, stopMonitor := context.WithCancel(context.WithoutCancel(ctx))
		defer stopMonitor()
		config := monitor.Config{Identity: identity, GetRunning: running.Load, HasCurrentGrants: guard.HasRules}
		config.Collectors = append(listLogCollectors(getDroppedLineCount), limiters.collectors...)
		if err := serveMonitor(monitorContext, options, guard, limiters.monitor, config); err != nil {
			return err
		}
	}
	superseded, err := disk.FindSupersededMark()
	if err != nil {
		return fmt.Errorf("open the data directory: %w", err)
	}
	for {
		current := &instance{
			options: options, identity: identity, disk: disk, limiters: limiters, memory: flow.NewNodeMemory(),
			guard: guard, running: &running, caughtUp: &caughtUp,
		}
		if superseded != nil {
			if err := current.waitWhileSuperseded(ctx, superseded); err != nil || ctx.Err() != nil {
				return err
			}
		}
		err := current.runInstance(ctx)
		if superseded, _ = errors.AsType[*node.SupersededError](err); superseded != nil {
			if err := disk.MarkSuperseded(superseded); err != nil {
				options.Logger.Warn("could not store that this node is superseded; do not restart it", "error", err)
			}
			continue
		}
		if !errors.Is(err, node.ErrDataLost) {
			return err
		}
		options.Logger.Error("joining the cluster as a new node; the old data is kept until its replicas are replaced", "reason", err)
		if err := disk.AbandonAfter(err); err != nil {
			return fmt.Errorf("write a new identity: %w", err)
		}
	}
}

// countNodes returns the number of nodes that are not retired, or 0 if running is nil.
func countNodes(running *monitor.Running) (nodeCount int) {
	if running == nil {
		return 0
	}
	for _, member := range running.Node.GetDirectory().Nodes {
		if !member.Retired {
			nodeCount++
		}
	}
	return nodeCount
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// instance is the life of a node under one disk ID.
type instance struct {
	options  Options
	identity *cutlinev1.NodeIdentity
	disk     *node.Disk
	limiters *portLimiters
	memory   *flow.NodeMemory
	// loops belong to executors. They exist before the node, because the API uses them from the start.
	executors executor.Goroutines
	loops     executor.LoopSet
	mesh      *transport.Mesh
	// guard is nil without TLS.
	guard *access.Guard
	// running is set while the node accepts requests.
	running *atomic.Pointer[monitor.Running]
	// caughtUp is set, under TLS, once the node's grants are current.
	caughtUp *atomic.Pointer[node.Node]
}

func (i *instance) runInstance(ctx context.Context) error {
	limiter := &memoryLimiter{
		memory: i.memory, requestedBytes: i.options.MemoryBudgetBytes, getAvailableBytes: memorylimit.GetAvailableBytes,
		setHeapLimits: heap.StartTuning, logger: i.options.Logger,
	}
	if err := limiter.updateLimits(); err != nil {
		return err
	}
	clientListener, err := i.limiters.client.Listen(i.options.Listen)
	if err != nil {
		return err
	}
	i.executors.StartWorker = startWorker
	i.loops = executor.NewLoopSet(&i.executors, reserveProcessors())
	defer i.executors.RequestStop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go limiter.followLimits(ctx)
	go pinning.ManageLoops(ctx, i.loops, reserveProcessors(), i.options.Logger)
	enrollment := newEnrollment(i)
	api := grpcapi.NewGuardedServer(enrollment, reserveProcessors(), i.memory, i.guard)
	failures := make(chan error, 2)
	go func() {
		if err := api.Serve(clientListener); err != nil {
			failures <- fmt.Errorf("serve clients: %w", err)
		}
	}()
	defer api.Stop(0)

	peerListener, err := i.limiters.peer.Listen(i.options.PeerListen)
	if err != nil {
		return err
	}
	// The errors of closing connections are of no use to a stopping node.
	tcp := transport.NewTCP(peerListener, i.guard.GetCertificates(), i.options.Logger)
	defer func() { _ = tcp.Close() }()
	i.mesh = transport.NewMesh(tcp, &i.executors, i.options.Logger)
	var network transport.Network = i.mesh
	if i.options.LinkFile != "" {
		emulated, err := linkemulation.Wrap(i.mesh, i.options.LinkFile, i.options.Name, i.options.Logger)
		if err != nil {
			return newInvalid("--link-file: %v", err)
		}
		defer func() { _ = emulated.Close() }()
		network = emulated
	}
	if err := enrollment.waitUntilInitialized(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if err := enrollment.checkFormerAddress(ctx); err != nil {
		return err
	}
	return i.runNode(ctx, enrollment, api, network, failures, tcp)
}

func (i *instance) runNode(
	ctx context.Context, enrollment *enrollment, api *grpcapi.Server, network transport.Network,
	failures chan error, tcp *transport.TCP,
) error {
	budgets, err := getBudgets(i.options)
	if err != nil {
		return err
	}
	started, err := node.Start(node.Config{
		Disk: i.disk, Identity: i.identity, Executors: &i.executors, Loops: i.loops,
		Clock: clock.System{}, Network: network, Random: newRandom(),
		Logger: i.options.Logger, CoreCount: reserveProcessors(), Budgets: budgets,
		Memory: i.memory, GetPeerQueueBytes: i.mesh.GetQueuedBytes, GetPacketLoss: i.mesh.GetPacketLoss,
		AcceptedTime:  i.options.AcceptedTime,
		JoinEndpoints: i.options.Join, ExchangeAddresses: enrollment.requestAddresses,
		UsesTLS: i.guard != nil,
		Tuning: node.Tuning{
			Splits:   replica.SplitPolicy{MaxCellBytes: i.options.SplitBytes, MergeDelay: i.options.MergeDelay},
			Balancer: balancer.Settings{ReplacementDelay: i.options.ReplacementDelay}, MoveBytesPerSecond: i.options.MoveBytesPerSecond, FlushBytes: int(i.options.FlushBytes),
		},
		OnReady: func(ready *node.Node) {
			if i.guard != nil {
				ready.CatchUpDirectory(func() { i.caughtUp.Store(ready) })
			}
			streams := stream.NewGatewayServer(ready.Gateway, ready.Loops.Client, ready.Memory, clock.System{}.GetElapsed)
			streams.SetOverflowCount(ready.Loops.OverflowCount)
			ready.Balancer.SetFrontEnd(streams)
			api.SetStore(grpcapi.StoreBackend{
				Gateway: ready.Gateway, Streams: streams, Root: ready.Root, Feeds: ready.Feeds, Leases: ready.Leases,
				Placement: ready, Access: ready, Namespaces: ready, Diagnostics: ready,
			})
			i.running.Store(&monitor.Running{Node: ready, FrontEnd: api, GetPeerTraffic: i.mesh.GetTraffic})
			i.options.Logger.Info("serving", "endpoint", i.identity.ClientAddress, "cluster_id", ready.GetDirectory().ClusterID)
		},
		OnFailure: func(err error) { failures <- err },
	})
	if err != nil {
		i.executors.Stop()
		return err
	}
	select {
	case err = <-failures:
	case <-tcp.GetDecommissionSignal():
		err = node.ErrDecommissioned
	case <-ctx.Done():
		i.options.Logger.Info("stopping gracefully")
	}
	if errors.Is(err, node.ErrDecommissioned) {
		i.options.Logger.Info("stopping, because this node has been decommissioned; its data directory may be deleted")
		err = os.WriteFile(filepath.Join(i.options.DataDirectory, DecommissionedFileName), nil, 0o600)
	}
	if err == nil {
		api.Drain()
		transferLeaderships(started.Host)
		api.Stop(requestGracePeriod)
	}
	i.mesh.Stop()
	started.Archive.Stop()
	stopped := make(chan struct{})
	go func() {
		i.executors.Stop()
		close(stopped)
	}()
	select {
	case <-stopped:
		i.running.Store(nil)
		i.caughtUp.Store(nil)
		return errors.Join(err, started.Close())
	case <-time.After(executorStopTimeout):
		if err != nil {
			// The process must end, so the error does not wrap node.ErrDataLost.
			return fmt.Errorf("background work did not stop after this failure: %s", err.Error())
		}
		return nil
	}
}

func transferLeaderships(host *multiraft.Host) {
	host.Drain()
	for deadline := time.Now().Add(transferTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if !slices.ContainsFunc(host.ListGroups(), (*multiraft.Group).IsLeader) {
			return
		}
	}
}
