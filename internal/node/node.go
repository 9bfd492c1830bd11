// Package node assembles one node from its packages, and owns its data directory.
// Disk, network, time, randomness and concurrency are injected, so the same code
// runs in a process (package server) and in the simulation.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/writer"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/balancer"
	"github.com/muralto/cutline/internal/control/merge"
	"github.com/muralto/cutline/internal/control/quota"
	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/aggregator"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
	"github.com/muralto/cutline/internal/storage/wal"
)

const (
	logName               = "wal"
	groupsName            = "groups"
	defaultLogTargetBytes = 1 << 30
	// Background work always gets backgroundFloorPerCore bytes per second for each core.
	backgroundFloorPerCore = 512 << 10
	// Replica moves get moveFloorBytesPerSecond on any node. They only transfer files, whereas a scan decodes each row.
	moveFloorBytesPerSecond = 2 << 20
	// They get busyMoveFloorPerCore for each core while the network has room.
	busyMoveFloorPerCore = 8 << 20
	// From minApplyWorkerCoreCount cores, a worker shares the backlog of each consensus loop.
	minApplyWorkerCoreCount = 3
	// stallTimeout is how long a WAL write may take before the node gives up its
	// leaderships and appears down to its peers.
	stallTimeout = 2 * time.Second
)

// Names of the executors that run background work.
const (
	FlushExecutor = "flush"
	MergeExecutor = "merge"
	ReadExecutor  = "read"
	// FeedExecutor reads the changes that bypass the throttle.
	FeedExecutor = "changes"
	// ArchiveExecutor uploads history.
	ArchiveExecutor = "archive"
	// FloorExecutor has the normal priority.
	FloorExecutor = "floor"
)

// ErrDataLost means that the disk lacks state that the node had made durable. The
// caller stops the node, calls Disk.Abandon and joins the cluster again.
var ErrDataLost = errors.New("this node's data cannot be trusted")

// Tuning holds sizes and intervals. Zero values select the defaults.
type Tuning struct {
	LogSegmentBytes, LogTargetBytes         int64
	RetainedLogBytes, FlushBytes, PageBytes int
	FlushInterval, ReportInterval           time.Duration
	MinAppendLimitBytes                     int64
	SegmentCutCount, MinSparseGroupCount    int
	Splits                                  replica.SplitPolicy
	Balancer                                balancer.Settings
	// ParallelApplyBytes is the backlog from which a worker shares the apply of a consensus loop.
	ParallelApplyBytes int
	// MoveBytesPerSecond limits the copies into the node that only rebalance.
	MoveBytesPerSecond int64
	// Reports takes its interval from ReportInterval.
	Reports aggregator.Tuning
}

// Config holds the dependencies and settings of a Node.
type Config struct {
	// Disk must be initialized. The node uses it until its executors have stopped.
	Disk *Disk
	// Identity must match the directory's description of the node, except in its feature level and addresses.
	Identity *cutlinev1.NodeIdentity
	// JoinEndpoints and ExchangeAddresses are addresses.Config.JoinEndpoints and addresses.Config.Exchange.
	JoinEndpoints     []string
	ExchangeAddresses func(endpoint string, announced []directory.Address, done func([]directory.Address))

	Executors executor.Factory
	// Loops carry the requests. If it is empty, the node creates them for CoreCount.
	Loops     executor.LoopSet
	Clock     clock.Source
	Network   transport.Network
	Random    *rand.Rand
	Logger    *slog.Logger
	CoreCount int
	Budgets   Budgets
	// Memory is shared with the front ends. If it is nil, the node creates accounts with Budgets.MemoryBytes.
	Memory *flow.NodeMemory
	// GetPeerQueueBytes, if set, returns the size of the messages that wait in Network.
	GetPeerQueueBytes func() int64
	// GetPacketLoss, if set, is transport.Mesh.GetPacketLoss.
	GetPacketLoss func(directory.NodeID) transport.PacketLoss
	Tuning        Tuning
	// AcceptedTime, unless 0, is the argument of clock.Cluster.AcceptTime.
	AcceptedTime int64
	UsesTLS      bool
	// OpenStore, if set, replaces objectstore.Open.
	OpenStore func(ctx context.Context, url string) (objectstore.Store, error)
	// OnReady runs on any goroutine once the node accepts requests.
	OnReady func(*Node)
	// OnFailure runs once, on any goroutine, if the node must be stopped. It must not block.
	OnFailure func(error)
	// ObserveDerivation is multiraft.Config.ObserveDerivation. For a kept checkpoint, it follows the derivation, and donor is nil.
	ObserveDerivation func(group directory.GroupID, donor *multiraft.Group, request multiraft.Derivation)
	// ObserveMembership, if set, sees each membership that a replica applies.
	ObserveMembership func(directory.GroupID, directory.Membership)
	// ObserveMembershipProposal, if set, sees each membership that a leader proposes.
	ObserveMembershipProposal func(directory.GroupID, directory.Membership)
	// ObserveLeadership, if set, sees each term that a replica begins to lead.
	ObserveLeadership func(group directory.GroupID, epoch directory.Epoch, term uint64)
	// ObserveApply, if set, sees each log entry before it is applied.
	ObserveApply func(group directory.GroupID, index, term uint64, data []byte)
}

