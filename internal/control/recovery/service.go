// Package recovery continues groups that have lost their majority, at the command of an operator. It runs on every
// node. The node that receives the command surveys all replicas (survey.go), selects a source for each group
// (plan.go, plan_cells.go, package sources), and makes that decision durable, after pending.go:
//
//   - For cells, in one change of the root. Each node then acts on the directory by itself.
//   - For the root, on its surviving replicas.
//
// The service itself keeps no durable state, so a command may fail at any point, and be repeated on any node.
package recovery

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/root/state"
)

// confirmationDelay separates the two surveys of an accepted recovery. It exceeds an election and state.MinSilence. It
// also exceeds the lead of a revision over cluster time plus the budget for steps of that time (interval_end.go).
const confirmationDelay = 2500 * time.Millisecond

// Config holds the dependencies of a Service. Its functions are safe for concurrent use.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Replicas *replica.Manager
	Root     *root.Client
	Clock    *clock.Cluster
	// Random belongs to Loop.
	Random *rand.Rand
	// FeatureLevel is the level that this node supports.
	FeatureLevel directory.FeatureLevel
	// Loop may be busy for milliseconds at a time.
	Loop         executor.Executor
	GetDirectory func() *directory.Directory
	// GetLatestCut returns that of the local root replica, or nil.
	GetLatestCut func() *cut.Cut
	// GetSavedRecoveryVersion returns the RecoveryVersion of the directory on the disk of the node.
	GetSavedRecoveryVersion func() uint64
	// StorePending makes the node report pending to starting nodes, and calls done, on any goroutine, once that is durable.
	// confirmsRoot has the effect of ConfirmRoot.
	StorePending func(pending Pending, confirmsRoot bool, done func())
	// ConfirmRoot makes KnowsRootRecoveries true, except while a recovery of the root is pending.
	ConfirmRoot func()
	// ListPending returns the stored and received recoveries that are unresolved.
	ListPending func() []Pending
	// KnowsRootRecoveries reports whether the directory has each recovery of the root that preceded the start of the node.
	KnowsRootRecoveries func() bool
	// InspectCheckpoints calls done, on any goroutine, with the kept checkpoints of the node. It verifies those that overlap keys.
	InspectCheckpoints func(keys []keyspace.Range, done func([]*KeptCheckpoint, error))
	// ExportCheckpoint calls done, on any goroutine, with the keys of part in a kept checkpoint of the node.
	ExportCheckpoint func(part directory.CheckpointPart, recovery *directory.Recovery, done func(*KeptExport, error))
	// ListCorruptCheckpoints returns nodeReport.CorruptCheckpoints.
	ListCorruptCheckpoints func() []string
	// ListFailedRetries is that method of the gateway.
	ListFailedRetries func() []directory.FailedRetry
	// InspectPins is root.Service.InspectPins.
	InspectPins func(done func(root.PinLog))
	// PrepareEpoch is root.Service.PrepareEpoch.
	PrepareEpoch func(pins state.SurvivingPins, authorID uint32, cutOffset uint64)
	// AcceptDirectory makes the node adopt a directory, unless it has a newer one.
	AcceptDirectory func(*directory.Directory)
}

// Service is the part of one node. Its methods are safe for concurrent use.
type Service struct {
	config            Config
	isReportingLosses atomic.Bool
	copies            copyRecovery
	// The remaining fields belong to Config.Loop. rootCallCount counts the calls that reserve or start an epoch.
	rootCallCount uint64
	// reservedEpoch is the only epoch of the root that this process may start, and attemptedEpoch the last one that it
	// has tried to start.
	reservedEpoch, attemptedEpoch directory.Epoch
	inspections                   map[directory.GroupID]*inspection
}

// New returns a Service that is registered with config.Endpoint.
func New(config Config) *Service {
	s := &Service{config: config, inspections: make(map[directory.GroupID]*inspection)}
	config.Endpoint.Serve(peer.MethodRecovery, s.serveCall)
	return s
}

// command is one call of Recover. It runs on Config.Loop.
type command struct {
	*Service
	authorID uint32
	request  *cutlinev1.RecoverRequest
	deadline time.Duration
	done     func(*cutlinev1.RecoverResponse, error)
	survey   survey
	// firstSurveyAt is the elapsed time at which the first survey has ended.
	firstSurveyAt time.Duration
	// hasCommittedTails is set once commitTailsOfCopies has sent its call.
	hasCommittedTails bool
	// listsCheckpoints and checkpointKeys are the fields of call for all plans so far.
	listsCheckpoints bool
	checkpointKeys   []keyspace.Range
}

// Recover plans the recovery of request, and starts it if the request accepts the loss of data. done runs once, on
// any goroutine. authorID is the principal for the audit log, or 0.
func (s *Service) Recover(
	authorID uint32, request *cutlinev1.RecoverRequest, timeout time.Duration,
	done func(*cutlinev1.RecoverResponse, error),
) {
	if _, hasPrefix := request.Target.(*cutlinev1.RecoverRequest_Prefix); !hasPrefix && !request.GetRoot() {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the request must set prefix or root"))
		return
	}
	s.newCommand(authorID, request, timeout, done).start()
}

func (s *Service) newCommand(
	authorID uint32, request *cutlinev1.RecoverRequest, timeout time.Duration,
	done func(*cutlinev1.RecoverResponse, error),
) *command {
	c := &command{Service: s, request: request, deadline: s.config.Clock.GetElapsed() + timeout}
	c.authorID = authorID
	c.done = func(response *cutlinev1.RecoverResponse, err error) {
		if err != nil || request.GetRoot() {
			done(response, err)
			return
		}
		s.config.Loop.Post(func() { c.addSurvivingParts(response, func() { done(response, nil) }) })
	}
	c.survey = survey{cluster: s.config.GetDirectory(), reports: make(map[directory.NodeID]*nodeReport)}
	return c
}

