package flow

import "time"

// Each batch of a busy stage costs a wake-up, system calls and work for each of its cells, however few requests
// it has. Where round trips are long, a stage can wait longer for a larger batch and still add little to the
// latency. These intervals therefore follow the typical round trip. Each stage has a fixed interval of its own,
// which applies while it is the longer one, so a fast network is not affected (journal/pacing.md).

// GetReadInterval returns the time between the read rounds for the gets of peers, while many are waiting.
func (l *LinkLoad) GetReadInterval() time.Duration { return l.divideRoundTrip(4) }

// GetPollInterval returns the time between the rounds of a busy poller. A request waits for two of them.
func (l *LinkLoad) GetPollInterval() time.Duration { return l.divideRoundTrip(6) }

// GetFrameInterval returns the time between the frames to each of many busy peers. Pings and pongs wait for
// these frames too, so the divisor must exceed 2. Otherwise the interval would sustain the round trip that caused it.
func (l *LinkLoad) GetFrameInterval() time.Duration { return l.divideRoundTrip(3) }

func (l *LinkLoad) divideRoundTrip(divisor int64) time.Duration {
	return time.Duration(l.typicalRoundTrip.Load() / divisor)
}
