package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// requireService requires that each of gateways serves its first put and get, once a second for duration.
func (s *scenario) requireService(duration time.Duration, valueBytes int, gateways ...*Node) {
	for deadline := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < deadline; s.Scheduler.RunFor(time.Second) {
		for _, gateway := range gateways {
			s.requireValue(s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "key"), valueBytes, gateway)), gateway)
		}
	}
}

func TestRequestsAreRelayedAroundBrokenLinkToLeader(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(failoverTimeout)
		s.requireService(5*time.Second, 16, s.Nodes...)
		s.require(isLeader(leader, s.cell.ID), "the leader has changed, so no request needed a relay")
	})
}

func TestSplitIsRelayedAroundBrokenLinkToLeader(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(failoverTimeout)
		operator := s.NewClient("operator", followers[0])
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SplitCell([]byte(formatKey(s.cell, "child")), done) }))
	})
}

func TestRootChangeIsRelayedAroundBrokenLinkToLeader(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(failoverTimeout)
		s.requireSuccess(s.createPin("relayed", Target{Cut: s.getLatestCut(leader).Number}, followers[0]))
	})
}

func TestSettingsAreConfirmedAroundBrokenLinkToRootLeader(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(failoverTimeout)
		for _, entry := range s.Nodes {
			settings, err := awaitRequest(s, entry, func(running *node.Node, respond func(*cutlinev1.GetSettingsResponse, error)) {
				running.GetSettings(time.Second, respond)
			})
			s.require(err == nil && settings.Confirmed, "the settings are {%v}, with the error %v; expected confirmed ones", settings, err)
		}
	})
}

func TestLeaderThatAcceptsNoConnectionsDialsItsPeers(t *testing.T) {
	t.Parallel()
	// There is no load, because a request through the restarted node would dial the channels that its peers need.
	c := StartCluster(t, Config{Seed: 1, RegionCount: 1, CellsPerRegion: 1})
	s := &scenario{Cluster: c, cell: c.Initial.Cells[0]}
	leader, followers := s.getRoles(s.cell.ID)
	leader.Kill()
	s.waitForLeader(failoverTimeout, s.cell.ID, followers...)
	leader.Machine.SetFirewall(environment.Firewall{DropsInboundDials: true})
	leader.Start()
	s.waitForLeader(2*failoverTimeout, s.cell.ID, leader)
	for _, follower := range followers {
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), follower)
	}
}

func TestLeaderBehindMTUBlackHoleIsDemoted(t *testing.T) {
	t.Parallel()
	const maxPacketBytes, valueBytes = 1400, 2000
	for name, firewall := range map[string]environment.Firewall{
		"inbound":  {MaxInboundBytes: maxPacketBytes},
		"outbound": {MaxOutboundBytes: maxPacketBytes},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
				s.Scheduler.RunFor(failoverTimeout)
				leader, followers := s.getRoles(s.cell.ID)
				leader.Machine.SetFirewall(firewall)
				// One gateway suffices, because its relay meets the fault too.
				s.WaitUntil(3*failoverTimeout, "the leader is demoted", func() bool {
					s.putRandomValue(formatKey(s.cell, "key"), valueBytes, followers[0])
					return leader.GetRunning().GetSpeedStatus().HasFailedChannels
				})
				s.waitForLeader(failoverTimeout, s.cell.ID, followers...)
				// Without large writes the node catches up, and only its backoff withholds the leadership.
				leader.Machine.SetFirewall(environment.Firewall{})
				hasReturned := s.Scheduler.RunUntil(10*time.Second, func() bool { return isLeader(leader, s.cell.ID) })
				s.require(!hasReturned, "the demoted node has regained the leadership within 10s")
				leader.Machine.SetFirewall(firewall)
				s.requireService(5*time.Second, valueBytes, followers...)
				for _, follower := range followers {
					s.require(follower.GetRunning().GetSpeedStatus().DemotionCount == 0, "%s was demoted", follower.Identity.Name)
				}
				leader.Machine.SetFirewall(environment.Firewall{})
				s.waitForLeader(time.Minute, s.cell.ID, leader)
			})
		})
	}
}

