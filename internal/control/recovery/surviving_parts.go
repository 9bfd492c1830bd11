package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// lostKeys describes a cell that a recovery continues without the revisions above After.
type lostKeys struct {
	Keys  keyspace.Range `json:"keys"`
	After int64          `json:"after"`
}

// partReport has the parts that the replicas of a node have applied, and whose transactions involve lostKeys.
type partReport struct {
	Parts []*twophase.CommittedPart `json:"parts,omitempty"`
	// LoadedRevisions has the revision of each replica above which Parts is complete. It is empty if Parts omits any.
	LoadedRevisions map[directory.GroupID]int64 `json:"loaded_revisions,omitempty"`
}

func (s *Service) buildPartReport(losses []lostKeys) (report partReport) {
	report.LoadedRevisions = s.config.Replicas.ListLoadedRevisions()
	sizeBytes := 0
	for _, lost := range losses {
		parts, isComplete := s.config.Replicas.ListCommittedParts(lost.Keys, lost.After)
		for _, part := range parts {
			if sizeBytes += part.GetMemoryBytes(); sizeBytes > maxListedIntentBytes {
				return partReport{Parts: report.Parts}
			}
			report.Parts = append(report.Parts, part)
		}
		if !isComplete {
			report.LoadedRevisions = nil
		}
	}
	return report
}

// addSurvivingParts adds to response each applied part of a transaction of which the recovery may lose another part.
func (c *command) addSurvivingParts(response *cutlinev1.RecoverResponse, done func()) {
	var losses []lostKeys
	declared := c.survey.cluster.ListCrossCellKeys()
	for _, group := range response.Groups {
		keys := keyspace.Range{Start: group.Start, End: group.End}
		isCrossCell := slices.ContainsFunc(declared, keys.Overlaps)
		if isCrossCell && (group.State == statePlanned || group.State == stateStarting) {
			losses = append(losses, lostKeys{Keys: keys, After: group.LostAfter})
		}
	}
	if len(losses) == 0 {
		done()
		return
	}
	nodes := slices.Sorted(maps.Keys(c.survey.reports))
	c.callNodes(nodes, &call{ListPartsOf: losses}, func(responses map[directory.NodeID][]byte) {
		reports := make([]partReport, len(nodes))
		for index, node := range nodes {
			// A node without a response proves nothing.
			_ = json.Unmarshal(responses[node], &reports[index])
		}
		parts := listSurvivingParts(reports, losses)
		listed := truncateIntents(parts)
		for _, part := range listed {
			response.Transactions = append(response.Transactions,
				&cutlinev1.TransactionInDoubt{Key: part.Key, HomeKey: part.HomeKey, CommittedAt: part.Revision})
		}
		isComplete := len(listed) == len(parts) && coversSurvivingCells(c.survey.cluster, reports, losses)
		response.HasMoreTransactions = response.HasMoreTransactions || !isComplete
		done()
	})
}

func includesKey(losses []lostKeys, key []byte) bool {
	return slices.ContainsFunc(losses, func(lost lostKeys) bool { return lost.Keys.Contains(key) })
}

// listSurvivingParts returns each part of the transactions in reports once, oldest first. A part in losses is included
// only if a replica has applied it. Its source then has it too.
func listSurvivingParts(reports []partReport, losses []lostKeys) (parts []intentReport) {
	for _, report := range reports {
		for _, part := range report.Parts {
			parts = append(parts, intentReport{Key: part.Key, HomeKey: part.HomeKey, Revision: part.Revision})
			for _, key := range part.PartKeys {
				if !includesKey(losses, key) {
					parts = append(parts, intentReport{Key: key, HomeKey: part.HomeKey, Revision: part.Revision})
				}
			}
		}
	}
	compareParts := func(left, right intentReport) int {
		return cmp.Or(cmp.Compare(left.Revision, right.Revision), bytes.Compare(left.Key, right.Key))
	}
	slices.SortStableFunc(parts, compareParts)
	return slices.CompactFunc(parts, func(left, right intentReport) bool { return compareParts(left, right) == 0 })
}

// coversSurvivingCells reports whether each cell that may keep a part has a replica that reports all of them.
func coversSurvivingCells(cluster *directory.Directory, reports []partReport, losses []lostKeys) bool {
	declared := cluster.ListCrossCellKeys()
	lowestAfter := int64(math.MaxInt64)
	for _, lost := range losses {
		lowestAfter = min(lowestAfter, lost.After)
	}
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		isCrossCell := slices.ContainsFunc(declared, cell.Range.Overlaps)
		isCovered := slices.ContainsFunc(reports, func(report partReport) bool {
			loadedRevision, isHosted := report.LoadedRevisions[cell.ID]
			return isHosted && loadedRevision <= lowestAfter
		})
		isOnlyLoss := len(losses) == 1 && includesKey(losses, cell.Range.Start)
		if isCrossCell && !isCovered && !isOnlyLoss {
			return false
		}
	}
	return true
}
