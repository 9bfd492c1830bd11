package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// recoverFromDeposedLeader recovers a cell from a former leader whose log ends with the first attempt of a conditional put.
// It returns the result that the lost majority gave to the retry, and a later get of the key.
func (s *scenario) recoverFromDeposedLeader(hasCompetingPut bool) (result *cutlinev1.Result, read *checker.Operation) {
	s.StopLoad()
	source, majority := s.getRoles(s.cell.ID)
	key := formatKey(s.cell, "contested")
	put := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte("retried"), IfRevision: new(int64(0)),
	}
	s.partitionNodes(source)
	first := s.NewClient("first", source)
	first.prepareOperation(put)
	record := s.History.BeginOperation("retry", put, s.GetTimestamp())
	first.startAttempt(put, maxAttemptCount, func(*cutlinev1.Result) {})
	s.Scheduler.RunFor(100 * time.Millisecond)
	source.Kill()
	if hasCompetingPut {
		s.waitForPut(failoverTimeout, key, majority...)
	} else {
		s.waitForPut(failoverTimeout, formatKey(s.cell, "other"), majority...)
	}
	result = Await(s.Cluster, func(done func(*cutlinev1.Result)) { s.NewClient("retry", majority...).startAttempt(put, 1, done) })
	record.MarkRetried()
	record.Finish(result, s.GetTimestamp())
	startMajority := cutPower(majority)
	s.Network.Heal()
	source.Start()
	s.RecoverGroups(newPrefixRecovery(""), excludeNodes(s.Nodes, majority...)...)
	s.retryUntilSuccess("a get of "+key, func() (checker.Outcome, string) {
		read = s.getKey(key, source)
		return read.Outcome, read.Error
	})
	startMajority()
	s.Finish(0)
	return result, read
}

// The source has the same log as in TestRecoveryAppliesPutWhoseRetryFailedOnlyInLostInterval, but the majority has acknowledged the retry.
func TestRecoveryKeepsUncommittedPutWhoseRetrySucceeded(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		result, read := s.recoverFromDeposedLeader(false)
		s.require(result.Error == nil, "the retry has returned %v", result)
		s.require(len(read.Rows) == 1 && read.Rows[0].Value == "retried", "the key has %v; expected the acknowledged value", read.Rows)
	})
}
