package stream

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A rate is averaged over about rateSampleCount measurements.
	rateSampleCount = 3
	// redirectInterval is how long a session that has been redirected is left alone. Its
	// client may ignore redirects.
	redirectInterval = time.Minute
)

// sessionSet measures the open sessions, and redirects some of them to other nodes.
type sessionSet struct {
	// mutex is taken before that of a session.
	mutex      sync.Mutex
	meters     map[*session]*sessionMeter
	measuredAt time.Duration
}

type sessionMeter struct {
	startedCount   int
	rate           float64
	nextRedirectAt time.Duration
}

func (s *sessionSet) addSession(added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.meters == nil {
		s.meters = make(map[*session]*sessionMeter)
	}
	s.meters[added] = new(sessionMeter)
}

func (s *sessionSet) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.meters, removed)
}

// MeasureClients returns the operations per second on all streams since the previous call.
func (s *Server) MeasureClients() (totalRate float64) {
	set, now := &s.sessions, s.getElapsed()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	seconds := max(now-set.measuredAt, time.Millisecond).Seconds()
	set.measuredAt = now
	for measured, meter := range set.meters {
		measured.mutex.Lock()
		rate := float64(measured.startedCount-meter.startedCount) / seconds
		meter.startedCount = measured.startedCount
		measured.mutex.Unlock()
		meter.rate += (rate - meter.rate) / rateSampleCount
		totalRate += rate
	}
	return totalRate
}

// RedirectClients asks streams with about rate operations per second in total to move to endpoint.
func (s *Server) RedirectClients(rate float64, endpoint string) {
	set, now := &s.sessions, s.getElapsed()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	busiest := slices.SortedFunc(maps.Keys(set.meters), func(left, right *session) int { return cmp.Compare(set.meters[right].rate, set.meters[left].rate) })
	for _, candidate := range busiest {
		// A stream of up to twice the remaining rate still narrows the difference between the nodes.
		if meter := set.meters[candidate]; meter.rate >= 1 && meter.rate <= 1.5*rate && now >= meter.nextRedirectAt {
			rate, meter.nextRedirectAt = rate-meter.rate, now+redirectInterval
			candidate.mutex.Lock()
			candidate.redirect, candidate.isResponseDue = endpoint, true
			candidate.unlockAndNotify()
		}
	}
}
