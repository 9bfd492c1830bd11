package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxEtcdCommitWait is the width of the time bounds above which etcd calls on keys fail.
const maxEtcdCommitWait = 3 * time.Second

func (s *scenario) surveyTimeBounds(observer *Node) gateway.TimeBounds {
	s.require(observer.running.Gateway.CanSurveyTimeBounds(), "%s cannot survey the clocks", observer.Identity.Name)
	return Await(s.Cluster, observer.running.Gateway.SurveyTimeBounds)
}

// requireOrderedSurvey requires that a survey of observer lies between two writes through writers, and permits etcd calls.
func (s *scenario) requireOrderedSurvey(observer *Node, writers ...*Node) {
	before := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), writers...)
	bounds := s.surveyTimeBounds(observer)
	after := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), writers...)
	s.require(before.Revision < bounds.Latest && bounds.Earliest <= after.Revision && bounds.GetWidth() <= maxEtcdCommitWait,
		"%s has the bounds %+v between writes at %d and %d", observer.Identity.Name, bounds, before.Revision, after.Revision)
}

// selectRemoteObserver returns a node outside the region of the cell of s.
func (s *scenario) selectRemoteObserver() *Node {
	return excludeNodes(s.Nodes, s.ListRegionNodes(s.ListReplicaNodes(s.cell.ID)[0].RegionIndex)...)[0]
}

func (s *scenario) suspendNode(suspended *Node, duration time.Duration) {
	process := suspended.Machine.GetProcess()
	process.Pause()
	s.Scheduler.RunFor(duration)
	process.StepElapsed(-duration)
	process.Resume()
}

func TestSurveyCoversClockStepSinceLastPing(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const step = 800 * time.Millisecond
		s.measureAllClocks()
		leader, _ := s.getRoles(s.cell.ID)
		observer := s.selectRemoteObserver()
		s.invariants.expectedLead = step
		stepClocks(step, s.ListRegionNodes(leader.RegionIndex)...)
		s.WaitUntil(time.Second, "the leader has stepped", func() bool {
			return leader.running.Gateway.GetClusterTime()-s.GetTrueTime() > step.Microseconds()/2
		})
		s.requireOrderedSurvey(observer, leader)
	})
}

func TestSurveyCoversShortSuspendOfLeader(t *testing.T) {
	runScenario(t, newClockOptions(1), func(s *scenario) {
		s.measureAllClocks()
		leader, followers := s.getRoles(s.cell.ID)
		s.suspendNode(leader, 90*time.Millisecond)
		bounds := s.surveyTimeBounds(followers[0])
		leaderTime := leader.running.Gateway.GetClusterTime()
		s.require(bounds.Earliest <= leaderTime, "the bounds are %+v, and the time of the leader is %d", bounds, leaderTime)
	})
}

func TestSurveyCoversRevisionsAheadOfAllClocks(t *testing.T) {
	runScenario(t, newClockOptions(1), func(s *scenario) {
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)
		// Before the first etcd call, after_revision may lead all clocks.
		writer := s.NewClient("writer", s.Nodes[0])
		writer.highestRevision = s.GetTrueTime() + (800 * time.Millisecond).Microseconds()
		write := s.requireAcknowledged(Await(s.Cluster, func(done func(*checker.Operation)) { writer.Put(formatKey(s.cell, "key"), done) }))
		bounds := s.surveyTimeBounds(s.Nodes[1])
		s.require(write.Revision < bounds.Latest, "the bounds are %+v after a write at %d", bounds, write.Revision)
	})
}

func TestSurveyCoversRegionThatIsUnreachableForMinutes(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const step = 350 * time.Millisecond
		region := s.ListReplicaNodes(s.cell.ID)
		s.invariants.expectedLead = step
		stepClocks(step, region...)
		s.measureAllClocks()
		s.partitionNodes(region...)
		s.Scheduler.RunFor(2 * time.Minute)
		s.requireOrderedSurvey(s.selectRemoteObserver(), region...)
		s.Network.Heal()
	})
}

// An etcd call repeats a partial survey, and fails after a complete one that exceeds maxEtcdCommitWait.
func TestSurveyIsPartialOnlyWhileLargeOffsetIsNew(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		s.StopLoad()
		observer := s.selectRemoteObserver()
		s.require(!s.surveyTimeBounds(observer).IsPartial, "a survey of equal clocks is partial")
		s.moveRegionTime(time.Minute, s.ListReplicaNodes(s.cell.ID))
		s.waitForHealth()
		for _, expectsPartial := range []bool{true, true, false} {
			bounds := s.surveyTimeBounds(observer)
			s.require(bounds.GetWidth() > maxEtcdCommitWait && bounds.IsPartial == expectsPartial,
				"the bounds are %+v; expected a width above %v and IsPartial=%t", bounds, maxEtcdCommitWait, expectsPartial)
			// The correction timeout of 2.5 s ends during the second wait.
			s.Scheduler.RunFor(1500 * time.Millisecond)
		}
	})
}

