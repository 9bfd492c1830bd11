// Package simulation runs whole multi-region clusters of production nodes on one
// thread, in virtual time, under a recorded workload and injected faults. A run is
// a function of its Config, so a seed replays it.
//
// Internal invariants are checked as entries are applied and reports are sent.
// Finish then removes all faults, requires the cluster to recover, and verifies what
// the clients saw with package checker.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	// RecoveryTimeout is the time within which a cluster without faults must be healthy.
	RecoveryTimeout = 30 * time.Second
	pollInterval    = 20 * time.Millisecond
)

// Reporter receives the failure of a run. Fatalf must not return.
type Reporter interface {
	Fatalf(format string, arguments ...any)
}

// Config describes a cluster. Zero values select the defaults in parentheses.
type Config struct {
	Seed           uint64
	RegionCount    int // (3)
	NodesPerRegion int // (3); node i is in zone i mod ZoneCount
	CellsPerRegion int // (2)
	ReplicaCount   int // (3)
	ZoneCount      int // (ReplicaCount)
	// Each start of a node draws its number of cores from CoreCounts (2 and 4).
	CoreCounts []int
	// Retention (8 s) and the sizes in Tuning are small, so that a short run flushes,
	// merges, collects, truncates and copies checkpoints.
	Retention time.Duration
	Tuning    node.Tuning
	Budgets   node.Budgets
	// FeatureLevel, unless 0, replaces directory.SupportedFeatureLevel for new nodes, until a test changes their Identity.
	FeatureLevel directory.FeatureLevel
	// HasRecoveries permits RecoverGroups. The invariants then keep every entry.
	HasRecoveries bool
	// HasArchives makes a random run archive all regions under faults of the stores, and check the archives.
	HasArchives bool
	// IsRestored creates the cluster for a restore, which StartCluster completes without a row.
	IsRestored bool
	// Log, if set, receives the logs of the nodes and the injected faults.
	Log io.Writer
}

// Cluster is a running simulation.
type Cluster struct {
	Scheduler *environment.Scheduler
	Network   *environment.Network
	// Nodes are ordered by region, then by index; added ones follow. The slice is replaced, never modified.
	Nodes []*Node
	// Initial is the directory that created the cluster.
	Initial *directory.Directory
	History checker.History

	config     Config
	reporter   Reporter
	random     *rand.Rand
	invariants invariants
	workload   workload
	// nodesByName also has the nodes that were removed.
	nodesByName     map[string]*Node
	newestDirectory *directory.Directory
	// stores holds the object stores by URL.
	stores map[string]*memorystore.Store
	// voterRuleRanges holds the keys for which a client has asked for voter regions or a replica count.
	voterRuleRanges []keyspace.Range
}

// StartCluster returns a healthy cluster without load.
func StartCluster(reporter Reporter, config Config) *Cluster {
	config.RegionCount, config.NodesPerRegion = cmp.Or(config.RegionCount, 3), cmp.Or(config.NodesPerRegion, 3)
	config.CellsPerRegion, config.ReplicaCount = cmp.Or(config.CellsPerRegion, 2), cmp.Or(config.ReplicaCount, 3)
	config.ZoneCount = cmp.Or(config.ZoneCount, config.ReplicaCount)
	config.Retention = cmp.Or(config.Retention, 8*time.Second)
	if config.CoreCounts == nil {
		config.CoreCounts = []int{2, 4}
	}
	tuning := &config.Tuning
	tuning.LogSegmentBytes, tuning.LogTargetBytes = cmp.Or(tuning.LogSegmentBytes, 128<<10), cmp.Or(tuning.LogTargetBytes, 1<<20)
	tuning.RetainedLogBytes, tuning.FlushBytes, tuning.PageBytes = cmp.Or(tuning.RetainedLogBytes, 32<<10), cmp.Or(tuning.FlushBytes, 4<<10), cmp.Or(tuning.PageBytes, 256)
	tuning.FlushInterval, tuning.SegmentCutCount = cmp.Or(tuning.FlushInterval, 3*time.Second), cmp.Or(tuning.SegmentCutCount, 64)
	config.Budgets.DiskReserveBytes = cmp.Or(config.Budgets.DiskReserveBytes, 256<<10)

	scheduler := environment.NewScheduler(config.Seed)
	c := &Cluster{Scheduler: scheduler, Network: environment.NewNetwork(scheduler), config: config, reporter: reporter, random: scheduler.NewRandom()}
	c.History.Retention = config.Retention
	c.nodesByName = make(map[string]*Node)
	c.stores = make(map[string]*memorystore.Store)
	c.createNodes()
	c.newestDirectory = c.Initial
	c.ResetLinks()
	c.invariants = newInvariants(c)
	for _, created := range c.Nodes {
		created.Start()
	}
	c.WaitUntil(RecoveryTimeout, "the new cluster is healthy", c.IsHealthy)
	if config.IsRestored {
		c.completeRestore()
	}
	return c
}

