package environment

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

const windowRoundTrip = 1600 * time.Microsecond

// delayRecorder sums the one-way delays of messages that hold their send time.
type delayRecorder struct {
	scheduler    *Scheduler
	totalDelay   time.Duration
	messageCount int
}

func (r *delayRecorder) HandleMessage(_ directory.NodeID, message []byte, _ executor.Loop) {
	r.totalDelay += r.scheduler.now - time.Duration(binary.LittleEndian.Uint64(message))
	r.messageCount++
}

func (*delayRecorder) HandleChannelFailure(directory.NodeID, transport.Channel, bool) {}

func (*delayRecorder) HandleDisconnect(directory.NodeID) {}

// measureWindow sends Poisson traffic of messageRate per second in both directions of one connection. It
// returns the frames of one direction, and the mean time for which a message was held.
func measureWindow(messageRate float64) (framesPerRoundTrip float64, meanWait time.Duration) {
	const duration = 2 * time.Second
	scheduler := NewScheduler(1)
	network := NewNetwork(scheduler)
	network.SetDefaultLink(Link{Latency: windowRoundTrip / 2})
	nodes := []directory.Node{{ID: 1, PeerAddress: "first"}, {ID: 2, PeerAddress: "second"}}
	delays := &delayRecorder{scheduler: scheduler}
	for index, node := range nodes {
		process := network.AddMachine(node.PeerAddress).StartProcess()
		mesh, loops := process.GetNetwork(), executor.NewLoopSet(process, 1)
		mesh.SetNodes(nodes)
		mesh.Start(transport.Local{ID: node.ID, Loops: loops}, delays)
		route := transport.Route{Channel: transport.GetClientChannel(0)}
		var sendMessage func()
		sendMessage = func() {
			mesh.Send(nodes[1-index].ID, route, nil, binary.LittleEndian.AppendUint64(nil, uint64(scheduler.now)))
			scheduler.Schedule(time.Duration(scheduler.random.ExpFloat64()*float64(time.Second)/messageRate), sendMessage)
		}
		scheduler.Schedule(0, sendMessage)
	}
	scheduler.RunFor(duration)
	const messageBytes, frameHeaderBytes = 9, 16
	first, second := network.machines[0], network.machines[1]
	totalBytes := network.GetSentBytes(first, second) + network.GetSentBytes(second, first)
	frameCount := float64(totalBytes-int64(messageBytes*delays.messageCount)) / frameHeaderBytes / 2
	meanDelay := delays.totalDelay / time.Duration(delays.messageCount)
	return frameCount * float64(windowRoundTrip) / float64(duration), meanDelay - windowRoundTrip/2
}

// BenchmarkWindow reports the trade-off between frames and delay, in virtual time.
func BenchmarkWindow(b *testing.B) {
	for _, messageRate := range []float64{450, 3000, 30_000} {
		b.Run(fmt.Sprintf("rate=%v", messageRate), func(b *testing.B) {
			for b.Loop() {
				framesPerRoundTrip, meanWait := measureWindow(messageRate)
				b.ReportMetric(framesPerRoundTrip, "frames/round-trip")
				b.ReportMetric(float64(meanWait.Microseconds()), "wait-µs")
			}
		})
	}
}
