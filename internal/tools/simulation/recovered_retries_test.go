package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The source of a recovery applies its uncommitted entries, among them the first attempt of a put whose retry has failed.
func TestKnownBugRecoveryAppliesPutWhoseRetryFailedItsCondition(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		source, majority := s.getRoles(s.cell.ID)
		key := formatKey(s.cell, "contested")
		put := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte("failed"), IfRevision: new(int64(0)),
		}
		s.partitionNodes(source)
		first := s.NewClient("first", source)
		first.prepareOperation(put)
		first.startAttempt(put, maxAttemptCount, func(*cutlinev1.Result) {})
		s.Scheduler.RunFor(100 * time.Millisecond)
		source.Kill()
		s.waitForPut(failoverTimeout, key, majority...)
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { s.NewClient("retry", majority...).startAttempt(put, 1, done) })
		s.require(checker.ClassifyError(result.Error) == checker.OutcomeConditionFailed, "the retry has returned %v", result)
		cutPower(majority)
		s.Network.Heal()
		source.Start()
		s.RecoverGroups(newPrefixRecovery(""), excludeNodes(s.Nodes, majority...)...)
		var read *checker.Operation
		s.retryUntilSuccess("a get of "+key, func() (checker.Outcome, string) {
			read = s.getKey(key, source)
			return read.Outcome, read.Error
		})
		s.require(read.Rows[0].Value == "failed", "the key has %v, so the known bug is fixed", read.Rows)
	})
}
