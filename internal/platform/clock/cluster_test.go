package clock

import (
	"slices"
	"testing"
	"time"
)

const initialTime = int64(1_900_000_000_000_000)

type fakeSource struct {
	elapsed *time.Duration
	skew    time.Duration
}

func (s *fakeSource) GetWallTime() int64        { return initialTime + (*s.elapsed + s.skew).Microseconds() }
func (s *fakeSource) GetElapsed() time.Duration { return *s.elapsed }

// exchangeReadings adjusts each clock to the others for 5 s, and calls check after each step.
func exchangeReadings(elapsed *time.Duration, clocks []*Cluster, check func(index int, lead time.Duration)) {
	for range 100 {
		*elapsed += 50 * time.Millisecond
		var readings []Reading
		for _, sampled := range clocks {
			readings = append(readings, sampled.GetReading())
		}
		for index, adjusted := range clocks {
			adjusted.Adjust(adjusted.GetElapsed(), slices.Delete(slices.Clone(readings), index, index+1), nil)
			if now, isValid := adjusted.GetClusterTime(); isValid {
				check(index, time.Duration(now-initialTime)*time.Microsecond-*elapsed)
			}
		}
	}
}

func TestOneBadClockNeverMovesValidTimeAhead(t *testing.T) {
	const maxOffset = time.Duration(2*tolerance) * time.Microsecond
	for _, skew := range []time.Duration{-time.Hour, 3 * time.Second, 5 * 365 * 24 * time.Hour} {
		for _, lastTime := range []int64{0, initialTime} {
			elapsed := new(time.Duration)
			clocks := []*Cluster{NewCluster(&fakeSource{elapsed, skew}, lastTime)}
			// The correct nodes start one at a time.
			for range 3 {
				clocks = append(clocks, NewCluster(&fakeSource{elapsed: elapsed}, lastTime))
				leads := map[int]time.Duration{}
				exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
					if leads[index] = lead; lead > maxOffset {
						t.Fatalf("skew %v, lastTime %d: clock %d of %d is %v ahead", skew, lastTime, index, len(clocks), lead)
					}
				})
				for index := range clocks {
					if lead, isValid := leads[index]; !isValid || len(clocks) > 2 && lead < -maxOffset {
						t.Fatalf("skew %v, lastTime %d: clock %d of %d has isValid %t and lead %v", skew, lastTime, index, len(clocks), isValid, lead)
					}
				}
			}
		}
	}
}

func TestPauseBeforeAdjustMovesNoTime(t *testing.T) {
	for _, pause := range []time.Duration{190 * time.Millisecond, 5600 * time.Millisecond} {
		elapsed := new(time.Duration)
		var clocks []*Cluster
		for range 3 {
			clocks = append(clocks, NewCluster(&fakeSource{elapsed: elapsed}, 0))
		}
		exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
		readAt, peers := *elapsed, []Reading{clocks[1].GetReading(), clocks[2].GetReading()}
		*elapsed += pause
		clocks[0].Adjust(readAt, peers, nil)
		clusterTime, _ := clocks[0].GetClusterTime()
		majorityTime, _ := clocks[0].GetMajorityTime()
		if expected := initialTime + elapsed.Microseconds(); clusterTime != expected || majorityTime != expected {
			t.Errorf("a pause of %v has moved cluster time by %d µs, and the time of the majority by %d µs",
				pause, clusterTime-expected, majorityTime-expected)
		}
	}
}

func TestClockWithoutPeersIsNotValid(t *testing.T) {
	elapsed := new(time.Duration)
	exchangeReadings(elapsed, []*Cluster{NewCluster(&fakeSource{elapsed: elapsed}, 0)}, func(int, time.Duration) {
		t.Fatal("an unconfirmed clock became valid")
	})
}

func TestClockFollowsOnlyAMajorityOfWallClocks(t *testing.T) {
	elapsed := new(time.Duration)
	sources := []*fakeSource{{elapsed: elapsed}, {elapsed: elapsed}, {elapsed: elapsed}}
	clocks := []*Cluster{NewCluster(sources[0], 0), NewCluster(sources[1], 0), NewCluster(sources[2], 0)}
	for steppedIndex, expected := range []time.Duration{0, time.Second} {
		sources[steppedIndex].skew = time.Second
		exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
			if lead != expected {
				t.Fatalf("with %d stepped wall clocks, clock %d is %v ahead, expected %v", steppedIndex+1, index, lead, expected)
			}
		})
	}
}

func TestLargeStepIsFollowedOnlyAsPlausibleDowntime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, step := range []time.Duration{-year, -3 * time.Second, 3 * time.Second, time.Hour, year} {
		elapsed := new(time.Duration)
		sources := []*fakeSource{{elapsed: elapsed}, {elapsed: elapsed}, {elapsed: elapsed}}
		clocks := []*Cluster{NewCluster(sources[0], 0), NewCluster(sources[1], 0), NewCluster(sources[2], 0)}
		requireLead := func(expected time.Duration) {
			exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
				if lead != expected {
					t.Fatalf("after a step of %v, clock %d is %v ahead, expected %v", step, index, lead, expected)
				}
			})
		}
		for _, source := range sources {
			source.skew = step
			requireLead(0)
		}
		for index, source := range sources {
			lastTime, _ := clocks[index].GetClusterTime()
			clocks[index] = NewCluster(source, lastTime)
		}
		if step == year {
			requireLead(0)
		} else {
			requireLead(max(step, 0))
		}
	}
}