// Node is a running node. Its exported fields and methods are safe for concurrent
// use once Config.OnReady has run.
type Node struct {
	Loops    executor.LoopSet
	Gateway  *gateway.Gateway
	Root     *root.Client
	Host     *multiraft.Host
	Replicas *replica.Manager
	Feeds    *feed.Hub
	Leases   *leases.Service
	Balancer *balancer.Service
	Recovery *recovery.Service
	Merges   *merge.Service
	Archive  *writer.Service
	// Background paces the scans, bulk writes and replica moves of the node.
	Background *flow.Scheduler
	// Memory holds the memory accounts of the node.
	Memory *flow.NodeMemory

	config Config
	// isRestarted is set if the node has run on its disk before.
	isRestarted bool
	log         *wal.Log
	clock       *clock.Cluster
	endpoint    *peer.Endpoint
	rootService *root.Service
	aggregator  *aggregator.Aggregator
	quotas      *quota.Service
	traces      *tracing.Service
	directory   atomic.Pointer[directory.Directory]
	// diskID is a copy, because only diskLoop may use the Disk of a running node.
	diskID string
	// isDrained is set while directory shows that this node only waits for its retirement.
	isDrained atomic.Bool
	// initial is the directory that created the cluster; nil on a node that joined later.
	initial   *directory.Directory
	hasFailed atomic.Bool
	addresses addressState
	budgetState
	splitState
	epochState

	// controlLoop runs periodic work that does no I/O. It owns record, reporting and isReinstating.
	controlLoop   executor.Executor
	record        nodeRecord
	reporting     map[directory.GroupID]bool
	isReinstating bool
	// diskLoop owns Config.Disk and the fields that follow it.
	diskLoop       executor.Executor
	savedVersion   uint64
	savedDirectory *directory.Directory
	namespaces     namespaceState
	lostChanges    lostChangeQueue
	savedAt        time.Duration
	// hasRequestedConfirmation is set once checkConfirmation has logged its request.
	hasRequestedConfirmation bool
	// shortageTime is how long disk space has been short since the last attempt of freeAbandonedData.
	shortageTime time.Duration
}

// Start recovers the node's state and starts it. To stop it, also after an error,
// stop the executors and the network; then call Close if there is a Node.
func Start(config Config) (*Node, error) {
	config.Tuning.LogTargetBytes = cmp.Or(config.Tuning.LogTargetBytes, defaultLogTargetBytes)
	if len(config.Loops.Consensus) == 0 {
		config.Loops = executor.NewLoopSet(config.Executors, config.CoreCount)
	}
	n := &Node{Loops: config.Loops, config: config, reporting: make(map[directory.GroupID]bool)}
	n.splitReports = make(map[directory.GroupID]*splitReport)
	err := n.recoverState()
	if errors.Is(err, codec.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrDataLost, err)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.upgradeLogManifest()
	// No message may carry the new start ID before that is durable.
	n.log.Append([]wal.Record{n.record.encodeRecord()}, func() { n.controlLoop.Post(n.startComponents) })
	return n, nil
}

