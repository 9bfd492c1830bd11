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

func TestFeatureLevelIsEnabledByTheLastUpgrade(t *testing.T) {
	const initial, supported = directory.FeatureLevelInitial, directory.SupportedFeatureLevel
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, HasInitialFeatureLevel: true}}, func(s *scenario) {
		s.StartTxnLoad()
		last, rolledBack := s.Nodes[8], s.Nodes[0]
		others := excludeNodes(s.Nodes, last)
		for _, member := range others {
			restartWithLevel(member, supported)
			s.waitForHealth()
		}
		s.Scheduler.RunFor(4 * time.Second)
		last.Kill()
		s.Scheduler.RunFor(4 * time.Second)
		s.require(hasEnabledLevel(others, initial), "a level is enabled that a stopped node lacks")

		restartWithLevel(rolledBack, initial)
		s.Scheduler.RunFor(8 * time.Second)
		restartWithLevel(last, supported)
		s.Scheduler.RunFor(5 * time.Second)
		s.require(hasEnabledLevel(s.Nodes, initial), "a level is enabled that a node lacks after its rollback")

		restartWithLevel(rolledBack, supported)
		s.waitForEnabledLevel(s.Nodes, supported)
		s.Scheduler.RunFor(2 * time.Second)
		restartNodes(s.Nodes...)
		s.waitForHealth()
		s.require(hasEnabledLevel(s.Nodes, supported), "a power loss has lowered the level")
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

// The root still has the higher level of a node that was rolled back behind a partition.
func TestNodeStopsOnceItLearnsOfHigherLevel(t *testing.T) {
	const next = directory.SupportedFeatureLevel + 1
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		outdated := s.Nodes[2]
		restartWithLevel(outdated, next)
		s.Scheduler.RunFor(5 * time.Second)
		s.partitionNodes(outdated)
		restartWithLevel(outdated, directory.SupportedFeatureLevel)
		for _, member := range s.Nodes[:2] {
			restartWithLevel(member, next)
		}
		s.waitForEnabledLevel(s.Nodes[:2], next)
		outdated.MayFail = true
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the node has stopped", func() bool {
			return s.countLogLines(outdated.Identity.Name+" stops:", "upgrade the node") > 0
		})
		restartWithLevel(outdated, next)
	})
}
