package balancer

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestBackoffCountsTheMovesOfEarlierLeaders(t *testing.T) {
	var backoff slowMoveBackoff
	var generation uint32
	observeMove := func(now time.Duration) {
		generation++
		voters := []directory.ReplicaID{directory.NewReplicaID(directory.NodeID(generation), generation)}
		backoff.observeMembership(directory.Membership{Voters: voters}, now)
	}
	observeMove(0)
	var moveSeconds []int
	for second := range 1400 {
		now := time.Duration(second) * time.Second
		isSlow := second < 200 || second >= 1380
		if isSlow && backoff.permitsMove(0, now) {
			observeMove(now)
			moveSeconds = append(moveSeconds, second)
		}
	}
	if expected := []int{0, 10, 30, 70, 150, 1380, 1390}; !slices.Equal(moveSeconds, expected) {
		t.Errorf("the moves were at the seconds %v, expected %v", moveSeconds, expected)
	}
	if backoff.permitsMove(1<<30, 1511*time.Second) || !backoff.permitsMove(1<<30, 1512*time.Second) {
		t.Error("a cut log of 1 GiB does not add exactly 102 s to the delay of 20 s")
	}
}

func TestRootReplicaStaysOnNodeWithLowPenalty(t *testing.T) {
	slow := placement.NodeState{IsSlow: true}
	reports := reportTable{1: {State: slow, HasLowPenalty: true}, 2: {State: slow}, 3: {}}
	sources, areSlow := selectRootSources([]directory.NodeID{1, 2, 3, 4}, reports)
	if !areSlow || !slices.Equal(sources, []directory.NodeID{2}) {
		t.Errorf("the sources are %v with areSlow %t, expected only the slow node 2", sources, areSlow)
	}
}
