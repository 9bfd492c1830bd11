package simulation

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/frontend/stream"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	dataPath = "/data"
	// restartDelay is the time after which a node that ended by itself is started again.
	restartDelay = 200 * time.Millisecond
	joinTimeout  = 2 * time.Second
)

// Node is one machine and the node on it. It does what package server does in a
// process, and restarts a node that fails or crashes by itself.
type Node struct {
	Machine     *environment.Machine
	Identity    *cutlinev1.NodeIdentity
	RegionIndex int
	// MayFail permits the node to stop with an I/O error. InjectDiskFault and
	// SetDiskCapacity set it.
	MayFail bool
	// IsStoreDenied keeps the node from opening a store that it has not opened yet.
	IsStoreDenied bool
	// MayLoseData permits the node to abandon its data. Otherwise that fails the run.
	MayLoseData bool
	// AbandonCount is how often the node has found its data untrustworthy.
	AbandonCount int
	// Superseded is the reason for which the node last waited for an operator, or nil. It requires MayLoseData. The operator
	// lets the node abandon its data at once, unless KeepsSupersededData is set.
	Superseded          *node.SupersededError
	KeepsSupersededData bool
	// JoinEndpoints is node.Config.JoinEndpoints for the next start.
	JoinEndpoints []string
	// AcceptedTime is node.Config.AcceptedTime for the next start.
	AcceptedTime int64

	cluster *Cluster
	logger  *slog.Logger
	// streams is nil until a Go client connects to the running process.
	streams *stream.Server
	// isEnabled is set between Start and Kill or PowerLoss.
	isEnabled bool
	// isLeaving is set once the node was chosen for removal, and isRemoved once it has left Cluster.Nodes.
	isLeaving, isRemoved bool
	// hasRemovalFault is set if an injected fault may have failed the removal of a file by the last process.
	hasRemovalFault bool
	// hasDamagedFiles is set once a test has corrupted a file of the node.
	hasDamagedFiles bool
	// started becomes running once it accepts requests.
	started, running *node.Node
	// operationCount makes selectExecute alternate.
	operationCount int
	id             directory.NodeID
	// requests runs client requests, so that a pause or a crash affects them.
	requests executor.Executor
}

func newNode(cluster *Cluster, regionIndex int, identity *cutlinev1.NodeIdentity) *Node {
	identity.FeatureLevel = uint32(cmp.Or(cluster.config.FeatureLevel, directory.SupportedFeatureLevel))
	n := &Node{Machine: cluster.Network.AddMachine(identity.PeerAddress), Identity: identity, RegionIndex: regionIndex, cluster: cluster}
	cluster.nodesByName[identity.Name], n.logger = n, slog.New(slog.DiscardHandler)
	if output := cluster.config.Log; output != nil {
		n.logger = slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, cluster.Scheduler.GetTime())
			}
			return attribute
		}})).With("node", identity.Name)
	}
	executor.Repeat(schedulerExecutor{cluster.Scheduler}, restartDelay, func() {
		if n.isEnabled {
			n.Start()
		}
	})
	return n
}

// schedulerExecutor runs tasks outside any process.
type schedulerExecutor struct{ *environment.Scheduler }

func (e schedulerExecutor) Post(task func())                           { e.Schedule(0, task) }
func (e schedulerExecutor) PostAfter(delay time.Duration, task func()) { e.Schedule(delay, task) }

// GetProcess returns the running process, or nil.
func (n *Node) GetProcess() *environment.Process { return n.Machine.GetProcess() }

// GetRunning returns the node if it accepts requests, else nil.
func (n *Node) GetRunning() *node.Node {
	if n.GetProcess() == nil {
		return nil
	}
	return n.running
}

// GetID returns the node ID of the last start.
func (n *Node) GetID() directory.NodeID { return n.id }

// GetGroup returns the node's running replica of group, or nil.
func (n *Node) GetGroup(group directory.GroupID) *multiraft.Group {
	if running := n.GetRunning(); running != nil {
		return running.Host.GetGroup(group)
	}
	return nil
}

// Kill ends the process as SIGKILL does. The node stays down until Start.
func (n *Node) Kill() {
	n.isEnabled = false
	if process := n.GetProcess(); process != nil {
		process.Kill()
	}
}

// PowerLoss ends the process silently, and drops unsynced data. The node stays down until Start.
func (n *Node) PowerLoss() {
	n.isEnabled = false
	n.Machine.PowerLoss()
}

// InjectDiskFault makes file operations fail until ClearDiskFaults.
func (n *Node) InjectDiskFault(fault environment.Fault) {
	n.MayFail = true
	n.hasRemovalFault = n.hasRemovalFault || fault.Operations&(environment.OperationMetadata|environment.OperationLookup) != 0
	n.Machine.GetDisk().InjectFault(fault)
}

