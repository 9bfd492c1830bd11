package node

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

const (
	budgetInterval = 200 * time.Millisecond
	// The fill rate of the disk is averaged over about fillRateSampleCount intervals.
	fillRateSampleCount = 600
	// Replicas move off a disk that has less than lowDiskReserveFactor times its reserve free.
	lowDiskReserveFactor = 2
	// History is collected early below pressureReserveFactor times the reserve, which is cheaper than moving replicas.
	pressureReserveFactor = 3
	// Followers pause below 1/pauseReserveDivisor of the reserve. The rest is for their flushes and the root.
	pauseReserveDivisor = 4
	// shrinkingPauseReserveDivisor replaces pauseReserveDivisor for a follower whose backlog frees space.
	shrinkingPauseReserveDivisor = 16
	// shrinkCheckInterval exceeds the window in which a replica measures its table. A growing cell is thereby never
	// compared with a size from before the pause.
	shrinkCheckInterval = 5 * time.Second
)

// Budgets bound the growth of a node. Beyond either, the cells that it leads, and those that have no
// majority without it, refuse puts and increments. Reads, deletes and collection go on, and beyond MemoryBytes alone
// also the writes that add no data.
type Budgets struct {
	// MemoryBytes bounds the live tables, unflushed history and retry results; 0 is no bound. Config.Memory replaces it.
	MemoryBytes int64
	// DiskReserveBytes must stay free, for the WAL, flushes and merges.
	DiskReserveBytes int64
	// MayShrinkRetention lets disk pressure on this node shorten the default window of the whole cluster,
	// which delays the refusal of writes. It is off by default because it deletes promised history. Turn it
	// on where writes matter more than history (journal/disk-pressure.md).
	MayShrinkRetention bool
}

// Usage describes the resources of a node.
type Usage struct {
	MemoryBytes, DiskFreeBytes, DiskCapacityBytes int64
	// DiskFillRate is the recent loss of free space, in bytes per second.
	DiskFillRate float64
	// SecondsUntilFull is the time until the disk reserve is reached at that rate.
	SecondsUntilFull float64
	// IsDiskLow is set below lowDiskReserveFactor times the reserve.
	IsDiskLow bool
	// DiskPressure rises from 0 at pressureReserveFactor times the reserve to 1 at the reserve.
	DiskPressure float64
}

type budgetState struct {
	growthError atomic.Pointer[cutlinev1.Error]
	usage       atomic.Pointer[Usage]
	renewals    renewalBudget
	fastCells   fastCells
	// isDiskExhausted is set below 1/pauseReserveDivisor of the reserve, or while the WAL has no spare segment.
	isDiskExhausted atomic.Bool
	// shrinkingCells is the last result of Gateway.FindShrinkingCells while isDiskExhausted is set, or nil.
	shrinkingCells atomic.Pointer[map[directory.GroupID]bool]
	// uncheckedTime is how long isDiskExhausted has been set since the last such call. It belongs to diskLoop.
	uncheckedTime time.Duration
	// servingTime is how long all replicas have served, up to ballastShrinkDelay. It belongs to diskLoop.
	servingTime time.Duration
	// maxRewriteBytes is measured again once rewriteScanCredit reaches the number of replicas. Both belong to diskLoop.
	maxRewriteBytes   int64
	rewriteScanCredit int
}

// GetUsage returns the last measurement, which is zero before the first.
func (n *Node) GetUsage() Usage {
	if usage := n.usage.Load(); usage != nil {
		return *usage
	}
	return Usage{}
}

// getAvailableBytes returns the free disk space above the reserve, which is unlimited before the first measurement.
func (n *Node) getAvailableBytes() int64 {
	if usage := n.usage.Load(); usage != nil {
		return max(0, usage.DiskFreeBytes-n.config.Budgets.DiskReserveBytes)
	}
	return math.MaxInt64
}

func (n *Node) checkGrowth() *cutlinev1.Error { return n.growthError.Load() }

func (n *Node) getDiskPressure() float64 { return n.GetUsage().DiskPressure }

// checkQuorumGrowth refuses growth of a cell that this node leads if its quorum needs a full follower.
// Otherwise the cell would fill that follower completely, and then serve neither reads nor the deletes
// that free space.
func (n *Node) checkQuorumGrowth(membership directory.Membership) *cutlinev1.Error {
	for _, voter := range membership.ListVoters() {
		if !n.endpoint.IsPeerFull(voter.GetNode()) || !n.endpoint.IsLive(voter.GetNode()) {
			continue
		}
		follower := n.GetDirectory().GetNode(voter.GetNode())
		if follower != nil && !membership.HasQuorum(n.hasSpace) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
				"the disk or the memory of node %q is full, and the cell has no majority without it", follower.Name)
		}
	}
	return nil
}

