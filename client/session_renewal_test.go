package client

import (
	"testing"
	"time"
)

func TestRenewalsAreAlignedAndNeverLate(t *testing.T) {
	start := time.Now()
	for _, ttl := range []time.Duration{time.Second, 1500 * time.Millisecond, 10 * time.Second, time.Hour} {
		for offset := time.Duration(0); offset < 2*renewalAlignment; offset += 7 * time.Millisecond {
			renewedAt, interval := start.Add(offset), ttl/renewalsPerTTL
			renewAt := getRenewalTime(renewedAt, ttl)
			if delay := renewAt.Sub(renewedAt); delay > interval || delay < interval*4/5 {
				t.Fatalf("TTL %v: the renewal follows after %v; expected 80%% to 100%% of %v", ttl, delay, interval)
			}
			if interval >= minAlignedInterval && renewAt.UnixNano()%int64(renewalAlignment) != 0 {
				t.Fatalf("TTL %v: renewal time %v is no multiple of %v", ttl, renewAt, renewalAlignment)
			}
			if renewAt.String() == renewAt.Round(0).String() {
				t.Fatalf("TTL %v: renewal time %v has no monotonic reading", ttl, renewAt)
			}
		}
	}
}
