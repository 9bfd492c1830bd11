package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// failingHolder renews its lease three times in each ttl, until lastRenewalAt.
type failingHolder struct {
	holder
	ttl                      time.Duration
	grantedAt, lastRenewalAt time.Time
}

func (h *failingHolder) GetContext() context.Context { return context.Background() }

func (h *failingHolder) GetRemainingTime() time.Duration {
	renewedAt := h.grantedAt.Add(min(time.Since(h.grantedAt), h.lastRenewalAt.Sub(h.grantedAt)).Truncate(h.ttl / 3))
	return max(time.Until(renewedAt.Add(h.ttl)), 0)
}

func TestStreamEndsBeforeLeaseCanExpire(t *testing.T) {
	for ttl, expectedMargin := range map[time.Duration]time.Duration{3 * time.Second: 300 * time.Millisecond, time.Hour: maxEndMargin} {
		synctest.Test(t, func(t *testing.T) {
			held := &failingHolder{ttl: ttl, grantedAt: time.Now(), lastRenewalAt: time.Now().Add(2 * ttl)}
			expiresAt, promisedEnd := held.lastRenewalAt.Add(ttl), held.grantedAt.Add(ttl)
			err := sendHeartbeats(t.Context(), held, ttl, func(remainingMs uint64) error {
				if time.Until(promisedEnd) < expectedMargin {
					t.Errorf("a response comes %v before the end of the previous remaining_ms; expected %v", time.Until(promisedEnd), expectedMargin)
				}
				if promisedEnd = time.Now().Add(time.Duration(remainingMs) * time.Millisecond); promisedEnd.After(expiresAt) {
					t.Errorf("remaining_ms %d exceeds the life of the lease by %v", remainingMs, promisedEnd.Sub(expiresAt))
				}
				return nil
			})
			if cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE || time.Until(expiresAt) != expectedMargin {
				t.Errorf("the stream ended with %v, %v before the expiry; expected UNAVAILABLE and %v", err, time.Until(expiresAt), expectedMargin)
			}
		})
	}
}
