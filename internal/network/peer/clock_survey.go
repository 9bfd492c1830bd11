package peer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Bounds from earlier pongs miss each later step, slew or suspend of a clock, and each cell whose revision leads
// its clock. A survey instead asks all nodes for their time and their highest revision. Only a node that does not
// answer, or that is slow and leads no cell, is estimated (journal/bugs/etcd-header-omits-write-to-other-cell.md).

const (
	// The interval between two surveys is at least surveyIntervalPerNode for each node. It is also at least 1 part in
	// surveyOverlapCount of the duration of the last survey, up to maxSurveyOverlapInterval.
	surveyIntervalPerNode    = 100 * time.Microsecond
	surveyOverlapCount       = 8
	maxSurveyOverlapInterval = 25 * time.Millisecond
	// slowSurveyMargin exceeds the jitter of round trips to one region.
	slowSurveyMargin = 50 * time.Millisecond
)

// ClockSurvey bounds the revisions of all cells.
type ClockSurvey struct {
	// Earliest is at most the revision of each write that starts after the survey has ended. It is 0 if the clock
	// of this node is not valid.
	Earliest int64
	// Latest is at least Earliest, and above the revision of each write that was acknowledged before the survey was requested.
	Latest int64
	// AwaitsCorrection is set during the first clockCorrectionTimeout of a difference above maxAgreedOffset.
	AwaitsCorrection bool
}

type clockSurveyState struct {
	getHighestRevision  func() int64
	listPossibleLeaders func() []directory.NodeID

	mutex sync.Mutex
	// waiters receive the result of the next survey, which starts at or after the elapsed time nextStartAt.
	waiters     []func(ClockSurvey)
	nextStartAt time.Duration

	// The remaining fields belong to Config.Loop.
	lastDuration time.Duration
	// All surveys that ended between these elapsed times had a difference above maxAgreedOffset. Both are 0 after any other.
	firstDisagreedAt, lastDisagreedAt time.Duration
}

// ServeClockSurveys must precede Start. getHighestRevision is safe for concurrent use, and covers each write that
// a replica of this node has applied or acknowledged. So is listPossibleLeaders, which covers the cells of those replicas.
func (e *Endpoint) ServeClockSurveys(getHighestRevision func() int64, listPossibleLeaders func() []directory.NodeID) {
	e.clockSurvey.getHighestRevision, e.clockSurvey.listPossibleLeaders = getHighestRevision, listPossibleLeaders
	e.Serve(MethodSurveyClock, func(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
		respond(e.encodeSurveyResponse(), nil)
	})
}

// encodeSurveyResponse has the cluster time 0 while that is not valid. Such a node assigns no revision.
func (e *Endpoint) encodeSurveyResponse() []byte {
	clusterTime, isValid := e.config.Clock.GetClusterTime()
	if !isValid {
		clusterTime = 0
	}
	// A former leader has stored its last revision before it steps down, so the leaders are read first.
	leaders := e.clockSurvey.listPossibleLeaders()
	response := codec.AppendInt(codec.AppendInt(nil, clusterTime), e.clockSurvey.getHighestRevision())
	response = codec.AppendUint(response, uint64(len(leaders)))
	for _, leader := range leaders {
		response = codec.AppendUint(response, uint64(leader))
	}
	return response
}

// readPossibleLeaders returns the result of listPossibleLeaders in response.
func readPossibleLeaders(response []byte) (leaders []directory.NodeID) {
	reader := codec.NewReader(response)
	_, _ = reader.ReadInt(), reader.ReadInt()
	for count := reader.ReadUint(); count > 0 && reader.Err() == nil; count-- {
		leaders = append(leaders, directory.NodeID(reader.ReadUint()))
	}
	return leaders
}

// CanSurveyClocks reports whether every node serves MethodSurveyClock.
func (e *Endpoint) CanSurveyClocks() bool {
	return e.directory.Load().FeatureLevel >= directory.FeatureLevelExtendedState
}

// SurveyClocks passes the result of a survey that starts after this call to done, which runs on Config.Loop and must
// not block. Concurrent calls share a survey. It requires CanSurveyClocks.
func (e *Endpoint) SurveyClocks(done func(ClockSurvey)) {
	state := &e.clockSurvey
	state.mutex.Lock()
	state.waiters = append(state.waiters, done)
	isFirst, delay := len(state.waiters) == 1, state.nextStartAt-e.config.Clock.GetElapsed()
	state.mutex.Unlock()
	if isFirst && delay > 0 {
		e.config.Loop.PostAfter(delay, e.startClockSurvey)
	} else if isFirst {
		e.config.Loop.Post(e.startClockSurvey)
	}
}

