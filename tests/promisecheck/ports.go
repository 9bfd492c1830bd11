package main

import (
	"fmt"
	"net"
)

const (
	portBlockSize  = 100
	portBlockCount = 10
)

// reservePortBlock reserves the first free block of ports from basePort. Like the other tests of this repository, it
// binds the UDP ports of the same numbers, so that none of them takes the port of a stopped node.
func reservePortBlock(basePort, portCount int) (firstPort int, releasePorts func(), err error) {
	var sockets []net.PacketConn
	releasePorts = func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		sockets = nil
	}
	for firstPort = basePort; firstPort < basePort+portBlockCount*portBlockSize; {
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp4", fmt.Sprintf("%s:%d", serverHost, firstPort+len(sockets))); err != nil {
			releasePorts()
			firstPort += portBlockSize
		} else if sockets = append(sockets, socket); len(sockets) >= max(portBlockSize, portCount) {
			return firstPort, releasePorts, nil
		}
	}
	return 0, nil, fmt.Errorf("reserve %d ports from -base-port %d: %w", portBlockSize, basePort, err)
}
