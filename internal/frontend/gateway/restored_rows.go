package gateway

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// checkRestoredPrincipals refuses a row whose writer is not in the directory. A feed waits for the name of each
// writer, so it would never pass that row. The refusal is UNAVAILABLE, because a restore adds its principals
// directly before its rows, and this node may not have received them yet.
func (f *FrontEnd) checkRestoredPrincipals(operation *cutlinev1.Operation) *cutlinev1.Error {
	if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS {
		return nil
	}
	for rows := cutlinev1.NewRowReader(operation.Value); rows.ReadRow(); {
		if id := rows.Row.Principal; id != 0 && !f.routes.directory.Access.HasName(id) {
			const format = "the row of key %.100q has principal %d, which this node does not know"
			return cutlinev1.Errorf(codeUnavailable, format, rows.Row.Key, id)
		}
	}
	return nil
}
