package multiraft

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestTurnAppliesAllLeadersAndAShareOfTheFollowers(t *testing.T) {
	const leaderCount = 4
	for name, testCase := range map[string]struct {
		entryBytes int
		// expected is the number of followers that still wait after each turn.
		expected []int
	}{
		"light load": {100, []int{0}},
		"backlog":    {maxPrefetchedBytes, []int{8, 5, 3, 1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newTestGroup(Config{}).loop
			var queue applyQueue
			var groups []*Group
			for index := range leaderCount + 12 {
				image := newTestImage()
				image.entries = []raftpb.Entry{{Term: 2, Index: 6, Data: make([]byte, testCase.entryBytes)}}
				g := owner.addGroup(directory.GroupID(3+index), image)
				g.machine = scriptMachine{}
				if index < leaderCount {
					g.leader = g.replicaID
				}
				groups = append(groups, g)
			}
			var waitingCounts []int
			for range testCase.expected {
				for _, g := range groups {
					queue.addGroup(g)
				}
				queue.applyLeaders()
				queue.applyFollowers()
				for len(groups) > 0 && !groups[0].canApply() {
					groups = groups[1:]
				}
				waitingCounts = append(waitingCounts, len(groups))
			}
			if !slices.Equal(waitingCounts, testCase.expected) {
				t.Errorf("%v groups were waiting after the turns, expected %v", waitingCounts, testCase.expected)
			}
		})
	}
}