// SetDiskCapacity leaves freeBytes on the disk until ClearDiskFaults.
func (n *Node) SetDiskCapacity(freeBytes int64) {
	n.MayFail = true
	n.Machine.GetDisk().SetCapacity(n.Machine.GetDisk().GetUsedBytes() + freeBytes)
}

// ClearDiskFaults ends I/O errors, armed crashes, the capacity limit, delays and stalls.
func (n *Node) ClearDiskFaults() {
	disk := n.Machine.GetDisk()
	disk.ClearFaults()
	disk.ArmCrash(0, environment.CrashKill)
	disk.SetCapacity(-1)
	n.SetDiskDelay(0)
	n.SetDiskStalled(false)
}

var diskExecutors = []string{
	"wal", node.FlushExecutor, node.MergeExecutor, node.ReadExecutor, node.FeedExecutor, node.FloorExecutor, node.ArchiveExecutor,
	"recovery", "disk",
}

// SetDiskDelay slows each task of the running process that does I/O.
func (n *Node) SetDiskDelay(delay time.Duration) {
	if process := n.GetProcess(); process != nil {
		for _, name := range diskExecutors {
			process.SetExecutorDelay(name, delay)
		}
	}
}

// SetDiskStalled blocks or unblocks all I/O of the running process.
func (n *Node) SetDiskStalled(isStalled bool) {
	if process := n.GetProcess(); process != nil {
		for _, name := range diskExecutors {
			process.SetExecutorStalled(name, isStalled)
		}
	}
}

// Start starts a process, unless one is running.
func (n *Node) Start() {
	if n.isEnabled = !n.isRemoved; n.isRemoved || n.GetProcess() != nil {
		return
	}
	process := n.Machine.StartProcess()
	n.running = nil
	n.hasRemovalFault = n.hasRemovalFault && n.Machine.GetDisk().HasFaults()
	n.requests = process.NewExecutor("requests", 1)
	disk, err := n.openDisk(process.GetFileSystem())
	var superseded *node.SupersededError
	if err == nil {
		superseded, err = disk.FindSupersededMark()
	}
	switch {
	case err != nil:
		n.handleFailure(process, disk, err)
	case superseded != nil:
		n.handleFailure(process, disk, superseded)
	case disk.IsInitialized():
		n.startNode(process, disk)
	default:
		n.joinCluster(process, disk)
	}
}

func (n *Node) openDisk(fileSystem *environment.FileSystem) (*node.Disk, error) {
	return node.OpenDisk(node.DiskConfig{
		FS: fileSystem, Path: dataPath, GetFileIdentity: fileSystem.GetFileIdentity, Random: n.cluster.Scheduler.NewRandom(), Logger: n.logger,
	})
}

func (n *Node) describeIdentity(disk *node.Disk) *cutlinev1.NodeIdentity {
	identity := proto.CloneOf(n.Identity)
	identity.DiskId = disk.GetID()
	return identity
}

// joinCluster asks random nodes to add this one, until one does.
func (n *Node) joinCluster(process *environment.Process, disk *node.Disk) {
	Request(chooseElement(n.cluster.random, n.cluster.Nodes), 2*joinTimeout, func(running *node.Node, respond func(*directory.Directory, error)) {
		running.Join(n.describeIdentity(disk), 0, joinTimeout, respond)
	}, func(first *directory.Directory, err error) {
		if !process.IsAlive() {
			return
		}
		n.requests.PostAfter(pollInterval, func() {
			if err != nil {
				n.joinCluster(process, disk)
			} else if err := disk.Initialize(first, n.cluster.config.Tuning); err != nil {
				n.handleFailure(process, disk, err)
			} else {
				n.startNode(process, disk)
			}
		})
	})
}