func (e *Endpoint) startClockSurvey() {
	state, cluster, startedAt := &e.clockSurvey, e.directory.Load(), e.config.Clock.GetElapsed()
	var nodes []directory.NodeID
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; !node.Retired && node.ID != e.config.Self {
			nodes = append(nodes, node.ID)
		}
	}
	overlapInterval := min(state.lastDuration/surveyOverlapCount, maxSurveyOverlapInterval)
	state.mutex.Lock()
	waiters := state.waiters
	state.waiters, state.nextStartAt = nil, startedAt+max(time.Duration(len(nodes))*surveyIntervalPerNode, overlapInterval)
	state.mutex.Unlock()

	responses := map[directory.NodeID][]byte{e.config.Self: e.encodeSurveyResponse()}
	pendingSlowNodes, pendingCount, isFinished := e.findSlowNodes(cluster), len(nodes), false
	finishIfComplete := func() {
		if pendingCount > len(pendingSlowNodes) || pendingCount > 0 && mayHaveUnreportedWrites(cluster, responses, pendingSlowNodes) {
			return
		}
		isFinished = true
		e.surveySilentLeaders(nodes, responses, func() {
			state.lastDuration = e.config.Clock.GetElapsed() - startedAt
			survey := e.evaluateSurvey(cluster, responses, startedAt)
			for _, done := range waiters {
				done(survey)
			}
		})
	}
	for _, node := range nodes {
		e.Call(node, MethodSurveyClock, nil, remoteSilenceTimeout, func(response []byte, err error) {
			e.config.Loop.Post(func() {
				if isFinished {
					return
				}
				if err == nil {
					responses[node] = response
				}
				pendingCount--
				delete(pendingSlowNodes, node)
				finishIfComplete()
			})
		})
	}
	finishIfComplete()
}

