package cell

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// An entry that does not decode stops every replica, so validation must imply decoding.
func TestEveryValidWriteDecodesWithItsPrincipal(t *testing.T) {
	key := []byte("key")
	txn, failure := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Put{Put: &cutlinev1.TxnPut{Key: key}}}}}).BuildOperation()
	if failure != nil {
		t.Fatal(failure)
	}
	for number := range cutlinev1.OperationType_name {
		operationType, validCount := cutlinev1.OperationType(number), 0
		if !operationType.IsWrite() {
			continue
		}
		for _, value := range [][]byte{nil, txn.Value, cutlinev1.AppendBatchRow(nil, key, nil, 0)} {
			for fields := range 16 {
				operation := &cutlinev1.Operation{Type: operationType, Key: key, Value: value, Principal: uint32(fields>>3) << 31}
				for index, field := range []**int64{&operation.IfRevision, &operation.Min, &operation.Max} {
					if fields&(1<<index) != 0 {
						*field = new(int64)
					}
				}
				if operation.Validate() != nil {
					continue
				}
				validCount++
				_, commands, err := decodeEntry(AppendCommand(AppendEntryHeader(nil, 1), operation), nil)
				if err != nil || commands[0].principal != operation.Principal {
					t.Errorf("operation %v decodes to %v, with the error %v", operation, commands, err)
				}
			}
		}
		if validCount == 0 {
			t.Errorf("no operation of type %v is valid", operationType)
		}
	}
}
