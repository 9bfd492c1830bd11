package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The network holds each request for about 110 ms, and one in 50 for 350 ms, at any rate.
func TestNetworkDelayCausesNoRefusal(t *testing.T) {
	admission := &Admission{MinQueueBytes: LargeQueueBytes}
	cells := make([]Window, 96)
	random := rand.New(rand.NewPCG(1, 1))
	due := map[time.Duration][]Credit{}
	for now := time.Millisecond; now < 5*time.Second; now += time.Millisecond {
		for _, credit := range due[now] {
			admission.ReleaseCredit(credit, true, now)
		}
		for range 80 {
			cell := &cells[random.IntN(len(cells))]
			request := AdmissionRequest{Cell: cell, SizeBytes: 500, IsRetried: true, Random: uint8(random.Uint32())}
			credit, decision := admission.AdmitRequest(request, now)
			if decision != Admitted {
				t.Fatalf("the decision at %v is %d", now, decision)
			}
			latency := time.Duration(20+random.IntN(180)) * time.Millisecond
			if random.IntN(50) == 0 {
				latency = 350 * time.Millisecond
			}
			if credit.IsHeld() {
				due[now+latency] = append(due[now+latency], credit)
			}
		}
	}
}

// The network holds each request for 100 ms. From the second second on, a sixth of the cells take 3 s.
func TestSlowPeerOnCongestedNetworkAffectsOnlyItsCells(t *testing.T) {
	const slowCellCount = 16
	admission := &Admission{MinQueueBytes: LargeQueueBytes}
	var network LinkLoad
	for range 1000 {
		network.RecordRoundTrip(30*time.Millisecond, 0)
	}
	admission.SetTransitDelay(network.GetTransitDelay())
	cells := make([]Window, 6*slowCellCount)
	random := rand.New(rand.NewPCG(1, 1))
	due := map[time.Duration][]Credit{}
	refusalCounts := map[bool]int{}
	for now := time.Millisecond; now < 8*time.Second; now += time.Millisecond {
		for _, credit := range due[now] {
			admission.ReleaseCredit(credit, true, now)
		}
		for range 80 {
			index := random.IntN(len(cells))
			isSlow := index < slowCellCount && now > time.Second
			request := AdmissionRequest{Cell: &cells[index], SizeBytes: 500, IsRetried: true}
			request.Random = uint8(random.Uint32())
			credit, decision := admission.AdmitRequest(request, now)
			dueAt := now + 100*time.Millisecond
			if isSlow {
				dueAt = now + 3*time.Second
			}
			switch {
			case decision == NodeOverloaded:
				t.Fatalf("the whole node counts as overloaded at %v", now)
			case decision == CellOverloaded:
				refusalCounts[isSlow]++
			case credit.IsHeld():
				due[dueAt] = append(due[dueAt], credit)
			}
		}
	}
	if 100*refusalCounts[false] >= refusalCounts[true] {
		t.Errorf("healthy cells had %d refusals, and slow ones %d", refusalCounts[false], refusalCounts[true])
	}
}

// The node serves one request per millisecond, in order. Source 1 offers ten times that.
func TestGreedySourceIsRefusedAlone(t *testing.T) {
	admission := new(Admission)
	cells := make([]Window, 10)
	var queue []Credit
	offerRequest := func(source uint32, cell *Window, now time.Duration) Decision {
		request := AdmissionRequest{Cell: cell, SizeBytes: 8 << 10, Source: source, IsRetried: true}
		credit, decision := admission.AdmitRequest(request, now)
		if decision == Admitted {
			queue = append(queue, credit)
		}
		return decision
	}
	for now := time.Millisecond; now < 10*time.Second; now += time.Millisecond {
		if now%(50*time.Millisecond) == 0 && offerRequest(2, &cells[0], now) != Admitted && now > time.Second {
			t.Fatalf("the light source was refused at %v", now)
		}
		for index := range cells {
			offerRequest(1, &cells[(index+int(now/time.Millisecond))%len(cells)], now)
		}
		if len(queue) == 0 || len(queue) > 400 {
			t.Fatalf("the queue has %d requests at %v; expected 1 to 400", len(queue), now)
		}
		admission.ReleaseCredit(queue[0], true, now)
		queue = queue[1:]
	}
}

func TestRequestsWithoutRetriesAreRefusedOnlyBeyondLargeQueue(t *testing.T) {
	admission := new(Admission)
	request := AdmissionRequest{Cell: new(Window), SizeBytes: 8 << 10}
	for now := time.Millisecond; now < 10*time.Second; now += time.Millisecond {
		admission.AdmitRequest(request, now)
	}
	if actual := admission.GetAdmittedBytes(); actual < LargeQueueBytes || actual > LargeQueueBytes+9<<10 {
		t.Fatalf("%d bytes were admitted; expected about %d", actual, LargeQueueBytes)
	}
}

func TestSendWindowShedsOnlySustainedOverload(t *testing.T) {
	for name, test := range map[string]struct {
		// In each period, the node serves 100 requests and refuses one.
		submittedCounts []int
		expected        bool
	}{
		"finite burst":  {[]int{5000, 0, 0, 0, 0, 0}, false},
		"closed loop":   {[]int{5000, 100, 101, 102, 101, 100}, false},
		"mild overload": {[]int{140, 140, 140, 140, 140, 140, 140, 140}, false},
		"open loop":     {[]int{400, 400, 400, 400}, true},
	} {
		var window SendWindow
		var now time.Duration
		for _, submittedCount := range test.submittedCounts {
			for range submittedCount {
				window.RecordSubmission()
			}
			for range 100 {
				window.RecordService(1000)
			}
			window.RecordOverload(1000, 0, now)
			now += sendPeriod
			window.AdvancePeriod(now)
		}
		if window.IsShedding() != test.expected {
			t.Errorf("%s: IsShedding is %t", name, window.IsShedding())
		}
		window.AdvancePeriod(now + sendPeriod)
		if window.IsShedding() || window.limitBytes != 0 {
			t.Errorf("%s: the window is %+v after a period without overload", name, window)
		}
	}
}

func TestSendWindowDoesNotShedBacklogOfOutage(t *testing.T) {
	var window SendWindow
	var now time.Duration
	// The nodes return at the end of the last period, and serve a tenth of its requests.
	for _, servedCount := range []int{0, 0, 0, 0, 0, 0, 100} {
		window.RecordOutage()
		for range 1000 {
			window.RecordSubmission()
		}
		for range servedCount {
			window.RecordService(1000)
		}
		now += sendPeriod
		window.AdvancePeriod(now)
	}
	if window.IsShedding() {
		t.Fatal("the window sheds requests that can still succeed")
	}
}

func TestRefusedBatchLeavesMostOfSendWindow(t *testing.T) {
	const requestCount, sizeBytes = 1000, 400
	var window SendWindow
	window.AddUsedBytes(requestCount * sizeBytes)
	for _, expectedBytes := range []int{300_000, 225_000} {
		for range max(window.limitBytes, window.usedBytes) / sizeBytes {
			window.RecordOverload(sizeBytes, 0, 0)
		}
		if window.limitBytes != expectedBytes {
			t.Fatalf("limitBytes is %d after a round of refusals; expected %d", window.limitBytes, expectedBytes)
		}
		window.usedBytes = window.limitBytes
	}
}