// A cell beyond a partition keeps acknowledging writes, and no message tells the other side of its step.
func TestKnownBugSurveyOmitsClockStepBeyondPartition(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const step = 350 * time.Millisecond
		region := s.ListReplicaNodes(s.cell.ID)
		s.measureAllClocks()
		s.partitionNodes(region...)
		s.invariants.expectedLead = step
		stepClocks(step, region...)
		s.Scheduler.RunFor(5 * time.Second)
		observer := s.selectRemoteObserver()
		s.surveyTimeBounds(observer) // The next survey then waits for no node that is down.
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), region...)
		bounds := s.surveyTimeBounds(observer)
		s.require(write.Revision >= bounds.Latest, "the bounds %+v cover the write at %d, so the bug is fixed", bounds, write.Revision)
		s.Network.Heal()
	})
}

func TestWrongClockOfOneNodeFailsNoSurvey(t *testing.T) {
	const offset = 10 * time.Second
	// Each fault hits a follower of the cell. peers are the other nodes of its region.
	faults := map[string]func(s *scenario, faulty *Node, peers []*Node){
		"wall clock ahead":  func(_ *scenario, faulty *Node, _ []*Node) { stepClocks(offset, faulty) },
		"wall clock behind": func(_ *scenario, faulty *Node, _ []*Node) { stepClocks(-offset, faulty) },
		"suspend without regional peers": func(s *scenario, faulty *Node, peers []*Node) {
			s.blockLinks([]*Node{faulty}, peers)
			s.blockLinks(peers, []*Node{faulty})
			s.Scheduler.RunFor(time.Second) // The last regional readings expire.
			s.suspendNode(faulty, offset)
		},
		"suspend with fresh regional readings": func(s *scenario, faulty *Node, peers []*Node) {
			s.blockLinks([]*Node{faulty}, peers)
			s.blockLinks(peers, []*Node{faulty})
			s.suspendNode(faulty, offset)
		},
		"suspend on slow links": func(s *scenario, faulty *Node, peers []*Node) {
			for _, other := range excludeNodes(s.Nodes, append(peers, faulty)...)[3:] {
				s.blockLinks([]*Node{faulty}, []*Node{other})
			}
			for _, other := range peers {
				link := s.Network.GetLink(other.Machine, faulty.Machine)
				link.Latency = 150 * time.Millisecond
				s.Network.SetLink(other.Machine, faulty.Machine, link)
			}
			s.suspendNode(faulty, offset)
		},
		"lead without regional peers": func(s *scenario, faulty *Node, peers []*Node) {
			s.blockLinks([]*Node{faulty}, peers)
			s.blockLinks(peers, []*Node{faulty})
			s.Scheduler.RunFor(time.Second)
			s.invariants.expectedLead = offset
			faulty.Machine.GetProcess().StepElapsed(offset)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newClockOptions(3), func(s *scenario) {
				s.measureAllClocks()
				leader, followers := s.getRoles(s.cell.ID)
				observer := s.selectRemoteObserver()
				injectFault(s, followers[0], excludeNodes(s.ListRegionNodes(leader.RegionIndex), followers[0]))
				s.Scheduler.RunFor(2500 * time.Millisecond)
				s.requireOrderedSurvey(observer, leader)
				s.partitionNodes(followers[0])
				s.Scheduler.RunFor(2500 * time.Millisecond)
				s.requireOrderedSurvey(observer, leader)
				s.Network.Heal()
			})
		})
	}
}

// delayMessages adds delay to all that slow sends.
func (s *scenario) delayMessages(slow *Node, delay time.Duration) {
	for _, other := range excludeNodes(s.Nodes, slow) {
		link := s.Network.GetLink(slow.Machine, other.Machine)
		link.Latency += delay
		s.Network.SetLink(slow.Machine, other.Machine, link)
	}
}

