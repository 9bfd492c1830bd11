package table

// GetRecordBytes returns the size of the slots of all records. Unlike GetMemoryBytes, it depends only on the content.
func (t *Table) GetRecordBytes() (byteCount int64) {
	for index := range t.records.classes {
		class := &t.records.classes[index]
		byteCount += int64(class.slotCount-class.holeCount) * int64(getSlotBytes(uint16(index)))
	}
	return byteCount
}
