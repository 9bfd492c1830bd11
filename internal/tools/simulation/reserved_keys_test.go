package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestKeyWithLeasePrefixIsWritable(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 1}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), []byte(cutlinev1.LeaseKeyPrefix+"zone-a")
		txn, _ := (&cutlinev1.PutRequest{Key: key}).BuildTxn().BuildOperation()
		row := cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: key, Revision: 1, Version: 1})
		operations := []*cutlinev1.Operation{
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key}, txn,
			{Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: key, Value: row},
		}
		for _, operation := range operations {
			_, err := store.executeUnrecorded(operation)
			s.requireSuccess(err)
			s.requireSuccess(store.GetKey(string(key)))
			_, err = store.executeUnrecorded(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: key})
			s.requireSuccess(err)
		}
	})
}

func TestReservedKeyIsRestored(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 1}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), []byte(cutlinev1.LeaseKeyPrefix+"0123456789abcdef")
		store.highestRevision = 1
		restore := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: key,
			Value: cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: key, SourceRevision: 1, Version: 1}),
		}
		for _, operationType := range []cutlinev1.OperationType{restore.Type, cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE} {
			operation := &cutlinev1.Operation{Type: operationType, Key: key}
			if operationType == restore.Type {
				operation = restore
			}
			_, err := store.executeUnrecorded(operation)
			s.requireSuccess(err)
		}
	})
}
