package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// staleParent is a cell of region r02 that has split while its mirror in r00 was down. Its mirror in r01 has applied
// the split and has given up the child, so only the stale mirror and region r02 have the keys of the child.
type staleParent struct {
	*scenario
	child                   directory.Cell
	staleMirror             *Node
	startStaleNodes         func()
	lostNodes, survivors    []*Node
	parentWrite, childWrite *checker.Operation
	// lastWrite is a write to the child that the stale mirror has received, and does not know to be committed.
	lastWrite *checker.Operation
}

func newStaleParent(s *scenario) *staleParent {
	s.MirrorPrefix("r02", "r00", "r01")
	s.StopLoad()
	p := &staleParent{scenario: s, lostNodes: s.ListRegionNodes(2), survivors: s.ListRegionNodes(1)}
	childKey := formatKey(s.cell, "child")
	p.childWrite = s.waitForPut(failoverTimeout, childKey, p.lostNodes...)
	s.Scheduler.RunFor(time.Second)
	p.staleMirror = excludeNodes(s.findNodes(s.GetMembership(s.cell.ID).ListMirrors()), p.survivors...)[0]
	p.lastWrite = s.waitForPut(failoverTimeout, formatKey(s.cell, "child-last"), p.lostNodes...)
	// The commit index reaches the disk of the mirror only with the next entry.
	s.Scheduler.RunFor(300 * time.Millisecond)
	p.startStaleNodes = cutPower(s.ListRegionNodes(0))
	s.splitAt(childKey, p.lostNodes...)
	s.WaitUntil(RecoveryTimeout, "the directory has the split", func() bool {
		cluster := p.lostNodes[0].GetRunning().GetDirectory()
		p.child = cluster.Cells[cluster.FindCellIndex([]byte(childKey))]
		return p.child.ID != s.cell.ID
	})
	operator := s.NewClient("operator", p.lostNodes...)
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetMirrors(childKey, []string{"r00"}, done) }))
	s.WaitUntil(RecoveryTimeout, "region r01 has no replica of the child", func() bool {
		for _, holder := range p.survivors {
			if holder.GetRunning().Host.GetGroup(p.child.ID) != nil {
				return false
			}
		}
		return true
	})
	p.parentWrite = s.waitForPut(failoverTimeout, formatKey(s.cell, "a"), p.lostNodes...)
	s.Scheduler.RunFor(time.Second)
	return p
}

// recoverChild recovers prefix, and requires that both cells have their keys and accept writes.
func (p *staleParent) recoverChild(prefix string) {
	recovered := findRecovery(p.RecoverGroups(newPrefixRecovery(prefix), p.survivors...), p.child.ID)
	p.require(recovered.GetSource() == p.staleMirror.Identity.Name && !recovered.Empty, "the child has the recovery {%v}", recovered)
	p.require(len(recovered.EarlierIntervals) == 0 && recovered.LostAfter >= p.childWrite.Revision,
		"the child has the recovery {%v}; expected one interval after revision %d", recovered, p.childWrite.Revision)
	p.waitForPut(RecoveryTimeout, formatKey(p.cell, "child-new"), p.survivors...)
	p.requireValue(p.childWrite, p.survivors...)
	p.requireValue(p.lastWrite, p.survivors...)
	p.requireRowAt(p.survivors[0], Target{AsOf: p.childWrite.Revision}, p.childWrite)
	p.requireLostInterval(p.survivors[0], Target{AsOf: recovered.LostAfter + 1}, p.child.Range)
}

func (p *staleParent) requireParent() {
	p.waitForPut(RecoveryTimeout, formatKey(p.cell, "b"), p.survivors...)
	p.requireValue(p.parentWrite, p.survivors...)
}

func (p *staleParent) swapRegions() {
	cutPower(p.lostNodes)
	p.startStaleNodes()
	p.Scheduler.RunFor(5 * time.Second)
}