func (n *Node) recoverState() error {
	config, disk := &n.config, n.config.Disk
	current, err := disk.loadDirectory()
	if err != nil {
		return err
	}
	self := current.FindNodeByDisk(disk.GetID())
	if err := CheckIdentity(current, disk.GetID(), config.Identity); err != nil {
		return err
	}
	if err := n.checkFeatureLevel(current); err != nil {
		return err
	}
	if err := disk.upgradeIdentity(current); err != nil {
		// The node must also start on a full disk. The next save of the directory repeats this.
		config.Logger.Warn("could not upgrade the identity file", "error", err)
	}
	n.diskID = disk.GetID()
	n.updateDrained(current)
	n.directory.Store(current)
	first, err := directory.Decode(disk.GetFirstDirectory())
	if err != nil {
		return err
	}
	if first.Version == directory.InitialVersion {
		n.initial = first
	}
	var records map[directory.GroupID][]wal.Record
	n.log, records, err = wal.Open(wal.Config{
		FS: disk.config.FS, Directory: disk.getDataPath(logName), Executor: config.Executors.NewExecutor("wal", 1),
		Clock: config.Clock, Logger: config.Logger, SegmentBytes: config.Tuning.LogSegmentBytes, TargetBytes: config.Tuning.LogTargetBytes,
		OnPressure: func(groups []directory.GroupID) { n.Host.ReleaseLog(groups) }, OnFailure: n.reportFailure,
	})
	if err != nil {
		return fmt.Errorf("open the WAL: %w", err)
	}
	if n.record, err = decodeNodeRecord(records[nodeRecordGroup]); err != nil {
		return err
	}
	delete(records, nodeRecordGroup)
	n.isRestarted = len(n.record.Starts) > 0
	n.record.Starts = peer.AppendStart(n.record.Starts, n.log.GetSyncedSequence(), config.Random.Uint64())
	n.clock = clock.NewCluster(config.Clock, max(n.record.LastTime, current.CreatedAt))
	n.clock.AcceptTime(config.AcceptedTime)
	if n.Memory = config.Memory; n.Memory == nil {
		n.Memory = flow.NewNodeMemory()
		n.Memory.SetLimits(0, config.Budgets.MemoryBytes)
	}
	n.Background = flow.NewScheduler(flow.SchedulerConfig{
		FloorBytesPerSecond:         max(config.CoreCount, 1) * backgroundFloorPerCore,
		CopyFloorBytesPerSecond:     moveFloorBytesPerSecond,
		BusyCopyFloorBytesPerSecond: max(config.CoreCount, 1) * busyMoveFloorPerCore,
		GetElapsed:                  n.clock.GetElapsed,
		PostAfter:                   config.Executors.NewExecutor("throttle", 1).PostAfter,
	})
	n.controlLoop = config.Executors.NewExecutor("control", 1)
	n.endpoint = peer.NewEndpoint(peer.Config{
		Background: n.Background,
		Self:       self.ID, Network: n.newGossipNetwork(), Clock: n.clock, Loop: config.Executors.NewExecutor("peer", 1), Logger: config.Logger,
		Starts: n.record.Starts, Witnessed: n.record.Witnessed, GetSyncedSequence: n.log.GetSyncedSequence,
		IsStalled: n.isStalled, OnRollback: n.reportDataLoss, OnDirectory: n.acceptDirectory, DefersStamps: true,
		SyncLatency: n.log.GetLatency(), Loops: n.Loops,
	}, current)
	return n.assembleComponents(records)
}

