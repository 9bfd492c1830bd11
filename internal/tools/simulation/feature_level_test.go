package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// restartWithLevel restarts member as a release that supports level.
func restartWithLevel(member *Node, level directory.FeatureLevel) {
	member.Kill()
	member.Identity.FeatureLevel = uint32(level)
	member.Start()
}

func hasEnabledLevel(nodes []*Node, expected directory.FeatureLevel) bool {
	return !slices.ContainsFunc(nodes, func(member *Node) bool {
		return member.GetRunning() == nil || member.GetRunning().GetDirectory().FeatureLevel != expected
	})
}

func (s *scenario) waitForEnabledLevel(nodes []*Node, expected directory.FeatureLevel) {
	s.WaitUntil(RecoveryTimeout, "the feature level is enabled", func() bool { return hasEnabledLevel(nodes, expected) })
}

func (s *scenario) requestFinalization(target *Node) error {
	_, err := awaitRequest(s, target, func(running *node.Node, respond func(*cutlinev1.UpgradeStatus, error)) {
		running.FinalizeUpgrade(directory.AdminPrincipalID, attemptTimeout, respond)
	})
	return err
}

// finalizeUpgrade repeats the request until it succeeds, and waits until all nodes have their level.
func (s *scenario) finalizeUpgrade() {
	deadline := s.Scheduler.GetTime() + RecoveryTimeout
	for err := s.requestFinalization(s.Nodes[0]); err != nil; err = s.requestFinalization(s.Nodes[0]) {
		s.require(s.Scheduler.GetTime() < deadline, "the finalization ends with %v", err)
		s.Scheduler.RunFor(time.Second)
	}
	s.waitForEnabledLevel(s.Nodes, directory.FeatureLevel(s.Nodes[0].Identity.FeatureLevel))
}

func TestFeatureLevelRisesOnlyOnFinalization(t *testing.T) {
	const previous, supported = directory.MinPeerFeatureLevel, directory.SupportedFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, FeatureLevel: previous}}, func(s *scenario) {
		requireRefusal := func(expected string) {
			refusal := cutlinev1.FindError(s.requestFinalization(s.Nodes[1]))
			s.require(refusal.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED && strings.Contains(refusal.GetMessage(), expected),
				"the finalization ended with %v; expected %q", refusal, expected)
		}
		restartAllNodes := func(level directory.FeatureLevel) {
			for _, member := range s.Nodes {
				restartWithLevel(member, level)
				s.waitForHealth()
			}
			s.Scheduler.RunFor(8 * time.Second)
			s.require(hasEnabledLevel(s.Nodes, previous), "the level has changed without a finalization")
			for _, described := range s.GetDirectory().Nodes {
				s.require(described.FeatureLevel == previous, "node %s has advertised level %d", described.Name, described.FeatureLevel)
			}
		}
		s.StartTxnLoad()
		restartAllNodes(supported)
		restartAllNodes(previous)
		restartAllNodes(supported)

		last := s.Nodes[8]
		last.Kill()
		s.Scheduler.RunFor(2 * failoverTimeout)
		requireRefusal("start node " + last.Identity.Name)
		restartWithLevel(last, previous)
		s.waitForHealth()
		requireRefusal("restart node " + last.Identity.Name)
		restartWithLevel(last, supported)
		s.waitForHealth()
		s.require(hasEnabledLevel(s.Nodes, previous), "a refused finalization has changed the level")

		s.finalizeUpgrade()
		s.finalizeUpgrade()
		records := s.ListAuditRecords(cutlinev1.AuditClusterUpgrade, s.Nodes[0])
		s.require(len(records) == 1 && records[0].Principal == "admin", "the audit records are %v", records)
		s.Scheduler.RunFor(2 * time.Second)
		restartNodes(s.Nodes...)
		s.waitForHealth()
		s.require(hasEnabledLevel(s.Nodes, supported), "a power loss has lowered the level")
	})
}

// A root replica of release 0.5 would enable the level once all nodes were replaced by such nodes.
func TestJoinedNodeAdvertisesNoLevelBeforeFinalization(t *testing.T) {
	const previous = directory.MinPeerFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{FeatureLevel: previous}}, func(s *scenario) {
		s.config.FeatureLevel = directory.SupportedFeatureLevel
		joined := s.AddNode(0, "z0")
		s.WaitUntil(RecoveryTimeout, "the joined node has lowered its level", func() bool {
			described := s.GetDirectory().FindNodeByName(joined.Identity.Name)
			return described != nil && described.FeatureLevel == previous
		})
	})
}

func TestNodeBelowEnabledLevelNeitherStartsNorJoins(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		outdated := s.Nodes[2]
		outdated.MayFail = true
		restartWithLevel(outdated, directory.FeatureLevelInitial)
		s.require(outdated.GetProcess() == nil && s.countLogLines("stops:", "supports only level 0") == 1,
			"a node below the enabled level has started")

		identity := &cutlinev1.NodeIdentity{Name: "new", DiskId: "new", Region: "r00", Zone: "z0", PeerAddress: "new:peer"}
		_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*directory.Directory, error)) {
			running.Join(identity, 0, joinTimeout, respond)
		})
		refusal := cutlinev1.FindError(err)
		s.require(refusal.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID &&
			strings.Contains(refusal.GetMessage(), "supports only level 0"), "the join ended with %v", err)

		// The refusal has left the data intact, or the run would fail.
		restartWithLevel(outdated, directory.SupportedFeatureLevel)
	})
}

// The node is rolled back behind a partition, before it has learned of the finalization.
func TestNodeStopsOnceItLearnsOfHigherLevel(t *testing.T) {
	const next = directory.SupportedFeatureLevel + 1
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		outdated := s.Nodes[2]
		s.partitionNodes(outdated)
		for _, member := range s.Nodes[:2] {
			restartWithLevel(member, next)
		}
		s.Scheduler.RunFor(2 * failoverTimeout)
		_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*directory.Directory, error)) {
			running.Root.FinalizeUpgrade(next, 0, attemptTimeout, respond)
		})
		s.require(err == nil, "the finalization ended with %v", err)
		s.waitForEnabledLevel(s.Nodes[:2], next)
		outdated.MayFail = true
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the node has stopped", func() bool {
			return s.countLogLines(outdated.Identity.Name+" stops:", "upgrade the node") > 0
		})
		restartWithLevel(outdated, next)
	})
}
