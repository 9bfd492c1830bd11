package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/network/transport"
)

func TestChannelFailureCountsOnlyWithoutPeerLoss(t *testing.T) {
	scheduler, network, first, second := startPair()
	reportFailure := func(isPersistent bool) {
		first.HandleChannelFailure(2, transport.GetClientChannel(0), isPersistent)
		scheduler.RunFor(time.Second)
	}
	checkState := func(description string, expected bool) {
		t.Helper()
		if local, remote := first.HasFailedChannel(2), second.HasFailedChannel(1); local != expected || remote != expected {
			t.Errorf("%s: HasFailedChannel is %t on the reporter and %t on its peer; expected %t", description, local, remote, expected)
		}
	}
	scheduler.RunFor(lossMargin)
	reportFailure(false)
	checkState("after one failed dial", false)
	reportFailure(true)
	checkState("after a stall", true)
	scheduler.RunFor(channelFailureDuration)
	checkState("after channelFailureDuration", false)

	network.Partition(first.machine)
	reportFailure(true)
	network.Heal()
	scheduler.RunFor(time.Second)
	checkState("after a stall during a partition", false)
	reportFailure(true)
	checkState("after a stall within lossMargin of a partition", false)
}
