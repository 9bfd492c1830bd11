package policy

import (
	"bytes"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// Each scan of all rules collects the matching ones, so the allocations count such scans without a clock.
func TestRuleChangeDoesNotScanAllRulesForEachRule(t *testing.T) {
	cluster := new(directory.Directory)
	for length := range maxRuleCount {
		cluster.Rules = append(cluster.Rules, directory.Rule{Prefix: bytes.Repeat([]byte("a"), length)})
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		if _, err := UpdateRules(cluster, RuleUpdate{Prefix: []byte("a")}); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount > 4*maxRuleCount {
		t.Fatalf("a change of one of %d rules made %.0f allocations", maxRuleCount, allocationCount)
	}
}
