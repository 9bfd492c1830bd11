package placement

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func (r *testRegion) requireDistinctZonesWithout(node directory.NodeID) {
	voters := r.cluster.Cells[0].Membership.Voters
	if countZones(r.cluster, directory.ListNodes(voters)) != 3 || r.cluster.Cells[0].Membership.HasNode(node) {
		r.t.Errorf("the voters are %v; expected three zones without node %d", voters, node)
	}
}

func TestVotersThatShareZoneAreSeparated(t *testing.T) {
	r := newTestRegion(t, 3, 1)
	voters := r.cluster.Cells[0].Membership.Voters
	moved := r.cluster.GetNode(voters[2].GetNode())
	r.addNode(int(moved.ID - 1))
	r.cluster.GetNode(moved.ID).Zone = r.cluster.GetNode(voters[1].GetNode()).Zone
	r.runRounds(5)
	r.requireDistinctZonesWithout(moved.ID)
}

func TestRetiredVoterIsRepairedIfItsNameIsInAnotherZone(t *testing.T) {
	r := newTestRegion(t, 3, 1)
	r.addNode(0)
	namesake := r.addNode(1)
	r.cluster.GetNode(namesake).Name = r.cluster.Nodes[0].Name
	r.cluster.Nodes[0].Retired = true
	r.states[1] = NodeState{}
	r.editView = func(view *View) { view.Cells[0].Leader = 2 }
	r.runRounds(5)
	r.requireDistinctZonesWithout(1)
}
