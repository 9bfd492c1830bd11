package root

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/root/state"
)

// Each replica measures its round trips to the other regions, and sends the lowest of each
// period to the leader. The leader records a better order of regions in the directory, from
// which the membership and the preferred leader of the root follow.

const (
	roundTripSampleInterval = time.Second
	// roundTripSampleCount samples make a period.
	roundTripSampleCount = 10
	// maxRoundTripAge keeps a lost region from counting as measured.
	maxRoundTripAge = 2 * roundTripSampleCount * roundTripSampleInterval
)

// regionMeter belongs to the loop of a machine.
type regionMeter struct {
	sampledAt   time.Duration
	sampleCount int
	// lowest holds this replica's samples of the current period, by region.
	lowest map[string]time.Duration
	// received holds the last period of each region.
	received map[string]roundTripRow
}

type roundTripRow struct {
	roundTrips map[string]time.Duration
	receivedAt time.Duration
}

func (m *machine) sampleRoundTrips() {
	meter, endpoint, cluster := &m.regions, m.service.config.Endpoint, m.state.Directory
	self := cluster.GetNode(endpoint.GetNodeID())
	if self == nil || m.getElapsed()-meter.sampledAt < roundTripSampleInterval {
		return
	}
	if meter.sampledAt = m.getElapsed(); meter.lowest == nil {
		meter.lowest = map[string]time.Duration{self.Region: 0}
	}
	for _, replica := range cluster.Root.ListReplicas() {
		node := cluster.GetNode(replica.GetNode())
		if node.Region == self.Region || !endpoint.IsLive(node.ID) {
			continue
		}
		if sample, lowest := endpoint.GetRoundTrip(node.ID), meter.lowest[node.Region]; sample > 0 && (lowest == 0 || sample < lowest) {
			meter.lowest[node.Region] = sample
		}
	}
	if meter.sampleCount++; meter.sampleCount%roundTripSampleCount != 0 {
		return
	}
	if leader := m.getReachableLeader(); leader != 0 && len(meter.lowest) > 1 {
		encoded, _ := json.Marshal(meter.lowest) // A map of integers always encodes.
		endpoint.Send(leader, peer.KindRootRoundTrips, encoded)
	}
	meter.lowest = nil
}

func (s *Service) receiveRoundTrips(from directory.NodeID, payload []byte) {
	var roundTrips map[string]time.Duration
	if running := s.machine.Load(); running != nil && json.Unmarshal(payload, &roundTrips) == nil {
		running.group.GetLoop().Post(func() { running.recordRoundTrips(from, roundTrips) })
	}
}

// recordRoundTrips proposes a better order of regions, if every pair is measured. An outage
// therefore moves nothing, unless commits are slow. The order then omits the unmeasured regions, which ranks them last.
func (m *machine) recordRoundTrips(from directory.NodeID, roundTrips map[string]time.Duration) {
	cluster := m.state.Directory
	sender := cluster.GetNode(from)
	if m.isClosed || sender == nil {
		return
	}
	if m.regions.received == nil {
		m.regions.received = make(map[string]roundTripRow)
	}
	m.regions.received[sender.Region] = roundTripRow{roundTrips: roundTrips, receivedAt: m.getElapsed()}
	var regions []string // of the voters, then of the learners
	for _, replica := range cluster.Root.ListReplicas() {
		regions = append(regions, cluster.GetNode(replica.GetNode()).Region)
	}
	measured := slices.DeleteFunc(slices.Clone(regions), func(region string) bool {
		row, isReceived := m.regions.received[region]
		return !isReceived || m.getElapsed()-row.receivedAt > maxRoundTripAge
	})
	matrix := make(roundTripMatrix)
	for _, region := range measured {
		matrix[region] = make(map[string]time.Duration)
		for _, other := range measured {
			roundTrip, isMeasured := m.regions.received[region].roundTrips[other]
			if !isMeasured {
				return
			}
			matrix[region][other] = roundTrip
		}
	}
	voterRegions := regions[:len(cluster.Root.Voters)]
	if len(measured) < len(regions) {
		if !matrix.hasSlowCommits(voterRegions) {
			return
		}
		voterRegions = matrix.listMeasured(voterRegions)
	}
	order := planRegionOrder(matrix, voterRegions)
	if order != nil && !slices.Equal(order, cluster.RegionOrder) && m.group.Propose(state.EncodeChangeEntry(0, &state.Change{RegionOrder: order})) == nil {
		m.regions.received = nil
		m.service.config.Logger.Info("proposed an order of regions for the root", "regions", order)
	}
}
