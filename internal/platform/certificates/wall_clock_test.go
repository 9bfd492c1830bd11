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
		// The certificate lasts an hour.
		trusted := store.WatchPeer(t.Context(), authority.IssueState(roleClient, "service"))
		for _, expectsTrust := range []bool{true, false} {
			synctest.Wait()
			offset.Add(int64(40 * time.Minute))
			time.Sleep(time.Second)
			if isTrusted := trusted.Err() == nil; isTrusted != expectsTrust {
				t.Fatalf("after steps of %v, isTrusted is %t", time.Duration(offset.Load()), isTrusted)
			}
		}
	})
}
