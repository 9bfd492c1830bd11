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
		if err := f.checkRowPrincipal(rows.Row.Key, rows.Row.Principal); err != nil {
			return err
		}
	}
	return nil
}

// checkTxnPrincipals is checkRestoredPrincipals for the puts of a transaction.
func (f *FrontEnd) checkTxnPrincipals(request *cutlinev1.TxnRequest) *cutlinev1.Error {
	for put := range request.ListPuts() {
		if err := f.checkRowPrincipal(put.Key, put.SourcePrincipal); err != nil {
			return err
		}
	}
	return nil
}

func (f *FrontEnd) checkRowPrincipal(key []byte, id uint32) *cutlinev1.Error {
	if id != 0 && !f.routes.directory.Access.HasName(id) {
		return cutlinev1.Errorf(codeUnavailable, "the row of key %.100q has principal %d, which this node does not know", key, id)
	}
	return nil
}
