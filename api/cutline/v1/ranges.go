package cutlinev1

// OperationListRange reads the part of a ListRangeRequest, its value, that lies in the cell of its key. The key is the
// first one of the range, or in reverse the last. The result has a count in counter. The type is no part of the API.
const OperationListRange OperationType = 60

// maxListRangeBytes bounds the value of an OperationListRange, which holds up to three keys.
const maxListRangeBytes = 4 * MaxKeyBytes

func (o *Operation) validateListRange() *Error {
	if len(o.Value) > maxListRangeBytes {
		return newInvalid("the value of operation type %d has more than %d bytes", o.Type, maxListRangeBytes)
	}
	return ValidateBounds(o.Key, o.End)
}

// GetListedStart returns the start of the range of an OperationListRange, or nil if its value is malformed.
func (o *Operation) GetListedStart() []byte {
	var request ListRangeRequest
	if request.UnmarshalVT(o.Value) != nil {
		return nil
	}
	return request.Range.GetStart()
}

// IsConflict reports whether a revert has left the key in another state than the requested one.
func (o RevertOutcome) IsConflict() bool {
	return o != RevertOutcome_REVERT_OUTCOME_REVERTED && o != RevertOutcome_REVERT_OUTCOME_UNCHANGED
}

// IsCompressibleMethod reports whether a node may compress the responses of the method with fullName.
func IsCompressibleMethod(fullName string) bool {
	return fullName == Store_Scan_FullMethodName || fullName == Ranges_ScanRange_FullMethodName
}

// IsBackgroundWrite reports whether a node paces o so that it does not delay other requests.
func (o *Operation) IsBackgroundWrite() bool {
	return o.Type.IsRowWrite() || o.Type == OperationType_OPERATION_TYPE_DELETE_RANGE && o.Limit != 0
}

// absentSinceLimit in Operation.Limit marks a write whose Delta is the argument of SetAbsentSince. A field of its own
// would enlarge every Operation.
const absentSinceLimit = 1<<32 - 60

// SetAbsentSince adds to o, a put or a transaction whose condition is that its key is absent, the condition that the key
// has no version above revision, which is positive. o then fails with ERROR_CODE_CONDITION_FAILED if the key has been
// created and deleted again, and with ERROR_CODE_EXPIRED if that is unknown. It needs the feature level of the service
// Ranges, and is no part of the API.
func (o *Operation) SetAbsentSince(revision int64) {
	o.Limit = absentSinceLimit
	o.Delta = revision
}

// GetAbsentSince returns the argument of SetAbsentSince, or 0.
func (o *Operation) GetAbsentSince() int64 {
	if o.Limit != absentSinceLimit {
		return 0
	}
	return o.Delta
}
