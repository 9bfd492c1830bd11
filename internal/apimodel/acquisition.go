package apimodel

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// ListAcquiredKeys returns the keys of request that can become the lock of the lease of check, in the order of their puts.
func ListAcquiredKeys(request *cutlinev1.TxnRequest, check *cutlinev1.LeaseCheck) (keys [][]byte) {
	if !check.AcceptsAnyCondition {
		if key := FindAcquiredKey(request, check.Lease); key != nil {
			keys = append(keys, key)
		}
		return keys
	}
	for put := range request.ListPuts() {
		if put.Lease == check.Lease && request.ComparesKey(put.Key) {
			keys = append(keys, put.Key)
		}
	}
	return keys
}

// FindAcquiredKey returns the first key that request requires to be absent and attaches to the lease with id, or nil.
// No other key of request can become the lock of that lease, unless its check has AcceptsAnyCondition.
func FindAcquiredKey(request *cutlinev1.TxnRequest, id int64) []byte {
	for put := range request.ListPuts() {
		if put.Lease == id && slices.ContainsFunc(request.Conditions, func(condition *cutlinev1.TxnCondition) bool {
			return bytes.Equal(condition.Key, put.Key) && isAbsenceCondition(condition)
		}) {
			return put.Key
		}
	}
	return nil
}

func isAbsenceCondition(condition *cutlinev1.TxnCondition) bool {
	switch condition.Target.(type) {
	case *cutlinev1.TxnCondition_Revision, *cutlinev1.TxnCondition_CreateRevision, *cutlinev1.TxnCondition_Version:
		isZero := condition.GetRevision() == 0 && condition.GetCreateRevision() == 0 && condition.GetVersion() == 0
		return isZero && !condition.Comparison.Accepts(1)
	default:
		return false
	}
}
