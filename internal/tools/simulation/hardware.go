package simulation

import (
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Hardware limits the speed of a machine. Its zero value, the default, limits nothing. Heal keeps it.
type Hardware struct {
	CPU                   environment.CPU
	Disk                  environment.DiskSpeed
	NetworkBytesPerSecond int64
}

// backgroundShareDivisors correspond to the nice values, 5 and 10, that a server gives these executors.
var backgroundShareDivisors = map[string]int{node.FlushExecutor: 3, node.FeedExecutor: 3, node.MergeExecutor: 9, node.ReadExecutor: 9}

// SetHardware applies hardware to the present and future processes of n.
func (n *Node) SetHardware(hardware Hardware) {
	hardware.CPU.ShareDivisors = backgroundShareDivisors
	n.Machine.SetCPU(hardware.CPU)
	n.Machine.SetDiskSpeed(hardware.Disk)
	n.Machine.SetBandwidth(hardware.NetworkBytesPerSecond)
}

// AddPacketDelay adds delay to what n sends to its peers, until ResetLinks or Heal.
func (n *Node) AddPacketDelay(delay time.Duration) {
	network := n.cluster.Network
	for _, receiver := range n.cluster.Nodes {
		if receiver != n {
			link := network.GetLink(n.Machine, receiver.Machine)
			link.Latency += delay
			network.SetLink(n.Machine, receiver.Machine, link)
		}
	}
}
