package transport

import "sync/atomic"

// Traffic describes the frames that a Mesh has written since its start.
type Traffic struct {
	FrameCount uint64
	// ByteCount includes the frame headers, and excludes TLS and TCP.
	ByteCount uint64
}

// trafficCounter belongs to one owner, so that no two loops write its cache line.
type trafficCounter struct {
	frameCount, byteCount atomic.Uint64
}

func (t *trafficCounter) countFrame(sizeBytes int) {
	t.frameCount.Add(1)
	t.byteCount.Add(uint64(sizeBytes))
}

// GetTraffic is safe for concurrent use.
func (m *Mesh) GetTraffic() (total Traffic) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, counted := range m.owners.byLoop {
		total.FrameCount += counted.traffic.frameCount.Load()
		total.ByteCount += counted.traffic.byteCount.Load()
	}
	return total
}
