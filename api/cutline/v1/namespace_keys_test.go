package cutlinev1

import "testing"

func TestNativeWritesToNamespacesAreRefused(t *testing.T) {
	const root = NamespaceKeyPrefix
	const row = root + "r00/0123456789abcdef/keys/a"
	newWrite := func(operationType OperationType, key, end string) *Operation {
		return &Operation{Type: operationType, Key: []byte(key), End: []byte(end)}
	}
	newRows := func(operationType OperationType, secondKey string) *Operation {
		batch := AppendBatchRow(AppendBatchRow(nil, []byte("a"), []byte(row), 0), []byte(secondKey), nil, 0)
		return &Operation{Type: operationType, Key: []byte("a"), Value: batch}
	}
	newTxn := func(nested *TxnOperation) *Operation {
		outer := &TxnOperation{Kind: &TxnOperation_Txn{Txn: &TxnRequest{Success: []*TxnOperation{nested}}}}
		operation, err := (&TxnRequest{Failure: []*TxnOperation{outer}}).BuildOperation()
		if err != nil {
			t.Fatal(err)
		}
		return operation
	}
	newDeletion := func(key, end string) *Operation {
		return newTxn(&TxnOperation{Kind: &TxnOperation_Delete{Delete: &TxnDelete{Key: []byte(key), End: []byte(end)}}})
	}
	for expected, operations := range map[bool][]*Operation{
		true: {
			newWrite(OperationType_OPERATION_TYPE_PUT, row, ""),
			newWrite(OperationType_OPERATION_TYPE_PUT, root+"other", ""),
			newWrite(OperationType_OPERATION_TYPE_INCREMENT, row, ""),
			newWrite(OperationType_OPERATION_TYPE_DELETE, row, ""),
			newWrite(OperationType_OPERATION_TYPE_DELETE_RANGE, root, "~cutline/etcd0"),
			newRows(OperationType_OPERATION_TYPE_WRITE_ROWS, row),
			newRows(OperationType_OPERATION_TYPE_RESTORE_ROWS, row),
			newTxn(&TxnOperation{Kind: &TxnOperation_Put{Put: &TxnPut{Key: []byte(row)}}}),
			newDeletion(row, ""),
			newDeletion("~cutline/", "~cutline0"),
		},
		false: {
			newWrite(OperationType_OPERATION_TYPE_GET, row, ""),
			newWrite(OperationType_OPERATION_TYPE_ADVANCE, row, ""),
			newWrite(OperationType_OPERATION_TYPE_PUT, "~cutline/etcd", ""),
			newWrite(OperationType_OPERATION_TYPE_DELETE, root+"other", ""),
			newWrite(OperationType_OPERATION_TYPE_DELETE_RANGE, "", ""),
			newWrite(OperationType_OPERATION_TYPE_DELETE_RANGE, root, ""),
			newRows(OperationType_OPERATION_TYPE_WRITE_ROWS, "b"),
			newTxn(&TxnOperation{Kind: &TxnOperation_Read{Read: &TxnRead{Key: []byte(row)}}}),
			newDeletion("~cutline/a", root),
		},
	} {
		for index, operation := range operations {
			if err := operation.CheckNamespaceKeys(); (err != nil) != expected {
				t.Errorf("operation %d of those with the refusal %t ended with %v", index, expected, err)
			}
		}
	}
}

func TestOnlyRowsOfNamespacesHaveLargerValues(t *testing.T) {
	for _, test := range []struct {
		key        string
		valueBytes int
		isValid    bool
	}{
		{NamespaceKeyPrefix + "a", MaxNamespaceValueBytes, true},
		{NamespaceKeyPrefix + "a", MaxNamespaceValueBytes + 1, false},
		{"a", MaxValueBytes + 1, false},
	} {
		batch := AppendBatchRow(nil, []byte(test.key), make([]byte, test.valueBytes), 0)
		if err := ValidateRowBatch([]byte(test.key), batch, 0); (err == nil) != test.isValid {
			t.Errorf("a row with key %q and %d bytes ended with %v", test.key, test.valueBytes, err)
		}
	}
}
