package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

var missedChildOptions = scenarioOptions{
	Config:    Config{NodesPerRegion: 6, HasRecoveries: true, Tuning: node.Tuning{RetainedLogBytes: 4 << 10, FlushInterval: time.Second}},
	meanDelay: 200 * time.Millisecond, seedCount: 2,
}

// missedChild is a voter that is down, has missed a split, and needs a copy. The other voters of the child have moved.
type missedChild struct {
	*scenario
	child directory.GroupID
	// holders are the other voters of the parent, and childHolders those of the child.
	lagging               *Node
	holders, childHolders []*Node
	// childWrite precedes the split, and is only in the log of lagging.
	childWrite *checker.Operation
}

// newMissedSplit is newMissedChild without the move and the truncation.
func newMissedSplit(s *scenario) *missedChild {
	s.StopLoad()
	leader, followers := s.getRoles(s.cell.ID)
	followers = slices.DeleteFunc(followers, func(follower *Node) bool { return follower.RegionIndex != leader.RegionIndex })
	m := &missedChild{scenario: s, lagging: followers[0], holders: []*Node{leader, followers[1]}}
	m.childWrite = s.waitForPut(failoverTimeout, formatKey(s.cell, "x"), leader)
	s.Scheduler.RunFor(10 * time.Millisecond)
	m.lagging.PowerLoss()
	s.splitAt(formatKey(s.cell, "m"), m.holders...)
	m.child = s.FindCell([]byte(m.childWrite.Key)).ID
	return m
}

func newMissedChild(s *scenario) *missedChild {
	m := newMissedSplit(s)
	m.childHolders = m.moveVoters(m.child, m.holders)
	m.truncateLog("a")
	return m
}

// moveVoters moves the voters of the cell with id off nodes, within their zones, and returns their new nodes.
func (m *missedChild) moveVoters(id directory.GroupID, nodes []*Node) (substitutes []*Node) {
	for _, moved := range nodes {
		substitutes = append(substitutes, m.findSubstitute(moved))
		m.WaitUntil(RecoveryTimeout, "the child has moved", func() bool {
			membership := m.GetMembership(id)
			if !membership.IsChanging() && membership.HasNode(moved.GetID()) {
				m.RequestMove(id, moved, m.findSubstitute(moved))
			}
			return !membership.HasNode(moved.GetID())
		})
	}
	return substitutes
}

// truncateLog writes to the key with name until the log of its cell lacks the entries that the lagging voter needs.
func (m *missedChild) truncateLog(name string) {
	for range 100 {
		m.waitForPut(failoverTimeout, formatKey(m.cell, name), m.holders...)
	}
	m.Scheduler.RunFor(3 * time.Second)
}

// startLaggingVoter leaves the parent a majority only with the lagging voter, and the child none.
func (m *missedChild) startLaggingVoter() {
	m.partitionNodes(m.lagging, m.holders[0])
	m.lagging.Start()
}

func TestKnownBugParentWaitsForMajorityOfMissedChild(t *testing.T) {
	runScenario(t, missedChildOptions, func(s *scenario) {
		m := newMissedChild(s)
		m.startLaggingVoter()
		// The lagging voter votes, but acknowledges no entry.
		s.requireNoPut(4*failoverTimeout, "the node did not respond", formatKey(s.cell, "b"), m.holders[0])
		s.require(m.lagging.GetGroup(s.cell.ID).GetCopiedBytes() > 0, "the lagging voter has fetched no copy of the parent")
		s.Network.Heal()
		write := s.waitForPut(3*failoverTimeout, formatKey(s.cell, "b"), m.holders[0])
		s.waitForValues([]*checker.Operation{write, m.childWrite}, s.Nodes...)
	})
}

func TestMissedChildIsRecoveredFromVoterThatWaitsForIt(t *testing.T) {
	runSeeds(t, missedChildOptions, func(s *scenario) {
		m := newMissedChild(s)
		m.startLaggingVoter()
		s.Scheduler.RunFor(3 * failoverTimeout)
		restartNodes(m.lagging)
		for _, lost := range m.childHolders {
			lost.Destroy()
		}
		s.Network.Heal()
		m.requireChildWriteRecovered(m.child, m.holders...)
	})
}

// The lagging voter fetches a copy of the child while the parent has no leader, and the parent then needs no copy.
func TestGrandchildIsRecoveredAfterParentCatchesUpFromLog(t *testing.T) {
	options := missedChildOptions
	options.Tuning, options.seedCount = node.Tuning{}, 4
	runSeeds(t, options, func(s *scenario) {
		m := newMissedSplit(s)
		s.splitAt(formatKey(s.cell, "t"), m.holders...)
		grandchild := s.FindCell([]byte(m.childWrite.Key)).ID
		childHolder := m.moveVoters(m.child, m.holders[:1])[0]
		grandchildHolder := m.moveVoters(grandchild, m.holders[1:])[0]
		m.moveVoters(rootID, m.holders[:1])
		s.Scheduler.RunFor(time.Second)
		m.holders[0].Destroy()
		grandchildHolder.Destroy()
		s.partitionNodes(m.holders[1])
		m.lagging.Start()
		s.Scheduler.RunFor(3 * failoverTimeout)
		s.require(m.lagging.GetGroup(m.child).GetCopiedBytes() > 0, "the lagging voter has fetched no copy of the child")
		s.Network.Heal()
		s.waitForPut(3*failoverTimeout, formatKey(s.cell, "a"), childHolder)
		s.require(s.countInstalledCheckpoints(m.lagging, s.cell.ID) == 0, "the parent has installed a copy")
		m.requireChildWriteRecovered(grandchild, childHolder)
	})
}

// A mirror has missed the split too, and also childWrite.
func TestMissedChildIsRecoveredFromVoterInsteadOfOlderMirror(t *testing.T) {
	options := missedChildOptions
	options.RegionCount = 3
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		mirror := s.findMirror(s.cell.ID)
		mirror.PowerLoss()
		m := newMissedChild(s)
		m.startLaggingVoter()
		s.Scheduler.RunFor(3 * failoverTimeout)
		for _, lost := range m.childHolders {
			lost.Destroy()
		}
		s.Network.Heal()
		mirror.Start()
		s.Scheduler.RunFor(failoverTimeout)
		m.requireChildWriteRecovered(m.child, m.holders...)
	})
}

// requireChildWriteRecovered recovers the cell with id, which has the key of childWrite, from the lagging voter.
func (m *missedChild) requireChildWriteRecovered(id directory.GroupID, gateways ...*Node) {
	recovered := findRecovery(m.RecoverGroups(newPrefixRecovery(string(m.childWrite.Key)), gateways...), id)
	m.require(recovered.GetSource() == m.lagging.Identity.Name && !recovered.Empty, "cell %d has the recovery {%v}", id, recovered)
	m.waitForValues([]*checker.Operation{m.childWrite}, gateways...)
}