// surveySilentLeaders adds the responses of those of nodes that have not answered, but that others name as possible leaders.
// Such a node assigns revisions from its own clock, so it is asked through those others. done runs on Config.Loop, possibly inline.
func (e *Endpoint) surveySilentLeaders(nodes []directory.NodeID, responses map[directory.NodeID][]byte, done func()) {
	relaysByLeader := map[directory.NodeID][]directory.NodeID{}
	if len(responses) <= len(nodes) {
		for _, node := range nodes {
			for _, leader := range readPossibleLeaders(responses[node]) {
				if responses[leader] == nil && slices.Contains(nodes, leader) {
					relaysByLeader[leader] = append(relaysByLeader[leader], node)
				}
			}
		}
	}
	pendingCount := len(relaysByLeader)
	if pendingCount == 0 {
		done()
		return
	}
	for _, leader := range slices.Sorted(maps.Keys(relaysByLeader)) {
		relays, request := relaysByLeader[leader], EncodeRelayRequest(leader, MethodSurveyClock, nil, remoteSilenceTimeout)
		e.CallAll(relays, MethodRelay, request, remoteSilenceTimeout, e.config.Loop, func(relayed map[directory.NodeID][]byte) {
			if index := slices.IndexFunc(relays, func(relay directory.NodeID) bool { return relayed[relay] != nil }); index >= 0 {
				responses[leader] = relayed[relays[index]]
			}
			if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}

// findSlowNodes returns the other nodes whose last round trip exceeds the median of their region by slowSurveyMargin.
func (e *Endpoint) findSlowNodes(cluster *directory.Directory) map[directory.NodeID]bool {
	roundTrips, regionRoundTrips := map[*directory.Node]time.Duration{}, map[string][]time.Duration{}
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; !node.Retired && node.ID != e.config.Self {
			if roundTrip := e.GetRoundTrip(node.ID); roundTrip > 0 {
				roundTrips[node], regionRoundTrips[node.Region] = roundTrip, append(regionRoundTrips[node.Region], roundTrip)
			}
		}
	}
	for _, samples := range regionRoundTrips {
		slices.Sort(samples)
	}
	slowNodes := map[directory.NodeID]bool{}
	for node, roundTrip := range roundTrips {
		if samples := regionRoundTrips[node.Region]; roundTrip > samples[(len(samples)-1)/2]+slowSurveyMargin {
			slowNodes[node.ID] = true
		}
	}
	return slowNodes
}

// mayHaveUnreportedWrites reports whether one of pendingNodes may lead a cell. It does not if a quorum of each of its
// cells follows other nodes in responses.
func mayHaveUnreportedWrites(cluster *directory.Directory, responses map[directory.NodeID][]byte, pendingNodes map[directory.NodeID]bool) bool {
	for _, response := range responses {
		if slices.ContainsFunc(readPossibleLeaders(response), func(leader directory.NodeID) bool { return pendingNodes[leader] }) {
			return true
		}
	}
	for node := range findUnconfirmedVoters(cluster, responses) {
		if pendingNodes[node] {
			return true
		}
	}
	return false
}

// evaluateSurvey combines responses with the estimated clocks of the other nodes of cluster.
func (e *Endpoint) evaluateSurvey(cluster *directory.Directory, responses map[directory.NodeID][]byte, startedAt time.Duration) ClockSurvey {
	var survey ClockSurvey
	var clusterTimes []int64
	var silentNodes []directory.NodeID
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		reader := codec.NewReader(responses[node.ID])
		clusterTime, highestRevision := reader.ReadInt(), reader.ReadInt()
		switch {
		case reader.Err() != nil:
			if !node.Retired {
				silentNodes = append(silentNodes, node.ID)
			}
			continue
		case clusterTime != 0:
			clusterTimes = append(clusterTimes, clusterTime)
		case node.ID == e.config.Self:
			return ClockSurvey{}
		}
		survey.Latest = max(survey.Latest, highestRevision+1)
	}
	if len(clusterTimes) == 0 {
		return ClockSurvey{}
	}
	// The clocks cover the last writes of a leader that has restarted, until a replica applies them again. A single
	// clock that is far ahead counts only through the revisions that it has assigned.
	slices.Sort(clusterTimes)
	if last := len(clusterTimes) - 1; last > 0 && clusterTimes[last]-clusterTimes[last-1] > maxAgreedOffset.Microseconds() {
		clusterTimes = clusterTimes[:last]
	}
	survey.Earliest, survey.Latest = clusterTimes[0], max(survey.Latest, slices.Max(clusterTimes))
	now := e.config.Clock.GetElapsed()
	if len(silentNodes) > 0 {
		e.includeSilentClocks(&survey, silentNodes, findUnconfirmedVoters(cluster, responses), startedAt)
	}
	survey.AwaitsCorrection = e.clockSurvey.recordDifference(survey.Latest-survey.Earliest, now)
	return survey
}

// findUnconfirmedVoters returns the nodes with a voter of a cell of which no quorum is in responses.
func findUnconfirmedVoters(cluster *directory.Directory, responses map[directory.NodeID][]byte) map[directory.NodeID]bool {
	hasAnswered := func(voter directory.ReplicaID) bool { return responses[voter.GetNode()] != nil }
	unconfirmed := map[directory.NodeID]bool{}
	for index := range cluster.Cells {
		if membership := &cluster.Cells[index].Membership; !membership.HasQuorum(hasAnswered) {
			for _, voter := range membership.ListVoters() {
				unconfirmed[voter.GetNode()] = true
			}
		}
	}
	return unconfirmed
}

// includeSilentClocks widens survey to the last measurements of silentNodes. One that is unconfirmed may be writing
// beyond a partition, so its measurement does not expire. The writes of any other appear in the revisions of its followers.
func (e *Endpoint) includeSilentClocks(
	survey *ClockSurvey, silentNodes []directory.NodeID, isUnconfirmed map[directory.NodeID]bool, startedAt time.Duration,
) {
	now := e.config.Clock.GetElapsed()
	clusterTime, _ := e.config.Clock.GetClusterTime()
	ownOffset := clusterTime - now.Microseconds()
	for _, node := range silentNodes {
		measured := &e.getPeer(node).clockBounds
		if measured.measuredAt == 0 {
			continue
		}
		age, isExpired := now-measured.measuredAt, !measured.isValidAt(now)
		// Bounds that widened without end would fail all etcd calls after some hours without a region.
		widenedUntil := min(now, measured.measuredAt+maxClockBoundsAge)
		lead, lag := measured.getOffsets(widenedUntil, ownOffset)
		if isClockOutlier(lag, age) && (isExpired || e.clockSpread.agreesWithMajority) ||
			!isUnconfirmed[node] && (isExpired || isClockOutlier(lead, age)) {
			continue
		}
		bounds := measured.clockBounds
		if measured.recent.isValidAt(measured.measuredAt) {
			bounds = measured.recent
		}
		possibleLead, possibleLag := bounds.getPossibleOffsets(widenedUntil, ownOffset)
		if !isUnconfirmed[node] && bounds.upper-bounds.lower > maxRemoteRoundTrip.Microseconds() {
			// A node that has only been measured over so slow a link would fail all calls. It counts with its proven offsets.
			possibleLead, possibleLag = 0, 0
		}
		survey.Earliest = min(survey.Earliest, clusterTime-max(lag, possibleLag))
		survey.Latest = max(survey.Latest, ownOffset+startedAt.Microseconds()+max(lead, possibleLead))
	}
}

// recordDifference takes that of a survey which ended at the elapsed time now, and returns its AwaitsCorrection.
func (s *clockSurveyState) recordDifference(difference int64, now time.Duration) bool {
	if difference <= maxAgreedOffset.Microseconds() {
		s.firstDisagreedAt, s.lastDisagreedAt = 0, 0
		return false
	}
	if s.firstDisagreedAt == 0 || now-s.lastDisagreedAt > clockCorrectionTimeout {
		s.firstDisagreedAt = now
	}
	s.lastDisagreedAt = now
	return now-s.firstDisagreedAt < clockCorrectionTimeout
}
