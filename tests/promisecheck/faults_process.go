package main

import (
	"syscall"
)

func (i *Injector) pauseNodes(nodes ...*Node) {
	i.splitCells(2)
	i.sleepBetween(0, 100)
	i.recorder.logEvent("  pause %v", listNames(nodes))
	signalNodes(syscall.SIGSTOP, nodes...)
	i.sleepBetween(1000, 6000)
	for _, index := range i.random.Perm(len(nodes)) {
		signalNodes(syscall.SIGCONT, nodes[index])
		i.sleepBetween(0, 200)
	}
}

// repeatShortPauses pauses the replicas of one cell in turn, each for about one election timeout.
func (i *Injector) repeatShortPauses() {
	nodes := i.chooseReplicas()
	i.recorder.logEvent("  pause %v repeatedly", listNames(nodes))
	for range 16 {
		node := chooseElement(i.random, nodes)
		signalNodes(syscall.SIGSTOP, node)
		i.sleepBetween(150, 900)
		signalNodes(syscall.SIGCONT, node)
		i.sleepBetween(0, 100)
	}
}

// stallReplicas pauses replicas, mostly leaders, for less than an election timeout. The followers then commit entries
// and confirm reads without their leader. Some stalls overlap a split or end with SIGKILL.
func (i *Injector) stallReplicas() {
	for range 4 {
		nodes := i.chooseReplicas()
		i.recorder.logEvent("  stall %v repeatedly", listNames(nodes))
		i.splitCells(i.random.IntN(2))
		for range 8 {
			signalNodes(syscall.SIGCONT, nodes...)
			i.sleepBetween(0, 100)
			signalNodes(syscall.SIGSTOP, chooseElement(i.random, []*Node{nodes[0], chooseElement(i.random, nodes)}))
			i.sleepBetween(20, 400)
		}
		if i.random.IntN(3) == 0 {
			i.recorder.logEvent("  kill %s", nodes[0].name)
			stopNodes(syscall.SIGKILL, nodes[0])
			i.startNodes(nodes[0])
		}
		signalNodes(syscall.SIGCONT, nodes...)
	}
}

func (i *Injector) restartRegionGracefully() {
	for _, node := range i.listRegionNodes(i.chooseRegion()) {
		i.recorder.logEvent("  restart %s", node.name)
		stopNodes(syscall.SIGTERM, node)
		i.startNodes(node)
		i.sleepBetween(0, 1000)
	}
}

func (i *Injector) restartNodes(signal syscall.Signal, nodes ...*Node) {
	i.recorder.logEvent("  send signal %d to %v", signal, listNames(nodes))
	stopNodes(signal, nodes...)
	i.sleepBetween(1500, 3000)
	i.startNodes(nodes...)
}

func (i *Injector) pauseNode(node *Node) {
	i.recorder.logEvent("  pause %s", node.name)
	signalNodes(syscall.SIGSTOP, node)
	i.sleepBetween(2000, 4000)
	signalNodes(syscall.SIGCONT, node)
}

// repeatCrashes kills and at once restarts nodes of one region, during splits and their own recovery.
func (i *Injector) repeatCrashes() {
	nodes := i.listRegionNodes(i.chooseRegion())
	i.recorder.logEvent("  crash %v repeatedly", listNames(nodes))
	for range 16 {
		i.sleepBetween(0, 700)
		i.splitCells(i.random.IntN(2))
		i.sleepBetween(0, 100)
		stopNodes(syscall.SIGKILL, chooseElement(i.random, nodes), chooseElement(i.random, nodes))
		i.startNodes(nodes...)
	}
}
