package directory

import (
	"fmt"
	"math"

	"github.com/muralto/cutline/internal/platform/codec"
)

// FeatureLevel identifies the log entries, and the fields of replicated state, that a release
// understands. Each level includes the lower ones. A node may propose what a level has added
// only once Directory.FeatureLevel has reached it, because a replica stops at an entry that it
// does not understand.
//
// A new command, root change, field or enum value, or another result of applying an existing
// one, needs a new level. journal/feature-levels.md lists the steps.
type FeatureLevel uint32

const (
	// FeatureLevelInitial is the level of the releases that advertise none.
	FeatureLevelInitial FeatureLevel = iota
	// FeatureLevelBoundedTxn adds the transaction command with a cost limit.
	FeatureLevelBoundedTxn
	// FeatureLevelTimeGaps adds the root entry and state for time that no leader has measured.
	FeatureLevelTimeGaps
	// FeatureLevelCompressedEntries adds the compressed cell entry.
	FeatureLevelCompressedEntries
	// FeatureLevelRecovery adds mirrors, and the command that restores rows. Epochs need no level, because dead
	// nodes advertise none, and because every release with the present peer protocol understands them.
	FeatureLevelRecovery
	// FeatureLevelLeases adds TTLs, leases and range deletes: their commands, fields and cell state.
	FeatureLevelLeases
	// FeatureLevelStrictApply adds the entries and fields whose apply checks more, or keeps more state, than that of
	// their predecessors. The predecessors keep their results, so that released logs replay unchanged.
	FeatureLevelStrictApply
	// FeatureLevelCheckedState adds more of that kind: checked apply rules, recorded lock holders and the creation time.
	FeatureLevelCheckedState
	// FeatureLevelExtendedState adds more of that kind: the tracking of all locks of a lease, revision slots and lost pins.
	FeatureLevelExtendedState

	// FeatureLevelRaisedCreationTime lets the root raise the creation time that it has estimated for a cluster of v0.1.
	FeatureLevelRaisedCreationTime

	// FeatureLevelNamespaces adds etcd namespaces: their root changes, cell commands and rows.
	FeatureLevelNamespaces

	// FeatureLevelKeyedFences adds the fencing tokens that always name their key and revision.
	FeatureLevelKeyedFences

	// FeatureLevelExpiryGrace replaces the replicated commit delays with a grace period after an election.
	FeatureLevelExpiryGrace

	// FeatureLevelRetentionBounds makes the retention of a wider administrator a lower bound for narrower ones.
	FeatureLevelRetentionBounds

	// FeatureLevelBoundIdentities binds retries and pins to principal names, and certificates to node incarnations.
	FeatureLevelBoundIdentities

	// FeatureLevelRestoredClusters adds clusters that a restore creates, and the principal that restored a row.
	FeatureLevelRestoredClusters

	// FeatureLevelRecoveryDonors lets a cell continue from a replica of another, and extends a lost interval by the
	// drift that its cell can have had while it was silent.
	FeatureLevelRecoveryDonors

	// FeatureLevelCrossCellTransactions adds the commands and state of two-phase commit, the cross-cell rule and the
	// horizon of a cut.
	FeatureLevelCrossCellTransactions

	// FeatureLevelPushedCuts adds the peer messages that carry cuts and directory deltas down the aggregator tree.
	FeatureLevelPushedCuts

	// FeatureLevelSeparateBalancer selects a node without a root replica as the balancer of its region.
	FeatureLevelSeparateBalancer

	// FeatureLevelChangedAddresses adds the root change and the field with which a node gets new addresses.
	FeatureLevelChangedAddresses

	// FeatureLevelPrefixQuotas adds the quota of a rule.
	FeatureLevelPrefixQuotas

	// FeatureLevelBoundedStaleReads adds the reads that a replica or mirror answers within a staleness bound.
	FeatureLevelBoundedStaleReads

	// FeatureLevelVoterRules adds the voter regions and the replica count of a rule.
	FeatureLevelVoterRules

	// FeatureLevelCellMerges adds the commands, state and root changes that merge two adjacent cells.
	FeatureLevelCellMerges

	// FeatureLevelRangeQueries adds the peer requests for reverse pages, counts and differences between snapshots.
	FeatureLevelRangeQueries

	// FeatureLevelAuditLog adds the root's record of administrative changes, the peer requests for samples and slow
	// requests, and the partitions of feeds.
	FeatureLevelAuditLog

	// FeatureLevelCorrectedApply adds the entries, flags, state and peer messages with which release 0.5 corrects the
	// results of commands. Entries without them keep their earlier results.
	FeatureLevelCorrectedApply

	// FeatureLevelFinalizedUpgrades adds the root change that finalizes an upgrade. Only that change enables this level
	// and the later ones.
	FeatureLevelFinalizedUpgrades

	// FeatureLevelQuorumReads adds the peer messages with which any majority confirms a read, and a follower commits.
	FeatureLevelQuorumReads

	// FeatureLevelDeferredHistory lets a replica vote before it has older history. It adds the gap in the manifest of a
	// history and in a heartbeat reply, and the copies that fill a gap.
	FeatureLevelDeferredHistory

	// FeatureLevelPackedCutLists adds the root call that lists old cuts for a change feed without repeating their bounds.
	FeatureLevelPackedCutLists

	// FeatureLevelNodePools adds the pool of a node, and the root change that sets it.
	FeatureLevelNodePools

	// FeatureLevelArchive adds the archives in the directory, their root calls and changes, and the peer calls of uploads.
	FeatureLevelArchive

	// FeatureLevelLineages adds the forks of the directory and of a cell, Cell.LayoutRevision, and the ID of a pending
	// recovery of the root.
	FeatureLevelLineages

	// FeatureLevelRenumberedKeys lets a recovery give new modification revisions to the etcd writes in its lost interval.
	FeatureLevelRenumberedKeys

	// featureLevelCount follows the last level.
	featureLevelCount
)

