package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestExpiryRateIsIndependentOfCommitLatency(t *testing.T) {
	const keyCount, ttl, maxDelay = 8192, 3 * time.Second, time.Second
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		leader := s.FindLeader(s.cell.ID)
		formatExpiringKey := func(index int) string { return formatLeasedKey(s.cell, fmt.Sprintf("%05d", index)) }
		writer, writtenCount := s.NewClient("writer", leader), 0
		for index := range keyCount {
			request := &cutlinev1.PutRequest{Key: []byte(formatExpiringKey(index)), TtlMs: uint64(ttl.Milliseconds())}
			put, failure := request.BuildTxn().BuildOperation()
			s.require(failure == nil, "build a put: %v", failure)
			writer.prepareOperation(put)
			writer.startAttempt(put, 1, func(result *cutlinev1.Result) {
				s.require(result.Error == nil, "put: %v", result.Error)
				writtenCount++
			})
			if index%512 == 511 {
				s.stepUntil(failoverTimeout, "the puts are acknowledged", func() bool { return writtenCount > index })
			}
		}
		for _, member := range s.Nodes {
			member.AddPacketDelay(40 * time.Millisecond)
		}
		s.Scheduler.RunFor(ttl + maxDelay)
		get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(formatExpiringKey(keyCount - 1))}
		writer.prepareOperation(get)
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { writer.startAttempt(get, 1, done) })
		s.require(result.Error == nil && result.Row == nil, "%v after its TTL, the last key has {%v}", maxDelay, result)
	})
}
