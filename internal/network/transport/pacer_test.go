package transport

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// pacingFixture is node 1 without connections. It runs in a synctest bubble.
type pacingFixture struct{ *TCP }

// newPacingFixture has one peer in each of peerRegions, with IDs from 2. Node 1 is in "home".
func newPacingFixture(peerRegions []string) pacingFixture {
	network := NewTCP(nil, slog.New(slog.DiscardHandler))
	network.self = 1
	network.isStarted.Store(true)
	var nodes []directory.Node
	for index, region := range append([]string{"home"}, peerRegions...) {
		nodes = append(nodes, directory.Node{ID: directory.NodeID(index + 1), Region: region})
	}
	network.SetNodes(nodes)
	for _, destination := range *network.peers.Load() {
		for lane := range connectionCount {
			destination.senders[lane].isRunning = true
		}
	}
	return pacingFixture{network}
}

func (f pacingFixture) isFrameDeferred(peerIndex int, lane Lane) bool {
	destination := f.findPeer(directory.NodeID(peerIndex + 2))
	if lane == LaneClient && destination.hasSharedConnection.Load() {
		lane = LaneControl
	}
	s := &destination.senders[lane]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isFrameDue()
}

// sendMessage reports whether the frame with the message is deferred.
func (f pacingFixture) sendMessage(peerIndex int, lane Lane, sizeBytes int) bool {
	f.Send(directory.NodeID(peerIndex+2), lane, nil, make([]byte, sizeBytes))
	return f.isFrameDeferred(peerIndex, lane)
}

func TestOnlyManyBusyPeersArePaced(t *testing.T) {
	home := func(count int) []string { return slices.Repeat([]string{"home"}, count) }
	for name, test := range map[string]struct {
		peerRegions []string
		lane        Lane
		period      time.Duration
		isPaced     bool
	}{
		"five peers":          {home(5), LaneClient, 100 * time.Microsecond, true},
		"control lane":        {home(23), LaneControl, 100 * time.Microsecond, true},
		"bulk lane":           {home(5), LaneBulk, 100 * time.Microsecond, false},
		"two regional peers":  {append(home(2), "a", "b"), LaneClient, 100 * time.Microsecond, false},
		"other regions":       {[]string{"a", "b", "c"}, LaneClient, 100 * time.Microsecond, true},
		"the root's messages": {append(home(2), "a", "b", "c"), LaneControl, 100 * time.Microsecond, false},
		"pings only":          {home(23), LaneControl, 50 * time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, deferredCount := newPacingFixture(test.peerRegions), 0
			defer f.goroutines.Wait()
			for range 100 {
				for peerIndex := range test.peerRegions {
					if f.sendMessage(peerIndex, test.lane, 1) {
						deferredCount++
					}
				}
				time.Sleep(test.period)
			}
			if messageCount := 100 * len(test.peerRegions); test.isPaced && deferredCount < messageCount*9/10 || !test.isPaced && deferredCount > 0 {
				t.Errorf("%s: %d of %d messages were deferred, expected isPaced %t", name, deferredCount, messageCount, test.isPaced)
			}
		})
	}
}

func TestDeferralIsBoundedInTimeAndSize(t *testing.T) {
	const peerCount = 100
	synctest.Test(t, func(t *testing.T) {
		f := newPacingFixture(slices.Repeat([]string{"home"}, peerCount))
		defer f.goroutines.Wait()
		for index := range 3 * peerCount {
			f.sendMessage(index%peerCount, LaneClient, 1)
		}
		if !f.isFrameDeferred(0, LaneClient) || f.sendMessage(0, LaneClient, fullFrameBytes) {
			t.Error("a small frame is due, or a frame of fullFrameBytes is deferred")
		}
		time.Sleep(maxRoundInterval)
		synctest.Wait()
		for peerIndex := range peerCount {
			if f.isFrameDeferred(peerIndex, LaneClient) {
				t.Errorf("the frame to peer %d is deferred after %v", peerIndex, maxRoundInterval)
			}
		}
	})
}

func TestSequentialMessagesAreRarelyDeferred(t *testing.T) {
	const peerCount, messageCount, roundTrip = 5, 5000, 100 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		f, startAt := newPacingFixture(slices.Repeat([]string{"home"}, peerCount)), time.Now()
		defer f.goroutines.Wait()
		for index := range messageCount {
			f.sendMessage(index%peerCount, LaneClient, 1)
			for f.isFrameDeferred(index%peerCount, LaneClient) {
				time.Sleep(10 * time.Microsecond)
			}
			time.Sleep(roundTrip)
		}
		if elapsed, limit := time.Since(startAt), messageCount*roundTrip*105/100; elapsed > limit {
			t.Errorf("%d sequential messages took %v, expected at most %v", messageCount, elapsed, limit)
		}
	})
}

func TestMessagesToManyPeersArriveOnceAndInOrder(t *testing.T) {
	const peerCount, messageCount = 5, 3000
	source, nodes := startNode(t, 1, "127.0.0.1:0"), []directory.Node{{ID: 1}}
	var destinations []*testNode
	for index := range peerCount {
		destination := startNode(t, directory.NodeID(index+2), "127.0.0.1:0")
		destinations = append(destinations, destination)
		nodes = append(nodes, directory.Node{ID: destination.self, PeerAddress: destination.getAddress()})
	}
	source.SetNodes(nodes)
	var senders sync.WaitGroup
	defer senders.Wait()
	for _, destination := range destinations {
		checkDelivery(t, source, destination, LaneClient, "connect")
	}
	for sender := range 2 {
		senders.Go(func() {
			for index := range messageCount * peerCount {
				var padding []byte
				if index%1001 == 0 {
					padding = make([]byte, fullFrameBytes)
				}
				if !source.Send(destinations[index%peerCount].self, LaneClient, fmt.Appendf([]byte{byte(sender)}, "%d ", index/peerCount), padding) {
					t.Errorf("Send refused message %d of sender %d", index, sender)
				}
			}
		})
	}
	for _, destination := range destinations {
		var nextIndexes [2]int
		for range 2 * messageCount {
			content := receiveValue(t, destination.messages).content
			actual, expected := string(content[1:slices.Index(content, ' ')]), strconv.Itoa(nextIndexes[content[0]])
			if actual != expected {
				t.Fatalf("node %d received message %s of sender %d, expected %s", destination.self, actual, content[0], expected)
			}
			nextIndexes[content[0]]++
		}
	}
}

func TestMinRoundIntervalLengthensOnlyRegionalRounds(t *testing.T) {
	const peerCount = 4
	for name, test := range map[string]struct {
		region                string
		minInterval, expected time.Duration
	}{
		"fast network": {"home", intervalPerPeer, peerCount * intervalPerPeer},
		"slow network": {"home", 5 * time.Millisecond, 5 * time.Millisecond},
		"upper bound":  {"home", time.Second, maxRoundInterval},
		"other region": {"remote", time.Second, peerCount * intervalPerRemotePeer},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newPacingFixture(slices.Repeat([]string{test.region}, peerCount))
			defer f.goroutines.Wait()
			f.SetMinRoundInterval(test.minInterval)
			if f.sendMessage(0, LaneClient, 1) {
				t.Errorf("%s: the frame of an idle node is deferred", name)
			}
			for index := range 4 * peerCount {
				f.sendMessage(index%peerCount, LaneClient, 1)
			}
			startAt := time.Now()
			for f.isFrameDeferred(0, LaneClient) {
				time.Sleep(intervalPerPeer)
				synctest.Wait()
			}
			if elapsed := time.Since(startAt); elapsed != test.expected {
				t.Errorf("%s: the frame was deferred for %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}
