package environment

import (
	"fmt"
	"slices"
	"time"
)

// Link describes one direction between two machines. Messages on one lane keep
// their order, except for those that are reordered and for duplicates.
type Link struct {
	// Each message takes Latency plus a random duration of up to Jitter.
	Latency, Jitter time.Duration
	// BytesPerSecond limits all connections of the link together. 0 is unlimited.
	BytesPerSecond int64

	LossProbability, DuplicateProbability, ReorderProbability float64
	// ReorderDelay bounds the random extra delay of a reordered message or duplicate.
	ReorderDelay time.Duration
}

// route is the state of one direction between two machines.
type route struct {
	// link overrides the default of the network unless it is nil.
	link      *Link
	isBlocked bool
	// bottleneck applies Link.BytesPerSecond, and sentBytes counts what has passed it.
	bottleneck device
	sentBytes  int64
}

// Network connects machines.
type Network struct {
	scheduler   *Scheduler
	machines    []*Machine
	byAddress   map[string]*Machine
	defaultLink Link
}

// NewNetwork returns a Network whose default link is lossless and takes 200-300 µs.
func NewNetwork(scheduler *Scheduler) *Network {
	return &Network{
		scheduler:   scheduler,
		byAddress:   make(map[string]*Machine),
		defaultLink: Link{Latency: 200 * time.Microsecond, Jitter: 100 * time.Microsecond},
	}
}

// AddMachine returns a new machine with an empty disk and no process. It receives the
// messages for nodes whose PeerAddress is address, which must be unique.
func (n *Network) AddMachine(address string) *Machine {
	if n.byAddress[address] != nil {
		panic(fmt.Sprintf("a machine with address %q already exists", address))
	}
	added := &Machine{network: n, index: len(n.machines), address: address,
		disk: NewDisk(n.scheduler.random.Uint64()), routes: make([]route, len(n.machines))}
	n.machines, n.byAddress[address] = append(n.machines, added), added
	for _, machine := range n.machines {
		machine.routes = append(machine.routes, route{})
	}
	return added
}

// SetDefaultLink sets the link between all machines for which SetLink was not called.
func (n *Network) SetDefaultLink(link Link) { n.defaultLink = link }

// SetLink sets the link for the messages that from sends to to.
func (n *Network) SetLink(from, to *Machine, link Link) { from.routes[to.index].link = &link }

// GetLink returns the link for the messages that from sends to to.
func (n *Network) GetLink(from, to *Machine) Link {
	if link := from.routes[to.index].link; link != nil {
		return *link
	}
	return n.defaultLink
}

// IsBlocked reports whether SetBlocked drops what from sends to to.
func (n *Network) IsBlocked(from, to *Machine) bool { return !from.canReach(to) }

// SetBlocked starts or stops the silent loss of everything that from sends to to,
// including messages in flight. The opposite direction is not affected.
func (n *Network) SetBlocked(from, to *Machine, isBlocked bool) {
	from.routes[to.index].isBlocked = isBlocked
}

// Partition blocks both directions between side and all other machines, in addition
// to the existing blocks.
func (n *Network) Partition(side ...*Machine) {
	for _, outside := range n.machines {
		if slices.Contains(side, outside) {
			continue
		}
		for _, inside := range side {
			n.SetBlocked(inside, outside, true)
			n.SetBlocked(outside, inside, true)
		}
	}
}

// Heal removes all blocks. It keeps the links.
func (n *Network) Heal() {
	for _, from := range n.machines {
		for _, to := range n.machines {
			n.SetBlocked(from, to, false)
		}
	}
}

// drawDelay returns the delay of one packet.
func (n *Network) drawDelay(from, to *Machine) time.Duration {
	link := n.GetLink(from, to)
	return link.Latency + n.scheduler.drawDuration(link.Jitter)
}

func (m *Machine) canReach(to *Machine) bool { return !m.routes[to.index].isBlocked }
