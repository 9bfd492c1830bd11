package gateway

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// GetStatus asks every node which groups it leads, and for its health. It does not need the root.
func (g *Gateway) GetStatus(timeout time.Duration, done func(*cutlinev1.Status, error)) {
	current := g.routes.Load().directory
	startTime := g.GetClusterTime()
	g.collectLeaders(current, false, timeout, func(answers leaderAnswers) {
		g.learnRoutes(answers)
		updated := g.routes.Load().directory
		status, groups := buildStatus(updated, answers)
		status.Observer = updated.GetNode(g.self).Name
		status.Restoring = updated.IsRestoring()
		g.addUsage(status, current, answers)
		if restore := updated.Restore; restore != nil && status.Retention != nil && status.Retention.OldestCut < restore.FirstCut {
			// The root still holds the cuts before the restore, but serves none of them.
			status.Retention.OldestCut = restore.FirstCut
			status.Retention.OldestSealedAt = restore.CompletedAt
		}
		observation := health.Observation{
			Status:    status,
			Reports:   collectReports(updated, answers),
			StartTime: startTime,
			EndTime:   g.GetClusterTime(),
		}
		health.MarkIsolation(status)
		health.AddUpgradeStatus(status, observation.Reports, updated.FeatureLevel, listRetiredHolders(updated))
		addPlacementStatus(status, updated, observation.Reports, groups)
		observation.Groups = describeGroups(status, updated, groups)
		observation.AddWarnings()
		status.Warnings = append(status.Warnings, listPlacementWarnings(status)...)
		done(status, nil)
	})
}

// collectReports returns the health report of each node that has answered, by name.
func collectReports(current *directory.Directory, answers leaderAnswers) map[string]health.Report {
	reports := make(map[string]health.Report, len(answers))
	for id, answer := range answers {
		if node := current.GetNode(id); node != nil && !node.Retired {
			reports[node.Name] = answer.Health
		}
	}
	return reports
}

// listRetiredHolders returns the names of the retired nodes that still have replicas.
func listRetiredHolders(current *directory.Directory) (names []string) {
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.Retired && current.HasReplicaOn(node.ID) {
			names = append(names, node.Name)
		}
	}
	return names
}

// describeGroups requires that status has passed addPlacementStatus.
func describeGroups(status *cutlinev1.Status, current *directory.Directory, groups ledGroups) map[directory.GroupID]health.Group {
	describeGroup := func(id directory.GroupID) health.Group {
		voters, _ := groups[id].divideReplicas()
		described := health.Group{VoterCount: len(voters), IsQuorumLive: groups[id].IsQuorumLive}
		described.LaggingNodes = listNodeNames(current, groups[id].LaggingVoters, false)
		described.RetiredNodes = listNodeNames(current, voters, true)
		return described
	}
	described := map[directory.GroupID]health.Group{directory.RootGroupID: describeGroup(directory.RootGroupID)}
	for _, cell := range status.Cells {
		group := describeGroup(directory.GroupID(cell.Id))
		mirrorRegions := policy.ListMirrorRegions(current.Rules, cell.Start, cell.VoterRegions...)
		group.MissingMirrorRegions = slices.DeleteFunc(mirrorRegions, func(region string) bool {
			return slices.ContainsFunc(cell.Mirrors, func(mirror *cutlinev1.MirrorStatus) bool { return mirror.Region == region })
		})
		if node := policy.FindColocatedVoter(current, groups[directory.GroupID(cell.Id)].Voters); node != nil {
			group.SharedZones = []string{node.Zone + " of region " + node.Region}
		}
		described[directory.GroupID(cell.Id)] = group
	}
	return described
}

// listNodeNames returns the names of those nodes of replicas that are retired, or of the others. The name of a
// retired node may belong to its successor, so no list has both.
func listNodeNames(current *directory.Directory, replicas []directory.ReplicaID, isRetired bool) (names []string) {
	for _, member := range replicas {
		if node := current.GetNode(member.GetNode()); node != nil && node.Retired == isRetired {
			names = append(names, node.Name)
		}
	}
	return names
}

// sumCopiedBytes returns CellStatus.CopiedBytes for the learners of cell.
func sumCopiedBytes(cell directory.GroupID, learners []directory.ReplicaID, answers leaderAnswers) *uint64 {
	var totalBytes uint64
	for _, node := range directory.ListNodes(learners) {
		totalBytes += uint64(answers[node].CopiedBytes[cell])
	}
	return &totalBytes
}

// buildStatus also returns each group as its leader has described it, or else as current does.
func buildStatus(current *directory.Directory, answers leaderAnswers) (*cutlinev1.Status, ledGroups) {
	status := &cutlinev1.Status{ClusterId: current.ClusterID}
	leaders, memberships := make(map[directory.GroupID]string), make(ledGroups)
	for _, node := range current.Nodes {
		if !node.Retired {
			status.Nodes = append(status.Nodes, &cutlinev1.NodeStatus{
				Name: node.Name, Region: node.Region, Zone: node.Zone, Live: answers[node.ID].Led != nil, Endpoint: node.ClientAddress,
				Pool: uint32(node.Pool),
			})
		}
		for group, led := range answers[node.ID].Led {
			if led.Generation >= memberships[group].Generation {
				leaders[group], memberships[group] = node.Name, led
			}
		}
	}
	getNewest := func(group directory.GroupID, recorded directory.Membership) ledGroup {
		if _, hasLeader := memberships[group]; !hasLeader {
			memberships[group] = ledGroup{Membership: recorded}
		}
		return memberships[group]
	}
	for _, cell := range current.Cells {
		newest := getNewest(cell.ID, cell.Membership)
		voters, others := newest.divideReplicas()
		mirrors := newest.ListMirrors()
		isMirror := func(other directory.ReplicaID) bool { return slices.Contains(mirrors, other) }
		others = slices.DeleteFunc(others, isMirror)
		voterRegions := current.ListRegions(voters)
		region := cmp.Or(cmp.Or(voterRegions...), cell.Region)
		status.Cells = append(status.Cells, &cutlinev1.CellStatus{
			Id: uint64(cell.ID), Start: cell.Range.Start, End: cell.Range.End, Region: region, Leader: leaders[cell.ID],
			Replicas: listNodeNames(current, voters, false), Learners: listNodeNames(current, others, false),
			VoterRegions:    voterRegions,
			RetiredReplicas: listNodeNames(current, voters, true),
			Mirrors:         describeMirrors(current, cell.ID, mirrors, answers),
			CopiedBytes:     sumCopiedBytes(cell.ID, others, answers),
		})
	}
	voters, others := getNewest(directory.RootGroupID, current.Root).divideReplicas()
	status.Root = &cutlinev1.RootStatus{
		Leader:   leaders[directory.RootGroupID],
		Replicas: listNodeNames(current, slices.Concat(voters, others), false),
		Voters:   listNodeNames(current, voters, false),
	}
	return status, memberships
}
