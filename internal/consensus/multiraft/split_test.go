package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestLateSplitDoesNotAdmitFencedChild(t *testing.T) {
	running := new(script)
	running.startReplica(arguments{t: t, data: new(datadriven.TestData)})
	parent := running.group
	split := directory.Split{Parent: parent.id, Child: directory.FirstChildID, Membership: parent.GetMembership()}
	child := parent.loop.addChild(split.Child, newInitialImage(parent.host.getChildReplicaID(), split.Membership))
	child.changes.observeMembership(directory.Epoch(1).NewMembership(directory.NewChildReplicaID(2)))
	parent.CreateChild(split)
	running.scheduler.RunFor(time.Millisecond)
	if !child.splits.isAwaitingParent || child.IsAdmitted() {
		t.Fatalf("the fenced child has isAwaitingParent %t and IsAdmitted %t", child.splits.isAwaitingParent, child.IsAdmitted())
	}
}
