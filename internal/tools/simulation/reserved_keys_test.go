package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestKeyWithLeasePrefixIsWritableAfterUpgrade(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{HasInitialFeatureLevel: true}, seedCount: 1}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), []byte(cutlinev1.LeaseKeyPrefix+"zone-a")
		txn, _ := (&cutlinev1.PutRequest{Key: key}).BuildTxn().BuildOperation()
		row := cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: key, Revision: 1, Version: 1})
		operations := []*cutlinev1.Operation{
			{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: key}, txn,
			{Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: key, Value: row},
		}
		s.upgradeNodes(directory.FeatureLevelStrictApply)
		for _, operation := range operations {
			_, err := store.executeUnrecorded(operation.CloneVT())
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "%v returned %v, expected INVALID", operation.Type, err)
		}
		s.upgradeNodes(directory.FeatureLevelCheckedState)
		for _, operation := range operations {
			_, err := store.executeUnrecorded(operation)
			s.requireSuccess(err)
			s.requireSuccess(store.GetKey(string(key)))
			_, err = store.executeUnrecorded(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: key})
			s.requireSuccess(err)
		}
	})
}

func TestReservedKeyIsRestoredOnlyAfterUpgrade(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{HasInitialFeatureLevel: true}, seedCount: 1}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), []byte(cutlinev1.LeaseKeyPrefix+"0123456789abcdef")
		store.highestRevision = 1
		restore := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: key,
			Value: cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: key, SourceRevision: 1, Version: 1}),
		}
		s.upgradeNodes(directory.FeatureLevelCheckedState)
		_, err := store.executeUnrecorded(restore.CloneVT())
		s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the restore returned %v, expected INVALID", err)
		s.upgradeNodes(directory.FeatureLevelExtendedState)
		for _, operationType := range []cutlinev1.OperationType{restore.Type, cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE} {
			operation := &cutlinev1.Operation{Type: operationType, Key: key}
			if operationType == restore.Type {
				operation = restore
			}
			_, err = store.executeUnrecorded(operation)
			s.requireSuccess(err)
		}
	})
}
