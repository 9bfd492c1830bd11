//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
	"github.com/muralto/cutline/internal/tools/testbed"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	// Each node has a network namespace of its own, so any ports are free.
	basePort     = 7400
	retention    = 2 * time.Minute
	startTimeout = 2 * time.Minute
)

// region is the cluster of one run, and its emulated machines. Node i has host i of network and disks[i].
// The generators have the remaining hosts.
type region struct {
	layout  cpuLayout
	network *testbed.Network
	disks   []*testbed.Disk
	cluster *devcluster.Cluster
	nodes   []devcluster.Node
	// victims are the indexes of the three nodes that have the most cells in common.
	victims [zoneCount]int
	// isKilled has one element for each node, which only the fault that kills the node writes.
	isKilled []bool
	// The faults start after these are set. diskRates holds the bytes/s that each node has written during the warm-up.
	generatorProcessIDs []int
	diskRates           []float64
}

// startNodes starts the machines and an empty cluster in directory. The caller must call stopNodes even after an error.
func (r *region) startNodes(ctx context.Context, s settings, binaryPath, directory string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if r.network, err = testbed.NewNetwork(s.getNetworkConfig(r.layout.forwarderCount)); err != nil {
		return err
	}
	config := devcluster.Config{
		Binary: binaryPath, Directory: directory, BasePort: basePort, NodesPerRegion: s.nodeCount, UsesTLS: true, ServerArguments: s.serverArguments,
		InitArguments: []string{
			"--workload", s.workloadPath, "--keys", strconv.Itoa(s.keysPerCore * s.getCoreCount()),
			"--cells", strconv.Itoa(s.cellsPerCore * s.getCoreCount()), "--retention", retention.String(), "--timeout", startTimeout.String(),
		},
	}
	if !r.layout.isShared {
		config.CPUsPerNode, config.FirstCPU = s.cpusPerNode, r.layout.nodes.first
	}
	for nodeIndex, host := range r.network.ListHosts()[:s.nodeCount] {
		disk, err := testbed.MountDisk(filepath.Join(directory, devcluster.FormatNodeName(workload.GetRegionName(0), nodeIndex)))
		if err != nil {
			return err
		}
		r.disks = append(r.disks, disk)
		config.Hosts = append(config.Hosts, devcluster.Host{Address: host.Address.String(), CommandPrefix: host.GetCommandPrefix()})
	}
	if r.cluster, err = devcluster.Start(ctx, config); err != nil {
		return err
	}
	r.nodes, r.isKilled = r.cluster.ListNodes(), make([]bool, s.nodeCount)
	return r.selectVictims(ctx)
}

func (r *region) selectVictims(ctx context.Context) error {
	admin, err := client.New(client.Config{Endpoints: r.cluster.ListEndpoints(), TLS: r.cluster.GetAdminFiles()})
	if err != nil {
		return err
	}
	status, err := devcluster.WaitForPreferredLeaders(ctx, admin)
	if err == nil {
		r.victims = findCommonestVoters(r.nodes, status.Cells)
	}
	return errors.Join(err, admin.Close())
}

// findCommonestVoters returns the indexes of the three nodes that have the most cells in common, in descending order.
// Of equal sets it returns the last, because the first nodes also have the replicas of the root.
func findCommonestVoters(nodes []devcluster.Node, cells []*cutlinev1.CellStatus) (commonest [zoneCount]int) {
	cellCounts := map[[zoneCount]int]int{}
	for _, cell := range cells {
		var voters [zoneCount]int
		for replicaIndex, name := range cell.Replicas[:zoneCount] {
			voters[replicaIndex] = slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })
		}
		slices.Sort(voters[:])
		slices.Reverse(voters[:])
		cellCounts[voters]++
		if cmp.Or(cmp.Compare(cellCounts[voters], cellCounts[commonest]), slices.Compare(voters[:], commonest[:])) > 0 {
			commonest = voters
		}
	}
	return commonest
}

// stopNodes discards the cluster and its machines, and keeps the logs. It fails if a node has exited by itself.
func (r *region) stopNodes() (err error) {
	for nodeIndex, node := range r.nodes {
		if !r.isKilled[nodeIndex] && !r.cluster.IsRunning(node.Name) {
			err = errors.Join(err, fmt.Errorf("node %s has exited", node.Name))
		}
		// A graceful stop would transfer leaderships and write checkpoints, which no one reads.
		err = errors.Join(err, r.cluster.KillNode(node.Name))
	}
	if r.cluster != nil {
		err = errors.Join(err, r.cluster.Stop())
	}
	var closures errgroup.Group
	for _, disk := range r.disks {
		closures.Go(disk.Close)
	}
	if r.network != nil {
		closures.Go(r.network.Close)
	}
	return errors.Join(err, closures.Wait())
}