func (n *Node) startNode(process *environment.Process, disk *node.Disk) {
	n.streams = nil
	c := n.cluster
	var err error
	n.started, err = node.Start(node.Config{
		Disk: disk, Identity: n.Identity, Executors: process, Clock: process, Random: c.Scheduler.NewRandom(), Logger: n.logger,
		Network: &observedNetwork{Network: process.GetNetwork(), invariants: &c.invariants, process: process},
		// Nodes differ in their number of event loops.
		CoreCount: chooseElement(c.random, c.config.CoreCounts), Budgets: c.config.Budgets, Tuning: c.config.Tuning,
		JoinEndpoints: n.JoinEndpoints, ExchangeAddresses: n.requestAddresses,
		AcceptedTime: n.AcceptedTime,
		OpenStore: func(_ context.Context, url string) (objectstore.Store, error) {
			if n.IsStoreDenied {
				return nil, objectstore.ErrAccessDenied
			}
			return c.GetStore(url), nil
		},
		OnReady: func(ready *node.Node) {
			if process.IsAlive() {
				n.running, n.id = ready, ready.GetDirectory().FindNodeByDisk(disk.GetID()).ID
			}
		},
		OnFailure: func(err error) { c.Scheduler.Schedule(0, func() { n.handleFailure(process, disk, err) }) },
		ObserveDerivation: func(group directory.GroupID, donor *multiraft.Group, request multiraft.Derivation) {
			if donor == nil {
				c.invariants.recordKeptSource(group, process.GetFileSystem(), request)
			} else {
				c.invariants.recordDerivation(n, group, donor, request)
			}
		},
		ObserveMembership: func(group directory.GroupID, membership directory.Membership) {
			c.invariants.checkMembership(n, group, membership)
		},
		ObserveMembershipProposal: func(group directory.GroupID, proposed directory.Membership) {
			c.recordMembershipProposal(n, group, proposed)
			c.checkHistoryCopies(n, group, proposed)
		},
		ObserveLeadership: func(group directory.GroupID, _ directory.Epoch, term uint64) {
			c.invariants.checkLeadership(n, group, term)
		},
		ObserveApply: func(group directory.GroupID, index, term uint64, data []byte) {
			if group != directory.RootGroupID && n.Identity.FeatureLevel < uint32(directory.SupportedFeatureLevel) &&
				max(n.Identity.FeatureLevel, uint32(directory.MinPeerFeatureLevel)) < uint32(cell.GetFeatureLevel(data)) {
				c.Failf("entry %d of group %d needs a feature level that node %s lacks", index, group, n.Identity.Name)
			}
			c.invariants.checkEntry(n, group, index, term, data)
		},
	})
	if err != nil {
		n.handleFailure(process, disk, err)
	}
}

func (n *Node) handleFailure(process *environment.Process, disk *node.Disk, err error) {
	if !process.IsAlive() {
		return
	}
	n.cluster.Logf("node %s stops: %v", n.Identity.Name, err)
	if errors.Is(err, node.ErrDecommissioned) && n.isLeaving {
		n.Destroy()
		return
	}
	if superseded, isSuperseded := errors.AsType[*node.SupersededError](err); isSuperseded && n.MayLoseData {
		n.handleSupersededDisk(process, disk, superseded)
		return
	}
	isDataLost := errors.Is(err, node.ErrDataLost)
	if isDataLost && !n.MayLoseData || !isDataLost && !n.MayFail {
		n.cluster.Failf("node %s stopped without an injected cause: %v", n.Identity.Name, err)
	}
	// If the new identity cannot be written, the next start finds the loss again.
	if isDataLost && disk.AbandonAfter(err) == nil {
		n.AbandonCount++
	}
	process.Kill()
}

// handleSupersededDisk ends process. If a write fails, the next start repeats the call or learns of cause again.
func (n *Node) handleSupersededDisk(process *environment.Process, disk *node.Disk, cause *node.SupersededError) {
	defer process.Kill()
	if n.Superseded = cause; disk.MarkSuperseded(cause) != nil {
		return
	}
	if !n.KeepsSupersededData && durable.WriteFile(process.GetFileSystem(), path.Join(dataPath, node.AbandonFileName), 1, nil) != nil {
		return
	}
	if isAbandoned, _ := disk.AbandonIfConfirmed(cause); isAbandoned {
		n.AbandonCount++
	}
}

// Errors of Request.
var (
	// ErrNotSent means that the node was not running, so the request had no effect.
	ErrNotSent = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is not running")
	// ErrTimedOut means that no response arrived.
	ErrTimedOut = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node did not respond")
)

// Request runs send in the process of target, as a client request. done runs once,
// outside any process, with the response or with ErrNotSent or ErrTimedOut.
// Partitions do not affect clients.
func Request[Response any](target *Node, timeout time.Duration, send func(running *node.Node, respond func(Response, error)), done func(Response, error)) {
	scheduler, process, running := target.cluster.Scheduler, target.GetProcess(), target.GetRunning()
	var none Response
	isDone, hasResponded := false, false
	finishAfter := func(delay time.Duration, response Response, err error) {
		scheduler.Schedule(delay, func() {
			if !isDone {
				isDone = true
				done(response, err)
			}
		})
	}
	if running == nil {
		finishAfter(clientLatency, none, ErrNotSent)
		return
	}
	finishAfter(timeout, none, ErrTimedOut)
	target.requests.PostAfter(clientLatency, func() {
		send(running, func(response Response, err error) {
			if hasResponded {
				target.cluster.Failf("node %s answered a request twice", target.Identity.Name)
			}
			if hasResponded = true; process.IsAlive() {
				finishAfter(clientLatency, response, err)
			}
		})
	})
}
