package node

import (
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cut"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/gateway"
	"github.com/muralto/cutline/internal/multiraft"
	"github.com/muralto/cutline/internal/peer"
)

const (
	syncInterval             = time.Second
	membershipReportInterval = 500 * time.Millisecond
	diskUpdateInterval       = 500 * time.Millisecond
	// saveIntervalPerCell gives 12 s at 2,400 cells, or about 60 kB/s.
	saveIntervalPerCell = 5 * time.Millisecond
	rootCallTimeout     = 5 * time.Second
	// probeTimeout is how long a node has to show that its name is still in use.
	probeTimeout = time.Second
)

// syncWithRoot fetches the directory and the retention. Without the root, the node
// keeps its directory and collects no history.
func (n *Node) syncWithRoot() {
	n.Root.Sync(n.GetDirectory().Version, rootCallTimeout, func(current *directory.Directory, retention *cut.Retention, err error) {
		n.controlLoop.PostAfter(n.getSyncInterval(), n.syncWithRoot)
		if err != nil {
			return
		}
		n.Replicas.SetRetention(retention)
		if current != nil {
			n.acceptDirectory(current)
		}
	})
}

// acceptDirectory adopts current if it is newer. It is safe for concurrent use.
func (n *Node) acceptDirectory(current *directory.Directory) {
	n.controlLoop.Post(func() { n.setDirectory(current) })
}

// setDirectory runs on controlLoop.
func (n *Node) setDirectory(current *directory.Directory) {
	self := current.GetNode(n.endpoint.GetNodeID())
	if current.Version <= n.GetDirectory().Version || self == nil {
		return
	}
	if self.Retired {
		err := fmt.Errorf("node %q was replaced by another with the same name", self.Name)
		if successor := current.FindNodeByName(self.Name); successor != nil && successor.PeerAddress == self.PeerAddress {
			// This process holds the successor's address, so an older disk has replaced the successor's.
			n.reportDataLoss(err)
		} else if successor == nil {
			n.fail(ErrDecommissioned)
		} else {
			n.fail(err)
		}
		return
	}
	n.endpoint.SetDirectory(current)
	n.Gateway.SetDirectory(current)
	n.Replicas.SetKeyGroups(current.GetKeyGroups())
	n.directory.Store(current)
}

// reportMemberships tells the root of changes in the groups that this node leads,
// until the directory shows them. The splits of a cell come first, so that the directory
// never omits a node that holds a replica of a child.
func (n *Node) reportMemberships() {
	current := n.GetDirectory()
	var hints []gateway.Hint
	defer func() { n.Gateway.AddHints(hints) }()
	for _, group := range n.Host.ListGroups() {
		id, membership := group.GetID(), group.GetMembership()
		if id != directory.RootGroupID && membership.Generation > 1 && group.IsServing() {
			hints = append(hints, gateway.Hint{Start: n.Replicas.GetRange(id).Start, ID: id, Membership: membership})
		}
		if group.GetLeader() == 0 {
			// A replica whose known peers are all gone learns only from the directory.
			group.ObserveMembership(current.GetMembership(id))
		}
		if !group.IsLeader() || n.reporting[id] || n.splitReports[id] != nil || membership.Generation == 1 || membership.IsJoint() ||
			membership.Generation <= n.getRecordedGeneration(current, id) {
			continue
		}
		n.reporting[id] = true
		n.Root.UpdateMembership(id, membership, rootCallTimeout, func(error) {
			n.controlLoop.PostAfter(syncInterval, func() { delete(n.reporting, id) })
		})
	}
}

// getRecordedGeneration returns the generation of the membership of a local group in current.
func (n *Node) getRecordedGeneration(current *directory.Directory, id directory.GroupID) uint32 {
	if cell := &current.Cells[current.FindCellIndex(n.Replicas.GetRange(id).Start)]; cell.ID == id {
		return cell.Membership.Generation
	}
	return current.GetMembership(id).Generation
}

// updateDisk saves a new directory, and accepts a restored disk once every replica has recovered.
func (n *Node) updateDisk() { n.updateDiskUnless(func(*directory.Directory) bool { return false }) }

// updateDiskLazily is updateDisk with a bound on the rate at which splits and moves rewrite a
// large directory. Its cells are only hints.
func (n *Node) updateDiskLazily() {
	n.updateDiskUnless(func(current *directory.Directory) bool {
		return n.savedDirectory != nil && n.clock.GetElapsed()-n.savedAt < time.Duration(len(current.Cells))*saveIntervalPerCell && current.DiffersOnlyInCells(n.savedDirectory)
	})
}

func (n *Node) updateDiskUnless(mayDefer func(current *directory.Directory) bool) {
	disk := n.config.Disk
	var err error
	if current := n.GetDirectory(); current.Version != n.savedVersion && !mayDefer(current) {
		if err = disk.saveDirectory(current); err == nil {
			n.savedVersion, n.savedDirectory, n.savedAt = current.Version, current, n.clock.GetElapsed()
			err = disk.removeReplacedData(current)
		}
	} else if disk.isRestored && !slices.ContainsFunc(n.Host.ListGroups(), func(group *multiraft.Group) bool { return !group.IsRecovered() }) {
		err = disk.saveIdentity(disk.identity)
	}
	if err != nil {
		n.config.Logger.Warn("could not update the data directory", "error", err)
	}
}

// Join adds the node with identity to the cluster, and returns a directory that
// contains it. A node of the same name is retired, unless it is running elsewhere.
func (n *Node) Join(identity *cutlinev1.NodeIdentity, timeout time.Duration, done func(*directory.Directory, error)) {
	// A founding node that `init` did not reach creates its replicas like the others.
	if n.initial != nil && n.initial.FindNodeByDisk(identity.DiskId) != nil {
		done(n.initial, nil)
		return
	}
	addNode := func() {
		n.Root.Join(identity, timeout, func(current *directory.Directory, err error) {
			if err == nil {
				n.acceptDirectory(current)
			}
			done(current, err)
		})
	}
	namesake := n.GetDirectory().FindNodeByName(identity.Name)
	if namesake == nil || namesake.PeerAddress == identity.PeerAddress {
		addNode()
		return
	}
	n.endpoint.Call(namesake.ID, peer.MethodStatus, nil, probeTimeout, func(_ []byte, err error) {
		if err != nil {
			addNode()
			return
		}
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "node %q is running at %s; choose another name", identity.Name, namesake.PeerAddress))
	})
}

// getSyncInterval keeps the calls to the root replica of a large region at 50 a second.
func (n *Node) getSyncInterval() time.Duration {
	current := n.GetDirectory()
	nodeCount := len(current.ListRegionNodes(current.GetNode(n.endpoint.GetNodeID()).Region))
	return max(syncInterval, time.Duration(nodeCount)*syncInterval/50)
}