// assembleComponents creates the parts that use the endpoint. None sends before start.
func (n *Node) assembleComponents(records map[directory.GroupID][]wal.Record) (err error) {
	config, disk, tuning, executors := &n.config, n.config.Disk, n.config.Tuning, n.config.Executors
	n.diskLoop = executors.NewExecutor("disk", 1)
	workerCount := max(1, config.CoreCount/4)
	flushWorkers, readWorkers := executors.NewExecutor(FlushExecutor, workerCount+1), executors.NewExecutor(ReadExecutor, workerCount+1)
	n.Replicas = replica.NewManager(replica.Config{
		Clock: n.clock, FlushWorkers: flushWorkers, MergeWorkers: executors.NewExecutor(MergeExecutor, workerCount), ReadWorkers: readWorkers,
		Logger: config.Logger, CheckGrowth: n.checkGrowth, FlushBytes: tuning.FlushBytes, FlushInterval: tuning.FlushInterval, PageBytes: tuning.PageBytes,
		Splits: tuning.Splits, LoopCount: len(n.Loops.Consensus), OnSplits: n.handleSplits, Expiry: n.newExpiryConfig(),
		HasFullPeer: n.endpoint.HasFullPeer, CheckQuorumGrowth: n.checkQuorumGrowth, AdmitRenewals: n.renewals.admitRenewals,
		HasDiskSpace: n.hasDiskSpace, Accounts: n.Memory, UsesTLS: config.UsesTLS, TxnCleanup: n.newTxnCleanup(),
		GetDiskPressure: n.getDiskPressure, HasSpace: n.hasSpace, FeedWorkers: executors.NewExecutor(FeedExecutor, workerCount+1),
	})
	n.Replicas.ObserveRecoveries(n.GetDirectory())
	n.Replicas.SetKeyGroups(n.GetDirectory().GetKeyGroups())
	directoryWorkers := executors.NewExecutor("directory", workerCount)
	n.rootService = root.NewService(root.Config{
		Endpoint: n.endpoint, Clock: n.clock, FlushWorkers: flushWorkers, Logger: config.Logger,
		// The pages of the cells can occupy readWorkers for longer than a root call waits.
		ReadWorkers: executors.NewExecutor(ReadExecutor, workerCount+1), DirectoryWorkers: directoryWorkers,
		ResponseWorkers: executors.NewExecutor("cuts", workerCount), CoreCount: config.CoreCount,
		SegmentCutCount: tuning.SegmentCutCount, CheckpointInterval: tuning.FlushInterval,
		FloorWorkers:    executors.NewExecutor(FloorExecutor, 1),
		GetMajorityTime: n.clock.GetMajorityTime,
		CheckRecoveries: n.checkRootRecoveries,
		OnLeaderChange:  func() { n.aggregator.HandleRootLeaderChange() },
	})
	n.Root = root.NewClient(root.ClientConfig{
		Endpoint: n.endpoint, Clock: n.clock, Loop: n.controlLoop, Random: n.newRandom(),
		GetDirectory: n.GetDirectory, MinFeatureLevel: n.getMinPeerFeatureLevel(),
		TreeLoop: executors.NewExecutor("tree", 1), ReadWorkers: executors.NewExecutor(ReadExecutor, 1),
		DirectoryWorkers: directoryWorkers, FanIn: tuning.Reports.FanIn, CoreCount: config.CoreCount,
	})
	n.endpoint.Serve(peer.MethodTree, n.Root.ServeChild)
	var applyWorkers executor.Executor
	if config.CoreCount >= minApplyWorkerCoreCount {
		applyWorkers = executors.NewExecutor("apply", len(n.Loops.Consensus))
	}
	n.Host, err = multiraft.NewHost(multiraft.Config{
		Background: n.Background,
		GetOptions: getGroupOptions,
		FS:         disk.config.FS, Directory: disk.getDataPath(groupsName), Log: n.log, Endpoint: n.endpoint, Clock: n.clock,
		LoopCount: len(n.Loops.Consensus), CoreCount: config.CoreCount,
		Workers: executors.NewExecutor("recovery", max(2, config.CoreCount)), Random: n.newRandom(), Logger: config.Logger,
		Load: n.loadMachine, PlanChange: n.planChange, IsStalled: n.isStalled, IsRestored: disk.isRestored, RetainedLogBytes: tuning.RetainedLogBytes,
		Accounts:             n.Memory,
		Memory:               n.Replicas.GetArena(),
		ReadSplits:           replica.ReadSplits,
		IsSplitEntry:         cell.IsSplitEntry,
		CopyPlanner:          history.CopyPlanner{SkipsCompression: config.UsesTLS},
		AcquireAncestorFiles: n.acquireAncestorFiles,
		CheckHistorySpace:    n.checkHistorySpace,
		WasRestored:          disk.identity.WasRestored,
		RecordSource:         n.recordSource,
		MustKeepKeys:         n.mustKeepKeys,
		ObserveDerivation:    config.ObserveDerivation,
		IsSourceRecorded:     disk.sources.hasSource,
		HasWitnessedRecovery: n.hasWitnessedRecovery,
		MinAppendLimitBytes:  tuning.MinAppendLimitBytes,
		MinSparseGroupCount:  tuning.MinSparseGroupCount,
		LogTargetBytes:       tuning.LogTargetBytes, MayBeSuperseded: n.mayBeSuperseded, IsRecoveryPending: n.isRecoveryPending,
		MoveBytesPerSecond: tuning.MoveBytesPerSecond, ObserveMembership: config.ObserveMembership,
		ApplyWorkers: applyWorkers, ParallelApplyBytes: tuning.ParallelApplyBytes,
		IsEligible: n.isEligible, OnFailure: n.reportFailure, OnRollback: n.reportDataLoss, ObserveApply: config.ObserveApply,
		ObserveLeadership: config.ObserveLeadership, ShouldPauseAppends: n.shouldPauseAppends, ShouldDeferCopy: n.isPausedForDiskShare,
		ObserveMembershipProposal: config.ObserveMembershipProposal, NeedsFullFollower: n.needsFullFollower,
	}, records)
	if err != nil {
		return err
	}
	n.serveConfirmations()
	n.Gateway = gateway.New(gateway.Config{
		Background: n.Background,
		Endpoint:   n.endpoint, Host: n.Host, Replicas: n.Replicas, Root: n.Root, Clock: n.clock, ClientLoops: n.Loops.Client,
		Loop: executors.NewExecutor("gateway", 1), Random: config.Random, GetDiskFreeBytes: func() int64 { return n.GetUsage().DiskFreeBytes },
		BuildHealthReport: n.BuildHealthReport, RefreshDirectory: n.newDirectoryRefresh(),
		StatusWorkers: executors.NewExecutor("status", 1), GetUnconfirmedDowntime: n.clock.GetUnconfirmedDowntime,
	}, n.GetDirectory())
	n.traces = tracing.NewService(tracing.Config{
		Endpoint: n.endpoint, Clock: n.clock, Recorders: n.Gateway.ListRecorders(), GetDirectory: n.GetDirectory,
		Worker: executors.NewExecutor("tracing", 1),
	})
	n.Leases = n.newLeaseService()
	n.Archive = n.newArchiveWriter()
	n.Feeds = feed.NewHub(feed.Config{
		Gateway: n.Gateway, Root: n.Root, Clock: n.clock, Loop: executors.NewExecutor("feed", 1), GetDirectory: n.GetDirectory, PageBytes: tuning.PageBytes,
	})
	return n.loadHints()
}

