package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// A node without a replica sends a conditional put to a leader that is cut off from its voters, and repeats it at the next one.
func TestRecoveryAppliesNoPutWhoseRetryFailedOnSurvivingNode(t *testing.T) {
	options := recoveryOptions
	options.NodesPerRegion = 4
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		source, majority := s.getRoles(s.cell.ID)
		gateway, key := excludeNodes(s.ListRegionNodes(2), s.ListReplicaNodes(s.cell.ID)...)[0], formatKey(s.cell, "contested")
		s.waitForPut(failoverTimeout, formatKey(s.cell, "route"), gateway)
		s.blockLinks([]*Node{source}, majority)
		put := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: []byte("retried"), IfRevision: new(int64(0)),
		}
		var result *cutlinev1.Result
		startUnrecorded(gateway, put, 30*time.Second, func(received *cutlinev1.Result) { result = received })
		s.Scheduler.RunFor(50 * time.Millisecond)
		s.require(hasUncommittedValue(source, s.cell.ID, put.Value), "the leader lacks the first attempt")
		s.partitionNodes(gateway)
		source.Kill()
		s.waitForPut(failoverTimeout, key, majority...)
		s.Network.Heal()
		s.WaitUntil(30*time.Second, "the retry has ended", func() bool { return result != nil })
		s.require(checker.ClassifyError(result.Error) == checker.OutcomeConditionFailed, "the retry has returned %v", result)
		cutPower(majority)
		source.Start()
		s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(0)...)
		s.requireAbsent(key, source)
	})
}

func hasUncommittedValue(holder *Node, id directory.GroupID, value []byte) bool {
	return slices.ContainsFunc(holder.GetRunning().Host.GetGroup(id).ListUncommitted(), func(entry []byte) bool {
		return bytes.Contains(entry, value)
	})
}
