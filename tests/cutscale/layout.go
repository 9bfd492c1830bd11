package main

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/tools/workload"
)

const (
	regionCount = 6
	// As in the main workload, each of classCount prefixes has ranges in every region.
	classCount = 4
	// worstRegion is the farthest from the root leader.
	worstRegion = "r05"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func openDisk(s settings, id directory.NodeID) (*node.Disk, error) {
	path := filepath.Join(s.workDirectory, fmt.Sprint(id))
	if err := filesystem.System.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return node.OpenDisk(node.DiskConfig{
		FS: filesystem.System, Path: path, Random: newRandom(), Logger: slog.New(slog.DiscardHandler),
		GetFileIdentity: func(path string) (string, error) { return path, nil },
	})
}

// buildDirectory creates the disks of the root replicas, which host no cell. Cells have random
// IDs, as after splits.
func buildDirectory(s settings, listeners []*net.TCPListener) (*directory.Directory, error) {
	cluster := &directory.Directory{ClusterID: "cutscale", Version: directory.InitialVersion, Retention: time.Hour}
	for index, listener := range listeners {
		region, ordinal := workload.GetRegionName(index/s.nodesPerRegion), index%s.nodesPerRegion
		name := fmt.Sprintf("%s-n%03d", region, ordinal)
		cluster.Nodes = append(cluster.Nodes, directory.Node{
			ID: directory.NodeID(index + 1), DiskID: name, Name: name, Region: region, Zone: fmt.Sprint(ordinal % 3), PeerAddress: listener.Addr().String(),
		})
	}
	voters, learners := placement.PlaceRoot(cluster, func(*directory.Node) bool { return true })
	cluster.Root = newMembership(voters...)
	cluster.Root.Learners = newMembership(learners...).Voters
	for _, id := range slices.Concat(voters, learners) {
		disk, err := openDisk(s, id)
		if err != nil {
			return nil, err
		}
		cluster.GetNode(id).DiskID = disk.GetID()
	}
	hosts, random := map[string][]directory.NodeID{}, rand.New(rand.NewPCG(1, 0))
	for index := range s.cellCount {
		block := index * regionCount * classCount / s.cellCount
		region := workload.GetRegionName(block % regionCount)
		if hosts[region] == nil {
			hosts[region] = slices.DeleteFunc(cluster.ListRegionNodes(region), cluster.Root.HasNode)
		}
		cell := directory.Cell{
			ID: directory.FirstCellID + directory.GroupID(random.Uint64N(1<<52)), Region: region, Membership: newMembership(hosts[region][index%len(hosts[region])]),
		}
		if index > 0 {
			cell.Range = keyspace.Range{Start: fmt.Appendf(nil, "class-%d/%s/%08x/records/%016x", block/regionCount, region, index, random.Uint64())}
			cluster.Cells[index-1].Range.End = cell.Range.Start
		}
		cluster.Cells = append(cluster.Cells, cell)
	}
	return cluster, nil
}

func newMembership(voters ...directory.NodeID) directory.Membership {
	membership := directory.Membership{Generation: 1}
	for _, id := range voters {
		membership.Voters = append(membership.Voters, directory.NewReplicaID(id, 1))
	}
	return membership
}

// listMeasuredAggregators returns the primary aggregators of the first two levels of the worst region.
func listMeasuredAggregators(cluster *directory.Directory) []directory.NodeID {
	return slices.DeleteFunc(cluster.ListRegionNodes(worstRegion), cluster.Root.HasNode)[:2]
}

// groupByProcess gives a process to each node whose CPU time is reported, and one to the other
// nodes of each region.
func groupByProcess(cluster *directory.Directory) (processes [][]directory.NodeID) {
	measured := listMeasuredAggregators(cluster)
	for index := range regionCount {
		var others []directory.NodeID
		for _, id := range cluster.ListRegionNodes(workload.GetRegionName(index)) {
			if cluster.Root.HasNode(id) || slices.Contains(measured, id) {
				processes = append(processes, []directory.NodeID{id})
			} else {
				others = append(others, id)
			}
		}
		processes = append(processes, others)
	}
	return processes
}
