package access

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func TestInternalOperationsNeedAdministratorOfAllKeys(t *testing.T) {
	grants := []*cutlinev1.Grant{
		{Principal: "writer", Level: Write},
		{Principal: "writer", Prefix: []byte("a"), Level: Admin},
		{Principal: "writer", Prefix: []byte("~"), Level: Admin},
	}
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: grants})
	writer := f.openCaller(certificates.RoleClient, "writer").GetRights()
	administrator := f.openCaller(certificates.RoleClient, cutlinev1.AdminPrincipal).GetRights()
	operations := []*cutlinev1.Operation{{
		Type:  cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS,
		Key:   []byte("a"),
		Value: cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: []byte("a"), Principal: 1}),
	}}
	for operationType := cutlinev1.OperationGrantLease; operationType < cutlinev1.OperationExpire; operationType++ {
		operations = append(operations, &cutlinev1.Operation{Type: operationType, Key: []byte(cutlinev1.LeaseKeyPrefix)})
	}
	for _, operation := range operations {
		denial := writer.CheckOperation(operation)
		if denial.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("type %v: a writer of all keys gets %v; expected a denial", operation.Type, denial)
		}
		if failure := administrator.CheckOperation(operation); failure != nil {
			t.Errorf("type %v: the administrator gets %v", operation.Type, failure)
		}
	}
}
