//go:build linux

package testbed

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// LateThreshold defines Traffic.LatePacketCount.
const LateThreshold = time.Millisecond

const (
	// offloadHeaderBytes is the size of the virtio_net_hdr that precedes each IP packet of a TUN device.
	offloadHeaderBytes = 10
	// destinationOffset is the position of the destination address in an IPv4 header.
	destinationOffset = 16
	// An idle forwarder sleeps for idleInterval. If it waited for its devices, each sender would pay for a wake-up.
	idleInterval = 50 * time.Microsecond
	// A packet waits for half a turn of its forwarder before it is read, and for another half after its arrival time.
	// Its delay therefore counts from the previous turn, but from at most maxCompensation before it is read.
	maxCompensation = 500 * time.Microsecond
	// maxReadBatch bounds the packets that one device supplies between two deliveries.
	maxReadBatch = 32
	// maxQueuedPackets bounds the delayed packets of one forwarder.
	maxQueuedPackets = 1 << 16
	// forwarderNiceness lets a forwarder preempt the processes that share its CPU.
	forwarderNiceness = -15
)

// packet is an offload header and an IP packet, on the way to the TUN device receiverDevice.
type packet struct {
	data           []byte
	receiverDevice int
	arrivalAt      time.Duration
	// readDelay is an upper bound of the wait in the device of the sender that arrivalAt does not compensate.
	readDelay time.Duration
}

// packetQueue is a heap.Interface with the earliest arrival first.
type packetQueue []*packet

func (q packetQueue) Len() int                  { return len(q) }
func (q packetQueue) Less(left, right int) bool { return q[left].arrivalAt < q[right].arrivalAt }
func (q packetQueue) Swap(left, right int)      { q[left], q[right] = q[right], q[left] }
func (q *packetQueue) Push(added any)           { *q = append(*q, added.(*packet)) }

func (q *packetQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// forwarder reads the packets of some hosts, holds them until their arrival time, and writes them to their receivers.
// Only its counters may be used by another goroutine.
type forwarder struct {
	network *Network
	// senders, devices, emptyAt and links have one element for each host that the forwarder reads.
	senders []*Host
	devices []unix.PollFd
	// emptyAt is when a device last had no packet.
	emptyAt []time.Duration
	// links is indexed by the receiver within each element.
	links       [][]link
	random      *rand.Rand
	startedAt   time.Time
	queue       packetQueue
	freePackets []*packet

	packetCount, byteCount, latePacketCount atomic.Int64
}

func newForwarder(network *Network, threadIndex int) *forwarder {
	config := network.config
	f := &forwarder{network: network, random: rand.New(rand.NewPCG(config.Seed, uint64(threadIndex))), startedAt: time.Now()}
	for hostIndex := threadIndex; hostIndex < len(network.hosts); hostIndex += config.ThreadCount {
		sender, links := network.hosts[hostIndex], make([]link, len(network.hosts))
		for receiverIndex := range links {
			links[receiverIndex].medianDelay = config.RoundTrip / 2
		}
		f.senders = append(f.senders, sender)
		f.devices = append(f.devices, unix.PollFd{Fd: int32(sender.device), Events: unix.POLLIN})
		f.emptyAt = append(f.emptyAt, 0)
		f.links = append(f.links, links)
	}
	return f
}

// forwardPackets returns nil when ctx ends. Its thread then exits, so that no other goroutine inherits the priority.
func (f *forwarder) forwardPackets(ctx context.Context) error {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), forwarderNiceness) // A failure shows as late packets.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)                        // The default would double idleInterval.
	sleepDuration := unix.NsecToTimespec(idleInterval.Nanoseconds())
	for ctx.Err() == nil {
		isBacklogged, err := f.readDevices()
		if err = errors.Join(err, f.deliverPackets()); err != nil {
			return err
		}
		if !isBacklogged {
			_ = unix.Nanosleep(&sleepDuration, nil) // A signal may end the sleep early.
		}
	}
	return nil
}

