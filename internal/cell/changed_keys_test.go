package cell

import (
	"bytes"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestChangedKeysAreCompleteOnlyForSingleKeyWrites(t *testing.T) {
	buildEntry := func(types ...cutlinev1.OperationType) []byte {
		entry := AppendEntryHeader(nil, 1)
		for index, operationType := range types {
			operation := &cutlinev1.Operation{Type: operationType, Key: []byte{'a' + byte(index)}, Value: []byte("value"), Principal: 7}
			entry = AppendCommand(entry, operation)
		}
		return entry
	}
	const put = cutlinev1.OperationType_OPERATION_TYPE_PUT
	listed := buildEntry(put, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		cutlinev1.OperationType_OPERATION_TYPE_INCREMENT)
	for expected, entry := range map[string][]byte{"acd": listed, "": buildEntry()} {
		if keys, isComplete := ListChangedKeys(entry, nil); !isComplete || string(bytes.Join(keys, nil)) != expected {
			t.Errorf("the keys are %q with isComplete %t; expected %q", keys, isComplete, expected)
		}
	}
	for name, entry := range map[string][]byte{
		"transaction":  buildEntry(put, cutlinev1.OperationType_OPERATION_TYPE_TXN),
		"range delete": buildEntry(cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, put),
		"prepare":      buildEntry(put, cutlinev1.OperationPrepare),
		"expiry":       buildEntry(CommandExpire),
		"etcd write":   buildEntry(cutlinev1.OperationGrowNamespace),
		"split":        EncodeSplitEntry(1, directory.Split{Key: []byte("m")}),
		"loss":         EncodeLossEntry(1),
		"truncated":    listed[:len(listed)-1],
	} {
		if _, isComplete := ListChangedKeys(entry, nil); isComplete {
			t.Errorf("the keys of the entry %q are complete", name)
		}
	}
}
