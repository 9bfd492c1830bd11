package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// IsLeaseRestore reports whether operation, a valid write, restores a lease or a row of one. Such a write
// needs directory.FeatureLevelStrictApply.
func IsLeaseRestore(operation *cutlinev1.Operation) bool {
	if operation.Type.HasLeaseArguments() {
		arguments, _ := lease.DecodeArguments(operation.Value) // Apply refuses malformed arguments.
		return arguments.IsRestored
	}
	if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_TXN {
		return false
	}
	request, _ := operation.DecodeTxn()
	for put := range request.ListPuts() {
		if put.HasRestoreFields() {
			return true
		}
	}
	return false
}

// restoreOrigin gives the key that put has created its version and its writer from a backup.
func (t *transaction) restoreOrigin(put *cutlinev1.TxnPut) {
	created := t.writes[string(put.Key)]
	created.Version = max(created.Version, put.SourceVersion)
	created.Principal = cmp.Or(put.SourcePrincipal, created.Principal)
	t.writes[string(put.Key)] = created
}