// suspendedSource is the source of a machine whose monotonic clock has stood still for suspended.
type suspendedSource struct {
	fakeSource
	suspended time.Duration
}

func (s *suspendedSource) GetElapsed() time.Duration { return *s.elapsed - s.suspended }

func TestResumedMajoritySetsNoTimeBack(t *testing.T) {
	// If the wall clocks have stood still too, the running node is the one that yields.
	const shortSuspension = 900 * time.Millisecond
	for suspension, wallSkew := range map[time.Duration]time.Duration{time.Minute: 0, shortSuspension: -shortSuspension} {
		elapsed := new(time.Duration)
		var sources []*suspendedSource
		var clocks []*Cluster
		for index := range 3 {
			sources = append(sources, &suspendedSource{fakeSource: fakeSource{elapsed: elapsed}})
			clocks = append(clocks, NewCluster(sources[index], 0))
		}
		exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
		*elapsed += suspension
		for _, source := range sources[1:] {
			source.suspended = suspension
			source.skew = wallSkew
		}
		times := make([]time.Duration, len(clocks))
		for range 8 {
			exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
				if *elapsed+lead <= times[index] || index == 0 && times[0] == 0 && lead < 0 {
					t.Fatalf("wall skew %v: clock %d has stepped back to a lead of %v", wallSkew, index, lead)
				}
				times[index] = *elapsed + lead
			})
		}
		for index, final := range times {
			if offset := (final - *elapsed - wallSkew).Abs(); offset.Microseconds() > tolerance {
				t.Errorf("wall skew %v: clock %d is %v from the median wall clock", wallSkew, index, offset)
			}
		}
	}
}

func TestOneSlowRegionDoesNotSetStartTime(t *testing.T) {
	const slowTime = initialTime - 4*maxPlausibleDowntime
	starting := NewCluster(&fakeSource{elapsed: new(time.Duration)}, slowTime)
	correct := starting.GetReading()
	slow := Reading{Trust: TrustValid, ClusterTime: slowTime, WallTime: slowTime}
	starting.start.waitingSince = -agreementTimeout
	starting.Adjust(0, []Reading{correct, correct}, RemoteRegions{{correct, correct}, {slow, slow}})
	if now, isValid := starting.GetClusterTime(); !isValid || now != initialTime {
		t.Fatalf("the time is %d µs from the wall clocks of most regions, with isValid %t", now-initialTime, isValid)
	}
}

func TestOneClockSourceThatStepsForwardIsCorrectedAtOnce(t *testing.T) {
	elapsed := new(time.Duration)
	faulty := &suspendedSource{fakeSource: fakeSource{elapsed: elapsed}}
	clocks := []*Cluster{NewCluster(faulty, 0)}
	for range 2 {
		clocks = append(clocks, NewCluster(&fakeSource{elapsed: elapsed}, 0))
	}
	exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
	faulty.skew = 10 * time.Minute
	faulty.suspended = -faulty.skew
	exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
		if lead.Abs().Microseconds() > tolerance {
			t.Fatalf("clock %d has a lead of %v", index, lead)
		}
	})
}

func TestRegionRegainsItsTimeOnceResumedWallClocksAreCorrected(t *testing.T) {
	elapsed := new(time.Duration)
	resumed := &suspendedSource{fakeSource: fakeSource{elapsed: elapsed}}
	clocks := []*Cluster{NewCluster(&fakeSource{elapsed: elapsed}, 0), NewCluster(resumed, 0), NewCluster(resumed, 0)}
	exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
	*elapsed += time.Minute
	resumed.suspended = time.Minute
	for _, resumed.skew = range []time.Duration{-time.Minute, 0} {
		exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
	}
	exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
		if lead.Abs().Microseconds() > tolerance {
			t.Fatalf("clock %d has a lead of %v after the correction", index, lead)
		}
	})
}

func TestStepBackPermitsNoLaterStepToAnotherTime(t *testing.T) {
	elapsed := new(time.Duration)
	stepped, others := &suspendedSource{fakeSource: fakeSource{elapsed: elapsed}}, &fakeSource{elapsed: elapsed}
	clocks := []*Cluster{NewCluster(stepped, 0), NewCluster(others, 0), NewCluster(others, 0)}
	exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
	stepped.suspended = -10 * time.Minute
	exchangeReadings(elapsed, clocks, func(int, time.Duration) {})
	others.skew = 5 * time.Minute
	exchangeReadings(elapsed, clocks, func(index int, lead time.Duration) {
		if lead.Microseconds() > maxStep {
			t.Fatalf("clock %d has followed the wall clocks of one region by %v", index, lead)
		}
	})
}