// moveParentToSurvivors moves the voters of the parent to region r01. Those of the child stay in r02.
func (p *staleParent) moveParentToSurvivors() {
	operator := p.NewClient("operator", p.lostNodes...)
	p.requireSuccess(Await(p.Cluster, func(done func(error)) { operator.SetRegion(formatKey(p.cell, "child"), "r02", done) }))
	p.requireSuccess(Await(p.Cluster, func(done func(error)) { operator.SetRegion("r02", "r01", done) }))
	p.WaitUntil(2*RecoveryTimeout, "the parent is in region r01", func() bool {
		membership := p.GetMembership(p.cell.ID)
		return !membership.IsChanging() && len(excludeNodes(p.findNodes(membership.Voters), p.survivors...)) == 0
	})
	p.Scheduler.RunFor(10 * time.Second)
}

func TestStaleParentGivesKeysToChild(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(p *staleParent){
		"one command": func(p *staleParent) {
			p.swapRegions()
			p.recoverChild("r02")
		},
		"prefix of the parent": func(p *staleParent) {
			p.swapRegions()
			p.recoverChild(formatKey(p.cell, "a"))
		},
		"child first": func(p *staleParent) {
			p.swapRegions()
			p.recoverChild(formatKey(p.cell, "child"))
			p.RecoverGroups(newPrefixRecovery("r02"), p.survivors...)
		},
		"donor restarts": func(p *staleParent) {
			p.swapRegions()
			// The recovery is decided after two surveys of 2 s and the delay between them.
			for _, delay := range []time.Duration{6500 * time.Millisecond, 9 * time.Second} {
				p.Scheduler.Schedule(delay+chooseDuration(p.random, 0, time.Second), func() { restartNodes(p.staleMirror) })
			}
			p.recoverChild("r02")
		},
		"donor returns after the recovery of the parent": func(p *staleParent) {
			p.swapRegions()
			p.staleMirror.PowerLoss()
			p.runRecovery(newRootRecovery(), true, p.survivors)
			p.RecoverGroups(newPrefixRecovery(formatKey(p.cell, "a")), p.survivors...)
			response, err := p.requestRecovery(newPrefixRecovery("r02"), p.survivors...)
			p.requireSuccess(err)
			state := findRecovery(response, p.child.ID).GetState()
			p.require(state == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE, "the child has the state %v", state)
			p.staleMirror.Start()
			p.Scheduler.RunFor(20 * time.Second)
			p.recoverChild("r02")
		},
		"parent has its majority": func(p *staleParent) {
			p.moveParentToSurvivors()
			p.swapRegions()
			p.recoverChild("r02")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
				parent := newStaleParent(s)
				run(parent)
				parent.requireParent()
			})
		})
	}
}

// TestDisastersWithStaleMirrors loses region r02 under load, after it has split its cells while the mirrors in r00
// were down. The mirrors in r01 have given up the keys of the load, so the recovery needs donors.
func TestDisastersWithStaleMirrors(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 4
	options.meanDelay = 100 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.startAllLoads()
		d := newDisaster(s)
		d.lostNodes = s.ListRegionNodes(2)
		d.survivors = excludeNodes(s.Nodes, d.lostNodes...)
		operator := s.NewClient("operator", d.lostNodes...)
		splitRandomly := func() {
			for range d.random.IntN(3) {
				operator.SplitCell(operator.chooseSplitKey(s.cell), func(error) {})
				s.Scheduler.RunFor(chooseDuration(d.random, 0, time.Second))
			}
		}
		splitRandomly()
		startStaleNodes := cutPower(s.ListRegionNodes(0))
		s.WaitUntil(RecoveryTimeout, "the rule is set", func() bool {
			return Await(s.Cluster, func(done func(error)) { operator.SetMirrors(GetKeyPrefix(s.cell), []string{"r00"}, done) }) == nil
		})
		splitRandomly()
		s.Scheduler.RunFor(chooseDuration(d.random, 5*time.Second, 10*time.Second))
		cutPower(d.lostNodes)
		startStaleNodes()
		d.recoverGroups()
		s.require(len(s.invariants.derivedLogs) > 0, "no cell has had a donor")
		d.returnNodes()
		s.Finish(0)
		s.requireNoLeaks()
	})
}
