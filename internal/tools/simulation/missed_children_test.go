package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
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

func newMissedChild(s *scenario) *missedChild {
	s.StopLoad()
	leader, followers := s.getRoles(s.cell.ID)
	m := &missedChild{scenario: s, lagging: followers[0], holders: []*Node{leader, followers[1]}}
	m.childWrite = s.waitForPut(failoverTimeout, formatKey(s.cell, "x"), leader)
	s.Scheduler.RunFor(10 * time.Millisecond)
	m.lagging.PowerLoss()
	s.splitAt(formatKey(s.cell, "m"), m.holders...)
	m.child = s.FindCell([]byte(m.childWrite.Key)).ID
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

func (m *missedChild) requireParentPut() *checker.Operation {
	return m.waitForPut(3*failoverTimeout, formatKey(m.cell, "b"), m.holders[0])
}

func (m *missedChild) hasKeptFiles() bool {
	return slices.ContainsFunc(m.lagging.Machine.GetDisk().ListFiles(), func(file environment.FileEntry) bool {
		return strings.Contains(file.Path, "/fenced/")
	})
}

func TestParentServesWithoutMajorityOfMissedChild(t *testing.T) {
	runScenario(t, missedChildOptions, func(s *scenario) {
		m := newMissedChild(s)
		m.startLaggingVoter()
		m.requireParentPut()
		restartNodes(m.lagging)
		write := m.requireParentPut()
		s.require(m.hasKeptFiles(), "the replaced checkpoint was deleted before the child was saved")
		s.Network.Heal()
		s.waitForValues([]*checker.Operation{write, m.childWrite}, s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "the replaced checkpoint is deleted", func() bool { return !m.hasKeptFiles() })
	})
}

// Each run loses power after one more modification of the disk, once the log file is written.
func TestMissedChildIsRecoveredFromReplacedCheckpoint(t *testing.T) {
	options := missedChildOptions
	options.seedCount = 24
	runSeeds(t, options, func(s *scenario) {
		m := newMissedChild(s)
		m.startLaggingVoter()
		s.stepUntil(3*failoverTimeout, "the log file is written", m.hasKeptFiles)
		m.lagging.Machine.GetDisk().ArmCrash(int(s.config.Seed), environment.CrashPowerLoss)
		s.stepUntil(failoverTimeout, "the node has crashed", func() bool { return m.lagging.GetRunning() == nil })
		restartNodes(m.lagging)
		write := m.requireParentPut()
		for _, lost := range m.childHolders {
			lost.Destroy()
		}
		s.Network.Heal()
		recovered := findRecovery(s.RecoverGroups(newPrefixRecovery(string(m.childWrite.Key)), m.holders...), m.child)
		s.require(recovered.GetSource() == m.lagging.Identity.Name && !recovered.Empty, "the child has the recovery {%v}", recovered)
		s.waitForValues([]*checker.Operation{write, m.childWrite}, m.holders...)
		s.require(m.hasKeptFiles(), "the source of the recovery was deleted")
	})
}

// The keys of the grandchild are only in the checkpoint of the parent, which catches up once the child is saved.
func TestMissedChildServesWithoutMajorityOfGrandchild(t *testing.T) {
	options := missedChildOptions
	options.seedCount = 4
	runSeeds(t, options, func(s *scenario) {
		m := newMissedChild(s)
		s.splitAt(formatKey(s.cell, "t"), m.childHolders...)
		grandchild := s.FindCell([]byte(m.childWrite.Key)).ID
		m.moveVoters(grandchild, m.childHolders)
		m.moveVoters(s.cell.ID, m.holders)
		m.truncateLog("n")
		m.moveVoters(rootID, m.holders)
		s.Scheduler.RunFor(time.Second)
		for _, lost := range m.holders {
			lost.Destroy()
		}
		s.partitionNodes(m.childHolders[1])
		m.lagging.Start()
		for range 2 {
			for _, name := range []string{"n", "a"} {
				s.waitForPut(3*failoverTimeout, formatKey(s.cell, name), m.childHolders[0])
			}
			s.Scheduler.RunFor(time.Duration(s.config.Seed) * time.Second)
			restartNodes(m.lagging)
		}
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery(string(m.childWrite.Key)), m.childHolders...)
		s.waitForValues([]*checker.Operation{m.childWrite}, m.childHolders...)
	})
}

// The voter is one of the majority that holds the first state of the child, but does not know that the split is committed.
func TestVoterWithUncommittedSplitDerivesMissedChild(t *testing.T) {
	runScenario(t, missedChildOptions, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		m := &missedChild{scenario: s, lagging: followers[0], holders: []*Node{leader, followers[1]}}
		s.blockLinks(m.holders[:1], m.holders[1:])
		s.ObserveSplits(func(_ *Node, split directory.Split) {
			if split.Child != 0 && m.child == 0 {
				m.child = split.Child
				s.Scheduler.Schedule(0, m.lagging.PowerLoss)
			}
		})
		s.NewClient("splitter", leader).SplitCell([]byte(formatKey(s.cell, "m")), func(error) {})
		s.stepUntil(failoverTimeout, "the split is committed", func() bool { return m.lagging.GetRunning() == nil })
		s.Network.Heal()
		s.waitForPut(failoverTimeout, formatKey(s.cell, "x"), m.holders...)
		m.moveVoters(m.child, m.holders)
		m.truncateLog("a")
		// The first leader would tell the voter that its entries are committed.
		restartNodes(leader)
		m.truncateLog("a")
		m.startLaggingVoter()
		m.requireParentPut()
		s.require(m.lagging.GetGroup(m.child).IsLoaded() && !m.hasKeptFiles(), "the lagging voter has not derived the child")
		s.Network.Heal()
	})
}
