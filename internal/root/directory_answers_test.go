package root

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

func TestConcurrentChangesShareAnEncodedDirectory(t *testing.T) {
	const changeCount = 20
	c := startCluster(t)
	var versions []uint64
	for index := range changeCount {
		prefix := fmt.Appendf(nil, "%d/", index)
		change := state.PlacementChange{UpdateRule: &policy.RuleUpdate{Prefix: prefix}}
		c.client.ChangePlacement(change, testTimeout, func(result PlacementResult, err error) {
			if err != nil {
				t.Fatalf("set the rule of %q: %v", prefix, err)
			}
			hasRule := slices.ContainsFunc(result.Directory.Rules, func(rule directory.Rule) bool { return bytes.Equal(rule.Prefix, prefix) })
			if !hasRule {
				t.Errorf("directory version %d lacks the rule of %q", result.Directory.Version, prefix)
			}
			versions = append(versions, result.Directory.Version)
		})
	}
	c.scheduler.RunFor(time.Second)
	assertEqual(t, "answer count", len(versions), changeCount)
	// The first change is answered at once.
	assertEqual(t, "version count", len(slices.Compact(slices.Sorted(slices.Values(versions)))), 2)
}
