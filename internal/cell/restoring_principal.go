package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// These command types need directory.FeatureLevelRestoredClusters. They are encoded as RESTORE_ROWS and commandBoundedTxn
// are, and each row that they restore names both its original writer and the principal of the command.
const (
	commandAttributedRows cutlinev1.OperationType = 96 + iota
	commandAttributedTxn
)

// EnableRestoredBy makes encodedCommand, the command of operation, record who restores its rows, if it has any.
func EnableRestoredBy(encodedCommand []byte, operation *cutlinev1.Operation) {
	switch commandType := cutlinev1.OperationType(encodedCommand[0]); {
	case operation.Principal == 0:
	case commandType == cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS:
		encodedCommand[0] = byte(commandAttributedRows)
	case commandType == commandBoundedTxn:
		// Apply decodes the transaction anyway, and selects the puts.
		encodedCommand[0] = byte(commandAttributedTxn)
	}
}

// resolveAttributedType replaces one of the types above in c with the type whose encoding it has.
func (c *command) resolveAttributedType() {
	switch c.operationType {
	case commandAttributedRows:
		c.operationType, c.recordsRestoredBy = cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, true
	case commandAttributedTxn:
		c.operationType, c.recordsRestoredBy = commandBoundedTxn, true
	}
}

// attributeRestoredVersion names the principals of a restored version. originalWriter is 0 if it is unknown.
func attributeRestoredVersion(version *record.Record, restoredBy, originalWriter uint32) {
	version.RestoredBy = restoredBy
	version.Principal = cmp.Or(originalWriter, restoredBy)
}
