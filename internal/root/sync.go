package root

import (
	"cmp"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// Without the tree, and after a failure, a node syncs every pollInterval, or every pollIntervalPerNode for each
	// node of its region. A root replica then gets at most 50 such calls a second.
	pollInterval        = time.Second
	pollIntervalPerNode = 20 * time.Millisecond
	// A new directory costs each node time in proportion to its cells. It therefore takes the next one only after
	// minSyncInterval, plus syncIntervalPerCell for each cell.
	minSyncInterval     = 50 * time.Millisecond
	syncIntervalPerCell = 200 * time.Microsecond
	// A root replica holds a sync for at most maxSyncHold. A source refuses its children syncRefusalLead before a poll
	// interval has passed since the last answer of the root. Both and minSyncInterval add up to less than pollInterval.
	maxSyncHold     = 650 * time.Millisecond
	syncRefusalLead = 150 * time.Millisecond
)

// SyncHandler receives the directory if it is newer than that of the node, else nil, and the retention for the cells
// of the node's region. The error wraps codec.ErrNewerFormat if the directory needs a later release.
type SyncHandler func(*directory.Directory, *cut.Retention, error)

// syncRequest is the argument of callSync.
type syncRequest struct {
	knownVersion, retentionIndex, baseVersion uint64
	// awaitsChange delays the answer for up to maxSyncHold until there is a newer directory. It needs
	// directory.FeatureLevelPushedCuts.
	awaitsChange bool
}

func (r syncRequest) encodeRequest() []byte {
	buffer := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, r.knownVersion), r.retentionIndex), r.baseVersion)
	if r.awaitsChange {
		buffer = codec.AppendBool(buffer, true)
	}
	return buffer
}

func decodeSyncRequest(encoded []byte) syncRequest {
	reader := codec.NewReader(encoded)
	return syncRequest{
		knownVersion: reader.ReadUint(), retentionIndex: reader.ReadUint(), baseVersion: reader.ReadUint(),
		awaitsChange: reader.HasMore() && reader.ReadBool(),
	}
}

type syncResult struct {
	directory *directory.Directory
	retention *cut.Retention
}

func (c *Client) getRetention() *cut.Retention { return cmp.Or(c.retention.Load(), new(cut.Retention)) }

// Sync asks a root replica for a directory above knownVersion. It prefers a replica that follows a
// leader, and otherwise returns the newest state among the reachable replicas.
func (c *Client) Sync(knownVersion uint64, timeout time.Duration, done SyncHandler) {
	known, base := c.getRetention(), c.config.GetDirectory()
	request := syncRequest{knownVersion: knownVersion, retentionIndex: known.RootIndex, baseVersion: base.Version}
	var decodeErr error
	decode := func(body []byte) (result syncResult, _ error) {
		result, decodeErr = c.decodeSyncResult(body, base)
		return result, decodeErr
	}
	start := newRead(callSync, request.encodeRequest())
	startLimitedCall(c, syncRequestLimit, nil, timeout, start, decode, func(result syncResult, err error) {
		done(result.directory, cmp.Or(result.retention, known), cmp.Or(decodeErr, err))
	})
}

// decodeSyncResult also stores the retention of the result, if it has one.
func (c *Client) decodeSyncResult(body []byte, base *directory.Directory) (result syncResult, err error) {
	reader := codec.NewReader(body)
	if encoded := reader.ReadBytes(); len(encoded) > 0 {
		if result.directory, err = directory.DecodeUpdate(encoded, base); err != nil {
			return syncResult{}, err
		}
	}
	if reader.HasMore() {
		result.retention = cut.ReadRetention(reader)
	}
	if err := reader.Finish(); err != nil {
		return syncResult{}, err
	}
	if result.retention != nil {
		c.retention.Store(result.retention)
	}
	return result, nil
}