func (n *Node) startComponents() {
	tuning := n.config.Tuning.Reports
	tuning.Interval = n.config.Tuning.ReportInterval
	n.aggregator = aggregator.Start(aggregator.Config{
		Endpoint: n.endpoint, Clock: n.clock, Loop: n.controlLoop, Tuning: tuning, CoreCount: n.config.CoreCount,
		GetDirectory: n.GetDirectory, AppendReports: n.Replicas.AppendReports, GetRootLeader: n.rootService.GetLeader,
		NotifyOfPosition: n.Replicas.NotifyOfPosition,
	})
	n.Balancer = n.newBalancer()
	n.endpoint.Serve(peer.MethodRefuseGrowth, n.serveGrowthRefusal)
	n.startRecoveryService()
	n.startMergeService()
	n.quotas = quota.Start(quota.Config{
		Endpoint: n.endpoint, Replicas: n.Replicas, Loop: n.controlLoop,
		GetElapsed: n.clock.GetElapsed, GetDirectory: n.GetDirectory, GetAvailableBytes: n.getAvailableBytes,
		GetCapacityBytes: func() int64 { return n.GetUsage().DiskCapacityBytes },
		GetFreeBytes:     func() int64 { return n.GetUsage().DiskFreeBytes }, GetLogBytes: n.log.GetAllocatedBytes,
		ReserveBytes: n.config.Budgets.DiskReserveBytes,
	})
	n.startCatchUp()
	n.endpoint.Start()
	n.Host.Start()
	n.Balancer.Start()
	n.Archive.FollowDirectory(n.GetDirectory())
	n.addresses.gossip.Start()
	n.controlLoop.PostAfter(nodeRecordInterval, n.saveRecord)
	n.controlLoop.Post(n.requestReinstatement)
	n.Root.FollowDirectory(n.handleSync)
	executor.RepeatAligned(n.controlLoop, n.clock, membershipReportInterval, 0, n.reportMemberships)
	executor.RepeatAligned(n.controlLoop, n.clock, membershipReportInterval, 0, n.reportSplits)
	executor.RepeatAligned(n.diskLoop, n.clock, diskUpdateInterval, 0, n.saveHints)
	executor.RepeatAligned(n.controlLoop, n.clock, pressureCheckInterval, 0, n.reportDiskPressure)
	n.diskLoop.Post(n.checkBudgets)
	n.controlLoop.PostAfter(historyTrimInterval, n.trimNamespaceHistories)
	n.diskLoop.Post(n.checkConfirmation)
	executor.RepeatAligned(n.diskLoop, n.clock, budgetInterval, 0, n.checkBudgets)
	executor.RepeatAligned(n.diskLoop, n.clock, diskUpdateInterval, 0, n.updateDiskLazily)
	n.config.OnReady(n)
}

