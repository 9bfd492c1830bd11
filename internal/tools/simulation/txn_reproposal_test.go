package simulation

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/node"
)

// startOperation sends operation once. The returned function waits for its result.
func (s *scenario) startOperation(gateway *Node, operation *cutlinev1.Operation) func() *cutlinev1.Result {
	var result *cutlinev1.Result
	send := func(running *node.Node, respond func(*cutlinev1.Result, error)) {
		running.Gateway.Execute([]*cutlinev1.Operation{operation.CloneVT()}, func(borrowed *cutlinev1.Result) {
			respond(borrowed.CloneVT(), nil)
		})
	}
	Request(gateway, RecoveryTimeout, send, func(received *cutlinev1.Result, err error) {
		s.requireSuccess(err)
		result = received
	})
	return func() *cutlinev1.Result {
		s.WaitUntil(RecoveryTimeout, "the operation has a result", func() bool { return result != nil })
		return result
	}
}

// Each transaction exceeds its first cost limit. The leader fails at increasing delays after it has
// applied that entry, so the second proposal is lost in some rounds and committed in others.
func TestLeaderFailsWhileTxnIsProposedAgain(t *testing.T) {
	faults := map[string]func(s *scenario, leader *Node) (undo func()){
		"power_loss": func(_ *scenario, leader *Node) func() { return cutPower([]*Node{leader}) },
		"partition": func(s *scenario, leader *Node) func() {
			s.partitionNodes(leader)
			return s.Network.Heal
		},
		"pause": func(_ *scenario, leader *Node) func() {
			leader.GetProcess().Pause()
			return leader.GetProcess().Resume
		},
	}
	config := Config{Budgets: node.Budgets{MemoryBytes: 64 << 20}}
	config.Tuning = node.Tuning{LogSegmentBytes: 4 << 20, LogTargetBytes: 32 << 20, FlushBytes: 16 << 20}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
				prefix := formatKey(s.cell, "large/")
				s.requireSuccess(Await(s.Cluster, func(done func(error)) {
					s.NewClient("scenario", s.Nodes...).SetGroupDepth(prefix, 1, done)
				}))
				s.requireAcknowledged(s.putRandomValue(prefix+"value", 300<<10, s.Nodes...))
				branch := []client.Op{client.OpIncrement(prefix+"count", 1), client.OpGet(prefix + "value")}
				operation, err := client.Txn{Then: branch}.BuildOperation()
				s.requireSuccess(err)
				for round := range 20 {
					s.waitForHealth()
					leader, followers := s.getRoles(s.cell.ID)
					entryCount := s.getCommittedCount(s.cell.ID)
					waitForResult := s.startOperation(followers[round%2], operation)
					s.stepUntil(failoverTimeout, "the first proposal is applied", func() bool {
						return s.getCommittedCount(s.cell.ID) > entryCount
					})
					s.Scheduler.RunFor(time.Duration(round*round) * 10 * time.Microsecond)
					undoFault := injectFault(s, leader)
					result := waitForResult()
					undoFault()
					s.require(result.Error == nil, "round %d failed: %v", round, result.Error)
					response, err := result.DecodeTxn()
					s.requireSuccess(err)
					returned := fmt.Sprint(response.Results[0].Counter)
					stored := string(s.getKey(prefix+"count", followers...).Rows[0].Value)
					s.require(returned == strconv.Itoa(round+1) && stored == returned,
						"after %d transactions, the result has %s and the counter %s", round+1, returned, stored)
				}
			})
		})
	}
}
