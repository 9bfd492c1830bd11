package main

import (
	"syscall"
	"time"
)

func (i *Injector) partitionNodes(name string) {
	i.recorder.logEvent("  isolate %s", name)
	i.isolateNodes(name)
	i.sleepBetween(3000, 5000)
}

// breakLink changes the link file of only one of two replicas of a cell.
func (i *Injector) breakLink() {
	replicas := i.chooseReplicas()
	index := i.random.IntN(2)
	i.recorder.logEvent("  %s drops its traffic with %s", replicas[index].name, replicas[1-index].name)
	writeLinkFile(replicas[index], []string{replicas[1-index].name})
	i.sleepBetween(3000, 4000)
}

// flapLinks gives each node of one region a random set of broken links, 14 times.
func (i *Injector) flapLinks() {
	nodes := i.listRegionNodes(i.chooseRegion())
	i.recorder.logEvent("  flap the links of %v", listNames(nodes))
	for range 14 {
		for _, node := range nodes {
			var isolated []string
			for _, peer := range i.nodes {
				if peer != node && i.random.IntN(4) == 0 {
					isolated = append(isolated, peer.name)
				}
			}
			writeLinkFile(node, isolated)
		}
		i.splitCells(i.random.IntN(4) / 3)
		i.sleepBetween(200, 1200)
	}
}

// disturbConnections disturbs the connections of one region heavily for 8 s, during splits, moves and crashes.
func (i *Injector) disturbConnections() {
	region := i.chooseRegion()
	i.recorder.logEvent("  disturb the connections of %s", region)
	i.moveShard()
	for range 40 {
		i.proxy.disturbPipes(i.random, region, 16)
		i.splitCells(i.random.IntN(10) / 9)
		if i.random.IntN(12) == 0 {
			stopNodes(syscall.SIGKILL, chooseElement(i.random, i.listRegionNodes(region)))
			i.startNodes(i.nodes...)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// partitionMinority isolates a leader with as many followers as leave it without a majority, during a move.
func (i *Injector) partitionMinority() {
	i.moveShard()
	i.sleepBetween(0, 2000)
	replicas := i.chooseReplicas()
	names := listNames(replicas[:len(replicas)/2])
	i.recorder.logEvent("  isolate %v", names)
	i.isolateNodes(names...)
	i.sleepBetween(3000, 5000)
}

// changePeerAddresses restarts a leader, a region or all nodes with other peer addresses.
func (i *Injector) changePeerAddresses() {
	nodes := chooseElement(i.random, [][]*Node{i.chooseReplicas()[:1], i.listRegionNodes(i.chooseRegion()), i.nodes})
	for _, node := range nodes {
		node.peerAddress, node.sparePeerAddress = node.sparePeerAddress, node.peerAddress
	}
	i.restartNodes(syscall.SIGKILL, nodes...)
}

// swapAddresses runs two replicas of a cell on each other's client and peer addresses, and then on their own again.
func (i *Injector) swapAddresses() {
	nodes := i.chooseReplicas()[:2]
	for range 2 {
		nodes[0].peerAddress, nodes[1].peerAddress = nodes[1].peerAddress, nodes[0].peerAddress
		nodes[0].listenAddress, nodes[1].listenAddress = nodes[1].listenAddress, nodes[0].listenAddress
		i.restartNodes(syscall.SIGKILL, nodes...)
		i.sleepBetween(500, 5000)
	}
}
