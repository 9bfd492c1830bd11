//go:build linux && !portablepoller

package executor

import "testing"

func TestParkingIsDisarmedAfterEachWakeUp(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.closeDescriptors()
	p.checkParked = func(descriptor uintptr) bool {
		defer p.interruptWait()
		return p.armOrFinishParking(descriptor)
	}
	p.parkGoroutine()
	p.interruptWait()
	if eventCount := p.pollEvents(p.parking); eventCount != 0 {
		t.Fatalf("a running loop reported %d events to the runtime; expected 0", eventCount)
	}
}