// SupportedFeatureLevel is the level of this release.
const SupportedFeatureLevel = featureLevelCount - 1

// MaxAutomaticFeatureLevel is the highest level that the root enables as soon as all nodes have advertised it.
const MaxAutomaticFeatureLevel = FeatureLevelCorrectedApply

// MinPeerFeatureLevel is the level of release 0.5, the oldest that can share a cluster with this one. The handshake
// refuses earlier peers, so a node may always send and propose what this level has. Lower levels occur only in stored
// logs and state, and for a moment after a cluster of an earlier release has been stopped and upgraded.
const MinPeerFeatureLevel = FeatureLevelCorrectedApply

// FindCommonFeatureLevel returns the highest level that every node has advertised, and at least
// d.FeatureLevel. A retired node counts until its last replica is replaced, because a group may
// still need that replica for a majority.
func (d *Directory) FindCommonFeatureLevel() FeatureLevel {
	const unlimited = FeatureLevel(math.MaxUint32)
	common := unlimited
	// The search for replicas takes long, so it runs only if the other nodes permit a higher level.
	for _, isRetired := range []bool{false, true} {
		for index := range d.Nodes {
			node := &d.Nodes[index]
			if node.Retired != isRetired || node.FeatureLevel >= common || common <= d.FeatureLevel {
				continue
			}
			if !isRetired || d.HasReplicaOn(node.ID) {
				common = node.FeatureLevel
			}
		}
	}
	if common == unlimited {
		return d.FeatureLevel
	}
	return max(common, d.FeatureLevel)
}

// CheckFeatureLevel returns an error that wraps codec.ErrNewerFormat if the cluster has enabled a
// level above supported, which is that of the node with nodeName.
func (d *Directory) CheckFeatureLevel(nodeName string, supported FeatureLevel) error {
	if supported >= d.FeatureLevel {
		return nil
	}
	return fmt.Errorf("%w: the cluster has enabled feature level %d, and node %q supports only level %d; "+
		"upgrade the node", codec.ErrNewerFormat, d.FeatureLevel, nodeName, supported)
}

// CheckAccessLevel returns an error that wraps codec.ErrNewerFormat unless this release knows
// level. Levels are compared by number, so an unknown one would permit more than ADMIN.
func CheckAccessLevel(level AccessLevel) error {
	if level < AccessNone || level > AccessAdmin {
		return fmt.Errorf("%w: access level %d", codec.ErrNewerFormat, level)
	}
	return nil
}

func (a *Access) checkLevels() error {
	for index := range a.Principals {
		for _, grant := range a.Principals[index].Grants {
			if err := CheckAccessLevel(grant.Level); err != nil {
				return err
			}
		}
	}
	return nil
}
