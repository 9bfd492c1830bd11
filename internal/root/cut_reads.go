package root

import (
	"sort"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
)

// rootCallReserve is the end of a timeout, up to half of it, in which a request that has waited for the window asks a
// root replica instead. That either has the cut, or names the reason.
const rootCallReserve = 500 * time.Millisecond

// FindCachedCut returns the cut with number if this node can answer for it at the elapsed time now, and otherwise nil.
// It does not allocate or lock. The cut must not be modified.
func (c *Client) FindCachedCut(number uint64, now time.Duration) *cut.Cut {
	return c.cuts.findCut(number, now)
}

// GetCut looks up a cut, and waits for it if it is not yet published. A cut that was
// collected is EXPIRED, unless it is pinned and requested by number. A request by
// seal time waits for a later cut, so that its answer is final.
func (c *Client) GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error)) {
	if invalid := c.checkCutRequest(request); invalid != nil {
		done(nil, invalid)
		return
	}
	if request.GetRequireCurrent() {
		done = c.requireCurrentCut(done)
	}
	now := c.config.Clock.GetElapsed()
	read := &cutRead{client: c, request: request, deadline: now + timeout, done: admitCutRead(c, done)}
	switch {
	case read.done == nil:
	case !c.usesTree():
		read.callRoot()
	case request.GetRequireCurrent():
		read.fetchCut(fetchKey{mode: fetchConfirmed})
	case request.GetSelector() == nil:
		read.fetchCut(fetchKey{mode: fetchLatest})
	default:
		if cached := c.cuts.findCut(request.GetNumber(), now); cached != nil {
			read.sendCut(cached)
			return
		}
		read.query, _ = buildQuery(request)
		if !read.waitForLaggingRange() {
			c.waitForWindow(read.query, timeout, read.resumeRead)
		}
	}
}

// admitCutRead returns the callback that ends an admitted read. Otherwise it fails the read, and returns nil.
func admitCutRead[Value any](c *Client, done func(Value, error)) func(Value, error) {
	if c.cutReadCount.Add(1) > maxRequestCount {
		c.cutReadCount.Add(-1)
		var zero Value
		done(zero, newOverloaded())
		return nil
	}
	return func(value Value, err error) {
		c.cutReadCount.Add(-1)
		done(value, err)
	}
}

// waitForWindow calls resume, possibly inline, with a window whose last cut satisfies query, or with nil if the caller
// must ask the root.
func (c *Client) waitForWindow(query cut.Query, timeout time.Duration, resume func(*cachedBatch)) {
	now := c.config.Clock.GetElapsed()
	c.cuts.renewSubscription(now)
	switch window := c.cuts.loadUsable(&c.cuts.window, now); {
	case window == nil || query.MinNumber > window.getLast().Number+maxCutLead:
		resume(nil)
	case query.IsSatisfiedBy(window.getLast().Cut):
		resume(window)
	case timeout < 4*expiryInterval:
		resume(nil)
	default:
		waiting := cacheWaiter{query: query, deadline: now + timeout - min(timeout/2, rootCallReserve), resume: resume}
		c.config.TreeLoop.Post(func() { c.cuts.waitForCut(waiting) })
	}
}

// cutRead is a GetCut in progress.
type cutRead struct {
	client   *Client
	request  *cutlinev1.GetCutRequest
	query    cut.Query
	deadline time.Duration
	done     func(*cutlinev1.Cut, error)
}

func (r *cutRead) resumeRead(window *cachedBatch) {
	if window != nil || !r.waitForLaggingRange() {
		r.searchWindow(window)
	}
}

func (r *cutRead) searchWindow(window *cachedBatch) {
	switch found := r.findInWindow(window); {
	case found != nil:
		r.sendCut(found)
	case r.request.GetNumber() != 0:
		r.fetchCut(fetchKey{mode: fetchNumber, number: r.request.GetNumber()})
	default:
		r.callRoot()
	}
}

// findInWindow returns nil unless window, which may be nil, determines the answer.
func (r *cutRead) findInWindow(window *cachedBatch) *cut.Cut {
	if window == nil {
		return nil
	}
	cuts := window.cuts
	index := sort.Search(len(cuts), func(index int) bool { return r.query.IsSatisfiedBy(cuts[index].Cut) })
	switch {
	case cuts[index].Number == r.query.MinNumber:
		return cuts[index].Cut
	case index == 0:
		// A cut before the window may satisfy the query too.
		return nil
	case r.query.MinSealedAt != 0:
		return cuts[index-1].Cut
	case r.query.MinPosition != 0 && r.query.MinPosition <= window.lostThrough:
		// A recovery raises the position of its cell above the lost writes.
		return nil
	default:
		return cuts[index].Cut
	}
}

