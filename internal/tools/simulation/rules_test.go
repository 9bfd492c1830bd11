package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// `rule set --wait` reads the status next. With the previous rules, that shows no cell to move.
func TestNodeHasRuleWhenItConfirmsIt(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		prefix := []byte(formatKey(s.cell, "policy/"))
		ruleIndex, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(int, error)) {
			running.SetRule(&cutlinev1.SetRuleRequest{Prefix: prefix, RetentionMs: new(uint64(60_000))}, attemptTimeout, func(_ *cutlinev1.Rule, err error) {
				respond(running.Gateway.GetRoutedDirectory().FindRuleIndex(prefix), err)
			})
		})
		s.requireSuccess(err)
		s.require(ruleIndex >= 0, "the node confirmed the rule of %q before its directory had it", prefix)
	})
}
