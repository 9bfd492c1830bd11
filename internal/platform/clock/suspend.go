package clock

import (
	"sync/atomic"
	"time"
)

// minSuspendTime exceeds the error of comparing two clocks that are read one after the other.
const minSuspendTime = 10 * time.Millisecond

// suspendMeter measures the time for which the machine was suspended, which the monotonic clock omits. Cluster time
// would otherwise stay behind by that time, and later writes would get the revisions of earlier times. It is safe for
// concurrent use.
type suspendMeter struct {
	// readSuspendedTime returns a lower bound of that time. It takes a system call.
	readSuspendedTime func() time.Duration
	// wallLead is the wall time minus the monotonic time at the last such call.
	wallLead, suspendedTime atomic.Int64
}

// addSuspendedTime returns monotonic plus the suspended time. wall is the wall time of the same instant, which jumps
// at each resume, so no reading after a resume omits its suspend.
func (m *suspendMeter) addSuspendedTime(monotonic, wall time.Duration) time.Duration {
	if lead := wall - monotonic; (lead - time.Duration(m.wallLead.Load())).Abs() > minSuspendTime {
		measured := int64(m.readSuspendedTime())
		for known := m.suspendedTime.Load(); measured > known+int64(minSuspendTime); known = m.suspendedTime.Load() {
			m.suspendedTime.CompareAndSwap(known, measured)
		}
		m.wallLead.Store(int64(lead))
	}
	return monotonic + time.Duration(m.suspendedTime.Load())
}