func formatRegion(index int) string { return fmt.Sprintf("r%02d", index) }

func (c *Cluster) createNodes() {
	layout := placement.Layout{Retention: c.config.Retention, PoolSize: c.config.Tuning.Balancer.PoolSize}
	var identities []*cutlinev1.NodeIdentity
	var disks []*node.Disk
	for regionIndex := range c.config.RegionCount {
		region := formatRegion(regionIndex)
		rule := directory.Rule{Prefix: []byte(region), Region: region, ReplicaCount: c.config.ReplicaCount}
		if regionIndex == 0 {
			rule.Prefix = nil
		}
		layout.Rules = append(layout.Rules, rule)
		for index := 1; index < c.config.CellsPerRegion; index++ {
			layout.SplitKeys = append(layout.SplitKeys, fmt.Appendf(nil, "%s/c%04d", region, index))
		}
		for index := range c.config.NodesPerRegion {
			name := fmt.Sprintf("%s-n%d", region, index)
			created := newNode(c, regionIndex, &cutlinev1.NodeIdentity{
				Name: name, Region: region, Zone: fmt.Sprintf("z%d", index%c.config.ZoneCount), PeerAddress: name + ":peer", ClientAddress: name + ":client",
			})
			disk, err := created.openDisk(created.Machine.GetDisk().Mount())
			c.requireSuccess(err)
			c.Nodes, disks, identities = append(c.Nodes, created), append(disks, disk), append(identities, created.describeIdentity(disk))
		}
	}
	var err error
	c.Initial, err = placement.BuildDirectory("simulation", identities, layout)
	c.requireSuccess(err)
	// The creation time must be below the clock of every node, and recent enough to make that clock plausible.
	c.Initial.CreatedAt = c.GetTrueTime() - (2 * time.Minute).Microseconds()
	if c.config.IsRestored {
		c.Initial.Restore = new(directory.Restore)
	}
	for _, disk := range disks {
		c.requireSuccess(disk.Initialize(c.Initial, c.config.Tuning))
	}
}

// ResetLinks gives each pair of nodes a lossless link: 70 to 200 ms of round trip
// between regions, and under 1 ms within one.
func (c *Cluster) ResetLinks() {
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			c.resetLink(from, to)
		}
	}
}

func (c *Cluster) resetLink(from, to *Node) {
	link := environment.Link{Latency: 200 * time.Microsecond, Jitter: 200 * time.Microsecond}
	if from.RegionIndex != to.RegionIndex {
		link.Latency = time.Duration(35+(from.RegionIndex+to.RegionIndex-1)*29%66) * time.Millisecond
	}
	c.Network.SetLink(from.Machine, to.Machine, link)
}

// Failf ends the run with a message that names the seed and the time.
func (c *Cluster) Failf(format string, arguments ...any) {
	c.reporter.Fatalf("seed %d at %v: %s", c.config.Seed, c.Scheduler.GetTime(), fmt.Sprintf(format, arguments...))
}

// Logf writes a line to Config.Log.
func (c *Cluster) Logf(format string, arguments ...any) {
	if c.config.Log != nil {
		fmt.Fprintf(c.config.Log, "time=%v %s\n", c.Scheduler.GetTime(), fmt.Sprintf(format, arguments...))
	}
}

func (c *Cluster) requireSuccess(err error) {
	if err != nil {
		c.Failf("%v", err)
	}
}

// WaitUntil runs the cluster until condition holds, and fails the run after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, description string, condition func() bool) {
	for deadline := c.Scheduler.GetTime() + timeout; !condition(); c.Scheduler.RunFor(pollInterval) {
		if c.Scheduler.GetTime() >= deadline {
			c.Failf("waited %v until %s; health: %v", timeout, description, c.CheckHealth())
		}
	}
}

// GetTrueTime returns the time of a correct clock, in Unix microseconds.
func (c *Cluster) GetTrueTime() int64 {
	return environment.InitialWallTime + c.Scheduler.GetTime().Microseconds()
}

// GetTimestamp returns the time for records in the History.
func (c *Cluster) GetTimestamp() checker.Timestamp {
	return checker.Timestamp(environment.InitialWallTime*1000 + c.Scheduler.GetTime().Nanoseconds())
}

