package gateway

import "github.com/muralto/cutline/internal/flow"

// lateGetMonitor ends the forwarded gets that are late, so that they continue as calls on a second
// replica. It belongs to the executor of its forwarder.
type lateGetMonitor struct {
	forwarder *getForwarder
	budget    flow.RerouteBudget
	hasTimer  bool
}

func (m *lateGetMonitor) recordGet() {
	m.budget.RecordReads(1)
	m.scheduleCheck()
}

func (m *lateGetMonitor) scheduleCheck() {
	if !m.hasTimer {
		m.hasTimer = true
		m.forwarder.owner.PostAfter(flow.MinLateReadAge, m.rerouteLateGets)
	}
}

// rerouteLateGets repeats itself while gets are waiting.
func (m *lateGetMonitor) rerouteLateGets() {
	f := m.forwarder
	now := f.gateway.config.Clock.GetElapsed()
	f.abandonGets(func(slot *getSlot) bool {
		if now-slot.sentAt < flow.MinLateReadAge {
			return false
		}
		lateAge := f.gateway.config.Endpoint.GetLateReadAge(slot.node)
		// Close to the deadline, the first attempt is more likely to succeed than a second one.
		return now-slot.sentAt >= lateAge && slot.get.Deadline-now > lateAge && m.budget.AdmitReads(1, now)
	})
	m.hasTimer = false
	if len(f.freeIndexes) < len(f.slots) {
		m.scheduleCheck()
	}
}
