// Package directory defines the description of a cluster: its nodes, cells,
// placement rules and root. The root group holds the authoritative copy, and each
// node keeps a durable one. A published Directory is immutable; change a Clone.
package directory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const formatVersion = 1

// InitialVersion is the Version of the directory that creates a cluster.
const InitialVersion = 1

// Node describes one member of the cluster.
type Node struct {
	ID            NodeID `json:"id"`
	DiskID        string `json:"disk_id"`
	Name          string `json:"name"`
	Region        string `json:"region"`
	Zone          string `json:"zone"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
	// AddressVersion is the Address.Version of the two addresses. It needs FeatureLevelChangedAddresses.
	AddressVersion uint64 `json:"address_version,omitempty"`
	// Pool is 0 while the region of the node is one pool. It needs FeatureLevelNodePools.
	Pool PoolID `json:"pool,omitempty"`
	// Decommissioning is set while the replicas of the node move to others, and stays set afterwards.
	Decommissioning bool `json:"decommissioning,omitempty"`
	// Retired is set once a node with the same name and another disk has joined, or its
	// decommissioning has ended. The replicas of a retired node are replaced. It is cleared if the
	// disk returns at the address of its successor.
	Retired bool `json:"retired,omitempty"`
	// IsStopUnconfirmed is set if the node may have been cut off and running when it was retired, until an operator
	// confirms that it has stopped. It needs FeatureLevelCorrectedApply.
	IsStopUnconfirmed bool `json:"is_stop_unconfirmed,omitempty"`
	// RetiredVersion is the Directory.Version that has last set IsStopUnconfirmed, or 0.
	RetiredVersion uint64 `json:"retired_version,omitempty"`
	// RevokedAt is when the decommissioning of the node ended, in Unix microseconds, or 0. Certificates
	// that were issued to Name until then are refused.
	RevokedAt int64 `json:"revoked_at,omitempty"`
	// IsFullyRevoked extends the revocation to every certificate of the name that does not state the incarnation
	// RevokedAt + 1. It needs FeatureLevelBoundIdentities.
	IsFullyRevoked bool `json:"is_fully_revoked,omitempty"`
	// CertificateIssuedAt is the latest issue time that a certificate of the node has stated while that time was in the
	// future, or 0. RevokedAt covers it. It needs FeatureLevelCheckedState.
	CertificateIssuedAt int64 `json:"certificate_issued_at,omitempty"`
	// IsFormerRootNode is set once the root has removed a replica from the node. It needs FeatureLevelCorrectedApply.
	IsFormerRootNode bool `json:"is_former_root_node,omitempty"`
	// FeatureLevel is the level that the node last advertised.
	FeatureLevel FeatureLevel `json:"feature_level,omitempty"`
}

// IsActive reports whether n, which may be nil, may get replicas.
func (n *Node) IsActive() bool { return n != nil && !n.Retired && !n.Decommissioning }

// Cell describes one cell. Its membership is a routing hint: the log of the cell
// is the authority.
type Cell struct {
	ID         GroupID        `json:"id"`
	Range      keyspace.Range `json:"range"`
	Region     string         `json:"region"`
	Membership Membership     `json:"membership"`
	// Generation counts the splits and merges of this cell. A report names it.
	Generation uint32    `json:"generation,omitempty"`
	Recovery   *Recovery `json:"recovery,omitempty"`
	// LayoutRevision is that of the last split or merge that has changed Range, or 0. It needs FeatureLevelLineages.
	LayoutRevision int64 `json:"layout_revision,omitempty"`
	// HasKeptBoundary is set once the audit log shows who has exempted Range.Start, which an automatic split had chosen,
	// from automatic merges. It needs FeatureLevelCorrectedApply.
	HasKeptBoundary bool `json:"has_kept_boundary,omitempty"`
	// Losses is nil until a leader of a recovered cell has reported them. It needs FeatureLevelStrictApply.
	Losses *Losses `json:"losses,omitempty"`
	// RevisionClass and RevisionRank are unused from FeatureLevelNamespaces on; see AssignRevisionClass.
	RevisionClass RevisionClass `json:"revision_class,omitempty"`
	RevisionRank  uint32        `json:"revision_rank,omitempty"`
}

// Directory describes a cluster.
type Directory struct {
	ClusterID string `json:"cluster_id"`
	// CreatedAt is a time below every revision of the cluster, in Unix microseconds. It is 0 if the
	// version that created the cluster did not record it.
	CreatedAt int64 `json:"created_at,omitempty"`
	// Restore is nil unless the cluster was created for a restore. It needs FeatureLevelRestoredClusters.
	Restore *Restore `json:"restore,omitempty"`
	// LegacyRestoredAt, unless it is 0, is the time before which a restore of v0.3 or earlier has expired all times.
	LegacyRestoredAt int64 `json:"restored_at,omitempty"`
	// Version increases with each change.
	Version uint64 `json:"version"`
	// FeatureLevel is the level that nodes may use. It never decreases.
	FeatureLevel FeatureLevel `json:"feature_level,omitempty"`
	// Nodes[i] has an ID with the ordinal i+1, unless a recovery of the root had lost that node.
	Nodes []Node `json:"nodes"`
	// Cells are in key order and cover every key.
	Cells []Cell     `json:"cells"`
	Root  Membership `json:"root"`
	Rules []Rule     `json:"rules"`
	// OpenMerges holds the merges that have begun, and are neither recorded nor cancelled. MergedCells holds the
	// absorbed cells, oldest first. Clones share both, which need FeatureLevelCellMerges.
	OpenMerges  []Merge      `json:"open_merges,omitempty"`
	MergedCells []MergedCell `json:"merged_cells,omitempty"`
	// RegionOrder lists regions from the best for the root leader on. It is empty until the
	// root has measured an order that is better than the order of names.
	RegionOrder []string `json:"region_order,omitempty"`
	// KeyGroupsVersion increases with each change of the key groups that Rules declare.
	KeyGroupsVersion uint64 `json:"key_groups_version,omitempty"`
	// Retention is how long each cut stays readable.
	Retention time.Duration `json:"retention"`
	Access    Access        `json:"access,omitzero"`
	// Archives is sorted by region. Clones share it.
	Archives []Archive `json:"archives,omitempty"`
	// Namespaces is sorted by name. Clones share it, so it changes only through SetNamespace and RemoveNamespace.
	Namespaces []Namespace `json:"namespaces,omitempty"`
	// NamespaceRemovals holds the latest removals, oldest first, so that LostNamespaces can tell them from lost creations.
	NamespaceRemovals []NamespaceRemoval `json:"namespace_removals,omitempty"`

	// RecoveryVersion is the Version that recorded the last recovery of any group, or 0.
	RecoveryVersion uint64    `json:"recovery_version,omitempty"`
	RootRecovery    *Recovery `json:"root_recovery,omitempty"`
	// RetryBarrier is 0 unless the root was recovered below FeatureLevelBoundIdentities, which it needs. It is then a time
	// after which no node admits a write of a principal that the recovery has lost, or PendingRetryBarrier.
	RetryBarrier int64 `json:"retry_barrier,omitempty"`
	// Forks holds the recoveries of cells, and those of other histories that one of them has given up. Clones share it. It
	// needs FeatureLevelLineages.
	Forks Lineage `json:"forks,omitempty"`
	// LostCuts holds the cut numbers that recoveries of the root have skipped, in order.
	LostCuts []LostInterval `json:"lost_cuts,omitempty"`
	// RootRecoveryIDs holds the last recovery of the root, after those that its survivors knew, even as pending. It omits the
	// recoveries below FeatureLevelCorrectedApply.
	RootRecoveryIDs []RecoveryID `json:"root_recovery_ids,omitempty"`
}

// PendingRetryBarrier is Directory.RetryBarrier until the root has recorded its time.
const PendingRetryBarrier = math.MaxInt64

// Clone returns a copy whose fields and slice elements may be replaced.
func (d *Directory) Clone() *Directory {
	clone := *d
	clone.Nodes, clone.Cells, clone.Rules = slices.Clone(d.Nodes), slices.Clone(d.Cells), slices.Clone(d.Rules)
	return &clone
}

// GetNode returns the node with id, or nil.
func (d *Directory) GetNode(id NodeID) *Node {
	if index := GetOrdinal(id) - 1; index >= 0 && index < len(d.Nodes) && d.Nodes[index].ID == id {
		return &d.Nodes[index]
	}
	if id == 0 || d.Root.GetEpoch() == 0 {
		return nil
	}
	return d.findNode(func(node *Node) bool { return node.ID == id })
}

func (d *Directory) findNode(matches func(*Node) bool) *Node {
	for index := range d.Nodes {
		if node := &d.Nodes[index]; matches(node) {
			return node
		}
	}
	return nil
}

// GetIDEpoch returns the epoch in the IDs of new nodes and principals.
func (d *Directory) GetIDEpoch() Epoch {
	if d.FeatureLevel < FeatureLevelStrictApply {
		return 0
	}
	return d.Root.GetEpoch()
}

// FindNodeByName returns the node with name that is not retired, or nil.
func (d *Directory) FindNodeByName(name string) *Node {
	return d.findNode(func(node *Node) bool { return node.Name == name && !node.Retired })
}

// FindNodeByDisk returns the node with diskID, or nil.
func (d *Directory) FindNodeByDisk(diskID string) *Node {
	return d.findNode(func(node *Node) bool { return node.DiskID == diskID })
}

// ListRegionNodes returns the nodes of region that are not retired, by ID.
func (d *Directory) ListRegionNodes(region string) []NodeID {
	var nodes []NodeID
	for index := range d.Nodes {
		if node := &d.Nodes[index]; node.Region == region && !node.Retired {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// FindCellIndex returns the index in Cells of the cell that owns key.
func (d *Directory) FindCellIndex(key []byte) int {
	return sort.Search(len(d.Cells), func(index int) bool { return bytes.Compare(d.Cells[index].Range.Start, key) > 0 }) - 1
}

// FindCellByID returns the cell with id, or nil.
func (d *Directory) FindCellByID(id GroupID) *Cell {
	index := slices.IndexFunc(d.Cells, func(cell Cell) bool { return cell.ID == id })
	if index < 0 {
		return nil
	}
	return &d.Cells[index]
}

// GetMembership returns the recorded membership of group; it is zero if group is
// unknown.
func (d *Directory) GetMembership(group GroupID) Membership {
	if group == RootGroupID {
		return d.Root
	}
	if cell := d.FindCellByID(group); cell != nil {
		return cell.Membership
	}
	return Membership{}
}

// Encode returns the format version followed by the directory as JSON.
func (d *Directory) Encode() []byte {
	encoded, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("encode directory version %d: %v", d.Version, err))
	}
	return append([]byte{formatVersion}, encoded...)
}

// Decode parses and validates what Encode returned.
func Decode(encoded []byte) (*Directory, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: the directory has no format version", codec.ErrCorrupt)
	}
	if version := encoded[0]; version != formatVersion {
		return nil, fmt.Errorf("%w: directory has version %d, supported %d", codec.ErrNewerFormat, version, formatVersion)
	}
	decoded := new(Directory)
	if err := codec.DecodeJSON(encoded[1:], decoded); err != nil {
		return nil, fmt.Errorf("decode directory: %w", err)
	}
	if err := decoded.validateContent(); err != nil {
		return nil, fmt.Errorf("invalid directory: %w", err)
	}
	return decoded, nil
}

func (d *Directory) validateContent() error {
	if d.ClusterID == "" || len(d.Cells) == 0 || d.Retention <= 0 {
		return errors.New("cluster_id, cells and a positive retention are required")
	}
	for index, node := range d.Nodes {
		if d.GetNode(node.ID) != &d.Nodes[index] {
			return fmt.Errorf("node at index %d has ID %d", index, node.ID)
		}
	}
	if err := d.Access.checkLevels(); err != nil {
		return err
	}
	if err := d.validateNamespaces(); err != nil {
		return err
	}
	var expectedStart []byte
	seenIDs := make(map[GroupID]bool, len(d.Cells))
	for index, cell := range d.Cells {
		isLast := index == len(d.Cells)-1
		if !bytes.Equal(cell.Range.Start, expectedStart) || cell.Range.IsEmpty() || isLast != (len(cell.Range.End) == 0) {
			return fmt.Errorf("range %v of cell %d leaves a gap or an overlap", cell.Range, cell.ID)
		}
		if cell.ID < FirstCellID || seenIDs[cell.ID] {
			return fmt.Errorf("cell ID %d is reserved or repeated", cell.ID)
		}
		if err := d.ValidateMembership(cell.ID, cell.Membership); err != nil {
			return err
		}
		expectedStart, seenIDs[cell.ID] = cell.Range.End, true
	}
	return d.ValidateMembership(RootGroupID, d.Root)
}

// ValidateMembership requires a voter, and at most one replica of group on each node, which d must know.
func (d *Directory) ValidateMembership(group GroupID, membership Membership) error {
	if len(membership.Voters) == 0 {
		return fmt.Errorf("group %d has no voter", group)
	}
	replicas := membership.ListReplicas()
	for index, replica := range replicas {
		if d.GetNode(replica.GetNode()) == nil {
			return fmt.Errorf("group %d has replica %v on an unknown node", group, replica)
		}
		if (Membership{Voters: replicas[:index]}).HasNode(replica.GetNode()) {
			return fmt.Errorf("group %d has more than one replica on node %d", group, replica.GetNode())
		}
	}
	return nil
}

// SetMembership gives the cell at index membership, and the region of its preferred leader.
func (d *Directory) SetMembership(index int, membership Membership) {
	cell := &d.Cells[index]
	cell.Membership = membership
	if node := d.GetNode(membership.Voters[0].GetNode()); node != nil {
		cell.Region = node.Region
	}
}

// HasReplicaOn reports whether the root or any cell has a replica on node.
func (d *Directory) HasReplicaOn(node NodeID) bool {
	return d.Root.HasNode(node) || slices.ContainsFunc(d.Cells, func(cell Cell) bool { return cell.Membership.HasNode(node) })
}
