//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
)

// cpuRange is a set of consecutive CPUs.
type cpuRange struct{ first, count int }

func (r cpuRange) String() string { return fmt.Sprintf("%d-%d", r.first, r.first+r.count-1) }

// cpuLayout assigns the CPUs of this process to the nodes, the generators and the threads that forward packets.
type cpuLayout struct {
	// isShared is true if the CPUs are too few to separate these. Every range then has all CPUs.
	isShared                      bool
	nodes, generators, forwarders cpuRange
	// nodeCores and generatorCores are the CPU time that one process can expect, in cores.
	nodeCores, generatorCores float64
	forwarderCount            int
}

// divideCPUs separates the processes if the nodes need at most half of the cpuCount CPUs from firstCPU.
// The forwarders then get a third of the other CPUs.
func divideCPUs(firstCPU, cpuCount, nodeCount, cpusPerNode int) (cpuLayout, error) {
	nodeCPUCount := nodeCount * cpusPerNode
	if 2*nodeCPUCount > cpuCount {
		if cpusPerNode > 1 {
			return cpuLayout{}, fmt.Errorf("%d nodes with -cpus-per-node %d need %d CPUs, but %d are available", nodeCount, cpusPerNode, 2*nodeCPUCount, cpuCount)
		}
		all := cpuRange{firstCPU, cpuCount}
		return cpuLayout{
			isShared: true, nodes: all, generators: all, forwarders: all, forwarderCount: max(1, cpuCount/5),
			nodeCores: float64(cpuCount) / 2 / float64(nodeCount), generatorCores: float64(cpuCount) / 3 / generatorCount,
		}, nil
	}
	// More CPUs than twice those of the nodes would stay idle.
	otherCPUCount := min(cpuCount-nodeCPUCount, 2*nodeCPUCount)
	forwarderCount := (otherCPUCount + 1) / 3
	generators := cpuRange{firstCPU + nodeCPUCount, otherCPUCount - forwarderCount}
	return cpuLayout{
		nodes: cpuRange{firstCPU, nodeCPUCount}, generators: generators, forwarders: cpuRange{generators.first + generators.count, forwarderCount},
		nodeCores: float64(cpusPerNode), generatorCores: float64(generators.count) / generatorCount, forwarderCount: forwarderCount,
	}, nil
}

func (l cpuLayout) String() string {
	if l.isShared {
		return fmt.Sprintf("all processes share CPUs %v", l.nodes)
	}
	return fmt.Sprintf("CPUs: nodes %v, generators %v, network %v", l.nodes, l.generators, l.forwarders)
}

// pinForwarders moves this process to the CPUs of the forwarders. It keeps its Go processors,
// so that the goroutines that inject faults never wait for a forwarder's processor.
func (l cpuLayout) pinForwarders() error {
	runtime.GOMAXPROCS(runtime.NumCPU())
	if output, err := exec.Command("taskset", "-a", "-c", "-p", l.forwarders.String(), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("pin this process to CPUs %v: %w: %s", l.forwarders, err, output)
	}
	return nil
}
