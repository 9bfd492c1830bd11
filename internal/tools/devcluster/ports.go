package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"syscall"
)

const (
	portsPerNode = 3
	// Free ports are drawn from below the ephemeral ranges of Linux and macOS, so
	// that no outgoing connection takes the port of a node while it is stopped.
	minFreePort, maxFreePort = 10000, 32000
	freePortAttempts         = 50
)

// PortReservation keeps loopback TCP ports from other reservations, in any process, even
// while nothing listens on them. It binds the UDP ports of the same numbers.
type PortReservation struct {
	sockets []net.PacketConn
}

// ReserveFree reserves portCount consecutive free ports, and returns the first.
func (r *PortReservation) ReserveFree(portCount int) (firstPort int, err error) {
	for range freePortAttempts {
		firstPort = minFreePort + rand.IntN(maxFreePort-minFreePort-portCount+1)
		if err = r.reservePorts(firstPort, portCount); err == nil {
			return firstPort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports from %d to %d: %w", portCount, minFreePort, maxFreePort, err)
}

// Release ends the reservation of all its ports.
func (r *PortReservation) Release() {
	for _, socket := range r.sockets {
		_ = socket.Close() // Nothing was sent.
	}
	r.sockets = nil
}

// reservePorts takes all of the ports or none.
func (r *PortReservation) reservePorts(firstPort, portCount int) error {
	var added PortReservation
	defer added.Release()
	for port := firstPort; port < firstPort+portCount; port++ {
		socket, err := net.ListenPacket("udp4", formatAddress(port))
		if err != nil {
			return err
		}
		added.sockets = append(added.sockets, socket)
	}
	if err := checkPorts(firstPort, portCount); err != nil {
		return err
	}
	r.sockets, added.sockets = append(r.sockets, added.sockets...), nil
	return nil
}

// reserveInitialNodes sets BasePort if that is 0. Otherwise the ports only need to be free,
// because the caller that chose them may hold their reservation.
func (r *PortReservation) reserveInitialNodes(selected *topology) (err error) {
	portCount := selected.countNodes() * portsPerNode
	if selected.BasePort == 0 {
		selected.BasePort, err = r.ReserveFree(portCount)
	} else if r.reservePorts(selected.BasePort, portCount) != nil {
		err = checkPorts(selected.BasePort, portCount)
	}
	return err
}

// reserveAddedNode returns the first of three free ports after those of all nodes.
func (r *PortReservation) reserveAddedNode(stored topology) (port int, err error) {
	port = stored.BasePort + stored.countNodes()*portsPerNode
	if len(stored.AddedNodes) > 0 {
		port = stored.AddedNodes[len(stored.AddedNodes)-1].Port + portsPerNode
	}
	for ; port+portsPerNode <= math.MaxUint16; port += portsPerNode {
		if r.reservePorts(port, portsPerNode) == nil {
			return port, nil
		}
	}
	return 0, errors.New("no ports are free for another node")
}

func checkPorts(firstPort, portCount int) error {
	lastPort := firstPort + portCount - 1
	for port := firstPort; port <= lastPort; port++ {
		if err := checkPort(port); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, but port %d is unavailable (%w); stop its user, or create a cluster with another --base-port",
				firstPort, lastPort, port, err)
		}
	}
	return nil
}

// checkPort returns an error if a node could not listen on the loopback port. It binds
// without listening: a child that another goroutine is starting inherits the socket for a
// moment, and a listening one would keep the port busy.
func checkPort(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(socket)
	if err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	return errors.Join(err, syscall.Close(socket))
}
