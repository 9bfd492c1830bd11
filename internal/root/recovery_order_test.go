package root

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

func TestLeaderProposesNoRecoveryFromBeforeBarrier(t *testing.T) {
	sendCommit := func(c *testCluster, id state.RequestID, epoch directory.Epoch) {
		change := state.Change{ID: id, RecoverCells: []state.CellRecovery{{Cell: 2 + directory.GroupID(epoch), Membership: epoch.NewMembership(1)}}}
		c.nodes[c.leader].receiveCall(1, append([]byte{callCommit}, change.Encode()...), func([]byte, error) {})
	}
	for name, test := range map[string]struct {
		// barrierAge is 0 without a barrier, which applies after testLatency unless isDropped is set.
		barrierAge                          time.Duration
		preparedIndex                       uint64
		isDropped, hasNewLeader, isProposed bool
	}{
		"no barrier":       {isProposed: true},
		"applied barrier":  {barrierAge: time.Second},
		"earlier barrier":  {barrierAge: time.Second, preparedIndex: 100, isProposed: true},
		"earlier leader":   {barrierAge: testLatency / 2, hasNewLeader: true},
		"proposed barrier": {barrierAge: time.Second, isDropped: true},
		"lost barrier":     {barrierAge: time.Second, isDropped: true, hasNewLeader: true, isProposed: true},
	} {
		c := startCluster(t)
		if c.dropsProposals = test.isDropped; test.barrierAge > 0 {
			sendCommit(c, state.RequestID{1}, 0)
			c.scheduler.RunFor(test.barrierAge)
		}
		if test.hasNewLeader {
			c.setLeader(2)
		}
		c.dropsProposals = false
		sendCommit(c, state.RequestID{2, test.preparedIndex}, 1)
		c.scheduler.RunFor(time.Second)
		isRecovery := func(entry []byte) bool { return bytes.Contains(entry, []byte(`"cell":3`)) }
		assertEqual(t, "the proposal with "+name, slices.ContainsFunc(c.entries, isRecovery), test.isProposed)
	}
}

// Node 1 is the nearest replica of the client, and receives no entries.
func TestLaggingReplicaPreparesNoRecovery(t *testing.T) {
	c := startCluster(t)
	c.nodes[1].isRemoved = true
	c.client.GetCommittedDirectory(testTimeout, func(_ *directory.Directory, err error) { assertEqual(t, "the error of the barrier", err, nil) })
	c.scheduler.RunFor(time.Second)
	recovery := state.CellRecovery{Cell: 3, Membership: directory.Epoch(1).NewMembership(1)}
	c.client.RecoverCells([]state.CellRecovery{recovery}, testTimeout, func(*directory.Directory, error) {})
	c.scheduler.RunFor(time.Second)
	isRecovery := func(entry []byte) bool { return bytes.Contains(entry, []byte(`"cell":3`)) }
	assertEqual(t, "the proposal of the recovery", slices.ContainsFunc(c.entries, isRecovery), true)
}
