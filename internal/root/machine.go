package root

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/aggregator"
	"github.com/muralto/cutline/internal/root/auditlog"
	"github.com/muralto/cutline/internal/root/cutlog"
	"github.com/muralto/cutline/internal/root/route"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// maxUnwrittenBytes is the size of in-memory segments that starts a checkpoint.
	maxUnwrittenBytes = 32 << 20
	// maxSilence is how long a replica counts as current after it has applied an
	// entry. Idle cells advance about once a second, so a root with a leader is
	// normally never silent for that long.
	maxSilence = 3 * time.Second
	// Callers prefer other replicas to one whose round trip to the leader exceeds maxLeaderRoundTrip.
	maxLeaderRoundTrip = time.Second
)

// raftGroup is the part of multiraft.Group that a machine uses.
type raftGroup interface {
	GetLoop() executor.Loop
	GetLeader() directory.NodeID
	IsLeader() bool
	GetMembership() directory.Membership
	IsAdmitted() bool
	IsAwaitingRepair() bool
	ReportCorruption(err error)
	YieldLeadership(cause error)
	RequestFlush()
	ListUncommitted() [][]byte
	Propose(data []byte) error
	ConfirmRead(done func(error))
}

// machine is the multiraft.Machine of a root replica.
type machine struct {
	service *Service
	group   raftGroup
	state   *state.State
	log     *cutlog.Log
	archive *auditlog.Archive
	// encodeDirectory encodes state.Directory once, and is safe on a worker.
	encodeDirectory  func() []byte
	directoryAnswers directoryAnswers
	// getLostThrough returns findLostThrough of state.Directory, and is safe on a worker.
	getLostThrough func() int64
	// changedState is a copy of state after the last change, for other goroutines.
	changedState atomic.Pointer[state.State]
	// latest is state.Latest, for other goroutines.
	latest         atomic.Pointer[cut.Cut]
	lastLayout     atomic.Pointer[cutLayout]
	packedCuts     [fetchedCutCount]atomic.Pointer[packedCut]
	heldSyncs      heldSyncs
	retentionCache retentionCache
	waiters        []waiter
	admission      readAdmission
	encodedCuts    encodedCuts
	proposer       proposer
	recoveryOrder  recoveryOrder
	entryClock     entryClock
	regions        regionMeter
	isClosed       bool

	// hasCaughtUp is set once the machine holds every entry that was committed before
	// it was loaded. Until then its latest cut may be older than before a restart.
	hasCaughtUp  bool
	isConfirming bool
	appliedAt    time.Duration
	// cutAppliedAt is the elapsed time at which the latest cut was applied, or 0 if it was loaded.
	cutAppliedAt time.Duration

	checkpointedAt time.Duration
	// isArchiveVerified is set from a checkpoint that replaces the corrupt audit files until the next sign of such a file.
	isArchiveVerified bool
}

func loadMachine(service *Service, group raftGroup, store *checkpoint.Store) (multiraft.Machine, error) {
	version := store.Acquire()
	defer version.Release()
	loaded, err := state.Decode(version.Manifest.State)
	if err != nil {
		return nil, err
	}
	m := &machine{service: service, group: group, state: loaded, recoveryOrder: recoveryOrder{barrierIndex: loaded.Index}}
	m.heldSyncs.answer = m.answerSync
	m.archive = auditlog.New(store)
	m.log, err = cutlog.Open(cutlog.Config{
		Store: store, Loop: group.GetLoop(), FlushWorkers: service.config.FlushWorkers,
		ReadWorkers: m.initializeAdmission(), SegmentCutCount: service.config.SegmentCutCount,
		FloorWorkers: service.config.FloorWorkers, OnMergeError: m.handleMaintenanceError,
	}, loaded.Floor.Number, loaded.Latest)
	if err != nil {
		return nil, err
	}
	m.updateLogFloor()
	return m, nil
}

func (m *machine) handleMaintenanceError(err error) {
	if !m.isClosed {
		m.isArchiveVerified = false
		m.service.config.Logger.Warn("cut log maintenance failed", "error", m.convertLogError(err))
	}
}

// TolerateCorruptFiles implements multiraft.DegradableMachine. Only reads of old cuts and audit records need the files.
func (*machine) TolerateCorruptFiles() {}

// RebuildFile implements multiraft.DegradableMachine.
func (*machine) RebuildFile(store *checkpoint.Store, corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter) (checkpoint.File, error) {
	if cutlog.IsAttachedFile(corrupt.File) {
		return auditlog.RebuildFile(store, corrupt, writer)
	}
	return cutlog.RebuildFile(store, corrupt, writer)
}

func (m *machine) getElapsed() time.Duration { return m.service.config.Clock.GetElapsed() }