// readDevices reports whether a device may have further packets.
func (f *forwarder) readDevices() (isBacklogged bool, err error) {
	polledAt := time.Since(f.startedAt)
	if _, err := unix.Poll(f.devices, 0); errors.Is(err, unix.EINTR) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("poll the TUN devices: %w", err)
	}
	for senderIndex, device := range f.devices {
		hasPackets := device.Revents != 0
		for readCount := 0; hasPackets && readCount < maxReadBatch; readCount++ {
			if hasPackets, err = f.readPacket(senderIndex); err != nil {
				return false, err
			}
		}
		if hasPackets {
			isBacklogged = true
		} else {
			f.emptyAt[senderIndex] = polledAt
		}
	}
	return isBacklogged, nil
}

// readPacket returns false if the device of senders[senderIndex] has no packet.
func (f *forwarder) readPacket(senderIndex int) (bool, error) {
	if len(f.freePackets) == 0 {
		f.freePackets = append(f.freePackets, &packet{data: make([]byte, offloadHeaderBytes+f.network.config.MTU)})
	}
	received, sender := f.freePackets[len(f.freePackets)-1], f.senders[senderIndex]
	byteCount, err := unix.Read(sender.device, received.data[:cap(received.data)])
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read a packet of host %v: %w", sender.Address, err)
	}
	received.data = received.data[:byteCount]
	if f.routePacket(senderIndex, received) {
		f.freePackets = f.freePackets[:len(f.freePackets)-1]
		heap.Push(&f.queue, received)
	}
	return true, nil
}

// routePacket sets the receiver and the arrival time of routed, or returns false to drop it.
func (f *forwarder) routePacket(senderIndex int, routed *packet) bool {
	network, ipPacket := f.network, routed.data[offloadHeaderBytes:]
	if len(ipPacket) < ipv4.HeaderLen || ipPacket[0]>>4 != ipv4.Version {
		return false
	}
	destination := [4]byte(ipPacket[destinationOffset:])
	hostIndex, receiverIndex := f.senders[senderIndex].index, int(destination[3])-1
	if receiverIndex < 0 || receiverIndex >= len(network.hosts) || network.hosts[receiverIndex].Address != netip.AddrFrom4(destination) {
		return false
	}
	sentAt := max(f.emptyAt[senderIndex], time.Since(f.startedAt)-maxCompensation)
	routed.receiverDevice = network.hosts[receiverIndex].device
	routed.arrivalAt, routed.readDelay = sentAt, sentAt-f.emptyAt[senderIndex]
	if callerIndex := network.config.HostCount; hostIndex == callerIndex || receiverIndex == callerIndex {
		return true
	}
	f.packetCount.Add(1)
	f.byteCount.Add(int64(len(ipPacket)))
	if len(f.queue) >= maxQueuedPackets {
		f.latePacketCount.Add(1)
		return false
	}
	arrivalAt, isLost := f.links[senderIndex][receiverIndex].schedulePacket(sentAt, network.getImpairment(hostIndex, receiverIndex), f.random)
	routed.arrivalAt = arrivalAt
	return !isLost
}

// deliverPackets writes the packets that are due at its call. The receiver's TCP stack runs within each write.
func (f *forwarder) deliverPackets() error {
	for now := time.Since(f.startedAt); len(f.queue) > 0 && f.queue[0].arrivalAt <= now; {
		delivered := heap.Pop(&f.queue).(*packet)
		if time.Since(f.startedAt)-delivered.arrivalAt+delivered.readDelay > LateThreshold {
			f.latePacketCount.Add(1)
		}
		if _, err := unix.Write(delivered.receiverDevice, delivered.data); err != nil {
			return fmt.Errorf("deliver a packet of %d bytes: %w", len(delivered.data), err)
		}
		f.freePackets = append(f.freePackets, delivered)
	}
	return nil
}