// hasSpace reports whether the node of voter is live, and is not a full peer.
func (n *Node) hasSpace(voter directory.ReplicaID) bool {
	return !n.endpoint.IsPeerFull(voter.GetNode()) && n.endpoint.IsLive(voter.GetNode())
}

// hasDiskSpace is replica.Config.HasDiskSpace.
func (n *Node) hasDiskSpace(membership directory.Membership) bool {
	hasSpace := func(node directory.NodeID) bool {
		return n.endpoint.GetShortage(node) != peer.ShortageDisk && n.endpoint.IsLive(node)
	}
	return hasSpace(n.endpoint.GetNodeID()) &&
		membership.HasQuorum(func(voter directory.ReplicaID) bool { return hasSpace(voter.GetNode()) })
}

// shouldPauseAppends is the counterpart of checkQuorumGrowth: a cell that accepts puts without this node would fill
// its disk. The log of the root does not grow with puts, and carries the floors that free space.
func (n *Node) shouldPauseAppends(follower *multiraft.Group) bool {
	if n.isPausedForDiskShare(follower) {
		return true
	}
	if !n.isDiskExhausted.Load() || follower.GetID() == directory.RootGroupID || n.canApplyDeletes(follower.GetID()) {
		return false
	}
	return n.mayPause(follower.GetMembership())
}

// needsFullFollower is multiraft.Config.NeedsFullFollower. checkQuorumGrowth refuses puts while it is true.
func (n *Node) needsFullFollower(leader *multiraft.Group, follower directory.ReplicaID) bool {
	if !n.endpoint.IsPeerFull(follower.GetNode()) {
		return false
	}
	membership := leader.GetMembership()
	return membership.IsVoter(follower) &&
		!membership.HasQuorum(func(voter directory.ReplicaID) bool { return voter != follower && n.hasSpace(voter) })
}

// isPausedForDiskShare reports whether a prefix of follower has no share left on this disk, and its cell goes on without it.
func (n *Node) isPausedForDiskShare(follower *multiraft.Group) bool {
	_, isPaused := n.Replicas.GetDiskSharePause(follower.GetID())
	return isPaused && n.mayPause(follower.GetMembership())
}

// mayPause reports whether the group with membership needs no progress of its local replica.
func (n *Node) mayPause(membership directory.Membership) bool {
	return !n.canReplacePredecessor(membership) && membership.HasQuorum(func(voter directory.ReplicaID) bool {
		return voter.GetNode() != n.endpoint.GetNodeID() && n.hasSpace(voter)
	})
}

// canReplacePredecessor reports whether membership still lists a retired node with the name of this node, and the
// WAL has room for entries. The abandoned checkpoint of that node is removed only once the local replica has caught
// up. If the copy for that replica has exhausted the disk, a pause would therefore never end.
func (n *Node) canReplacePredecessor(membership directory.Membership) bool {
	current := n.GetDirectory()
	return !n.log.IsDiskFull() && slices.ContainsFunc(membership.ListReplicas(), func(member directory.ReplicaID) bool {
		holder := current.GetNode(member.GetNode())
		return holder != nil && holder.Retired && holder.Name == n.config.Identity.Name
	})
}

// canApplyDeletes reports whether the backlog of cell frees space, and the disk has room to receive more of it.
// Without those entries, neither the ballast nor the history of a paused follower would ever shrink.
func (n *Node) canApplyDeletes(cell directory.GroupID) bool {
	isShrinking := n.shrinkingCells.Load()
	return isShrinking != nil && (*isShrinking)[cell] && !n.log.IsDiskFull() &&
		n.GetUsage().DiskFreeBytes >= n.config.Budgets.DiskReserveBytes/shrinkingPauseReserveDivisor
}

// updateShrinkingCells follows each update of isDiskExhausted.
func (n *Node) updateShrinkingCells() {
	if !n.isDiskExhausted.Load() {
		n.uncheckedTime = 0
		n.shrinkingCells.Store(nil)
	} else if n.uncheckedTime += budgetInterval; n.uncheckedTime >= shrinkCheckInterval {
		n.uncheckedTime = 0
		n.Gateway.FindShrinkingCells(func(isShrinking map[directory.GroupID]bool) { n.shrinkingCells.Store(&isShrinking) })
	}
}

