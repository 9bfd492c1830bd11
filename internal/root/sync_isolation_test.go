package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

// stalledExecutor never runs a task.
type stalledExecutor struct{}

func (stalledExecutor) Post(func())                     {}
func (stalledExecutor) PostAfter(time.Duration, func()) {}

func TestReadsDoNotBlockDirectoryUpdates(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.nodes[1:] {
		node.machine.(*machine).service.config.ReadWorkers = stalledExecutor{}
	}
	change := state.PlacementChange{UpdateRule: &policy.RuleUpdate{Prefix: []byte("a/")}}
	changed := runCall(c, codeOK, func(done func(PlacementResult, error)) { c.client.ChangePlacement(change, testTimeout, done) })
	// These calls reach the request limit of the client and of every replica.
	for range maxRequestCount {
		c.client.ListRules(cutlinev1.MaxTimeout, func(*cutlinev1.ListRulesResponse, error) {})
		for _, node := range c.nodes[1:] {
			node.receiveCall(1, []byte{callListRules}, func([]byte, error) {})
		}
	}
	assertEqual(t, "directory version", c.runSync(0).directory.Version, changed.Directory.Version)
}
