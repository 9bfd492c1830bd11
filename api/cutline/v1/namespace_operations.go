package cutlinev1

// Nodes serve the etcd API with operations of these types, which are no part of the API. The key of each is the prefix of a
// namespace, and the value a namespace.Request. The types differ in their admission. Logs store these numbers.
const (
	OperationReadNamespace OperationType = 56 + iota
	// OperationGrowNamespace may add data, and OperationShrinkNamespace adds none.
	OperationGrowNamespace
	OperationShrinkNamespace
	OperationRenewNamespaceLeases
)

// NamespaceKindCount is the number of kinds of namespace.Request. The kind is the first byte of the value.
const NamespaceKindCount = 14

// IsNamespaceOperation reports whether t is one of the types above.
func (t OperationType) IsNamespaceOperation() bool {
	return t >= OperationReadNamespace && t <= OperationRenewNamespaceLeases
}

// IsRenewal reports whether operations of type t renew leases.
func (t OperationType) IsRenewal() bool {
	return t == OperationRenewLease || t == OperationRenewNamespaceLeases
}

func (o *Operation) validateNamespaceOperation() *Error {
	if o.IfRevision != nil || o.Min != nil || o.Max != nil || len(o.Value) > MaxTxnBytes {
		return newInvalid("if_revision, min, max and values above %d bytes do not apply to operation type %d", MaxTxnBytes, o.Type)
	}
	// A replica stops at a kind that it does not know.
	if len(o.Value) == 0 || o.Value[0] >= NamespaceKindCount {
		return newInvalid("the value of operation type %d is no request of a namespace", o.Type)
	}
	if err := ValidateKey(o.Key); err != nil {
		return err
	}
	return o.validateWrite()
}
