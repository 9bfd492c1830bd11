package certificates_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

func TestWatchPeerFollowsClockStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := certtest.NewAuthority(t)
		store := authority.IssueStore(roleNode, "n1")
		var offset atomic.Int64
		store.SetWallClock(func() time.Time { return time.Now().Add(time.Duration(offset.Load())) })
		go store.WatchFiles(t.Context(), slog.New(slog.DiscardHandler))
		// The certificate lasts an hour. The clock is behind only while the connection opens.
		offset.Store(int64(-time.Hour))
		trusted := store.WatchPeer(t.Context(), authority.IssueState(roleClient, "service"))
		synctest.Wait()
		offset.Store(0)
		time.Sleep(time.Hour - time.Minute)
		if trusted.Err() != nil {
			t.Fatal("the trust ended before the expiry")
		}
		time.Sleep(time.Minute + time.Second)
		if trusted.Err() == nil {
			t.Fatal("the trust has outlasted the expiry")
		}
	})
}
