package cutlinev1

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// NamespaceKeyPrefix starts the rows of all etcd namespaces. Native calls read them, and only the etcd API and the
	// restore of a whole cluster write them.
	NamespaceKeyPrefix = keyspace.NamespaceRoot
	// MaxNamespaceValueBytes bounds the value of such a row: the largest request of etcd, and metadata.
	MaxNamespaceValueBytes = 3<<19 + 4<<10

	// namespaceGroupPrefix starts each key of every key group that can hold such a row.
	namespaceGroupPrefix = "~cutline/"
)

var namespaceKeys = keyspace.NewPrefixRange([]byte(NamespaceKeyPrefix))

// IsNamespaceKey reports whether key starts with NamespaceKeyPrefix.
func IsNamespaceKey(key []byte) bool { return bytes.HasPrefix(key, []byte(NamespaceKeyPrefix)) }

// GetMaxValueBytes returns the limit of the value of a stored row with key.
func GetMaxValueBytes(key []byte) int {
	if IsNamespaceKey(key) {
		return MaxNamespaceValueBytes
	}
	return MaxValueBytes
}

func newNamespaceKeyError(key []byte) *Error {
	return newInvalid("the write of %.200q includes keys with the prefix %q, which only the etcd API writes",
		key, NamespaceKeyPrefix)
}

// CheckNamespaceKeys returns an error if o, which is valid, is a native write to the rows of namespaces. It is no part
// of Validate, because a restore writes them. A DELETE_RANGE that reaches beyond them skips them instead.
func (o *Operation) CheckNamespaceKeys() *Error {
	if key := o.findNamespaceKey(); key != nil {
		return newNamespaceKeyError(key)
	}
	return nil
}

func (o *Operation) findNamespaceKey() []byte {
	isRefused := false
	switch o.Type {
	case OperationType_OPERATION_TYPE_PUT, OperationType_OPERATION_TYPE_INCREMENT:
		isRefused = IsNamespaceKey(o.Key)
	case OperationType_OPERATION_TYPE_DELETE:
		// An earlier release may have stored other keys with the prefix, and their owner can delete them.
		isRefused = keyspace.FindNamespacePrefix(o.Key) != nil
	case OperationType_OPERATION_TYPE_DELETE_RANGE:
		isRefused = IsNamespaceKey(o.Key) && len(o.End) > 0 && bytes.Compare(o.End, namespaceKeys.End) <= 0
	case OperationType_OPERATION_TYPE_WRITE_ROWS, OperationType_OPERATION_TYPE_RESTORE_ROWS:
		return findNamespaceRow(o.Value)
	case OperationType_OPERATION_TYPE_TXN:
		return o.findNamespaceAccess()
	default:
	}
	if isRefused {
		return o.Key
	}
	return nil
}

func findNamespaceRow(batch []byte) []byte {
	if !bytes.Contains(batch, []byte(NamespaceKeyPrefix)) {
		return nil
	}
	for rows := NewRowReader(batch); rows.ReadRow(); {
		if IsNamespaceKey(rows.Row.Key) {
			return rows.Row.Key
		}
	}
	return nil
}

// findNamespaceAccess relies on the cell to refuse a transaction whose writes are not in one key group.
func (o *Operation) findNamespaceAccess() []byte {
	if !bytes.Contains(o.Value, []byte(namespaceGroupPrefix)) {
		return nil
	}
	request, _ := o.DecodeTxn()
	for _, access := range request.ListAccesses() {
		overlaps := len(access.End) > 0 && namespaceKeys.Overlaps(keyspace.Range{Start: access.Key, End: access.End})
		if access.IsWrite && (overlaps || IsNamespaceKey(access.Key)) {
			return access.Key
		}
	}
	return nil
}

// IsEtcdDeletionRunning reports whether e refuses a read that waits for an etcd deletion which is making progress.
func (e *Error) IsEtcdDeletionRunning() bool {
	return e.GetReason() == ErrorReason_ERROR_REASON_ETCD_DELETION_RUNNING
}
