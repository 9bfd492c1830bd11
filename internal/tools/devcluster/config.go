package devcluster

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
)

// The defaults of a Config.
const (
	DefaultRegionCount    = 1
	DefaultNodesPerRegion = 3
)

const zoneCount = 3

// Config describes a cluster. A zero field selects its default.
type Config struct {
	// Binary is the path of the cutline executable; by default, the running one.
	Binary string
	// Directory is required. If it already holds a cluster, that cluster restarts
	// with its original BasePort, RegionCount, NodesPerRegion and Plan.
	Directory string
	// BasePort is the first of three consecutive ports per node: client, peer and
	// metrics. By default, any free ports are used.
	BasePort       int
	RegionCount    int
	NodesPerRegion int
	// NoDelay removes the delays between regions.
	NoDelay bool
	// CPUsPerNode pins the nodes to consecutive CPUs from FirstCPU. It needs taskset.
	CPUsPerNode, FirstCPU int
	// The first SmallNodeCount nodes are pinned to only half of their CPUsPerNode, rounded up.
	SmallNodeCount int
	// UsesTLS makes the nodes use mutual TLS, under the authority of GetAuthority.
	UsesTLS bool
	// ServerArguments are appended to the command of every node.
	ServerArguments []string
	// Environment holds NAME=VALUE pairs that are added to the environment of every node.
	Environment []string
	// Hosts is empty, or has one element for each node. It requires UsesTLS. The network between the hosts
	// replaces the emulated links, so Partition and SetNodeDelay have no effect, and no node can be added.
	Hosts []Host
	// InitArguments, unless it is empty, makes the init command of Binary create the cluster with these flags,
	// instead of this process with Plan. Binary can then be an earlier release.
	InitArguments []string
	// Plan.Progress also receives the messages of this package, from any goroutine.
	Plan provision.Plan
}

// topology is the part of a Config that is fixed for the life of a cluster, and the nodes that joined later.
type topology struct {
	BasePort       int        `json:"base_port"`
	RegionCount    int        `json:"region_count"`
	NodesPerRegion int        `json:"nodes_per_region"`
	AddedNodes     []nodeSpec `json:"added_nodes,omitempty"`
}

// applyDefaults also makes the paths absolute, so that a node's command works from
// any working directory.
func (c *Config) applyDefaults() (err error) {
	if c.Directory == "" {
		return newInvalid("the cluster directory is empty")
	}
	if c.CPUsPerNode < 0 {
		return newInvalid("CPUs per node is %d; it must not be negative", c.CPUsPerNode)
	}
	if len(c.Hosts) > 0 && !c.UsesTLS {
		return newInvalid("nodes on %d hosts require TLS", len(c.Hosts))
	}
	c.RegionCount, c.NodesPerRegion = cmp.Or(c.RegionCount, DefaultRegionCount), cmp.Or(c.NodesPerRegion, DefaultNodesPerRegion)
	c.Plan.Progress = cmp.Or(c.Plan.Progress, io.Discard)
	if c.Binary == "" {
		c.Binary, err = os.Executable()
	} else {
		c.Binary, err = filepath.Abs(c.Binary)
	}
	if err == nil {
		c.Directory, err = filepath.Abs(c.Directory)
	}
	return err
}

func (t topology) String() string {
	return fmt.Sprintf("%d regions of %d nodes from port %d", t.RegionCount, t.NodesPerRegion, t.BasePort)
}

func (t topology) countNodes() int { return t.RegionCount * t.NodesPerRegion }

func (t topology) validateSize() error {
	const maxNodeCount = (maxFreePort - minFreePort) / portsPerNode
	switch {
	case t.RegionCount < 1:
		return newInvalid("region count is %d; it must be at least 1", t.RegionCount)
	case t.NodesPerRegion < zoneCount:
		return newInvalid("nodes per region is %d; a cell needs %d, one in each zone", t.NodesPerRegion, zoneCount)
	case t.NodesPerRegion > maxNodeCount/t.RegionCount:
		return newInvalid("%d regions of %d nodes exceed the limit of %d nodes", t.RegionCount, t.NodesPerRegion, maxNodeCount)
	case t.BasePort < 0 || t.BasePort > math.MaxUint16+1-t.countNodes()*portsPerNode:
		return newInvalid("base port is %d; %d nodes need %d ports from 1 to %d", t.BasePort, t.countNodes(), t.countNodes()*portsPerNode, math.MaxUint16)
	}
	return nil
}

// listNodes returns the initial nodes, by region, then the added ones, without their commands.
func (t topology) listNodes(clusterDirectory string) []Node {
	nodes := make([]Node, t.countNodes())
	for index := range nodes {
		region, regionIndex := fmt.Sprintf("r%02d", index/t.NodesPerRegion), index%t.NodesPerRegion
		nodes[index] = nodeSpec{
			Name: FormatNodeName(region, regionIndex), Region: region, Zone: fmt.Sprintf("z%d", regionIndex%zoneCount), Port: t.BasePort + index*portsPerNode,
		}.describeNode(clusterDirectory)
	}
	for _, added := range t.AddedNodes {
		nodes = append(nodes, added.describeNode(clusterDirectory))
	}
	return nodes
}

// FormatNodeName returns the name of a node, which is also that of its data directory within Config.Directory.
func FormatNodeName(region string, regionIndex int) string {
	return fmt.Sprintf("%s-n%d", region, regionIndex)
}

func (n nodeSpec) describeNode(clusterDirectory string) Node {
	return Node{
		Name: n.Name, Region: n.Region, Zone: n.Zone, Endpoint: formatAddress(n.Port), PeerAddress: formatAddress(n.Port + 1),
		MetricsURL: "http://" + formatAddress(n.Port+2) + "/metrics", metricsAddress: formatAddress(n.Port + 2),
		DataDirectory: filepath.Join(clusterDirectory, n.Name), LogFile: filepath.Join(clusterDirectory, n.Name+".log"),
	}
}

// checkPlan returns the error that provisioning nodes with plan would give.
func checkPlan(plan provision.Plan, nodes []Node) error {
	var identities []*cutlinev1.NodeIdentity
	for _, node := range nodes {
		identities = append(identities, &cutlinev1.NodeIdentity{
			Name: node.Name, Region: node.Region, Zone: node.Zone,
			PeerAddress: node.PeerAddress, ClientAddress: node.Endpoint, DiskId: node.Name,
		})
	}
	plan.Progress = nil
	_, err := plan.BuildDirectory("validation", identities)
	return err
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
