package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	// clockPeerCount regional peers are always pinged, for their clock readings.
	clockPeerCount = 4
	// A regional reading is used if its round trip and its age are within these limits.
	maxReadingRoundTrip = 100 * time.Millisecond
	maxReadingAge       = 500 * time.Millisecond
	// maxRemoteRoundTrip keeps the error of a remote reading below the offsets that the clock acts on.
	maxRemoteRoundTrip = time.Second
	// After slowReadingTickCount ticks without a valid clock, a node applies the rules for remote readings to a regional
	// peer that has no other. Their lower bound cannot put it ahead of its region.
	slowReadingTickCount = 20

	// A survey pings one node of each other region on one tick in surveyTickCount. A starting node
	// waits for the result, so it pings more nodes, and more often.
	surveyTickCount      = 20
	startSurveyTickCount = 4
	startSurveyNodeCount = 3
	// Without a survey, a node pings one remote node on one tick in sampleTickCount. Otherwise a
	// region whose wall clocks are behind as well might never notice its offset.
	sampleTickCount = 200
)

// clockSample is a reading with the elapsed time at which it held, which is 0 if there is none.
type clockSample struct {
	reading clock.Reading
	takenAt time.Duration
}

// appendReading appends the reading as of the elapsed time now, unless it is older than maxAge.
func (s *clockSample) appendReading(readings []clock.Reading, now, maxAge time.Duration) []clock.Reading {
	age := now - s.takenAt
	if s.takenAt == 0 || age > maxAge {
		return readings
	}
	reading := s.reading
	reading.ClusterTime += age.Microseconds()
	reading.WallTime += age.Microseconds()
	return append(readings, reading)
}

// clockSamples holds the last usable reading of a peer, by the rules for each kind of peer.
type clockSamples struct {
	regional clockSample
	remote   clockSample
}

func (s *clockSamples) addPong(pong *receivedPong) {
	if pong.roundTrip <= maxReadingRoundTrip {
		s.regional = clockSample{reading: pong.reading, takenAt: pong.receivedAt - pong.roundTrip/2}
	}
	if pong.roundTrip <= maxRemoteRoundTrip {
		// This is a lower bound, so a region that catches up over an asymmetric path does not overshoot.
		s.remote = clockSample{reading: pong.reading, takenAt: pong.receivedAt}
	}
}

// remoteRegions lists the nodes of the other regions that are not retired.
type remoteRegions struct {
	nodes         [][]directory.NodeID
	indexesByNode map[directory.NodeID]int
}

func listRemoteRegions(current *directory.Directory, self directory.NodeID) remoteRegions {
	regions := remoteRegions{indexesByNode: map[directory.NodeID]int{}}
	ownRegion := current.GetNode(self).Region
	indexesByName := map[string]int{}
	for nodeIndex := range current.Nodes {
		node := &current.Nodes[nodeIndex]
		if node.Retired || node.Region == ownRegion {
			continue
		}
		index, isKnown := indexesByName[node.Region]
		if !isKnown {
			index = len(regions.nodes)
			indexesByName[node.Region] = index
			regions.nodes = append(regions.nodes, nil)
		}
		regions.nodes[index] = append(regions.nodes[index], node.ID)
		regions.indexesByNode[node.ID] = index
	}
	return regions
}

// GetWallTime returns that of this node, in Unix microseconds.
func (e *Endpoint) GetWallTime() int64 { return e.config.Clock.GetReading().WallTime }

// listClockPeers returns the nodes that follow self in regionNodes, ordered by pool. Most are thus in the pool of self,
// and all nodes still form one ring.
func listClockPeers(current *directory.Directory, regionNodes []directory.NodeID, self directory.NodeID) (clockPeers []directory.NodeID) {
	regionNodes = slices.SortedStableFunc(slices.Values(regionNodes), func(left, right directory.NodeID) int {
		return cmp.Compare(current.GetNode(left).Pool, current.GetNode(right).Pool)
	})
	ownIndex := slices.Index(regionNodes, self)
	for distance := 1; distance <= min(clockPeerCount, len(regionNodes)); distance++ {
		clockPeers = append(clockPeers, regionNodes[(ownIndex+distance)%len(regionNodes)])
	}
	return clockPeers
}

func (e *Endpoint) adjustClock(peers []*peerState, now time.Duration) {
	for _, node := range e.clockPeers {
		e.IsLive(node)
	}
	clusterTime, isValid := e.config.Clock.GetClusterTime()
	acceptsSlowReadings := !isValid && e.tickCount > slowReadingTickCount
	var readings []clock.Reading
	regions := make(clock.RemoteRegions, len(e.remoteRegions.nodes))
	for _, sampled := range peers {
		if index, isRemote := e.remoteRegions.indexesByNode[sampled.id]; isRemote {
			regions[index] = sampled.clockSamples.remote.appendReading(regions[index], now, clock.MaxRemoteReadingAge)
		} else if e.IsRegional(sampled.id) {
			readingCount := len(readings)
			readings = sampled.clockSamples.regional.appendReading(readings, now, maxReadingAge)
			// A slow reading also counts if it proves that this clock is far behind, as after a suspend.
			isFarAhead := isValid && sampled.clockSamples.remote.reading.ClusterTime-clusterTime > clock.MaxRevisionLead
			if (acceptsSlowReadings || isFarAhead) && len(readings) == readingCount {
				readings = sampled.clockSamples.remote.appendReading(readings, now, maxReadingAge)
			}
		}
	}
	e.config.Clock.Adjust(now, readings, regions)
	e.sampleRemoteClocks(now)
}

// sampleRemoteClocks pings nodes of other regions, in rotation.
func (e *Endpoint) sampleRemoteClocks(now time.Duration) {
	regions := e.remoteRegions.nodes
	needsSurvey := e.config.Clock.NeedsSurvey()
	tickCount := uint64(sampleTickCount)
	nodeCount := 1
	if _, isValid := e.config.Clock.GetClusterTime(); needsSurvey && !isValid {
		tickCount = startSurveyTickCount
		nodeCount = startSurveyNodeCount
	} else if needsSurvey {
		tickCount = surveyTickCount
	}
	if len(regions) == 0 || e.tickCount%tickCount != 0 {
		return
	}
	round := int(e.tickCount/tickCount) + int(e.config.Self)
	if !needsSurvey {
		index := round % len(regions)
		round /= len(regions)
		regions = regions[index : index+1]
	}
	for _, nodes := range regions {
		for offset := range min(nodeCount, len(nodes)) {
			target := nodes[(round*nodeCount+offset)%len(nodes)]
			e.sendPing(e.getPeer(target), now)
		}
	}
}