// measureMemory updates the accounts of the uses that change with each request. Counting each change would make all
// cores write one cache line.
func (n *Node) measureMemory() {
	memory, logBytes := n.Memory, n.Host.GetLogBytes()
	retainedBytes := min(n.Host.GetRetainedLogBytes(), logBytes)
	memory.Data.SetHeldBytes(n.Replicas.GetMemoryBytes())
	memory.Log.SetHeldBytes(logBytes - retainedBytes + n.log.GetPendingBytes())
	memory.RetainedLog.SetHeldBytes(retainedBytes)
	memory.Requests.SetHeldBytes(n.Gateway.GetRequestBytes())
	if n.config.GetPeerQueueBytes != nil {
		memory.PeerQueues.SetHeldBytes(n.config.GetPeerQueueBytes())
	}
	n.Replicas.ResizeCaches()
}

func (n *Node) checkBudgets() {
	n.measureMemory()
	n.resizeBallast()
	disk, budgets, name := n.config.Disk.config, n.config.Budgets, n.config.Identity.Name
	space, err := disk.FS.GetDiskUsage(disk.Path)
	if err != nil {
		n.config.Logger.Warn("could not measure the free disk space", "error", err)
		return
	}
	usage := &Usage{MemoryBytes: n.Memory.Data.GetHeldBytes(), DiskFreeBytes: int64(min(space.AvailableBytes, math.MaxInt64)), SecondsUntilFull: math.Inf(1)}
	usage.DiskCapacityBytes = int64(min(space.TotalBytes, math.MaxInt64))
	if previous := n.usage.Load(); previous != nil {
		rate := float64(previous.DiskFreeBytes-usage.DiskFreeBytes) / budgetInterval.Seconds()
		usage.DiskFillRate = previous.DiskFillRate + (rate-previous.DiskFillRate)/fillRateSampleCount
	}
	if usage.DiskFillRate > 0 {
		usage.SecondsUntilFull = float64(max(0, usage.DiskFreeBytes-budgets.DiskReserveBytes)) / usage.DiskFillRate
	}
	usage.IsDiskLow = usage.DiskFreeBytes/lowDiskReserveFactor < budgets.DiskReserveBytes
	if usage.IsDiskLow && !n.GetUsage().IsDiskLow {
		n.config.Logger.Warn("disk space is low; replicas move to nodes with space, and puts are refused at the reserve",
			"disk_free_bytes", usage.DiskFreeBytes, "disk_reserve_bytes", budgets.DiskReserveBytes)
	}
	freeReserveCount := float64(usage.DiskFreeBytes) / float64(max(1, budgets.DiskReserveBytes))
	usage.DiskPressure = min(1, max(0, (pressureReserveFactor-freeReserveCount)/(pressureReserveFactor-1)))
	n.usage.Store(usage)
	n.refuseFastCells(usage.MemoryBytes)
	n.renewals.observeFreeSpace(usage.DiskFreeBytes, budgets.DiskReserveBytes, name)

	isExhausted := usage.DiskFreeBytes < budgets.DiskReserveBytes/pauseReserveDivisor || n.log.IsDiskFull()
	if wasExhausted := n.isDiskExhausted.Swap(isExhausted); isExhausted && !wasExhausted {
		n.config.Logger.Error("pausing the followers whose cells have a majority without this node", "disk_free_bytes", usage.DiskFreeBytes)
	}
	n.updateShrinkingCells()

	var refusal *cutlinev1.Error
	shortage := peer.ShortageNone
	if usage.DiskFreeBytes < budgets.DiskReserveBytes || n.log.IsDiskFull() {
		shortage = peer.ShortageDisk
		refusal = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "the disk of node %q is full: %d bytes are free, and the reserve is %d",
			name, usage.DiskFreeBytes, budgets.DiskReserveBytes)
	} else if n.Memory.Data.IsExceeded() {
		shortage = peer.ShortageMemory
		refusal = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "node %q holds %d bytes in memory, above its budget of %d",
			name, usage.MemoryBytes, n.Memory.GetBudgetBytes())
	}
	n.endpoint.SetShortage(shortage)
	if wasRefusing := n.growthError.Swap(refusal) != nil; refusal != nil && !wasRefusing {
		n.config.Logger.Error("refusing puts and increments", "reason", refusal.Message)
	} else if refusal == nil && wasRefusing {
		n.config.Logger.Info("accepting puts and increments again")
	}
}