// heldSync is a syncRequest with awaitsChange, on a root replica or a source.
type heldSync struct {
	syncRequest
	incoming *request
	// encodedAge is nil on a root replica.
	encodedAge []byte
}

// heldSyncs belongs to one loop.
type heldSyncs struct {
	requests []*heldSync
	// answer finishes a request with the current state.
	answer func(*heldSync)
}

// holdSync answers held at the next answerAll, or after timeout.
func (h *heldSyncs) holdSync(held *heldSync, timeout time.Duration, postAfter func(time.Duration, func())) {
	h.requests = append(h.requests, held)
	postAfter(timeout, func() {
		if index := slices.Index(h.requests, held); index >= 0 {
			h.requests = slices.Delete(h.requests, index, index+1)
			h.answer(held)
		}
	})
}

func (h *heldSyncs) answerAll() {
	for _, held := range h.requests {
		h.answer(held)
	}
	h.requests = nil
}

// sendUpdate runs on a worker.
func (h *heldSync) sendUpdate(updates *directory.UpdateIndex, current *directory.Directory, retention []byte) {
	var encodedDirectory []byte
	if current.Version > h.knownVersion {
		encodedDirectory = updates.Encode(current, h.baseVersion)
	} else {
		// Without this version in the index, the next answer would be the whole directory.
		updates.Encode(current, current.Version)
	}
	h.incoming.sendBody(append(codec.AppendBytes(h.encodedAge, encodedDirectory), retention...))
}

func (m *machine) serveSync(incoming *request, argument []byte) {
	held := &heldSync{syncRequest: decodeSyncRequest(argument), incoming: incoming}
	if held.awaitsChange && held.retentionIndex != 0 && m.state.Directory.Version <= held.knownVersion && m.isCurrent() {
		m.heldSyncs.holdSync(held, maxSyncHold, m.group.GetLoop().PostAfter)
	} else {
		m.answerSync(held)
	}
}

func (m *machine) answerSync(held *heldSync) {
	encodeRetention := m.getRetentionEncoder(held.incoming.from, held.retentionIndex)
	held.incoming.response.isProvisional = m.isClosed || !m.isCurrent()
	held.incoming.response.rootIndex = m.state.Index
	current := m.state.Directory
	m.service.config.DirectoryWorkers.Post(func() {
		held.sendUpdate(&m.service.directoryUpdates, current, encodeRetention())
	})
}

// directoryRelay receives the directory and the retention from the source of a node, and passes them to its children.
// It belongs to ClientConfig.TreeLoop.
//
// The answer of a source starts with the time since a root replica gave it. A node asks a root replica itself once that
// time reaches the poll interval, so sources that have lost the root hide a revocation no longer than polling would.
// Without the age, each level of the tree would add that interval.
type directoryRelay struct {
	client *Client
	handle SyncHandler
	// latest has both its fields once a sync has succeeded, and encodeRetention encodes its retention once.
	latest          syncResult
	encodeRetention func() []byte
	// answeredAt is the elapsed time at which a root replica gave latest. From currentUntil, children must ask the root.
	answeredAt, currentUntil time.Duration
	children                 heldSyncs
	updates                  directory.UpdateIndex
}

// FollowDirectory calls handle with each new directory, and otherwise about once a second. It may be called once.
func (c *Client) FollowDirectory(handle SyncHandler) {
	c.relay.handle = handle
	c.config.TreeLoop.Post(c.relay.startSync)
}

func (r *directoryRelay) getPollInterval() time.Duration {
	tree := &r.client.tree
	tree.updatePlan()
	return max(pollInterval, time.Duration(tree.nodeCount)*pollIntervalPerNode)
}

