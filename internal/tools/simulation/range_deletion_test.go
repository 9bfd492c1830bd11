package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRangeDeletionAloneLimitsNoBackgroundWork(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(5 * time.Second)
		gateway := s.ListReplicaNodes(s.cell.ID)[0]
		getLimit := func() float64 { return gateway.GetRunning().Background.GetStatus().BytesPerSecond }
		repeatOperation := func(operationType cutlinev1.OperationType, end string) {
			for range 200 {
				operation := buildKeyOperation(operationType, formatKey(s.cell, "deleted/"))
				operation.End = []byte(end)
				startUnrecorded(gateway, operation, time.Second, func(result *cutlinev1.Result) {
					s.require(result.Error == nil, "an operation of type %v has failed: %v", operationType, result.Error)
				})
				s.Scheduler.RunFor(10 * time.Millisecond)
			}
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		idleLimit := getLimit()
		repeatOperation(cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, formatKey(s.cell, "deleted0"))
		s.require(getLimit() == idleLimit, "deletions lower the limit from %.0f to %.0f B/s", idleLimit, getLimit())
		repeatOperation(cutlinev1.OperationType_OPERATION_TYPE_LIST, formatKey(s.cell, "deleted0"))
		s.require(getLimit() < idleLimit, "lists leave the limit at %.0f B/s", idleLimit)
	})
}
