package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// In each round, all other nodes create one name while the root leader loses its power or its links.
func TestConcurrentCreationsOfNamespaceReportTheirOwnResults(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 5}, seedCount: 4}, func(s *scenario) {
		const roundCount = 8
		successCount := 0
		for round := range roundCount {
			s.waitForHealth()
			name := fmt.Sprint("round-", round)
			leader, _ := s.getRoles(directory.RootGroupID)
			creators := excludeNodes(s.Nodes, leader)
			results := map[uint64]error{}
			for _, creator := range creators {
				created, err := creator.running.NewNamespace()
				s.requireSuccess(err)
				created.Name, created.State = name, directory.NamespaceOpen
				change := state.NamespaceChange{Create: &created, HomeRegion: creator.Identity.Region}
				creator.running.ChangeNamespace(change, cutlinev1.DefaultTimeout, func(_ *directory.Directory, err error) {
					results[created.ID] = err
				})
			}
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 5*time.Millisecond))
			if round%2 == 0 {
				restartNodes(leader)
			} else {
				s.partitionNodes(leader)
			}
			s.WaitUntil(2*cutlinev1.DefaultTimeout, "all creations have ended", func() bool { return len(results) == len(creators) })
			s.Network.Heal()
			s.Scheduler.RunFor(3 * time.Second)
			for _, member := range s.Nodes {
				existing := member.running.GetDirectory().FindNamespace(name)
				s.require(existing != nil, "%s lacks namespace %s after the results %v", member.Identity.Name, name, results)
				for id, err := range results {
					isUnknown := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
					s.require(isUnknown || (err == nil) == (id == existing.ID), "%s has the ID %d after the results %v", name, existing.ID, results)
				}
			}
			if results[s.Nodes[0].running.GetDirectory().FindNamespace(name).ID] == nil {
				successCount++
			}
		}
		s.require(successCount > roundCount/2, "only %d of %d creations have reported their success", successCount, roundCount)
	})
}

// A node answers NOT_FOUND after a refresh, and etcd's client does not retry that. Here its region has just been cut off,
// so its root replica lacks the creation and still has a leader.
func TestRefreshShowsEveryAcknowledgedNamespace(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		for round, isIsolated := range []bool{false, true} {
			s.waitForHealth()
			creator, reader := s.FindLeader(rootID), s.findRemoteNode()
			created, err := creator.running.NewNamespace()
			s.requireSuccess(err)
			created.Name, created.State = fmt.Sprint("round-", round), directory.NamespaceOpen
			if isIsolated {
				s.partitionNodes(s.ListRegionNodes(reader.RegionIndex)...)
			}
			isCreated, isRefreshed := false, false
			change := state.NamespaceChange{Create: &created, HomeRegion: creator.Identity.Region}
			creator.running.Root.ChangeNamespace(change, cutlinev1.DefaultTimeout, func(_ uint64, err error) { isCreated = err == nil })
			s.stepUntil(cutlinev1.DefaultTimeout, "the namespace exists", func() bool { return isCreated })
			reader.running.RefreshDirectory(func(refreshErr error) { isRefreshed, err = true, refreshErr })
			s.stepUntil(cutlinev1.DefaultTimeout, "the refresh has ended", func() bool { return isRefreshed })
			isFound := reader.running.GetDirectory().FindNamespace(created.Name) != nil
			s.require(isFound && err == nil || isIsolated && err != nil, "round %d: found=%t after the result %v", round, isFound, err)
			s.Network.Heal()
		}
	})
}