func TestSurveyDoesNotWaitForSlowFollower(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, newClockOptions(3), func(s *scenario) {
				s.measureAllClocks()
				leader, followers := s.getRoles(s.cell.ID)
				observer := s.selectRemoteObserver()
				s.delayMessages(followers[0], delay)
				s.Scheduler.RunFor(10 * time.Second)
				s.requireOrderedSurvey(observer, leader)
				startTime := s.GetTrueTime()
				s.surveyTimeBounds(observer)
				duration := time.Duration(s.GetTrueTime()-startTime) * time.Microsecond
				s.require(duration < 300*time.Millisecond, "a survey took %v", duration)
				s.delayMessages(followers[0], -delay)
			})
		})
	}
}

func TestNodeThatWasNeverFastFailsNoSurvey(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const delay = 3500 * time.Millisecond
		s.waitForHealth()
		leader, followers := s.getRoles(s.cell.ID)
		observer := s.selectRemoteObserver()
		s.delayMessages(followers[0], delay)
		observer.Kill()
		observer.Start()
		s.Scheduler.RunFor(10 * time.Second)
		s.surveyTimeBounds(observer)
		s.Scheduler.RunFor(10 * time.Second)
		s.requireOrderedSurvey(observer, leader)
		s.delayMessages(followers[0], -delay)
	})
}

func TestSurveyWaitsForSlowLeader(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const delay = 100 * time.Millisecond
		s.measureAllClocks()
		leader, _ := s.getRoles(s.cell.ID)
		observer := s.selectRemoteObserver()
		s.delayMessages(leader, delay)
		for range 8 {
			s.surveyTimeBounds(observer)
		}
		startTime := s.GetTrueTime()
		s.surveyTimeBounds(observer)
		duration := time.Duration(s.GetTrueTime()-startTime) * time.Microsecond
		roundTrip := s.Network.GetLink(observer.Machine, leader.Machine).Latency + s.Network.GetLink(leader.Machine, observer.Machine).Latency
		s.require(duration >= roundTrip, "a survey took %v, and the round trip to the leader takes %v", duration, roundTrip)
		s.delayMessages(leader, -delay)
	})
}

func TestDriftOfSurveyorDoesNotMoveSilentRegion(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const lead, driftStep = 350 * time.Millisecond, 50 * time.Millisecond
		region := s.ListReplicaNodes(s.cell.ID)
		s.invariants.expectedLead = lead
		stepClocks(lead, region...)
		s.measureAllClocks()
		s.partitionNodes(region...)
		observer := s.selectRemoteObserver()
		for range 80 {
			s.Scheduler.RunFor(time.Second)
			observer.Machine.GetProcess().StepElapsed(driftStep)
		}
		s.Scheduler.RunFor(2 * time.Second)
		s.requireOrderedSurvey(observer, region...)
		bounds := s.surveyTimeBounds(observer)
		s.require(bounds.GetWidth() < 2*lead, "the bounds have the width %v", bounds.GetWidth())
		s.Network.Heal()
	})
}

// The measurements of the region follow the step of the observer, so the rest of its slew is no drift since then.
func TestSlewFromBeforePartitionDoesNotMoveSilentRegion(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const step = 800 * time.Millisecond
		region := s.ListReplicaNodes(s.cell.ID)
		observer := s.selectRemoteObserver()
		s.invariants.expectedLead = step
		stepClocks(step, region...)
		s.measureAllClocks()
		observer.Machine.GetProcess().StepElapsed(step)
		s.Scheduler.RunFor(1500 * time.Millisecond)
		s.partitionNodes(region...)
		s.Scheduler.RunFor(12 * time.Second)
		s.surveyTimeBounds(observer) // The next survey then waits for no node that is down.
		s.requireOrderedSurvey(observer, region...)
		s.Network.Heal()
	})
}

// A stopped region cannot be told from one that acknowledges writes beyond a partition, at revisions that no call can wait out.
func TestKnownBugSilentRegionThatWasAheadFailsSurveys(t *testing.T) {
	runScenario(t, newClockOptions(3), func(s *scenario) {
		const lead = 4 * time.Second
		region := s.ListReplicaNodes(s.cell.ID)
		s.measureAllClocks()
		s.invariants.expectedLead = lead
		stepClocks(lead, region...)
		for _, node := range region {
			node.Machine.GetProcess().StepElapsed(lead)
		}
		s.Scheduler.RunFor(2 * time.Second)
		s.partitionNodes(region...)
		s.Scheduler.RunFor(70 * time.Second)
		bounds := s.surveyTimeBounds(s.selectRemoteObserver())
		s.require(bounds.GetWidth() > maxEtcdCommitWait, "the bounds have the width %v, so the bug is fixed", bounds.GetWidth())
		s.Network.Heal()
		stepClocks(-lead, region...)
		s.Scheduler.RunFor(10 * lead)
	})
}
