package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// queueModel counts the messages that have passed a frameQueue, by lane.
type queueModel struct {
	queue                                   frameQueue
	addedCounts, takenCounts, refusedCounts [LaneCount]uint32
}

func (m *queueModel) addMessage(lane Lane, body []byte) {
	header := binary.LittleEndian.AppendUint32([]byte{byte(lane)}, m.addedCounts[lane])
	if m.queue.addMessage(lane, header, body) {
		m.addedCounts[lane]++
	} else {
		m.refusedCounts[lane]++
	}
}

// checkNextFrame takes a frame, and checks its size and the order of its messages.
func (m *queueModel) checkNextFrame(t *testing.T) {
	frame := m.queue.takeFrame()
	if frame == nil {
		return
	}
	precedingBytes := 0
	var laneBytes [LaneCount]int
	err := splitMessages((*frame)[frameHeaderBytes:], func(message []byte) {
		lane := Lane(message[0])
		if number := binary.LittleEndian.Uint32(message[1:]); number != m.takenCounts[lane] {
			t.Fatalf("message %d of lane %d is next, expected %d", number, lane, m.takenCounts[lane])
		}
		for _, higher := range LanesByPriority[:slices.Index(LanesByPriority[:], lane)] {
			if m.takenCounts[higher] != m.addedCounts[higher] {
				t.Fatalf("a message of lane %d has passed one of lane %d", lane, higher)
			}
		}
		if precedingBytes > 2*fullFrameBytes {
			t.Fatalf("a message follows %d bytes in its frame", precedingBytes)
		}
		if laneBytes[lane] > 0 && laneBytes[lane]+len(message) > fullFrameBytes {
			t.Fatalf("several messages of lane %d take %d bytes of one frame", lane, laneBytes[lane]+len(message))
		}
		laneBytes[lane] += len(message)
		m.takenCounts[lane]++
		precedingBytes += len(message)
	})
	if err != nil {
		t.Fatal(err)
	}
	framePool.Put(frame)
}

func TestQueueKeepsOrderPriorityAndBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	body := make([]byte, 2<<20)
	var model queueModel
	for step := range 6000 {
		// Frames are taken faster and slower than messages are added, in turn.
		if random.IntN(10) < []int{7, 1}[step/1500%2] {
			model.checkNextFrame(t)
			continue
		}
		lane := LanesByPriority[min(random.IntN(12), 3)]
		model.addMessage(lane, body[:random.IntN(len(body)>>random.IntN(16))])
		if size := model.queue.lanes[lane].sizeBytes; size > maxQueueBytes+fullFrameBytes {
			t.Fatalf("lane %d has %d bytes", lane, size)
		}
	}
	for model.queue.sizeBytes > 0 {
		model.checkNextFrame(t)
	}
	for lane, queue := range model.queue.lanes {
		if queue.sizeBytes != 0 {
			t.Errorf("lane %d of the empty queue counts %d bytes", lane, queue.sizeBytes)
		}
	}
	expectedRefusals := [LaneCount]uint32{LaneClient: max(1, model.refusedCounts[LaneClient])}
	if model.takenCounts != model.addedCounts || model.refusedCounts != expectedRefusals {
		t.Errorf("%v messages were added, %v taken and %v refused; expected refusals only in LaneClient",
			model.addedCounts, model.takenCounts, model.refusedCounts)
	}
}

func TestLargestMessageGetsItsOwnFrame(t *testing.T) {
	var queue frameQueue
	queue.addMessage(LaneControl, nil, make([]byte, MaxMessageBytes))
	queue.addMessage(LaneLiveness, nil, make([]byte, 100))
	for range 2 {
		if size := len(*queue.takeFrame()) - frameHeaderBytes; size > maxPayloadBytes {
			t.Fatalf("a payload has %d bytes, and its receiver accepts %d", size, maxPayloadBytes)
		}
	}
}