// Start implements multiraft.Machine.
func (m *machine) Start() {
	m.checkpointedAt = m.getElapsed()
	m.entryClock.loadedAt = m.getElapsed()
	m.resetEntryClock()
	m.latest.Store(m.state.Latest)
	m.changedState.Store(new(*m.state))
	m.publishDirectory()
	m.service.machine.Store(m)
	m.scheduleCut()
}

func (m *machine) publishDirectory() {
	// Reports of a new cell or generation were ignored so far.
	m.proposer.firstRound, m.proposer.isRetryDue = 0, true
	m.service.cluster.Store(m.state.Directory)
	cluster := m.state.Directory
	m.proposer.intervalFactor.Store(int64(aggregator.GetIntervalFactor(cluster, m.service.config.CoreCount)))
	m.encodeDirectory = sync.OnceValue(cluster.Encode)
	m.getLostThrough = sync.OnceValue(func() int64 { return findLostThrough(cluster) })
	m.heldSyncs.answerAll()
}

// Prefetch implements multiraft.Machine.
func (*machine) Prefetch([]byte) {}

// Apply implements multiraft.Machine.
func (m *machine) Apply(data []byte) error {
	previousDirectory := m.state.Directory
	// The state may retain parts of its entry.
	outcome, err := m.state.Apply(bytes.Clone(data))
	if err != nil {
		return err
	}
	m.appliedAt = m.getElapsed()
	m.service.logBytes.Add(uint64(len(data)))
	m.updateLogFloor()
	if m.state.Directory != previousDirectory {
		m.publishDirectory()
	}
	if outcome.Cut != nil {
		m.cutAppliedAt = m.appliedAt
		m.service.cutCount.Add(1)
		m.latest.Store(outcome.Cut)
		m.log.Append(outcome.Cut)
		m.wakeWaiters(outcome.Cut)
	}
	if outcome.AuditSegment != nil {
		m.archive.AppendSegment(outcome.AuditSegment)
	}
	if outcome.IsRecoveryBarrier {
		m.recoveryOrder.handleAppliedBarrier(outcome.Result.ID, m.state.Index)
	}
	if outcome.Result != nil {
		m.changedState.Store(new(*m.state))
		m.finishCommits(outcome.Result)
		for _, audited := range outcome.Audited {
			m.logAuditedChange(audited)
		}
	}
	return nil
}

// Tick implements multiraft.Machine.
func (m *machine) Tick() {
	if !m.hasCaughtUp && !m.isConfirming && m.group.IsAdmitted() && m.getReachableLeader() != 0 {
		m.isConfirming = true
		m.group.ConfirmRead(func(err error) { m.isConfirming, m.hasCaughtUp = false, err == nil })
	}
	m.expireWaiters()
	m.drainQueues()
	m.expireCommits()
	m.sampleRoundTrips()
	if m.proposer.isRetryDue {
		m.scheduleCut()
	}
	m.proposeProbe()
	m.collectCuts()
	m.log.VerifyNextFile(m.getElapsed(), m.handleMaintenanceError)
}

// NeedsCheckpoint implements multiraft.Machine.
func (m *machine) NeedsCheckpoint() bool {
	isDue := m.getElapsed()-m.checkpointedAt >= m.service.config.CheckpointInterval
	return isDue || m.log.GetUnwrittenBytes() >= maxUnwrittenBytes || m.archive.HasUnwrittenSegments() || m.shouldReplaceCorruptAuditFiles()
}

// Checkpoint implements multiraft.Machine.
func (m *machine) Checkpoint(metadata checkpoint.Metadata, done func(error)) {
	snapshot := *m.state
	flush := m.archive.StartFlush(snapshot.Time)
	flush.ReplacesCorruptFiles = m.shouldReplaceCorruptAuditFiles()
	m.log.CheckpointWithFiles(metadata, snapshot.Encode, flush.WriteFiles, func(err error) {
		if flush.ReplacesCorruptFiles {
			// After an error, as of an unreadable file, the next checkpoint must not fail for the same reason.
			m.isArchiveVerified = true
		}
		if err == nil {
			flush.ReleaseSegments()
			m.checkpointedAt = m.getElapsed()
		}
		done(err)
	})
}

// Close implements multiraft.Machine.
func (m *machine) Close() {
	m.isClosed = true
	m.service.machine.CompareAndSwap(m, nil)
	m.expireWaiters()
	m.drainQueues()
	m.failCommits("the root replica closed")
}

// getReachableLeader returns 0 unless this replica is a member and can reach a leader.
func (m *machine) getReachableLeader() directory.NodeID {
	endpoint, leader := m.service.config.Endpoint, m.group.GetLeader()
	if route.IsReachable(endpoint, leader) && m.group.GetMembership().HasNode(endpoint.GetNodeID()) {
		return leader
	}
	return 0
}

