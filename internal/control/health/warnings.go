package health

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/location"
)

const (
	// maxCutAge exceeds the interval between the cuts of an idle cluster plus an election of the root.
	maxCutAge = 2 * cut.LagThreshold
	// maxNameCount bounds the cells, nodes or regions that one warning names.
	maxNameCount = 10
	// minVoterCount is the size of the smallest group that has had no recovery.
	minVoterCount = 3
)

// Group holds what a status omits about the root or a cell.
type Group struct {
	// VoterCount includes the voters on retired nodes.
	VoterCount int
	// IsQuorumLive is set if a leader has reported that it reaches a quorum.
	IsQuorumLive bool
	// LaggingNodes names the live nodes whose voters do not catch up.
	LaggingNodes []string
	// RetiredNodes names the nodes whose former disks are still voters.
	RetiredNodes []string
	// MissingMirrorRegions holds the regions in which the rule of a cell lists a mirror that it does not have.
	MissingMirrorRegions []string
	// SharedZones describes zones that have more than one voter of a cell.
	SharedZones []string
}

// Observation is the cluster as one node has seen it.
type Observation struct {
	// Status has passed MarkIsolation, and its cells have their states.
	Status *cutlinev1.Status
	// Reports holds the report of each node that has answered, by name.
	Reports map[string]Report
	Groups  map[directory.GroupID]Group
	// StartTime and EndTime are the cluster time of the observer before the first request and after the
	// last response. Each is 0 if that time was not valid.
	StartTime, EndTime int64
}

// warningChecks return the warnings of a status. Causes precede their consequences.
var warningChecks = []func(*Observation) []string{
	(*Observation).checkRestore,
	(*Observation).checkIsolation,
	(*Observation).checkLinks,
	(*Observation).checkRoot,
	(*Observation).checkCells,
	(*Observation).checkSingleVoters,
	(*Observation).listNodeWarnings,
	(*Observation).describeSlowLinks,
	(*Observation).checkClusterTimes,
	(*Observation).checkLatestCut,
	(*Observation).checkRootReplicas,
	(*Observation).checkRedundancy,
	(*Observation).checkSpellings,
}

// AddWarnings sets o.Status.Root.CutsAdvancing, the speeds of the nodes and the slow links, and appends to o.Status.Warnings.
func (o *Observation) AddWarnings() {
	latest := o.findLatestCut()
	o.Status.Root.CutsAdvancing = latest != nil && latest.Age <= maxCutAge && len(o.checkRoot()) == 0
	o.addSpeeds()
	for _, check := range warningChecks {
		o.Status.Warnings = append(o.Status.Warnings, check(o)...)
	}
}

func (o *Observation) hasQuorum(group directory.GroupID, voters []string) bool {
	liveCount := 0
	for _, name := range voters {
		if _, hasAnswered := o.Reports[name]; hasAnswered {
			liveCount++
		}
	}
	// A leader on the minority side of a partition notices it up to a second later than the observer.
	isConfirmed := o.Groups[group].IsQuorumLive && !o.Status.CutOff
	return isConfirmed || HasQuorum(liveCount, cmp.Or(o.Groups[group].VoterCount, max(len(voters), minVoterCount)))
}

func (o *Observation) checkRestore() []string {
	if !o.Status.Restoring {
		return nil
	}
	return []string{"the cluster waits for `cutline restore` to finish, and serves no client"}
}

func (o *Observation) checkRoot() []string {
	const effect = "; new cuts and changes of pins, rules and grants are unavailable"
	switch root := o.Status.Root; {
	case !o.hasQuorum(directory.RootGroupID, root.Voters):
		return []string{"the root has no reachable quorum, and so no leader" + effect}
	case root.Leader == "":
		return []string{"the root has no leader" + effect}
	default:
		return nil
	}
}

func (o *Observation) checkCells() (warnings []string) {
	var withoutQuorum, withoutLeader []string
	for _, cell := range o.Status.Cells {
		switch {
		case cell.State == cutlinev1.CellState_CELL_STATE_UNKNOWN:
			// The cell may be healthy on the other side of the partition.
		case !o.hasQuorum(directory.GroupID(cell.Id), cell.Replicas):
			withoutQuorum = append(withoutQuorum, strconv.FormatUint(cell.Id, 10))
		case cell.Leader == "":
			withoutLeader = append(withoutLeader, strconv.FormatUint(cell.Id, 10))
		}
	}
	const effect = "; reads and writes of those keys fail"
	if len(withoutQuorum) > 0 {
		warnings = append(warnings, "no quorum is reachable for "+FormatNames("cell", withoutQuorum)+effect)
	}
	if len(withoutLeader) > 0 {
		warnings = append(warnings, "no leader is reachable for "+FormatNames("cell", withoutLeader)+effect)
	}
	return warnings
}

