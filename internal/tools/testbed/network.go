//go:build linux

package testbed

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const minMTU, maxMTU = 576, 65_000

// NetworkConfig describes a Network.
type NetworkConfig struct {
	HostCount int
	// RoundTrip is the median round trip between any two hosts.
	RoundTrip time.Duration
	// MTU is the size of the largest IP packet, in bytes.
	MTU int
	// ThreadCount is the number of threads that forward packets. Each serves a fixed subset of the sending hosts.
	ThreadCount int
	// Seed selects the jitter and the lost packets.
	Seed uint64
	// IncludesCaller also connects the namespace of this process, which must have called Isolate.
	// Its packets are not delayed, dropped or counted.
	IncludesCaller bool
}

// Validate returns an error that names an invalid field.
func (c NetworkConfig) Validate() error {
	switch {
	case c.HostCount < 1 || c.HostCount >= maxHostCount:
		return fmt.Errorf("the host count is %d; it must be from 1 to %d", c.HostCount, maxHostCount-1)
	case c.RoundTrip <= 0 || c.RoundTrip > time.Second:
		return fmt.Errorf("the round trip is %v; it must be above 0 and at most 1s", c.RoundTrip)
	case c.MTU < minMTU || c.MTU > maxMTU:
		return fmt.Errorf("the MTU is %d; it must be from %d to %d", c.MTU, minMTU, maxMTU)
	case c.ThreadCount < 1:
		return fmt.Errorf("the thread count is %d; it must be at least 1", c.ThreadCount)
	}
	return nil
}

// Traffic counts the IP packets that hosts have sent, including TCP acknowledgements and lost packets.
type Traffic struct {
	PacketCount, ByteCount int64
	// LatePacketCount counts the packets that the emulation itself may have delayed by over LateThreshold,
	// or has dropped from a full queue. A large share means that the forwarding threads lack CPU time.
	LatePacketCount int64
}

// Network connects hosts. Its methods are safe for concurrent use.
type Network struct {
	config NetworkConfig
	// hosts ends with the caller, if config includes it.
	hosts []*Host
	// impairments is indexed by the sender and then the receiver.
	impairments [][]atomic.Pointer[Impairment]
	forwarders  []*forwarder
	threads     errgroup.Group
	stopThreads context.CancelFunc
}

// NewNetwork creates the hosts, and forwards their packets until Close.
func NewNetwork(config NetworkConfig) (*Network, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	network := &Network{config: config, stopThreads: cancel}
	namespaceCount := config.HostCount
	if config.IncludesCaller {
		namespaceCount++
	}
	for index := range namespaceCount {
		host, err := newHost(index, config.MTU, index == config.HostCount)
		if err != nil {
			_ = network.Close() // No thread has started.
			return nil, err
		}
		network.hosts = append(network.hosts, host)
		network.impairments = append(network.impairments, make([]atomic.Pointer[Impairment], namespaceCount))
	}
	for index := range min(config.ThreadCount, namespaceCount) {
		forwarder := newForwarder(network, index)
		network.forwarders = append(network.forwarders, forwarder)
		network.threads.Go(func() error { return forwarder.forwardPackets(ctx) })
	}
	return network, nil
}

// ListHosts returns the hosts, without the caller. The result must not be modified.
func (n *Network) ListHosts() []*Host { return n.hosts[:n.config.HostCount] }

// ImpairLink replaces the impairment of both directions between first and second.
func (n *Network) ImpairLink(first, second *Host, impairment Impairment) {
	n.impairments[first.index][second.index].Store(&impairment)
	n.impairments[second.index][first.index].Store(&impairment)
}

func (n *Network) getImpairment(senderIndex, receiverIndex int) Impairment {
	if impairment := n.impairments[senderIndex][receiverIndex].Load(); impairment != nil {
		return *impairment
	}
	return Impairment{}
}

// GetTraffic returns the totals since NewNetwork.
func (n *Network) GetTraffic() (total Traffic) {
	for _, forwarder := range n.forwarders {
		total.PacketCount += forwarder.packetCount.Load()
		total.ByteCount += forwarder.byteCount.Load()
		total.LatePacketCount += forwarder.latePacketCount.Load()
	}
	return total
}

// Close removes the TUN devices. It returns the error that has stopped a forwarding thread, if any.
func (n *Network) Close() error {
	n.stopThreads()
	err := n.threads.Wait()
	for _, host := range n.hosts {
		host.closeFiles()
	}
	return err
}
