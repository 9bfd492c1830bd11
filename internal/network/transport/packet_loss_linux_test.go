package transport

import (
	"errors"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/model/directory"
)

// dropPackets makes the connections that listener accepts discard the part ratio of their incoming packets.
func dropPackets(t *testing.T, listener net.Listener, ratio float64) {
	// This is SKF_AD_OFF + SKF_AD_RANDOM, from which a filter loads a random number.
	const randomOffset = 1<<32 - 0x1000 + 56
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(ratio * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	})
	if errors.Is(err, unix.EPERM) {
		t.Skip(err)
	}
	if err = errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
}

func TestPacketLossFollowsDroppedPackets(t *testing.T) {
	const dropRatio, minPacketCount = 0.1, 100
	sender, lossy, intact := startNode(t, 1, "127.0.0.1:0"), startNode(t, 2, "127.0.0.1:0"), startNode(t, 3, "127.0.0.1:0")
	dropPackets(t, lossy.tcp.listener, dropRatio)
	sender.SetNodes([]directory.Node{{ID: 2, PeerAddress: lossy.getAddress()}, {ID: 3, PeerAddress: intact.getAddress()}})
	waitUntil(t, "the ratios match the dropped packets", func() bool {
		sender.Send(2, Route{Lane: LaneLiveness}, nil, []byte("message"))
		sender.Send(3, Route{Lane: LaneLiveness}, nil, []byte("message"))
		lossyCounts, intactCounts := sender.GetPacketLoss(2), sender.GetPacketLoss(3)
		return min(lossyCounts.SentCount, intactCounts.SentCount) > minPacketCount &&
			math.Abs(lossyCounts.GetRatio()-dropRatio) < dropRatio/2 && intactCounts.GetRatio() < dropRatio/10
	})
}

func TestPacketLossDecays(t *testing.T) {
	var meter lossMeter
	start := time.Now()
	meter.addPackets(PacketLoss{SentCount: 100, LostCount: 40}, start)
	expected := PacketLoss{SentCount: 125, LostCount: 10}
	if actual := meter.addPackets(PacketLoss{SentCount: 100}, start.Add(2*lossHalfLife)); actual != expected {
		t.Errorf("the counts are %+v; expected %+v", actual, expected)
	}
}