// checkSingleVoters names the groups that have a leader, and have added no voter since their recovery.
func (o *Observation) checkSingleVoters() (warnings []string) {
	if o.Status.Root.Leader != "" && o.Groups[directory.RootGroupID].VoterCount == 1 {
		warnings = append(warnings, "the root has one voter, so new cuts are on one disk, and pins, rules and grants cannot be changed")
	}
	var ids []string
	for _, cell := range o.Status.Cells {
		if cell.Leader != "" && o.Groups[directory.GroupID(cell.Id)].VoterCount == 1 {
			ids = append(ids, strconv.FormatUint(cell.Id, 10))
		}
	}
	if len(ids) > 0 {
		warnings = append(warnings, "there is only one voter for "+FormatNames("cell", ids)+
			"; reads of those keys work, and writes are refused until a second zone of the region has a copy")
	}
	return warnings
}

func (o *Observation) listNodeWarnings() (warnings []string) {
	for _, node := range o.Status.Nodes {
		for _, warning := range o.Reports[node.Name].Warnings {
			warnings = append(warnings, fmt.Sprintf("node %s %s", node.Name, warning.Message))
		}
	}
	return warnings
}

// checkClusterTimes names one node of each region whose cluster time differs from that of the observer.
// If all wall clocks of a region have the same error, none of its nodes can detect an offset.
func (o *Observation) checkClusterTimes() (warnings []string) {
	if o.StartTime == 0 || o.EndTime == 0 {
		return nil
	}
	var reportedRegions []string
	for _, node := range o.Status.Nodes {
		clusterTime := o.Reports[node.Name].ClusterTime
		if clusterTime == 0 || slices.Contains(reportedRegions, node.Region) {
			continue
		}
		// The node read its clock between StartTime and EndTime, so only the distance from that interval
		// is an offset. A slow response therefore causes no warning.
		nearestTime := min(max(clusterTime, o.StartTime), o.EndTime)
		offset := time.UnixMicro(clusterTime).Sub(time.UnixMicro(nearestTime))
		if offset.Abs() > MaxClockOffset {
			reportedRegions = append(reportedRegions, node.Region)
			warnings = append(warnings, fmt.Sprintf(
				"region %s has a clock offset: the cluster time of node %s is %s that of node %s",
				node.Region, node.Name, DescribeOffset(offset), o.Status.Observer))
		}
	}
	return warnings
}

// findLatestCut returns nil if no node has reported a cut.
func (o *Observation) findLatestCut() (latest *CutSummary) {
	for _, node := range o.Status.Nodes {
		reported := o.Reports[node.Name].LatestCut
		if reported != nil && (latest == nil || reported.Number > latest.Number) {
			latest = reported
		}
	}
	return latest
}

func (o *Observation) checkLatestCut() []string {
	switch latest := o.findLatestCut(); {
	case latest == nil:
		return nil
	case latest.Age > maxCutAge:
		return []string{fmt.Sprintf("cuts are stalled: the latest reachable cut, %d, is %s old",
			latest.Number, formatDuration(latest.Age))}
	case latest.LaggingRangeCount > 0:
		return []string{fmt.Sprintf("cuts are lagging: the watermark of cut %d is %s behind; "+
			"`cutline cut latest` names the lagging ranges (%d)",
			latest.Number, formatDuration(latest.Lag), latest.LaggingRangeCount)}
	default:
		return nil
	}
}

// checkRootReplicas names the root replicas that do not receive the cuts which others have.
func (o *Observation) checkRootReplicas() (warnings []string) {
	if !o.Status.Root.CutsAdvancing {
		return nil
	}
	latestNumber := o.findLatestCut().Number
	for _, node := range o.Status.Nodes {
		reported := o.Reports[node.Name].LatestCut
		if reported != nil && reported.Age > maxCutAge && reported.Number < latestNumber {
			warnings = append(warnings, fmt.Sprintf("the root replica on node %s is lagging: its latest cut is %s old",
				node.Name, formatDuration(reported.Age)))
		}
	}
	return warnings
}

// checkSpellings names the regions and zones that differ only by case or white space. Releases up to 0.5 accepted them.
func (o *Observation) checkSpellings() (warnings []string) {
	var locations location.Set
	for _, node := range o.Status.Nodes {
		if err := locations.AddZone(node.Region, node.Zone); err != nil {
			warnings = append(warnings, fmt.Sprintf("%v, but count as two failure domains; "+
				"add nodes with correct names, and decommission those with the wrong spelling", err))
		}
	}
	return warnings
}

// FormatNames returns, for example, "cell 4", "cells 4, 5" or "cells 1, ..., 10 and 3 more".
func FormatNames(noun string, names []string) string {
	if len(names) == 1 {
		return noun + " " + names[0]
	}
	text := noun + "s " + strings.Join(names[:min(len(names), maxNameCount)], ", ")
	if len(names) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxNameCount)
	}
	return text
}
