package lease

import (
	"math/rand/v2"
	"testing"
)

func TestMergesNeverShortenCommitDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var delays, added CommitDelays
	for range 1000 {
		deadline := random.Int64N(1e8)
		added = append(added, CommitDelay{deadline, deadline + random.Int64N(1e5), random.Int64N(2e6)})
	}
	delays = delays.AddDelays(added...)
	for _, delay := range added {
		actual := min(delays.FindDelay(delay.FirstDeadline), delays.FindDelay(delay.LastDeadline))
		if actual < delay.Delay || len(delays) > maxCommitDelayCount {
			t.Fatalf("%+v has the delay %d among %d ranges", delay, actual, len(delays))
		}
	}
}

func TestLongCommitDelayDoesNotSpread(t *testing.T) {
	const longDelay, shortDelay, stride = 20_000_000, 60_000, 1000
	delays := CommitDelays{{stride, stride, longDelay}}
	for deadline := int64(0); deadline < 1000*stride; deadline += stride {
		delays = delays.AddDelays(CommitDelay{deadline, deadline + 2*stride, shortDelay})
	}
	if delays.FindDelay(stride) != longDelay || delays.FindDelay(stride+1) != shortDelay || len(delays) != 3 {
		t.Fatalf("the delays are %v; expected %d only for the deadline %d", delays, longDelay, stride)
	}
}