// ListRegionNodes returns the nodes of a region.
func (c *Cluster) ListRegionNodes(regionIndex int) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other.RegionIndex != regionIndex })
}

// ListReplicaNodes returns the nodes of the replicas of group, the preferred leader first.
func (c *Cluster) ListReplicaNodes(group directory.GroupID) []*Node {
	return c.findNodes(c.GetMembership(group).ListReplicas())
}

// FindLeader returns a running, unpaused node that considers itself the leader of group, or nil.
func (c *Cluster) FindLeader(group directory.GroupID) *Node {
	for _, candidate := range c.ListReplicaNodes(group) {
		if replica := candidate.GetGroup(group); replica != nil && replica.IsLeader() && !candidate.GetProcess().IsPaused() {
			return candidate
		}
	}
	return nil
}

// ListGroups returns the root and the cells.
func (c *Cluster) ListGroups() []directory.GroupID {
	groups := []directory.GroupID{directory.RootGroupID}
	for _, cell := range c.ListCells() {
		groups = append(groups, cell.ID)
	}
	return groups
}

// IsHealthy reports whether CheckHealth finds nothing.
func (c *Cluster) IsHealthy() bool { return c.CheckHealth() == nil }

// CheckHealth returns an error unless every node runs with a valid clock, and every
// group has a leader and all of its replicas where they belong, as the directory of every node shows.
func (c *Cluster) CheckHealth() error {
	for _, checked := range c.Nodes {
		if running := checked.GetRunning(); running == nil || running.Gateway.GetClusterTime() == 0 {
			return fmt.Errorf("node %s is not running with a valid clock", checked.Identity.Name)
		}
	}
	for _, group := range c.ListGroups() {
		if err := c.checkGroupHealth(group); err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	return c.checkPlacement()
}

func (c *Cluster) checkGroupHealth(group directory.GroupID) error {
	leader := c.FindLeader(group)
	if leader == nil {
		return fmt.Errorf("no leader")
	}
	if c.hasOpenMerge(group) {
		return errors.New("a merge is open")
	}
	membership, initial := leader.GetGroup(group).GetMembership(), c.Initial.GetMembership(c.invariants.getOrigin(group))
	voterCount, learnerCount := len(initial.Voters), len(initial.Learners)
	current := c.GetDirectory()
	hasAddedRegion := current.Nodes[len(current.Nodes)-1].Region >= formatRegion(c.config.RegionCount)
	if group == directory.RootGroupID && (hasAddedRegion || c.config.HasRecoveries) {
		voters, learners := placement.PlaceRoot(current, (*directory.Node).IsActive)
		voterCount, learnerCount = len(voters), len(learners)
	}
	if group != directory.RootGroupID {
		voterCount = len(policy.ListVoterRegions(current.Rules, c.invariants.groups[group].cell.GetRange().Start))
		learnerCount = len(c.listMirrorRegions(group))
	}
	if len(membership.Voters) != voterCount || len(membership.Learners) != learnerCount || membership.IsChanging() {
		return fmt.Errorf("membership is %v", membership)
	}
	for _, member := range c.ListReplicaNodes(group) {
		replica := member.GetGroup(group)
		if member.lacksHistory(group) {
			return fmt.Errorf("the replica on %s has not copied its older history", member.Identity.Name)
		}
		if replica == nil || !membership.HasNode(member.GetID()) || !isReplicaHealthy(replica, leader.GetID(), membership) {
			return fmt.Errorf("the replica on %s is missing or not serving under leader %s and membership %v", member.Identity.Name, leader.Identity.Name, membership)
		}
	}
	for _, checked := range c.Nodes {
		if recorded := checked.GetRunning().GetDirectory().GetMembership(group); recorded.Generation != membership.Generation {
			return fmt.Errorf("the directory of %s has membership %v, not %v", checked.Identity.Name, recorded, membership)
		}
	}
	return nil
}

func isReplicaHealthy(replica *multiraft.Group, leader directory.NodeID, membership directory.Membership) bool {
	return replica.IsServing() && replica.IsRecovered() && replica.GetLeader() == leader && replica.GetMembership().Generation == membership.Generation
}

// Heal removes all faults, and starts every stopped node.
func (c *Cluster) Heal() {
	c.Logf("heal")
	c.Network.Heal()
	c.ResetLinks()
	for _, healed := range c.Nodes {
		healed.ClearDiskFaults()
		healed.Machine.StepClock(-healed.Machine.GetClockOffset())
		if process := healed.GetProcess(); process != nil {
			process.Resume()
		}
		healed.Start()
	}
}

func chooseElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// chooseDuration returns a uniform duration in [low, high).
func chooseDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
