package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// maxJoinEndpoints keeps commands short in a large cluster.
const maxJoinEndpoints = 8

// buildCommand returns the arguments that start nodes[index].
func buildCommand(config Config, nodes []Node, index int) []string {
	node := nodes[index]
	command := slices.Clone(node.host.CommandPrefix)
	var joinEndpoints []string
	if config.CPUsPerNode > 0 {
		firstCPU := config.FirstCPU + index*config.CPUsPerNode
		lastCPU := firstCPU + config.CPUsPerNode - 1
		if index < config.SmallNodeCount {
			lastCPU -= config.CPUsPerNode / 2
		}
		command = append(command, "taskset", "-c", fmt.Sprintf("%d-%d", firstCPU, lastCPU))
	}
	for offset := range min(len(nodes)-1, maxJoinEndpoints) {
		joinEndpoints = append(joinEndpoints, nodes[(index+1+offset)%len(nodes)].Endpoint)
	}
	command = append(command, config.Binary, "server",
		"--name", node.Name, "--region", node.Region, "--zone", node.Zone, "--data-dir", node.DataDirectory,
		"--listen", node.Endpoint, "--peer-listen", node.PeerAddress, "--metrics-listen", node.metricsAddress,
		"--join", strings.Join(joinEndpoints, ","))
	if len(config.Hosts) == 0 {
		command = append(command, "--link-file", filepath.Join(config.Directory, linkFileName))
	}
	command = append(command, listSecurityArguments(config, node)...)
	return append(command, config.ServerArguments...)
}

// ListClientArguments returns the flags with which a command of Config.Binary connects to all nodes as the administrator.
func (c *Cluster) ListClientArguments() []string {
	arguments := []string{"--endpoints", strings.Join(c.ListEndpoints(), ",")}
	if !c.config.UsesTLS {
		return arguments
	}
	return append(arguments, listTLSArguments(c.GetAdminFiles())...)
}

// checkPinning verifies that the highest CPU that a node is pinned to is usable.
func checkPinning(firstCPU, cpusPerNode, nodeCount int) error {
	if cpusPerNode == 0 {
		return nil
	}
	lastCPU := firstCPU + cpusPerNode*nodeCount - 1
	if output, err := exec.Command("taskset", "-c", strconv.Itoa(lastCPU), "true").CombinedOutput(); err != nil {
		return newInvalid("%d nodes with %d CPUs each need taskset and CPUs %d to %d (%d CPUs are available): %v %s",
			nodeCount, cpusPerNode, firstCPU, lastCPU, runtime.NumCPU(), err, bytes.TrimSpace(output))
	}
	return nil
}

// buildEnvironment gives each unpinned node twice its share of the CPUs, and at
// least 2. With GOMAXPROCS at the machine's size, every node would spin idle
// threads and run garbage collectors on all CPUs. A pinned node derives GOMAXPROCS
// from its affinity, and an inherited setting is kept.
func buildEnvironment(cpusPerNode, nodeCount int) []string {
	if cpusPerNode > 0 || os.Getenv("GOMAXPROCS") != "" {
		return listNodeEnvironment()
	}
	return append(listNodeEnvironment(), fmt.Sprintf("GOMAXPROCS=%d", max(2, 2*runtime.GOMAXPROCS(0)/nodeCount)))
}
