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
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/state"
)

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Endpoint Endpoint
	Clock    clock.Clock
	Loop     executor.Executor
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
	followers    followers
	throttles    [readClassCount]throttle
	slowReplicas *peer.SlowPeers
	// retention is the result of the last Sync.
	retention      atomic.Pointer[cut.Retention]
	sentPinChanges sentPinChanges
}

// NewClient returns a Client.
func NewClient(config ClientConfig) *Client {
	client := &Client{config: config, followers: followers{calls: make(map[listKey]*sharedList)}}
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
			done(zero, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode the response of the root: %v", err))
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
func newChange(change state.Change) func(*call) {
	return func(commit *call) {
		config := &commit.client.config
		if level := config.GetDirectory().FeatureLevel; level < config.MinFeatureLevel && change.FeatureLevel == nil && !change.IsRecoveryBarrier() {
			commit.done(nil, newUnavailable("the cluster has feature level %d, and the root must first enable level %d; "+
				"start a majority of the root with this release", level, config.MinFeatureLevel))
			return
		}
		random := config.Random
		change.ID = state.RequestID{random.Uint64(), random.Uint64()}
		prepare := &call{client: commit.client, deadline: commit.deadline, done: func(prepared *response, err *cutlinev1.Error) {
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

// GetCut looks up a cut, and waits for it if it is not yet published. A cut that was
// collected is EXPIRED, unless it is pinned and requested by number. A request by
// seal time waits for a later cut, so that its answer is final.
func (c *Client) GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error)) {
	c.startCutRead(request, c.newCutRead(request), timeout, done)
}

func (c *Client) newCutRead(request *cutlinev1.GetCutRequest) func(*call) {
	return newRead(callGetCut|getSizeFlag(c.config.GetDirectory(), request.GetRanges()), marshalMessage(request))
}

func (c *Client) startCutRead(
	request *cutlinev1.GetCutRequest, start func(*call), timeout time.Duration, done func(*cutlinev1.Cut, error),
) {
	invalid := c.checkCutRequest(request)
	if request.GetRequireCurrent() {
		start, done = refuseProvisionalCut(start), c.requireCurrentCut(done)
	}
	startCall(c, invalid, timeout, start, unmarshalMessage[cutlinev1.Cut], done)
}

func (c *Client) callListCuts(from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error)) {
	argument := marshalMessage(&cutlinev1.WatchCutsRequest{From: from, Ranges: ranges})
	header := callListCuts | getSizeFlag(c.config.GetDirectory(), ranges)
	startCall(c, validateRanges(ranges), timeout, newRead(header, argument), decodeCuts, done)
}

func decodeCuts(body []byte) (cuts []*cutlinev1.Cut, _ error) {
	reader := codec.NewReader(body)
	for len(cuts) == 0 || reader.HasMore() {
		message, err := unmarshalMessage[cutlinev1.Cut](reader.ReadBytes())
		if err != nil {
			return nil, err
		}
		cuts = append(cuts, message)
	}
	return cuts, reader.Err()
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

type syncResult struct {
	directory *directory.Directory
	retention *cut.Retention
}

// Sync returns the directory if its version exceeds knownVersion, else nil, and the
// retention for the cells of this node's region. It prefers a replica that follows a
// leader, and otherwise returns the newest state among the reachable replicas. The error
// wraps codec.ErrNewerFormat if the directory needs a later release.
func (c *Client) Sync(knownVersion uint64, timeout time.Duration, done func(*directory.Directory, *cut.Retention, error)) {
	known := cmp.Or(c.retention.Load(), new(cut.Retention))
	base := c.config.GetDirectory()
	request := newRead(callSync, codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, knownVersion), known.RootIndex), base.Version))
	var decodeErr error
	decode := func(body []byte) (result syncResult, _ error) {
		result, decodeErr = decodeSyncResult(body, base)
		return result, decodeErr
	}
	startLimitedCall(c, syncRequestLimit, nil, timeout, request, decode, func(result syncResult, err error) {
		if result.retention != nil {
			c.retention.Store(result.retention)
		}
		done(result.directory, cmp.Or(result.retention, known), cmp.Or(decodeErr, err))
	})
}

func decodeSyncResult(body []byte, base *directory.Directory) (result syncResult, err error) {
	reader := codec.NewReader(body)
	if encoded := reader.ReadBytes(); len(encoded) > 0 {
		if result.directory, err = directory.DecodeUpdate(encoded, base); err != nil {
			return syncResult{}, err
		}
	}
	if reader.HasMore() {
		result.retention = cut.ReadRetention(reader)
	}
	return result, reader.Finish()
}
