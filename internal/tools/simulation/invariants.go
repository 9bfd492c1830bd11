package simulation

import (
	"bytes"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// maxRevisionLead is how far a revision may be ahead of true time with one bad clock per region.
const maxRevisionLead = 2 * time.Second

// invariants checks the internal events of all nodes against one reference log per lineage of a group (lineages.go):
//   - Every replica applies the same entry at an index, and skips none (I1, I11).
//   - No term is led twice, also not by one replica before and after a restart.
//   - No report, from a deposed leader either, exceeds the revision of the committed log (I4).
//   - A node keeps the keys of a child until it has saved the child.
//   - A cell is absorbed only while it is frozen. It resumes only if its merge never commits.
//   - No planned change of membership leaves fewer than two replicas with the whole history (history_copies.go).
//   - A recovered cell commits no write on a single disk.
//   - A recovery reports each write that it loses, and loses none that a survivor has applied (lost_writes.go).
//   - No record expires before its TTL has passed since its commit.
//   - A bad clock does not move revisions into the future.
type invariants struct {
	// expectedLead is how far a scenario has deliberately moved cluster time ahead of true time.
	expectedLead time.Duration
	// leadingRegion, if set, is the only region whose cells may have expectedLead.
	leadingRegion string

	cluster *Cluster
	// groups has the prevailing log of each group, and lineages all its logs, in the order of their creation.
	groups               map[directory.GroupID]*referenceLog
	lineages             map[directory.GroupID][]*referenceLog
	lineagesByMembership map[membershipKey]*referenceLog
	// newestDecisions has the time of the latest recovery of which a node has applied an entry.
	newestDecisions map[replicaKey]time.Duration
	// decisions has the results of getDecision.
	decisions map[membershipKey]decision
	// appliedEntries has the last entry of each replica, if Config.HasRecoveries is set.
	appliedEntries map[replicaKey]appliedEntry
	// derivedLogs holds the logs, without entries, with which the sources that have donors start.
	derivedLogs []*referenceLog
	// mergeLogs has the log of each cell that first applied a step of a merge.
	mergeLogs map[mergeKey]*referenceLog
	// expectedLosses has the writes outside the lost intervals whose loss a test has required.
	expectedLosses map[versionID]bool
	// runningTTLs is shared by the prevailing logs, because splits and merges move keys between them.
	runningTTLs map[string]runningTTL
	// proposalRegionCounts has the result of countRuleRegions at the proposal of each membership of a cell.
	proposalRegionCounts map[membershipID]int
	// root is the state of the prevailing log of the root, and children lists the cells from splits.
	root     *state.State
	children []directory.GroupID
	// decoder reads the messages that their origin sends. Relayed ones are copies of those, or of
	// messages that a node sent to itself.
	decoder, relayDecoder cut.MessageDecoder
	// onMembership, if set, sees each membership as the first replica applies it.
	onMembership func(applier *Node, group directory.GroupID, membership directory.Membership)
	// onReport, if set, sees each valid report that a node sends.
	onReport  func(sender *environment.Process, report cut.Report)
	onMessage func(*environment.Process, directory.NodeID)
	onSplit   func(applier *Node, split directory.Split)
	onMerge   func(applier *Node, entry cell.MergeEntry, isCommitted bool)
	// mergedStarts lists the boundaries that merges have removed.
	mergedStarts []string
	// hasUnsupportedEntry is set by a test that commits an entry which no replica can apply.
	hasUnsupportedEntry bool
	// hasMissedRecoveries is set by a test in which two recoveries of the root miss each other.
	hasMissedRecoveries bool
	// hasCompressedEntry is set once a cell has applied such an entry.
	hasCompressedEntry bool
	// injectedRootEntry is the only root entry that may fail to apply. A test has proposed it on purpose.
	injectedRootEntry []byte
	lastApplied       appliedEntry
}

type referenceLog struct {
	// inheritedVoters is set if a split has created the group on the nodes of the voters of its parent.
	inheritedVoters []directory.ReplicaID
	lineage
	// termLeaders names the node that has led each term.
	termLeaders map[uint64]string
	runningTTLs map[string]runningTTL
	// root has applied entries; nil for a cell.
	root *state.State
	// ruleRegionCount is the number of regions that the rule named at the proposal of the last change of membership.
	ruleRegionCount int
	// isLost marks a child whose split a recovery has lost.
	isLost bool
	// memberships has consecutive generations.
	memberships []directory.Membership
	// entries[i] is the entry with index i+2; index 1 is the initial checkpoint.
	entries []referenceEntry
	// cell has applied entries; nil for the root.
	cell *cell.Cell
	// purgedCell is cell without the records that splits have given away; nil before a split.
	purgedCell *cell.Cell
	// origin is the initial cell from which a child descends, and otherwise 0.
	origin directory.GroupID
	// splitIndexes holds the index of each split and merge of cell.
	splitIndexes []uint64
	// isMerged marks a cell that another has absorbed.
	isMerged bool
}

type referenceEntry struct{ term, dataHash uint64 }

func newInvariants(cluster *Cluster) invariants {
	created := invariants{
		cluster:              cluster,
		root:                 state.New(cluster.Initial),
		groups:               make(map[directory.GroupID]*referenceLog),
		lineages:             make(map[directory.GroupID][]*referenceLog),
		lineagesByMembership: make(map[membershipKey]*referenceLog),
		newestDecisions:      make(map[replicaKey]time.Duration),
		decisions:            make(map[membershipKey]decision),
		appliedEntries:       make(map[replicaKey]appliedEntry),
		mergeLogs:            make(map[mergeKey]*referenceLog),
		expectedLosses:       make(map[versionID]bool),
		runningTTLs:          make(map[string]runningTTL),
		proposalRegionCounts: make(map[membershipID]int),
	}
	created.groups[directory.RootGroupID] = &referenceLog{memberships: []directory.Membership{cluster.Initial.Root}, root: created.root}
	for _, described := range cluster.Initial.Cells {
		created.groups[described.ID] = created.newEmptyLog(described.Range, described.Membership)
	}
	for group, log := range created.groups {
		created.addLineage(group, log)
	}
	return created
}

func (i *invariants) checkEntry(applier *Node, group directory.GroupID, index, term uint64, data []byte) {
	log, entry := i.findLineage(applier, group), referenceEntry{term: term, dataHash: xxh3.Hash(data)}
	applied := appliedEntry{
		replicaKey: replicaKey{applier, group}, replica: applier.started.Host.GetGroup(group),
		log: log, index: index, term: term, isFork: i.startsFork(log, term, data),
	}
	i.lastApplied = applied
	// checkMembership adds the entry that starts a fork.
	if i.hasUnsupportedEntry || applied.isFork {
		return
	}
	if log == nil {
		i.cluster.Failf("%s applies index %d of group %d under membership %v, which no lineage has",
			applier.Identity.Name, index, group, applied.replica.GetMembership())
	}
	if i.isFencedTail(applied, data) {
		return
	}
	if i.cluster.config.HasRecoveries {
		i.appliedEntries[applied.replicaKey] = applied
		i.checkLineageOrder(applied)
	}
	i.checkSavedChildren(applier, group, log)
	switch offset := int(index) - 2; {
	case offset < len(log.entries):
		if log.entries[offset] != entry {
			i.cluster.Failf("%s applies %+v at index %d of group %d, where %+v was applied", applier.Identity.Name, entry, index, group, log.entries[offset])
		}
	case offset > len(log.entries):
		i.cluster.Failf("%s applies index %d of group %d, but no replica has applied the one before", applier.Identity.Name, index, group)
	default:
		i.checkEntryIsUnique(applied, entry)
		log.entries = append(log.entries, entry)
		i.applyNewEntry(applied, data)
	}
}

// applyNewEntry applies the last entry of a log to its reference state.
func (i *invariants) applyNewEntry(applied appliedEntry, data []byte) {
	log := applied.log
	if i.cluster.config.HasRecoveries {
		log.proposals = append(log.proposals, bytes.Clone(data))
	}
	switch {
	case len(data) == 0:
	case log.cell == nil:
		i.applyRootEntry(log, data)
	case cell.IsSplitEntry(data):
		i.applySplitEntry(applied, data)
	case cell.IsMergeEntry(data):
		i.applyMergeEntry(applied, data)
	default:
		i.hasCompressedEntry = i.hasCompressedEntry || cell.IsCompressedEntry(data)
		observer := i.newRedundancyObserver(applied, data)
		if i.cluster.config.HasRecoveries {
			observer = versionCollector{Observer: observer, log: log, index: applied.index, now: i.cluster.Scheduler.GetTime()}
		}
		i.applyCellEntry(log, data, ttlObserver{Observer: observer, cluster: i.cluster, runningTTLs: log.runningTTLs})
		i.checkRevisionLead(applied.holder, applied.group, log.cell.GetRevision())
	}
}

func (l *referenceLog) getMembership() directory.Membership {
	return l.memberships[len(l.memberships)-1]
}

func (i *invariants) checkRevisionLead(applier *Node, group directory.GroupID, revision int64) {
	maxLead := maxRevisionLead
	if i.leadingRegion == "" || i.leadingRegion == applier.Identity.Region {
		maxLead += i.expectedLead
	}
	if lead := time.Duration(revision-i.cluster.GetTrueTime()) * time.Microsecond; lead > maxLead {
		i.cluster.Failf("the revision of cell %d is %v ahead of true time", group, lead)
	}
}

type discardingObserver struct{}

func (discardingObserver) HandleVersion(*record.Record)                 {}
func (discardingObserver) HandleOutcome(*cell.RequestKey, cell.Outcome) {}

func (i *invariants) checkReports(sender *environment.Process, message []byte) {
	header, reports, err := i.relayDecoder.Decode(message)
	if header.RelayCount == 0 {
		_, reports, err = i.decoder.Decode(message)
	} else if errors.Is(err, cut.ErrUnknownCellList) {
		return
	}
	i.cluster.requireSuccess(err)
	for _, report := range reports {
		if len(i.lineages[report.Cell]) == 0 {
			i.cluster.Failf("cell %d is reported, but no split has created it", report.Cell)
		}
		if revision := i.getPositionLimit(report); report.Position > revision {
			i.cluster.Failf("generation %d of cell %d is reported at position %d, above its committed revision %d", report.Generation, report.Cell, report.Position, revision)
		}
		if i.onReport != nil {
			// The observer may end the process, and the report must have left it by then.
			sender.RunAfterLivenessOutput(func() {
				if i.onReport != nil {
					i.onReport(sender, report)
				}
			})
		}
	}
}

// ObserveReports calls observe with each report, of a node or of a region, as a
// process passes it to the network. It replaces the previous observer.
func (c *Cluster) ObserveReports(observe func(sender *environment.Process, report cut.Report)) {
	c.invariants.onReport = observe
}

// ObserveMessages passes the sender and the recipient of each peer message to observe.
func (c *Cluster) ObserveMessages(observe func(sender *environment.Process, to directory.NodeID)) {
	c.invariants.onMessage = observe
}

// GetTerm returns the term of the last committed entry of group.
func (c *Cluster) GetTerm(group directory.GroupID) uint64 {
	if entries := c.invariants.groups[group].entries; len(entries) > 0 {
		return entries[len(entries)-1].term
	}
	return 0
}

// observedNetwork passes the reports that a process sends to invariants.
type observedNetwork struct {
	transport.Network
	invariants *invariants
	process    *environment.Process
}

// Send implements transport.Network.
func (n *observedNetwork) Send(to directory.NodeID, route transport.Route, header, body []byte) bool {
	isSent := n.Network.Send(to, route, header, body)
	if n.invariants.onMessage != nil {
		n.invariants.onMessage(n.process, to)
	}
	if kind := peer.GetKind(header); kind == peer.KindNodeReport || kind == peer.KindRegionSummary {
		n.invariants.checkReports(n.process, body)
	}
	return isSent
}
