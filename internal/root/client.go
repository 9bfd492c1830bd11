package root

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/state"
)

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Endpoint Endpoint
	Clock    clock.Clock
	Loop     executor.Executor
	// TreeLoop receives cuts and answers their readers, so that no number of readers delays Loop. nil selects Loop.
	TreeLoop executor.Executor
	// ReadWorkers, which run one task at a time, build large answers. DirectoryWorkers encode and decode
	// directories. nil selects TreeLoop.
	ReadWorkers, DirectoryWorkers executor.Executor
	// FanIn is aggregator.Tuning.FanIn.
	FanIn int
	// CoreCount scales the budget of large answers.
	CoreCount int
	// Random generates request IDs, so its seed must differ between nodes and between
	// starts. It is used only on Loop.
	Random       *rand.Rand
	GetDirectory func() *directory.Directory
	// MinFeatureLevel is the level below which changes are refused, because the root would apply them by earlier rules.
	MinFeatureLevel directory.FeatureLevel
}

// Client calls the root from any node. It asks the nearest replica that can answer,
// sends changes to the leader, and retries until the timeout.
//
// Methods do not block. done runs exactly once, on any goroutine and possibly inline,
// and must not block. Errors are *cutlinev1.Error. A change takes effect at most
// once; if it may have, a timeout is OUTCOME_UNKNOWN.
type Client struct {
	config       ClientConfig
	requestCount atomic.Int64
	// remoteSyncAt is the elapsed time from which a Sync in a large region may leave it, or 0.
	remoteSyncAt atomic.Int64
	throttles    [readClassCount]throttle
	slowReplicas *peer.SlowPeers
	// retention is the result of the last Sync.
	retention      atomic.Pointer[cut.Retention]
	sentPinChanges sentPinChanges

	tree         sourceTree
	cuts         cutCache
	relay        directoryRelay
	messages     cutMessages
	largeAnswers largeAnswerQueue
	// cutReadCount and childCallCount count the unanswered requests for cuts, and calls of peer.MethodTree.
	cutReadCount, childCallCount atomic.Int64
	// laggingReadCount counts the requests that wait for a lagging range, which cutReadCount then omits.
	laggingReadCount atomic.Int64
}

// NewClient returns a Client.
func NewClient(config ClientConfig) *Client {
	config.TreeLoop = cmp.Or(config.TreeLoop, config.Loop)
	config.ReadWorkers = cmp.Or(config.ReadWorkers, config.TreeLoop)
	config.DirectoryWorkers = cmp.Or(config.DirectoryWorkers, config.TreeLoop)
	client := &Client{config: config}
	client.tree = sourceTree{client: client, excludedUntil: make(map[directory.NodeID]time.Duration)}
	client.cuts = cutCache{client: client, fetchesByKey: make(map[fetchKey]*sharedFetch)}
	client.relay = directoryRelay{client: client, children: heldSyncs{answer: client.relay.answerChild}}
	client.largeAnswers.loop = config.ReadWorkers
	client.largeAnswers.budget = cpuBudget{clock: config.Clock, coreShare: getCoreShare(config.CoreCount)}
	client.slowReplicas = peer.NewSlowPeers(config.Endpoint, config.Clock)
	for class := range readClassCount {
		client.throttles[class] = throttle{client: client, canShare: class == classSmall, queuedByKey: make(map[attemptKey]*attempt), interval: minSendInterval}
	}
	return client
}

// startCall passes a new call to start on the loop, unless invalid is set or too many
// calls are pending. done receives the decoded response.
func startCall[Value any](c *Client, invalid *cutlinev1.Error, timeout time.Duration, start func(*call),
	decode func(body []byte) (Value, error), done func(Value, error),
) {
	startLimitedCall(c, maxRequestCount, invalid, timeout, start, decode, done)
}

// startLimitedCall is startCall for a call that is refused while requestLimit calls are pending.
func startLimitedCall[Value any](c *Client, requestLimit int64, invalid *cutlinev1.Error, timeout time.Duration,
	start func(*call), decode func(body []byte) (Value, error), done func(Value, error),
) {
	var zero Value
	if invalid != nil {
		done(zero, invalid)
		return
	}
	started := &call{client: c, deadline: c.config.Clock.GetElapsed() + timeout, done: func(received *response, err *cutlinev1.Error) {
		c.requestCount.Add(-1)
		if err != nil {
			done(zero, err)
		} else if value, err := decode(received.body); err != nil {
			done(zero, newDecodeError(err))
		} else {
			done(value, nil)
		}
	}}
	if c.requestCount.Add(1) > requestLimit {
		started.done(nil, newOverloaded())
		return
	}
	c.config.Loop.Post(func() { start(started) })
}