func (r *directoryRelay) startSync() {
	client := r.client
	known, base := client.getRetention(), client.config.GetDirectory()
	usesTree, remaining := client.usesTree(), r.currentUntil-client.config.Clock.GetElapsed()
	request := syncRequest{
		knownVersion: base.Version, retentionIndex: known.RootIndex, baseVersion: base.Version,
		awaitsChange: usesTree && remaining > maxSyncHold,
	}
	finishSync := func(received *response, result syncResult, age time.Duration, err error) {
		result.retention = cmp.Or(result.retention, known)
		r.handle(result.directory, result.retention, err)
		delay := r.getPollInterval()
		if err == nil && !received.isProvisional {
			r.publishResult(syncResult{directory: cmp.Or(result.directory, base), retention: result.retention}, age)
			if usesTree {
				delay = min(delay, getSyncDelay(result.directory))
			}
		}
		client.config.TreeLoop.PostAfter(delay, r.startSync)
	}
	handleResponse := func(received *response, failure *cutlinev1.Error) {
		if failure != nil {
			finishSync(nil, syncResult{}, 0, failure)
			return
		}
		reader, answeredAt := codec.NewReader(received.body), client.config.Clock.GetElapsed()
		if received.isFromSource {
			answeredAt -= time.Duration(reader.ReadInt())
		}
		// A whole directory would delay the cuts of this node and its children by milliseconds.
		client.config.DirectoryWorkers.Post(func() {
			result, err := client.decodeSyncResult(reader.ReadRest(), base)
			client.config.TreeLoop.Post(func() { finishSync(received, result, client.config.Clock.GetElapsed()-answeredAt, err) })
		})
	}
	const timeout = 5 * time.Second
	maxSourceWait := min(max(remaining, 0)+syncRefusalLead, sourceTimeout)
	client.tree.callUpstream(callSync, request.encodeRequest(), maxSourceWait, timeout, handleResponse)
}

// getSyncDelay returns the time until the next sync after one that has returned received, which may be nil.
func getSyncDelay(received *directory.Directory) time.Duration {
	if received == nil {
		return minSyncInterval
	}
	return minSyncInterval + time.Duration(len(received.Cells))*syncIntervalPerCell
}

func (r *directoryRelay) publishResult(result syncResult, age time.Duration) {
	r.client.remoteSyncAt.Store(0)
	r.answeredAt = max(r.answeredAt, r.client.config.Clock.GetElapsed()-age)
	r.currentUntil = r.answeredAt + r.getPollInterval() - syncRefusalLead
	if result.retention != r.latest.retention {
		r.encodeRetention = sync.OnceValue(func() []byte { return result.retention.AppendTo(nil) })
	}
	r.latest = result
	r.children.answerAll()
}

func (r *directoryRelay) serveChild(incoming *request, argument []byte) {
	config := &r.client.config
	held := &heldSync{syncRequest: decodeSyncRequest(argument), incoming: incoming}
	remaining := r.currentUntil - config.Clock.GetElapsed()
	if remaining <= 0 || !held.awaitsChange || r.hasNewerState(held) {
		r.answerChild(held)
	} else {
		r.children.holdSync(held, min(remaining, maxWait), config.TreeLoop.PostAfter)
	}
}

func (r *directoryRelay) hasNewerState(held *heldSync) bool {
	return r.latest.directory.Version > held.knownVersion || r.latest.retention.RootIndex > held.retentionIndex
}

func (r *directoryRelay) answerChild(held *heldSync) {
	config := &r.client.config
	now := config.Clock.GetElapsed()
	if now >= r.currentUntil {
		// Otherwise a source without a link to the root would hide each revocation from its children.
		held.incoming.response.isProvisional = true
		held.incoming.sendBody(nil)
		return
	}
	held.encodedAge = codec.AppendInt(nil, int64(now-r.answeredAt))
	latest, encodeRetention := r.latest, r.encodeRetention
	config.DirectoryWorkers.Post(func() {
		var retention []byte
		if latest.retention.RootIndex > held.retentionIndex {
			retention = encodeRetention()
		}
		held.sendUpdate(&r.updates, latest.directory, retention)
	})
}
