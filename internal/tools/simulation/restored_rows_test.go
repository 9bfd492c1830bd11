package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRestoredRowThatExpiresInFlightKeepsLiveKey(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "key")
		store.requirePut(key, new(cutlinev1.PutRequest))
		row := &cutlinev1.Row{Key: []byte(key), Revision: 1, Version: 1, ExpiresAt: s.GetTrueTime() + time.Second.Microseconds()}
		delayed := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: row.Key, Value: cutlinev1.AppendRestoredRow(nil, row),
		}
		s.Scheduler.RunFor(3 * time.Second)
		s.requireSuccess(store.GetKey(key))
		_, err := store.executeUnrecorded(delayed)
		s.requireSuccess(err)
		s.Scheduler.RunFor(3 * time.Second)
		s.requireSuccess(store.GetKey(key))
	})
}
