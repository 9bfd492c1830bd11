package stream

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A rate is averaged over about rateSampleCount measurements.
	rateSampleCount = 3
	// redirectInterval is how long a session that has been redirected is left alone. Its
	// client may ignore redirects.
	redirectInterval = time.Minute
)

// sessionSet holds the open sessions of all loops. It is safe for concurrent use.
type sessionSet struct {
	// listMutex guards sessions, and the element of each meter.
	listMutex sync.Mutex
	sessions  list.List
	// rateMutex guards measuredAt, and the rate and nextRedirectAt of each meter.
	rateMutex  sync.Mutex
	measuredAt time.Duration
}

// sessionMeter is the part of a session that other goroutines use.
type sessionMeter struct {
	element *list.Element
	// startedCount counts the operations since the last measurement.
	startedCount   atomic.Uint64
	rate           float64
	nextRedirectAt time.Duration
}

func (s *sessionSet) addSession(added *session) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	added.meter.element = s.sessions.PushBack(added)
}

func (s *sessionSet) removeSession(removed *session) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	s.sessions.Remove(removed.meter.element)
}

// copyRate lets successor continue the measurement of previous.
func (s *sessionSet) copyRate(successor, previous *session) {
	s.rateMutex.Lock()
	defer s.rateMutex.Unlock()
	successor.meter.rate = previous.meter.rate
	successor.meter.nextRedirectAt = previous.meter.nextRedirectAt
	successor.meter.startedCount.Add(previous.meter.startedCount.Swap(0))
}

// listSessions returns the sessions in the order in which they were opened.
func (s *sessionSet) listSessions() []*session {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	listed := make([]*session, 0, s.sessions.Len())
	for element := s.sessions.Front(); element != nil; element = element.Next() {
		listed = append(listed, element.Value.(*session))
	}
	return listed
}

// MeasureClients returns the operations per second on all streams since the previous call. It also migrates
// streams between loops whose rates differ.
func (s *Server) MeasureClients() (totalRate float64) {
	set := &s.sessions
	set.rateMutex.Lock()
	defer set.rateMutex.Unlock()
	now := s.config.GetElapsed()
	seconds := max(now-set.measuredAt, time.Millisecond).Seconds()
	set.measuredAt = now
	sessions := set.listSessions()
	for _, measured := range sessions {
		meter := &measured.meter
		rate := float64(meter.startedCount.Swap(0)) / seconds
		meter.rate += (rate - meter.rate) / rateSampleCount
		totalRate += rate
	}
	s.balanceLoops(sessions)
	return totalRate
}

// RedirectClients asks streams with about rate operations per second in total to move to endpoint.
func (s *Server) RedirectClients(rate float64, endpoint string) {
	set := &s.sessions
	set.rateMutex.Lock()
	defer set.rateMutex.Unlock()
	now := s.config.GetElapsed()
	busiest := set.listSessions()
	slices.SortFunc(busiest, func(left, right *session) int { return cmp.Compare(right.meter.rate, left.meter.rate) })
	for _, candidate := range busiest {
		meter := &candidate.meter
		// A stream of up to twice the remaining rate still narrows the difference between the nodes.
		if meter.rate < 1 || meter.rate > 1.5*rate || now < meter.nextRedirectAt {
			continue
		}
		rate -= meter.rate
		meter.nextRedirectAt = now + redirectInterval
		candidate.loop.Post(func() {
			candidate.redirect = endpoint
			candidate.requestResponse()
		})
	}
}