func TestRestartsAndPartitionsDemoteNoNode(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		for _, victims := range [][]*Node{s.Nodes[:1], s.Nodes[1:]} {
			restart := cutPower(victims)
			s.partitionNodes(victims...)
			s.Scheduler.RunFor(failoverTimeout)
			restart()
			s.Scheduler.RunFor(time.Second)
			s.Network.Heal()
			s.Scheduler.RunFor(failoverTimeout)
			for _, member := range s.Nodes {
				s.require(member.GetRunning().GetSpeedStatus().DemotionCount == 0, "%s was demoted", member.Identity.Name)
			}
		}
	})
}

// setAllLatencies sets the one-way latency between all nodes.
func (s *scenario) setAllLatencies(latency time.Duration) {
	for _, from := range s.Nodes {
		for _, to := range s.Nodes {
			s.Network.SetLink(from.Machine, to.Machine, environment.Link{Latency: latency})
		}
	}
}

func TestNodesValidateClocksOverSlowRegionalLinks(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, _ := s.getRoles(s.cell.ID)
		s.setAllLatencies(55 * time.Millisecond)
		for _, restarted := range [][]*Node{{leader}, s.Nodes} {
			restartNodes(restarted...)
			s.Scheduler.RunFor(2 * failoverTimeout)
			s.requireService(2*time.Second, 16, s.Nodes...)
		}
	})
}

func TestStaleRouteToLostRegionIsResolved(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2, NodesPerRegion: 4}}, func(s *scenario) {
		cell, survivors := s.FindCell([]byte("r00")), s.ListRegionNodes(1)
		operator := s.NewClient("operator", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion(string(cell.Range.Start), "r01", done) }))
		var outsiders []*Node
		s.stepUntil(RecoveryTimeout, "three nodes have applied the move", func() bool {
			outsiders = slices.DeleteFunc(slices.Clone(survivors), func(survivor *Node) bool {
				group := survivor.GetGroup(cell.ID)
				return group != nil && group.IsServingVoter() && !group.GetMembership().IsChanging()
			})
			return len(outsiders) == 1
		})
		restart := cutPower(s.ListRegionNodes(0))
		routed := outsiders[0].GetRunning().Gateway.GetRoutedDirectory()
		s.require(routed.Cells[routed.FindCellIndex([]byte("r00"))].Region == "r00", "the route is not stale")
		s.waitForPut(2*failoverTimeout, "r00-key", outsiders...)
		restart()
	})
}

func TestLatestCutBypassesRootReplicaWithoutLeader(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		stale := followers[slices.IndexFunc(followers, func(follower *Node) bool { return follower.RegionIndex != leader.RegionIndex })]
		s.blockLinks([]*Node{leader}, []*Node{stale})
		s.Scheduler.RunFor(failoverTimeout)
		minNumber := s.getLatestCut(leader).Number
		s.Scheduler.RunFor(time.Second)
		for _, gateway := range s.ListRegionNodes(stale.RegionIndex) {
			number := s.getLatestCut(gateway).Number
			s.require(number >= minNumber, "the latest cut on %s is %d; expected at least %d", gateway.Identity.Name, number, minNumber)
		}
	})
}

func TestConfirmedRootReadBypassesReplicaWithoutLeader(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		s.requireSuccess(s.createPin("pin", Target{Cut: s.getLatestCut(leader).Number}, leader))
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(failoverTimeout)
		s.requireSuccess(s.getPinError("pin", followers[0]))
	})
}

func TestSlowFollowerDoesNotPreventDemotionForFailedChannels(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		slow, others := s.getRoles(s.cell.ID)
		slow.AddPacketDelay(30 * time.Millisecond)
		leader := s.waitForLeader(3*failoverTimeout, s.cell.ID, others...)
		healthy := excludeNodes(others, leader)[0]
		s.Scheduler.RunFor(failoverTimeout)
		leader.Machine.SetFirewall(environment.Firewall{MaxInboundBytes: 1400})
		s.WaitUntil(3*failoverTimeout, "the healthy node leads", func() bool {
			s.putRandomValue(formatKey(s.cell, "key"), 2000, healthy)
			return isLeader(healthy, s.cell.ID)
		})
		s.requireService(20*time.Second, 2000, healthy)
		leader.Machine.SetFirewall(environment.Firewall{})
	})
}
