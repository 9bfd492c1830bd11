package balancer

import (
	"testing"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/policy"
)

// A node updates its routed directory before its recorded one, and may serve a status and a move in between.
func TestMoveMustMatchReportedRule(t *testing.T) {
	previous := &directory.Directory{Rules: []directory.Rule{{Region: "r00"}}}
	reported := &directory.Directory{Rules: []directory.Rule{{Region: "r01"}}}
	service := Service{config: Config{
		Replicas:           replica.NewManager(replica.Config{Clock: clock.NewCluster(clock.System{}, 0)}),
		GetDirectory:       func() *directory.Directory { return previous },
		GetRoutedDirectory: func() *directory.Directory { return reported },
	}}
	for source, expected := range map[*directory.Directory]bool{previous: false, reported: true} {
		move := placement.Move{Cell: 1, RuleSummary: policy.SummarizeRule(source.Rules, nil)}
		if actual := service.matchesRule(move); actual != expected {
			t.Errorf("matchesRule is %t for a move to %s; expected %t", actual, source.Rules[0].Region, expected)
		}
	}
}
