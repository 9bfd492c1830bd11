package health

import (
	"fmt"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// maxPendingNameCount bounds the names in a pending step.
const maxPendingNameCount = 10

// AddUpgradeStatus sets status.Upgrade, and the release of each node that has a report. reports is indexed by name.
// enabled is the level that the observer knows, and retiredNames holds the retired nodes that still have replicas.
func AddUpgradeStatus(status *cutlinev1.Status, reports map[string]Report, enabled directory.FeatureLevel, retiredNames []string) {
	newest := new(cutlinev1.NodeStatus)
	for _, node := range status.Nodes {
		report, hasAnswered := reports[node.Name]
		if !hasAnswered {
			continue
		}
		if report.Release == "" {
			report.Release, report.SupportedLevel = cutlinev1.MinPeerRelease, directory.FeatureLevelCorrectedApply
		}
		node.Release, node.FeatureLevel = report.Release, uint32(report.SupportedLevel)
		enabled = max(enabled, report.EnabledLevel)
		if node.FeatureLevel > newest.FeatureLevel {
			newest = node
		}
	}
	upgrade := &cutlinev1.UpgradeStatus{FeatureLevel: uint32(enabled), Finalized: newest.FeatureLevel <= uint32(enabled)}
	status.Upgrade = upgrade
	if upgrade.Finalized {
		return
	}
	var outdatedNames, silentNames []string
	for _, node := range status.Nodes {
		if node.Release == "" {
			silentNames = append(silentNames, node.Name)
		} else if node.FeatureLevel < newest.FeatureLevel {
			outdatedNames = append(outdatedNames, node.Name)
		}
	}
	switch {
	case len(outdatedNames) > 0:
		upgrade.PendingStep = fmt.Sprintf("restart %s with release %s", formatPendingNames(outdatedNames), newest.Release)
	case len(silentNames) > 0:
		upgrade.PendingStep = fmt.Sprintf("start %s with release %s, or run `cutline node decommission`",
			formatPendingNames(silentNames), newest.Release)
	case len(retiredNames) > 0:
		upgrade.PendingStep = "wait until the replicas of the retired " + formatPendingNames(retiredNames) + " are replaced"
	default:
		upgrade.PendingStep = "run `cutline upgrade finalize`, after which no node can go back to the previous release"
		upgrade.ReadyToFinalize = true
	}
}

func formatPendingNames(names []string) string {
	switch {
	case len(names) == 1:
		return "node " + names[0]
	case len(names) > maxPendingNameCount:
		return fmt.Sprintf("nodes %s and %d more", strings.Join(names[:maxPendingNameCount], ", "), len(names)-maxPendingNameCount)
	default:
		return "nodes " + strings.Join(names, ", ")
	}
}