func (r *cutRead) fetchCut(key fetchKey) {
	handleResult := func(result fetchResult) {
		switch {
		case result.err != nil:
			r.done(nil, result.err.CloneVT())
		case result.isProvisional && key.mode == fetchConfirmed:
			r.done(nil, newProvisionalCutError(result.batch.getLast().Number))
		default:
			r.sendCut(result.batch.getLast().Cut)
		}
	}
	r.client.config.TreeLoop.Post(func() { r.client.cuts.shareFetch(key, r.deadline, handleResult) })
}

func (r *cutRead) sendCut(found *cut.Cut) {
	cluster, ranges := r.client.config.GetDirectory(), r.request.GetRanges()
	if getSizeFlag(cluster, ranges) == 0 {
		r.done(buildCutMessage(found, ranges, cluster), nil)
		return
	}
	r.client.largeAnswers.addAnswer(largeAnswer{
		deadline: r.deadline,
		refuse:   func(err error) { r.done(nil, err) },
		send: func() int {
			message := buildCutMessage(found, ranges, cluster)
			sizeBytes := message.SizeVT()
			r.done(message, nil)
			return sizeBytes
		},
	})
}

// callRoot lets a root replica evaluate the request.
func (r *cutRead) callRoot() {
	timeout := r.deadline - r.client.config.Clock.GetElapsed()
	startCall(r.client, nil, timeout, r.client.newCutRead(r.request), unmarshalMessage[cutlinev1.Cut], r.done)
}

func (c *Client) newCutRead(request *cutlinev1.GetCutRequest) func(*call) {
	start := newRead(callGetCut|getSizeFlag(c.config.GetDirectory(), request.GetRanges()), marshalMessage(request))
	if request.GetRequireCurrent() {
		return refuseProvisionalCut(start)
	}
	return start
}

// ListCuts returns one or more consecutive cuts, starting at from (0: the latest), and waits
// for the first. The cuts are shared, and must not be modified.
func (c *Client) ListCuts(
	from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error),
) {
	c.listCuts(from, ranges, timeout, c.callListCuts, done)
}

// listCall lists cuts on a root replica.
type listCall func(from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error))

// listCuts uses callRoot for the cuts that this node has not cached.
func (c *Client) listCuts(
	from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, callRoot listCall, done func([]*cutlinev1.Cut, error),
) {
	if invalid := validateRanges(ranges); invalid != nil {
		done(nil, invalid)
		return
	}
	if from == 0 {
		c.GetCut(&cutlinev1.GetCutRequest{Ranges: ranges}, timeout, func(latest *cutlinev1.Cut, err error) {
			if err != nil {
				done(nil, err)
			} else {
				done([]*cutlinev1.Cut{latest}, nil)
			}
		})
		return
	}
	if !c.usesTree() {
		callRoot(from, ranges, timeout, done)
		return
	}
	finish := admitCutRead(c, done)
	if finish == nil {
		return
	}
	deadline := c.config.Clock.GetElapsed() + timeout
	c.waitForWindow(cut.Query{MinNumber: from}, timeout, func(window *cachedBatch) {
		if window == nil || from < window.cuts[0].Number {
			callRoot(from, ranges, deadline-c.config.Clock.GetElapsed(), finish)
		} else {
			c.sendCutList(window.cuts[from-window.cuts[0].Number:], ranges, deadline, finish)
		}
	})
}

// sendCutList passes the messages for a prefix of cuts to done.
func (c *Client) sendCutList(
	cuts []*packedCut, ranges *cutlinev1.KeyRange, deadline time.Duration, done func([]*cutlinev1.Cut, error),
) {
	cluster := c.config.GetDirectory()
	send := func() int {
		messages, builtBytes := c.messages.listMessages(cuts, ranges, cluster)
		done(messages, nil)
		return builtBytes
	}
	if getSizeFlag(cluster, ranges) == 0 {
		send()
		return
	}
	c.largeAnswers.addAnswer(largeAnswer{deadline: deadline, send: send, refuse: func(err error) { done(nil, err) }})
}

func (c *Client) callListCuts(
	from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error),
) {
	argument := marshalMessage(&cutlinev1.WatchCutsRequest{From: from, Ranges: ranges})
	header := callListCuts | getSizeFlag(c.config.GetDirectory(), ranges)
	startCall(c, nil, timeout, newRead(header, argument), decodeCuts, done)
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