// newRead returns the start function of a call without effects.
func newRead(header byte, argument []byte) func(*call) {
	return func(read *call) {
		read.request = append([]byte{header}, argument...)
		read.startAttempt()
	}
}

// newChange returns the start function of a call that prepares change, then commits
// it. A failure to prepare is a refusal, since nothing has reached a leader.
func newChange(change state.Change) func(*call) { return newIdentifiedChange(change, 0, nil) }

// newIdentifiedChange is newChange for one attempt of the request with id, which may be nil.
func newIdentifiedChange(change state.Change, authorID uint32, id *cutlinev1.ChangeId) func(*call) {
	return func(commit *call) {
		config := &commit.client.config
		if level := config.GetDirectory().FeatureLevel; level < config.MinFeatureLevel && change.FinalizeUpgrade == 0 && !change.IsRecoveryBarrier() {
			commit.done(nil, newUnavailable("the cluster has feature level %d, and the root must first enable level %d; "+
				"start a majority of the root with this release", level, config.MinFeatureLevel))
			return
		}
		random := config.Random
		change.ID = state.RequestID{random.Uint64(), random.Uint64()}
		if id != nil {
			change.ID = deriveRequestID(&change, authorID, id)
		}
		prepare := &call{client: commit.client, deadline: commit.deadline, done: func(prepared *response, err *cutlinev1.Error) {
			if err == nil && id != nil && id.ChangeCount != nil {
				prepared.body, err = lowerChangeCount(prepared.body, *id.ChangeCount)
			}
			if err != nil {
				commit.done(nil, err)
				return
			}
			commit.client.recordPinChange(&change, commit)
			commit.request, commit.leader = append([]byte{callCommit}, prepared.body...), prepared.leader
			commit.startAttempt()
		}}
		header := byte(callPrepare)
		if change.CreatePin != nil && change.CreatePin.CutNumber != 0 {
			header |= flagLarge
		}
		refuseInIsolation(newRead(header, change.Encode()))(prepare)
	}
}

func (c *Client) applyChange(invalid *cutlinev1.Error, change state.Change, timeout time.Duration, done func(error)) {
	ignoreBody := func([]byte) (struct{}, error) { return struct{}{}, nil }
	startCall(c, invalid, timeout, newChange(change), ignoreBody, func(_ struct{}, err error) { done(err) })
}

func unmarshalMessage[Message any, Pointer interface {
	*Message
	UnmarshalVT([]byte) error
}](encoded []byte) (Pointer, error) {
	message := Pointer(new(Message))
	return message, message.UnmarshalVT(encoded)
}

// Join adds a node, unless its disk is known, and returns a directory that contains
// it. A node with the same name is retired; its region and zone must match.
// certificateIssuedAt is 0 without TLS.
func (c *Client) Join(
	identity *cutlinev1.NodeIdentity, certificateIssuedAt int64, timeout time.Duration,
	done func(*directory.Directory, error),
) {
	change := state.Change{Join: &directory.Node{
		DiskID: identity.GetDiskId(), Name: identity.GetName(), Region: identity.GetRegion(), Zone: identity.GetZone(),
		PeerAddress: identity.GetPeerAddress(), ClientAddress: identity.GetClientAddress(),
		FeatureLevel: directory.FeatureLevel(identity.GetFeatureLevel()),
	}}
	change.CertificateIssuedAt = certificateIssuedAt
	startCall(c, nil, timeout, newChange(change), directory.Decode, done)
}

// UpdateMembership records the membership of the root or of a cell, unless the
// directory has the same or a higher generation.
func (c *Client) UpdateMembership(group directory.GroupID, membership directory.Membership, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{UpdateMembership: &state.MembershipUpdate{Group: group, Membership: membership}}, timeout, done)
}

// GetDirectoryVersion returns a version of the directory that has every change that was acknowledged before the call.
func (c *Client) GetDirectoryVersion(timeout time.Duration, done func(uint64, error)) {
	startCall(c, nil, timeout, newRead(callGetDirectoryVersion, nil), decodeVersion, done)
}
