package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/directory"
)

func TestQueueKeepsOrderPriorityAndBounds(t *testing.T) {
	const ordinary, low = 0, 1
	random, body := rand.New(rand.NewPCG(1, 2)), make([]byte, 2<<20)
	var queue frameQueue
	var addedCounts, takenCounts, refusedCounts [2]uint32
	takeFrame := func() {
		frame, lowSizes := queue.takeFrame(), []int{}
		if frame == nil {
			return
		}
		err := splitMessages((*frame)[frameHeaderBytes:], func(message []byte) {
			priority := message[0]
			if number := binary.LittleEndian.Uint32(message[1:]); number != takenCounts[priority] {
				t.Fatalf("message %d of priority %d is next, expected %d", number, priority, takenCounts[priority])
			}
			if takenCounts[priority]++; priority == low {
				lowSizes = append(lowSizes, len(message))
			}
		})
		lowBytes := 0
		for _, size := range lowSizes {
			lowBytes += size
		}
		if err != nil || takenCounts[ordinary] != addedCounts[ordinary] || len(lowSizes) > 1 && lowBytes > maxSharedFrameBytes {
			t.Fatalf("a frame has error %v and %d bytes of low priority, and leaves %d ordinary messages", err, lowBytes, addedCounts[ordinary]-takenCounts[ordinary])
		}
		framePool.Put(frame)
	}
	for step := range 6000 {
		// Frames are taken faster and slower than messages are added, in turn.
		if random.IntN(10) < []int{7, 1}[step/1500%2] {
			takeFrame()
			continue
		}
		priority := min(random.IntN(4), low)
		header := binary.LittleEndian.AppendUint32([]byte{byte(priority)}, addedCounts[priority])
		if queue.addMessage(header, body[:random.IntN(len(body)>>random.IntN(16))], priority == low) {
			addedCounts[priority]++
		} else {
			refusedCounts[priority]++
		}
		if queue.backlogBytes > maxQueueBytes+maxSharedFrameBytes {
			t.Fatalf("the backlog has %d bytes", queue.backlogBytes)
		}
	}
	for queue.next != nil {
		takeFrame()
	}
	if takenCounts != addedCounts || queue.backlogBytes != 0 || refusedCounts[ordinary] > 0 || refusedCounts[low] == 0 {
		t.Errorf("%v messages were added, %v taken and %v refused, and %d bytes remain; expected only refusals of low priority",
			addedCounts, takenCounts, refusedCounts, queue.backlogBytes)
	}
}

func TestLanesShareAConnectionOnlyWithinALargeRegion(t *testing.T) {
	f := newPacingFixture([]string{"home", "home", "remote"})
	checkPeers := func(expected ...bool) {
		t.Helper()
		for index, isShared := range expected {
			if actual := f.findPeer(directory.NodeID(index + 2)).hasSharedConnection.Load(); actual != isShared {
				t.Errorf("hasSharedConnection of node %d is %t, expected %t", index+2, actual, isShared)
			}
		}
	}
	checkPeers(false, false, false)
	var nodes []directory.Node
	for index, region := range []string{"home", "home", "home", "remote", "home", "remote"} {
		nodes = append(nodes, directory.Node{ID: directory.NodeID(index + 1), Region: region})
	}
	f.SetNodes(nodes)
	checkPeers(false, false, false, true, false)
}
