package transport

import (
	"math"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
)

const (
	// A connection that writes reads the counters of its socket once in each lossSampleInterval.
	lossSampleInterval = 500 * time.Millisecond
	// The weight of a packet in PacketLoss halves in each lossHalfLife.
	lossHalfLife = 3 * time.Second
)

// PacketLoss counts the recent packets to one peer, on all its connections.
type PacketLoss struct {
	SentCount, LostCount float64
}

// GetRatio returns the part of the packets that was lost.
func (l PacketLoss) GetRatio() float64 { return min(max(l.LostCount, 0)/max(l.SentCount, 1), 1) }

// lossMeter is safe for concurrent use.
type lossMeter struct {
	mutex     sync.Mutex
	recent    PacketLoss
	updatedAt time.Time
}

// addPackets returns the counts at now, which include added.
func (m *lossMeter) addPackets(added PacketLoss, now time.Time) PacketLoss {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.After(m.updatedAt) {
		weight := math.Exp2(-now.Sub(m.updatedAt).Seconds() / lossHalfLife.Seconds())
		m.recent.SentCount *= weight
		m.recent.LostCount *= weight
		m.updatedAt = now
	}
	m.recent.SentCount += added.SentCount
	m.recent.LostCount += added.LostCount
	return m.recent
}

// samplePackets passes the packets since its last sample to the meter of the peer.
func (c *connection) samplePackets() {
	if c.packetCounter == nil {
		return
	}
	now := time.Now()
	if now.Sub(c.sampledAt) < lossSampleInterval {
		return
	}
	c.sampledAt = now
	if counts, isKnown := c.packetCounter.GetPacketCounts(); isKnown {
		sentCount, lostCount := subtractCounts(counts, c.sampledCounts)
		c.sampledCounts = counts
		c.link.peer.loss.addPackets(PacketLoss{SentCount: float64(sentCount), LostCount: float64(lostCount)}, now)
	}
}

func subtractCounts(later, earlier socket.PacketCounts) (sentCount uint32, lostCount int32) {
	return later.SentCount - earlier.SentCount, int32(later.LostCount - earlier.LostCount)
}

// GetPacketLoss returns the zero value if node is unknown, or the operating system counts no packets.
// It is safe for concurrent use.
func (m *Mesh) GetPacketLoss(node directory.NodeID) PacketLoss {
	if remote := (*m.peers.Load())[node]; remote != nil {
		return remote.loss.addPackets(PacketLoss{}, time.Now())
	}
	return PacketLoss{}
}