// CheckIdentity returns an error unless the node with identity may run on the disk with diskID of current.
func CheckIdentity(current *directory.Directory, diskID string, identity *cutlinev1.NodeIdentity) error {
	const code = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	described := current.FindNodeByDisk(diskID)
	if described == nil {
		return cutlinev1.Errorf(code, "the cluster has no node with the disk of %q", identity.Name)
	}
	for _, setting := range [][3]string{
		{"name", described.Name, identity.Name},
		{"region", described.Region, identity.Region},
		{"zone", described.Zone, identity.Zone},
	} {
		if setting[1] != setting[2] {
			return cutlinev1.Errorf(code, "the data directory belongs to a node with %s %q, not %q",
				setting[0], setting[1], setting[2])
		}
	}
	return nil
}

// Close releases the WAL, after the executors have stopped.
func (n *Node) Close() error {
	if n.log == nil {
		return nil
	}
	return n.log.Close()
}

// GetDirectory returns the node's copy of the directory.
func (n *Node) GetDirectory() *directory.Directory { return n.directory.Load() }

func (n *Node) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(n.config.Random.Uint64(), n.config.Random.Uint64()))
}

func (n *Node) loadMachine(group *multiraft.Group, store *checkpoint.Store) (multiraft.Machine, error) {
	if group.GetID() == directory.RootGroupID {
		return n.rootService.Load(group, store)
	}
	return n.Replicas.Load(group, store)
}

func (n *Node) isStalled() bool { return n.log.GetStallDuration() > stallTimeout }

func (n *Node) reportDataLoss(cause error) { n.reportFailure(fmt.Errorf("%w: %w", ErrDataLost, cause)) }

func (n *Node) reportFailure(err error) {
	if !n.hasFailed.Swap(true) {
		n.config.OnFailure(err)
	}
}
