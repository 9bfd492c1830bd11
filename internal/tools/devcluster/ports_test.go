package devcluster

import (
	"net"
	"testing"
)

func TestReservedPortsAreExclusiveWithoutListener(t *testing.T) {
	var first, second PortReservation
	defer first.Release()
	defer second.Release()
	firstPort, err := first.ReserveFree(2 * portsPerNode)
	checkNoError(t, err)
	checkErrorText(t, second.reservePorts(firstPort+1, 1), "address already in use")

	addedPort, err := second.reserveAddedNode(topology{BasePort: firstPort, RegionCount: 1, NodesPerRegion: 1})
	checkNoError(t, err)
	if addedPort < firstPort+2*portsPerNode {
		t.Errorf("an added node got port %d, inside the reservation from port %d", addedPort, firstPort)
	}

	checkNoError(t, second.reserveInitialNodes(&topology{BasePort: firstPort, RegionCount: 1, NodesPerRegion: 2}))
	listener, err := net.Listen("tcp", formatAddress(firstPort))
	checkNoError(t, err)
	checkNoError(t, listener.Close())
}

func TestStoppedNodeKeepsItsPorts(t *testing.T) {
	clusterDirectory := t.TempDir()
	cluster := startCluster(t, Config{Directory: clusterDirectory})
	checkNoError(t, cluster.KillNode("r00-n0"))
	stored, err := readTopology(clusterDirectory)
	checkNoError(t, err)
	var other PortReservation
	defer other.Release()
	checkErrorText(t, other.reservePorts(stored.BasePort, portsPerNode), "address already in use")
}
