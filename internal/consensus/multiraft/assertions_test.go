package multiraft

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// No input reaches these states, so each case bypasses the rule that its assertion backs.
func TestAssertionsStopViolations(t *testing.T) {
	vote := []raftpb.Message{{Type: raftpb.MsgVoteResp, From: 1, To: 2, Term: 2}}
	for _, test := range []struct {
		name, expectedText string
		violate            func(g *Group)
	}{
		{"vote before admission", "I10: MsgVoteResp", func(g *Group) { g.deliverResponses(vote) }},
		{"vote in a forgotten term", "termFloor 3", func(g *Group) {
			g.admission.markAdmitted()
			g.admission.termFloor = 3
			g.deliverResponses(vote)
		}},
		{"leader without a forgotten entry", "I10: leader", func(g *Group) {
			g.admission.markAdmitted()
			g.admission.voteFloor = entryID{term: 2, index: 10}
			g.setLeader(g.replicaID)
		}},
		{"replica after its tombstone", "after its removal", func(g *Group) {
			g.host.replaceWithTombstone(g.id, directory.Membership{Generation: 2})
			g.loop.addGroup(g.id, newTestImage())
		}},
		{"branch beside a checkpoint", "from unloaded to branch", func(g *Group) { g.setStorageState(storageBranch, idleMachine{}) }},
		{"loaded without a machine", "Machine of type <nil>", func(g *Group) { g.setStorageState(storageLoaded, nil) }},
		{"admission after deletion", "from deleted to granted", func(g *Group) {
			g.setAdmissionState(admissionDeleted)
			g.admission.markAdmitted()
		}},
		{"admission behind a fence", "isFenced true", func(g *Group) {
			g.fence.state = fenceIntact
			g.admission.markAdmitted()
		}},
		{"removal of a member", "has not removed", func(g *Group) { g.removal.recordRemoval(g.membership.Load()) }},
		{"compaction of an unapplied entry", "exceeds applied index", func(g *Group) { g.truncation.compactLog(9) }},
		{"skipped generation", "generation 3 at generation 1", func(g *Group) {
			g.changes.proposeMembership(directory.Membership{Generation: 3})
		}},
		{"second leader of a first term", "already had a leader", func(g *Group) { g.splits.leadFirstTerm() }},
		{"backlog of an earlier term", "backlog of term 1", func(g *Group) {
			outdated := backlog{group: g, term: 1}
			outdated.sendEntries(1)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			defer func() {
				if text := fmt.Sprint(recover()); !strings.Contains(text, test.expectedText) {
					t.Errorf("the panic is %q; expected it to contain %q", text, test.expectedText)
				}
			}()
			test.violate(newTestGroup(Config{}))
		})
	}
}
