package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/node"
)

// executeBatch returns the indexes of the operations that succeed. The others must be OVERLOADED.
func (s *scenario) executeBatch(gateway *Node, operations ...*cutlinev1.Operation) []uint64 {
	succeeded, err := awaitRequest(s, gateway, func(running *node.Node, respond func([]uint64, error)) {
		var indexes []uint64
		remainingCount := len(operations)
		for index, operation := range operations {
			operations[index] = operation.CloneVT()
			operations[index].Id = uint64(index)
			if operation.Type.IsWrite() && len(operation.RequestId) == 0 {
				operations[index].RequestId = fmt.Appendf(nil, "%016x", s.random.Uint64())
				operations[index].Deadline = s.GetTrueTime() + cutlinev1.DefaultTimeout.Microseconds()
			}
		}
		running.Gateway.Execute(operations, func(result *cutlinev1.Result) {
			if result.Error == nil {
				indexes = append(indexes, result.Id)
			} else if result.Error.Code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
				s.Failf("operation %d failed: %v", result.Id, result.Error)
			}
			remainingCount--
			if remainingCount == 0 {
				respond(indexes, nil)
			}
		})
	})
	s.requireSuccess(err)
	return succeeded
}

func TestTxnResultsStayWithinMemoryBudget(t *testing.T) {
	const budget = 64 << 20
	config := Config{Budgets: node.Budgets{MemoryBytes: budget}}
	config.Tuning = node.Tuning{LogSegmentBytes: 4 << 20, LogTargetBytes: 32 << 20, FlushBytes: 16 << 20}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		prefix := formatKey(s.cell, "large/")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("scenario", leader).SetGroupDepth(prefix, 1, done)
		}))
		s.requireAcknowledged(s.putRandomValue(prefix+"value", 1_000_000, leader))
		read, write := client.OpGet(prefix+"value"), client.OpIncrement(prefix+"count", 1)
		large, err := client.Txn{Then: []client.Op{read, read, write}}.BuildOperation()
		s.requireSuccess(err)
		batch := make([]*cutlinev1.Operation, 200)
		for index := range batch {
			batch[index] = large
		}
		succeeded := s.executeBatch(leader, batch...)
		s.require(len(succeeded) > 0, "no transaction succeeded")
		s.Scheduler.RunFor(time.Second)
		for _, member := range s.Nodes {
			usedBytes := member.GetRunning().Replicas.GetMemoryBytes()
			s.require(usedBytes < budget/2, "node %s holds %d bytes", member.Identity.Name, usedBytes)
		}
		s.require(len(s.executeBatch(followers[0], batch[succeeded[0]])) == 1, "a retry was refused")
		s.requireAcknowledged(s.executeTxn(prefix+"a", prefix+"b"))
		count := s.getKey(prefix+"count", leader)
		s.require(string(count.Rows[0].Value) == fmt.Sprint(len(succeeded)),
			"%d transactions succeeded, and the counter is %+v", len(succeeded), count.Rows)
		s.Scheduler.RunFor(15 * time.Second)
		s.require(len(s.executeBatch(followers[0], large)) == 1, "expired results still count")
	})
}

func TestPutOvertakesExpensiveReadTxns(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		leader, _ := s.getRoles(s.cell.ID)
		prefix := formatKey(s.cell, "rows/")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("scenario", leader).SetGroupDepth(prefix, 1, done)
		}))
		read := &cutlinev1.TxnRead{Key: []byte(prefix), End: []byte(prefix + "z"), CountOnly: true}
		request := &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Read{Read: read}}}}
		count, failure := request.BuildOperation()
		s.require(failure == nil, "build the transaction: %v", failure)
		var puts, counts []*cutlinev1.Operation
		for index := range 2000 {
			key := fmt.Appendf(nil, "%s%d", prefix, index)
			puts = append(puts, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key})
			counts = append(counts, count)
		}
		counts = append(counts, puts[0])
		s.executeBatch(leader, puts...)
		finished := s.executeBatch(leader, counts...)
		s.require(len(finished) == len(counts), "%d of %d operations succeeded", len(finished), len(counts))
		putIndex := slices.Index(finished, 2000)
		s.require(putIndex < 1000, "the put finished after %d transactions", putIndex)
	})
}

// checkTxnAfterResultFlood repeats a transaction with a result of 200 KB until it is refused.
// It reports whether the transaction of another prefix then succeeds.
func (s *scenario) checkTxnAfterResultFlood() (isServed bool) {
	s.StopLoad()
	leader, _ := s.getRoles(s.cell.ID)
	prefix := formatKey(s.cell, "large/")
	s.requireSuccess(Await(s.Cluster, func(done func(error)) {
		s.NewClient("scenario", leader).SetGroupDepth(prefix, 1, done)
	}))
	buildTxn := func(operations ...client.Op) *cutlinev1.Operation {
		built, err := client.Txn{Then: operations}.BuildOperation()
		s.requireSuccess(err)
		return built
	}
	fillAccount := func(key string, batchSize int) {
		flood := buildTxn(client.OpGet(prefix+key), client.OpIncrement(prefix+"count", 1))
		for len(s.executeBatch(leader, slices.Repeat([]*cutlinev1.Operation{flood}, batchSize)...)) > 0 {
		}
	}
	s.requireAcknowledged(s.putRandomValue(prefix+"large", 200_000, leader))
	fillAccount("large", 1)
	return len(s.executeBatch(leader, buildTxn(client.OpIncrement(formatKey(s.cell, "other"), 1)))) == 1
}

func newResultFloodOptions() scenarioOptions {
	config := Config{Budgets: node.Budgets{MemoryBytes: 64 << 20}}
	config.Tuning = node.Tuning{LogSegmentBytes: 4 << 20, LogTargetBytes: 32 << 20, FlushBytes: 16 << 20}
	return scenarioOptions{Config: config, seedCount: 1}
}

func TestLargeTxnResultsLeaveMemoryToSmallOnes(t *testing.T) {
	runSeeds(t, newResultFloodOptions(), func(s *scenario) {
		s.require(s.checkTxnAfterResultFlood(), "a small transaction is refused")
	})
}
