package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

func TestMessagesKeepAPeerLiveWhileItsPongsAreLate(t *testing.T) {
	scheduler, _, first, second := startPair()
	second.Subscribe(kindPing, func(directory.NodeID, []byte) {})
	executor.Repeat(second.config.Loop, 10*time.Millisecond, func() { second.Send(1, KindGroup, nil) })
	scheduler.RunFor(maxPongDelay)
	if first.lossCount != 0 {
		t.Fatalf("a peer that sends messages was lost %d times", first.lossCount)
	}
	scheduler.RunFor(regionalSilenceTimeout + tickInterval)
	if first.IsLive(2) {
		t.Fatal("a peer that never answers a ping is live")
	}
}

func TestMessagesOfAStalledPeerDoNotKeepItLive(t *testing.T) {
	scheduler, _, first, second := startPair()
	second.config.IsStalled = func() bool { return true }
	executor.Repeat(second.config.Loop, 10*time.Millisecond, func() { second.Send(1, KindGroup, nil) })
	scheduler.RunFor(regionalSilenceTimeout + tickInterval)
	if first.IsLive(2) {
		t.Fatal("a peer with a stalled disk is live")
	}
}

func TestPeerWithLongTimeoutIsSilentBeforeItIsDown(t *testing.T) {
	scheduler, _, first, second := startPair()
	scheduler.RunFor(time.Second)
	if first.IsSilent(2) {
		t.Fatal("a peer that answers pings is silent")
	}
	first.getPeer(2).silenceTimeout.RecordRoundTrip(time.Second, first.config.Clock.GetElapsed())
	second.config.IsStalled = func() bool { return true }
	scheduler.RunFor(regionalSilenceTimeout + tickInterval)
	if !first.IsSilent(2) || !first.IsLive(2) {
		t.Fatalf("IsSilent is %t and IsLive %t; expected both", first.IsSilent(2), first.IsLive(2))
	}
}
