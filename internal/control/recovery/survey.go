package recovery

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/root/state"
)

// nodeReport is the answer of one node to a survey.
type nodeReport struct {
	DirectoryVersion uint64           `json:"directory_version"`
	Replicas         []*replicaReport `json:"replicas"`
	// FeatureLevel is the level that the node supports. A coordinator of release 0.5 reads it.
	FeatureLevel directory.FeatureLevel `json:"feature_level,omitempty"`
	// ClusterTime is 0 unless the cluster time of the node is valid.
	ClusterTime int64 `json:"cluster_time,omitempty"`
	WallTime    int64 `json:"wall_time,omitempty"`
	// RecordedTime is clock.Cluster.GetRecordedTime.
	RecordedTime int64 `json:"recorded_time,omitempty"`
	// CutPositions holds those of the latest cut, if the node has a replica of the root.
	CutPositions cut.Positions `json:"cut_positions,omitzero"`
	// Tombstones may be newer than the directory, if a group has just moved away from the node.
	Tombstones map[directory.GroupID]directory.Membership `json:"tombstones,omitempty"`
	// PendingRoots holds the unresolved recoveries of the root, and IsRootAdmitted whether its replica serves despite them.
	PendingRoots   []Pending               `json:"pending_roots,omitempty"`
	IsRootAdmitted bool                    `json:"is_root_admitted,omitempty"`
	HeldPins       []state.HeldPin         `json:"held_pins,omitempty"`
	Pins           pinReport               `json:"pins,omitzero"`
	Copy           copyReport              `json:"copy,omitzero"`
	FailedRetries  []directory.FailedRetry `json:"failed_retries,omitempty"`
	// CorruptCheckpoints holds the names of the kept checkpoints from which the node could derive no source.
	Checkpoints        []*KeptCheckpoint `json:"checkpoints,omitempty"`
	CorruptCheckpoints []string          `json:"corrupt_checkpoints,omitempty"`
	// CheckpointError is set if Checkpoints is incomplete.
	CheckpointError string `json:"checkpoint_error,omitempty"`
}

// replicaReport describes a replica. Only a cell whose data is loaded or inspected has the fields after
// ReplicaStatus.
type replicaReport struct {
	multiraft.ReplicaStatus
	// hasAssumedKeys is set by a plan that has taken Keys from the directory.
	hasAssumedKeys bool

	Keys       keyspace.Range `json:"keys"`
	SplitCount int            `json:"split_count,omitempty"`
	// Position is the last committed revision of a cell, or the number of the latest cut of the root.
	Position int64 `json:"position,omitempty"`
	// ResolvedRevision is that of replica.Outline, or 0 if the release of the node does not report it.
	ResolvedRevision int64          `json:"resolved_revision,omitempty"`
	Intents          []intentReport `json:"intents,omitempty"`
	HasMoreIntents   bool           `json:"has_more_intents,omitempty"`
	// LogTime is replica.Outline.LogTime.
	LogTime       int64                    `json:"log_time,omitempty"`
	LastLoss      directory.LostInterval   `json:"last_loss,omitzero"`
	EarlierLosses []directory.LostInterval `json:"earlier_losses,omitempty"`

	Lineage   directory.Lineage `json:"lineage,omitempty"`
	OpenMerge *directory.Merge  `json:"open_merge,omitempty"`
	// UnrecordedSplits holds the splits and merges of the cell that the directory of its node lacks.
	UnrecordedSplits []directory.Split `json:"unrecorded_splits,omitempty"`

	// The remaining fields concern unverified replicas; see inspection.

	IsInspecting bool `json:"is_inspecting,omitempty"`
	IsCorrupt    bool `json:"is_corrupt,omitempty"`
	// Ancestor is the cell whose replica on the same node must be loaded to give this one its keys, or 0.
	Ancestor directory.GroupID `json:"ancestor,omitempty"`
}

func (r *replicaReport) setOutline(outline replica.Outline, cluster *directory.Directory) {
	r.Keys, r.SplitCount, r.Position = outline.Keys, len(outline.Splits), outline.Position
	r.LogTime = outline.LogTime
	r.OpenMerge = outline.OpenMerge
	r.Lineage = outline.Lineage
	r.UnrecordedSplits = slices.DeleteFunc(slices.Clone(outline.Splits), cluster.HasRecordedSplit)
	r.ResolvedRevision = outline.ResolvedRevision
	r.setIntents(outline.Intents)
	if last := len(outline.LostIntervals) - 1; last >= 0 {
		r.EarlierLosses, r.LastLoss = outline.LostIntervals[:last], outline.LostIntervals[last]
	}
}

// buildReport calls done on Config.Loop.
func (s *Service) buildReport(done func(*nodeReport)) {
	s.config.Host.InspectReplicas(func(statuses []multiraft.ReplicaStatus) {
		s.config.Loop.Post(func() {
			report := &nodeReport{
				DirectoryVersion: s.config.GetDirectory().Version, Tombstones: s.config.Host.ListTombstones(),
				FeatureLevel: s.config.FeatureLevel, Copy: s.buildCopyReport(),
				CorruptCheckpoints: s.config.ListCorruptCheckpoints(), FailedRetries: s.config.ListFailedRetries(),
			}
			reading := s.config.Clock.GetReading()
			report.WallTime, report.RecordedTime = reading.WallTime, s.config.Clock.GetRecordedTime()
			if latest := s.config.GetLatestCut(); latest != nil {
				report.CutPositions = latest.Positions
			}
			if reading.Trust == clock.TrustValid {
				report.ClusterTime = reading.ClusterTime
			}
			report.PendingRoots = slices.DeleteFunc(s.config.ListPending(), func(pending Pending) bool { return !pending.IsRoot() })
			if group := s.config.Host.GetGroup(directory.RootGroupID); group != nil {
				report.IsRootAdmitted = group.IsAdmitted()
			}
			for _, status := range statuses {
				report.Replicas = append(report.Replicas, s.describeReplica(status))
			}
			s.describeUnverified(report)
			done(report)
		})
	})
}