// isCurrent reports whether this replica follows the log. A removed replica may never
// learn of its removal, so knowing a leader is not sufficient.
func (m *machine) isCurrent() bool {
	return m.hasCaughtUp && m.getElapsed()-m.appliedAt < maxSilence && m.getReachableLeader() != 0
}

// isDelayed reports whether entries reach this replica over a slow link from leader, which may be 0. The replica still
// answers, because its caller may have no better one.
func (m *machine) isDelayed(leader directory.NodeID) bool {
	endpoint := m.service.config.Endpoint
	return leader != 0 && leader != endpoint.GetNodeID() && endpoint.GetRoundTrip(leader) > maxLeaderRoundTrip
}

func (m *machine) handleRequest(incoming *request) {
	if m.isClosed || !m.group.IsAdmitted() {
		incoming.sendError(m.service.newNoReplicaError())
		return
	}
	incoming.response.leader, incoming.response.rootIndex = m.getReachableLeader(), m.state.Index
	incoming.response.isDelayed = m.isDelayed(incoming.response.leader)
	reader := codec.NewReader(incoming.payload)
	header, argument := reader.ReadUint(), reader.ReadRest()
	incoming.canWait = header&flagNoWait == 0
	callType := header &^ (flagNoWait | flagLarge)
	if readsCuts(callType) && m.state.Directory.IsRestoring() {
		// The cuts of this replica lack rows, and the node that asks may already serve clients.
		incoming.sendError(newUnavailable("the restore is not complete on the root replica of node %d", m.service.config.Endpoint.GetNodeID()))
		return
	}
	switch callType {
	case callGetCut:
		m.serveGetCut(incoming, argument)
	case callListCuts, callListPackedCuts:
		m.serveListCuts(incoming, argument, callType == callListPackedCuts)
	case callFetchCuts, callFeedTree:
		m.serveFetch(incoming, argument)
	case callGetPin:
		m.confirmRead(incoming, func() { m.serveGetPin(incoming, string(argument)) })
	case callListPins:
		m.confirmRead(incoming, func() { m.serveListPins(incoming, string(argument)) })
	case callListPinSchedules:
		m.confirmRead(incoming, func() { incoming.sendBody(marshalMessage(m.listPinSchedules())) })
	case callGetSettings:
		if incoming.response.leader == 0 {
			// The caller keeps the provisional answer, and asks another replica at once.
			m.serveGetSettings(incoming, false)
		} else {
			m.group.ConfirmRead(func(err error) { m.serveGetSettings(incoming, err == nil) })
		}
	case callListRules:
		m.confirmRead(incoming, func() { m.serveListRules(incoming) })
	case callGetDirectoryVersion:
		m.confirmRead(incoming, func() { incoming.sendBody(codec.AppendUint(nil, m.state.Directory.Version)) })
	case callListAuditRecords:
		m.confirmRead(incoming, func() { m.serveListAuditRecords(incoming, argument) })
	case callListArchives, callListArchivePins, callExportSettings, callExportCuts:
		m.serveArchiveCall(incoming, callType, argument)
	case callSync:
		m.serveSync(incoming, argument)
	case callPrepare, callCommit:
		if change, err := state.DecodeChange(argument); err != nil {
			incoming.sendError(newInvalid("%v", err))
		} else if callType == callPrepare {
			m.servePrepare(incoming, change)
		} else {
			m.serveCommit(incoming, change)
		}
	default:
		incoming.sendError(newInvalid("root call type %d is not supported", callType))
	}
}

// refuseWithoutLeader reports whether it has failed incoming because this replica reaches no leader. The caller then
// asks another replica at once, which may reach one.
func (m *machine) refuseWithoutLeader(incoming *request) bool {
	if incoming.response.leader != 0 {
		return false
	}
	incoming.sendError(newUnavailable("the root replica on node %d cannot reach a leader", m.service.config.Endpoint.GetNodeID()))
	return true
}

// confirmRead calls serve once the state holds every committed entry, or fails incoming.
func (m *machine) confirmRead(incoming *request, serve func()) {
	if m.refuseWithoutLeader(incoming) {
		return
	}
	m.group.ConfirmRead(func(err error) {
		if err != nil {
			incoming.sendError(newUnavailable("confirm the root state on node %d: %v", m.service.config.Endpoint.GetNodeID(), err))
			return
		}
		serve()
	})
}

// convertLogError reports corruption to the host, and returns an error that makes
// the client try another replica. It returns nil if err is nil.
func (m *machine) convertLogError(err error) *cutlinev1.Error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, cutlog.ErrOverloaded):
		return newOverloaded()
	case errors.Is(err, codec.ErrCorrupt) && !m.isClosed:
		m.group.ReportCorruption(err)
	}
	return newUnavailable("read the cut log of node %d: %v", m.service.config.Endpoint.GetNodeID(), err)
}