func (c *command) start() { c.config.Loop.Post(func() { c.surveyAndPlan(allNodes, c.confirmPlan) }) }

// surveyAndPlan passes a plan that needs to be carried out to next, and otherwise ends the command.
func (c *command) surveyAndPlan(scope surveyScope, next func(*plan)) {
	c.surveyNodes(scope, func() {
		planned, err := c.survey.planRecovery(c.request)
		if c.survey.isLimitedToCopies && !c.survey.isFirstWaitingCopy(c.config.Endpoint.GetNodeID()) {
			c.done(nil, errOtherCopyIsFirst)
			return
		}
		if c.commitTailsOfCopies(func() { c.surveyAndPlan(allNodes, next) }) {
			return
		}
		if c.isRootConfirmation() {
			c.sendRootConfirmation()
			return
		}
		if err == nil && c.extendSurvey(planned) {
			c.surveyAndPlan(answeringNodes, next)
			return
		}
		isAccepted := err == nil && c.request.AcceptDataLoss && planned.hasWork()
		if isAccepted {
			err = cmp.Or(c.survey.checkStoppedNodes(c.request.StoppedNodes, planned.response), checkRefusals(planned.response))
		}
		if isAccepted && err == nil && !c.request.GetRoot() {
			err = c.survey.checkClusterTime()
		}
		switch {
		case err != nil:
			c.done(nil, err)
		case isAccepted:
			next(planned)
		case c.request.GetRoot() && !c.survey.isLimitedToCopies && planned.response.Groups[0].State == stateRecovered:
			c.describePastPinLoss(planned.response)
		default:
			c.done(planned.response, nil)
		}
	})
}

// confirmPlan repeats the survey. A node counts as answering if it has answered either one, so that neither a
// restart nor a short partition causes a recovery.
func (c *command) confirmPlan(planned *plan) {
	c.firstSurveyAt = c.config.Clock.GetElapsed()
	c.config.Loop.PostAfter(max(confirmationDelay, c.survey.findVoteDelay(planned)), func() {
		c.surveyAndPlan(allNodes, c.executePlan)
	})
}

func (c *command) executePlan(planned *plan) {
	switch silentSources := planned.response.SilentSources; {
	case len(silentSources) > 0 && !c.request.ReplaceSource:
		c.done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"nothing was changed, because only the silent nodes %q have the writes since an earlier recovery; "+
				"start them, or set replace_source (--replace-source) to lose those writes too", silentSources))
	case planned.root != nil:
		c.recoverRoot(planned)
	default:
		c.storeCellPending(planned, func(deadline time.Duration) { c.recoverCells(planned, deadline) })
	}
}

func (c *command) recoverCells(planned *plan, deadline time.Duration) {
	timeout := deadline - c.config.Clock.GetElapsed()
	planned.setForkID(directory.ForkID(max(1, c.config.Random.Uint64())))
	c.config.Root.RecoverCellsAs(c.authorID, planned.cells, timeout, func(current *directory.Directory, err error) {
		if err != nil {
			c.done(nil, err)
			return
		}
		c.config.AcceptDirectory(current)
		if !planned.isRecordedIn(current) {
			c.done(nil, newUnavailableError("nothing was changed, because a concurrent command has recovered one of the cells"))
			return
		}
		c.done(planned.markStarting(), nil)
	})
}

func (c *command) recoverRoot(planned *plan) {
	pending := c.survey.newRootPending(planned.root, c.computeCutOffset())
	cluster := c.survey.addRecoveryIDs(c.survey.buildEpochDirectory(), pending)
	c.storePending(planned, pending, func(deadline time.Duration) { c.startRoot(planned, cluster, deadline) })
}

// computeCutOffset returns state.RootRecovery.CutOffset. An earlier recovery that no survivor knows, as on the same copies, has
// had the same epoch and a lower offset.
func (c *command) computeCutOffset() uint64 {
	// After a long downtime, cluster time continues from the last record, which is the same in each start of a copy.
	clusterTime, wallTime := c.survey.findMedianTimes()
	return directory.ComputeCutOffset(max(cmp.Or(clusterTime, c.config.Clock.GetReading().WallTime), wallTime))
}

// startRoot reserves the epoch on every surviving replica before it starts it on the source. Without that, a
// source could start the epoch and fail unnoticed, and the next command would start the same epoch elsewhere.
// Neither of the two roots would then fence the other.
func (c *command) startRoot(planned *plan, cluster *directory.Directory, deadline time.Duration) {
	var holders []directory.NodeID
	for _, survivor := range c.survey.replicas[directory.RootGroupID] {
		holders = append(holders, survivor.ID.GetNode())
	}
	c.callNodes(holders, &call{ReserveEpoch: planned.root.GetEpoch()}, func(reserved map[directory.NodeID][]byte) {
		if len(reserved) < len(holders) || c.config.Clock.GetElapsed() >= deadline {
			c.done(nil, newUnavailableError("%d of %d root replicas have reserved epoch %d in time",
				len(reserved), len(holders), planned.root.GetEpoch()))
			return
		}
		start := &call{StartEpoch: planned.root, Directory: cluster.Encode(), HeldPins: c.survey.mergeHeldPins()}
		start.AuthorID = c.authorID
		start.CutOffset = c.computeCutOffset()
		start.AcknowledgedPins = c.survey.listAcknowledgedPinChanges(planned.root.Voters[0].GetNode())
		// The next command shows whether the source has started.
		c.callNodes(directory.ListNodes(planned.root.Voters), start, func(map[directory.NodeID][]byte) {
			c.done(planned.markStarting(), nil)
		})
	})
}

func newUnavailableError(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}
