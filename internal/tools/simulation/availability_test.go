package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// A node without a regional peer cannot validate its clock, so it cannot seal cuts.
func TestCutsAdvanceWhenRootVoterRestartsWithoutRegionalPeers(t *testing.T) {
	for voterIndex := range 3 {
		t.Run(fmt.Sprintf("voter=%d", voterIndex), func(t *testing.T) {
			t.Parallel()
			c := StartCluster(t, Config{Seed: 1})
			c.StartLoad(50 * time.Millisecond)
			voter := c.ListReplicaNodes(directory.RootGroupID)[voterIndex]
			cutPower(c.ListRegionNodes(voter.RegionIndex))
			voter.Start()
			c.Scheduler.RunFor(10 * time.Second)

			client := c.NewClient("observer", c.ListRegionNodes((voter.RegionIndex+1)%3)...)
			getCutNumber := func() uint64 {
				return Await(c, func(done func(*checker.CutObservation)) { client.GetCut(&cutlinev1.GetCutRequest{}, done) }).Number
			}
			for range 5 {
				previousNumber := getCutNumber()
				if c.Scheduler.RunFor(time.Second); getCutNumber() <= previousNumber {
					c.Failf("no cut followed cut %d within 1s", previousNumber)
				}
			}
			finishUnderLoad(c)
		})
	}
}

func TestGroupOfFiveReplacesTwoLostDisks(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := StartCluster(t, Config{Seed: seed, RegionCount: 2, NodesPerRegion: 5, ReplicaCount: 5})
			c.StartLoad(50 * time.Millisecond)
			c.Scheduler.RunFor(time.Second)
			rootNodes := c.ListReplicaNodes(directory.RootGroupID)
			for _, victim := range slices.DeleteFunc(c.ListRegionNodes(1), func(n *Node) bool { return slices.Contains(rootNodes, n) })[:2] {
				victim.Kill()
				victim.Machine.GetDisk().Wipe()
			}
			finishUnderLoad(c)
		})
	}
}

// The node that a joining node replaces is still a voter, and never answers.
func TestCopiedDirectoryOfJoiningNodeIsAdmitted(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1})
	c.StartLoad(50 * time.Millisecond)
	victim := c.Nodes[1]
	victim.Kill()
	disk := victim.Machine.GetDisk()
	disk.Wipe()
	victim.Start()
	c.WaitUntil(RecoveryTimeout, "the node has joined", func() bool { return victim.GetRunning() != nil })
	victim.Kill()
	disk.RestoreFiles(disk.TakeSnapshot())
	finishUnderLoad(c)
}

func TestListOverManyRemoteCellsProgressesWithinItsTimeout(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1, RegionCount: 2, CellsPerRegion: 40})
	client := c.NewClient("lister", c.Nodes[0])
	for start := checker.ByteString("r01"); start != ""; {
		list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(start)}
		startedAt := c.Scheduler.GetTime()
		record := Await(c, func(done func(*checker.Operation)) { client.Execute(list, done) })
		if elapsed := c.Scheduler.GetTime() - startedAt; record.Outcome != checker.OutcomeOK || elapsed > serverTimeout {
			c.Failf("the list from %q ended as %s after %v; its timeout is %v", start, record.Outcome, elapsed, serverTimeout)
		}
		start = record.End
	}
}

// finishUnderLoad lets every cell take writes after the recovery, then verifies the run.
func finishUnderLoad(c *Cluster) {
	c.Heal()
	c.WaitUntil(RecoveryTimeout, "the cluster has recovered", c.IsHealthy)
	c.Scheduler.RunFor(3 * time.Second)
	c.Finish(0)
}
