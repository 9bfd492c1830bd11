package root

import (
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// A window holds at most maxWindowBytes of cuts, or else the last response.
	maxWindowBytes = 256 << 10
	// A window that was not extended for maxWindowAge is not used, since its cuts may have expired.
	maxWindowAge = time.Second
	// maxWindowCount bounds the ranges whose cuts a node holds.
	maxWindowCount = 128
	// A node waits followIntervalPerNode for each node of its region before it asks for the
	// cuts after a window, so a replica gets at most 4,000 such calls a second for one range.
	followIntervalPerNode = 250 * time.Microsecond
	maxFollowInterval     = 50 * time.Millisecond
)

// followers lets the callers of ListCuts on one node share calls and their results. The load
// on a root replica then grows with the nodes of its region, not with their clients.
type followers struct {
	mutex sync.Mutex
	// windows is ordered from the least recently extended.
	windows []*cutWindow
	calls   map[listKey]*sharedList
}

// cutWindow holds the newest consecutive cuts that were listed for one range.
type cutWindow struct {
	ranges     string
	cuts       []*cutlinev1.Cut
	size       int
	nextCallAt time.Duration
}

type listKey struct {
	// ranges is the encoding of a request with only that field.
	ranges string
	from   uint64
}

// sharedList is a call in progress, with the callers that wait for it.
type sharedList struct {
	deadline time.Duration
	callers  []listCaller
}

type listCaller struct {
	deadline time.Duration
	done     func([]*cutlinev1.Cut, error)
}

// ListCuts returns one or more consecutive cuts, starting at from (0: the latest), and waits
// for the first. The cuts are shared, and must not be modified.
func (c *Client) ListCuts(from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error)) {
	if from == 0 {
		// A window may be older than a cut that the caller has already seen.
		c.callListCuts(from, ranges, timeout, done)
		return
	}
	key := listKey{ranges: string(marshalMessage(&cutlinev1.WatchCutsRequest{Ranges: ranges})), from: from}
	f, now := &c.followers, c.config.Clock.GetElapsed()
	caller, delay := listCaller{deadline: now + timeout, done: done}, time.Duration(0)
	f.mutex.Lock()
	if index := f.findWindow(key.ranges); index >= 0 && now < f.windows[index].nextCallAt+maxWindowAge {
		window := f.windows[index]
		// The subtraction wraps around for an older cut.
		if offset := from - window.cuts[0].Number; offset < uint64(len(window.cuts)) {
			cuts := slices.Clip(window.cuts[offset:])
			f.mutex.Unlock()
			done(cuts, nil)
			return
		} else if offset == uint64(len(window.cuts)) {
			delay = min(max(0, window.nextCallAt-now), timeout/2)
		}
	}
	shared := f.calls[key]
	canJoin := shared != nil && shared.deadline <= caller.deadline && len(shared.callers) < maxRequestCount
	if canJoin {
		shared.callers = append(shared.callers, caller)
	} else if shared == nil {
		f.calls[key] = &sharedList{deadline: caller.deadline, callers: []listCaller{caller}}
	}
	f.mutex.Unlock()
	switch {
	case canJoin:
	case shared != nil:
		c.callListCuts(from, ranges, timeout, done)
	default:
		c.config.Loop.PostAfter(delay, func() {
			c.callListCuts(from, ranges, timeout-delay, func(cuts []*cutlinev1.Cut, err error) { c.finishSharedList(key, ranges, cuts, err) })
		})
	}
}

func (c *Client) finishSharedList(key listKey, ranges *cutlinev1.KeyRange, cuts []*cutlinev1.Cut, err error) {
	f, now, interval := &c.followers, c.config.Clock.GetElapsed(), c.getFollowInterval()
	f.mutex.Lock()
	shared := f.calls[key]
	delete(f.calls, key)
	if err == nil {
		f.addCuts(key.ranges, cuts, now+interval)
	}
	f.mutex.Unlock()
	for _, caller := range shared.callers {
		if err != nil && now >= shared.deadline && now < caller.deadline {
			c.ListCuts(key.from, ranges, caller.deadline-now, caller.done)
		} else {
			caller.done(slices.Clip(cuts), err)
		}
	}
}

func (c *Client) getFollowInterval() time.Duration {
	cluster := c.config.GetDirectory()
	self := cluster.GetNode(c.config.Endpoint.GetNodeID())
	if self == nil {
		return 0
	}
	return min(followIntervalPerNode*time.Duration(len(cluster.ListRegionNodes(self.Region))), maxFollowInterval)
}

func (f *followers) findWindow(ranges string) int {
	return slices.IndexFunc(f.windows, func(window *cutWindow) bool { return window.ranges == ranges })
}

// addCuts extends or replaces the window of ranges, unless it has newer cuts.
func (f *followers) addCuts(ranges string, cuts []*cutlinev1.Cut, nextCallAt time.Duration) {
	window := &cutWindow{ranges: ranges}
	if index := f.findWindow(ranges); index >= 0 {
		last := f.windows[index].cuts[len(f.windows[index].cuts)-1].Number
		if last >= cuts[len(cuts)-1].Number {
			return
		}
		if last+1 >= cuts[0].Number && nextCallAt < f.windows[index].nextCallAt+maxWindowAge {
			window, cuts = f.windows[index], cuts[last+1-cuts[0].Number:]
		}
		f.windows = slices.Delete(f.windows, index, index+1)
	} else if len(f.windows) == maxWindowCount {
		f.windows = slices.Delete(f.windows, 0, 1)
	}
	for _, added := range cuts {
		window.size += added.SizeVT()
	}
	window.cuts, window.nextCallAt = append(window.cuts, cuts...), nextCallAt
	for len(window.cuts) > len(cuts) && (window.size > maxWindowBytes || len(window.cuts) > maxListCutCount) {
		window.size, window.cuts = window.size-window.cuts[0].SizeVT(), window.cuts[1:]
	}
	f.windows = append(f.windows, window)
}
