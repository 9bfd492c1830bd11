package gateway

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/model/directory"
)

// GetStatus asks every node which groups it leads, and for its health. It does not need the root.
func (g *Gateway) GetStatus(timeout time.Duration, done func(*cutlinev1.Status, error)) {
	current := g.routes.Load().directory
	startTime := g.GetClusterTime()
	g.collectLeaders(current, false, timeout, func(answers leaderAnswers) {
		g.learnRoutes(answers)
		updated := g.routes.Load().directory
		status, voterCounts := buildStatus(updated, answers)
		status.Observer = updated.GetNode(g.self).Name
		g.addUsage(status, current, answers)
		observation := health.Observation{
			Status:      status,
			Reports:     collectReports(updated, answers),
			VoterCounts: voterCounts,
			StartTime:   startTime,
			EndTime:     g.GetClusterTime(),
		}
		health.MarkIsolation(status)
		addPlacementStatus(status, updated, observation.Reports)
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

// buildStatus also returns health.Observation.VoterCounts.
func buildStatus(current *directory.Directory, answers leaderAnswers) (*cutlinev1.Status, map[directory.GroupID]int) {
	voterCounts := make(map[directory.GroupID]int)
	status := &cutlinev1.Status{ClusterId: current.ClusterID}
	leaders, memberships := make(map[directory.GroupID]string), make(ledGroups)
	for _, node := range current.Nodes {
		if node.Retired {
			continue
		}
		status.Nodes = append(status.Nodes, &cutlinev1.NodeStatus{
			Name: node.Name, Region: node.Region, Zone: node.Zone, Live: answers[node.ID].Led != nil, Endpoint: node.ClientAddress,
		})
		for group, led := range answers[node.ID].Led {
			if led.Generation >= memberships[group].Generation {
				leaders[group], memberships[group] = node.Name, led
			}
		}
	}
	getNewest := func(group directory.GroupID, recorded directory.Membership) ledGroup {
		if led, hasLeader := memberships[group]; hasLeader {
			return led
		}
		return ledGroup{Membership: recorded}
	}
	// A replica on a retired node is lost, so it is not listed.
	listNames := func(replicas []directory.ReplicaID) (names []string) {
		for _, member := range replicas {
			if node := current.GetNode(member.GetNode()); node != nil && !node.Retired {
				names = append(names, node.Name)
			}
		}
		return names
	}
	for _, cell := range current.Cells {
		newest := getNewest(cell.ID, cell.Membership)
		voters, others := newest.divideReplicas()
		voterCounts[cell.ID] = len(voters)
		mirrors := newest.ListMirrors()
		isMirror := func(other directory.ReplicaID) bool { return slices.Contains(mirrors, other) }
		others = slices.DeleteFunc(others, isMirror)
		status.Cells = append(status.Cells, &cutlinev1.CellStatus{
			Id: uint64(cell.ID), Start: cell.Range.Start, End: cell.Range.End, Region: cell.Region, Leader: leaders[cell.ID],
			Replicas: listNames(voters), Learners: listNames(others),
			Mirrors: describeMirrors(current, cell.ID, mirrors, answers),
		})
	}
	voters, others := getNewest(directory.RootGroupID, current.Root).divideReplicas()
	status.Root = &cutlinev1.RootStatus{Leader: leaders[directory.RootGroupID], Replicas: listNames(slices.Concat(voters, others)), Voters: listNames(voters)}
	voterCounts[directory.RootGroupID] = len(voters)
	return status, voterCounts
}