func (s *Service) describeReplica(status multiraft.ReplicaStatus) *replicaReport {
	if status.Group == directory.RootGroupID {
		described := &replicaReport{ReplicaStatus: status}
		if latest := s.config.GetLatestCut(); latest != nil {
			described.Position = int64(latest.Number)
		}
		return described
	}
	described := &replicaReport{ReplicaStatus: status}
	described.setOutline(s.config.Replicas.GetOutline(status.Group), s.config.GetDirectory())
	return described
}

// survey is what the nodes that answer know.
type survey struct {
	// cluster is the newest directory of any of them.
	cluster *directory.Directory
	reports map[directory.NodeID]*nodeReport
	// replicas holds those of reports by group, and then by node.
	replicas map[directory.GroupID][]*replicaReport
	// tombstones holds the newest one of each group in reports.
	tombstones      map[directory.GroupID]directory.Membership
	undecidedMerges []directory.Merge
	// sourceNames is RecoverRequest.Sources.
	sourceNames []string
	// isLimitedToCopies treats every group as intact unless hasAcceptedCopies holds for it.
	isLimitedToCopies bool
}

func (s *survey) indexReplicas() {
	s.replicas = make(map[directory.GroupID][]*replicaReport)
	s.tombstones = make(map[directory.GroupID]directory.Membership)
	isMerged := make(map[directory.GroupID]bool)
	for _, merged := range s.cluster.MergedCells {
		isMerged[merged.ID] = true
	}
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for group, tombstone := range s.reports[node].Tombstones {
			if len(tombstone.Voters) > 0 && tombstone.Generation > s.tombstones[group].Generation {
				s.tombstones[group] = tombstone
			}
		}
		for _, described := range s.reports[node].Replicas {
			// A replica of an absorbed cell is about to be deleted.
			if !isMerged[described.Group] {
				s.applyRecordedMerge(described)
				s.replicas[described.Group] = append(s.replicas[described.Group], described)
			}
		}
	}
	s.undecidedMerges = s.listUndecidedMerges()
}

func (s *survey) mergeHeldPins() []state.HeldPin {
	var parts []state.HeldPin
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		parts = append(parts, s.reports[node].HeldPins...)
	}
	return state.MergeHeldPins(parts)
}

// surveyScope tells which nodes a survey asks.
type surveyScope uint8

const (
	allNodes surveyScope = iota
	// answeringNodes have answered an earlier survey of the command, so this one does not wait for a timeout.
	answeringNodes
)

// surveyNodes adds the present reports of the nodes in scope to the survey, and then calls done or fails the command.
func (c *command) surveyNodes(scope surveyScope, done func()) {
	cluster := c.survey.cluster
	var asked []directory.NodeID
	for index := range cluster.Nodes {
		// A retired node runs for as long as a group may need it.
		node := &cluster.Nodes[index]
		if (!node.Retired || cluster.HasReplicaOn(node.ID)) && (scope == allNodes || c.survey.reports[node.ID] != nil) {
			asked = append(asked, node.ID)
		}
	}
	request := &call{WithHeldPins: c.request.GetRoot(), ListsCheckpoints: c.listsCheckpoints, CheckpointKeys: c.checkpointKeys}
	c.callNodes(asked, request, func(responses map[directory.NodeID][]byte) {
		newestNode, newestVersion := directory.NodeID(0), cluster.Version
		for _, node := range asked {
			report := new(nodeReport)
			if json.Unmarshal(responses[node], report) == nil {
				c.survey.reports[node] = report
			} else if c.config.Endpoint.IsResponsive(node) {
				c.done(nil, newUnavailableError("the running node %s has sent no report", cluster.GetNode(node).Name))
				return
			}
			if report.CheckpointError != "" {
				c.done(nil, newUnavailableError("node %s cannot read a kept checkpoint: %s; repair it, or move it out of the data directory",
					cluster.GetNode(node).Name, report.CheckpointError))
				return
			}
			if report.DirectoryVersion > newestVersion {
				newestNode, newestVersion = node, report.DirectoryVersion
			}
		}
		if newestNode == 0 {
			done()
		} else {
			c.fetchDirectory(newestNode, done)
		}
	})
}

// fetchDirectory gives the survey the directory of node, and surveys again if that has further nodes.
func (c *command) fetchDirectory(node directory.NodeID, done func()) {
	c.callNodes([]directory.NodeID{node}, &call{GetDirectory: true}, func(responses map[directory.NodeID][]byte) {
		newest, err := directory.Decode(responses[node])
		if err != nil {
			c.done(nil, newUnavailableError("fetch the directory of node %d: %v", node, err))
			return
		}
		hasNewNodes := len(newest.Nodes) > len(c.survey.cluster.Nodes)
		c.survey.cluster = newest
		c.config.AcceptDirectory(newest)
		if hasNewNodes {
			c.surveyNodes(allNodes, done)
		} else {
			done()
		}
	})
}
