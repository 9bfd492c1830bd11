package table

import (
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// measureHistory returns the size of the slot at address if that holds the history of an etcd namespace, or else 0.
func (s *recordStore) measureHistory(address location) int64 {
	slot := s.getSlotAt(address)
	if key := decodeKey(slot); len(key) == 0 || key[0] != keyspace.NamespaceRoot[0] {
		return 0
	}
	var row record.Record
	if decodeSlot(slot, &row); !keyspace.IsNamespaceHistory(row.Key, row.Value) {
		return 0
	}
	return int64(len(slot))
}

// GetRecordBytes returns the size of the slots of all records, except the history of etcd namespaces.
// Unlike GetMemoryBytes, it depends only on the content.
func (t *Table) GetRecordBytes() (byteCount int64) {
	for index := range t.records.classes {
		class := &t.records.classes[index]
		byteCount += int64(class.slotCount-class.holeCount) * int64(getSlotBytes(uint16(index)))
	}
	return byteCount - t.records.historyBytes
}
