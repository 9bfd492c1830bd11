package twophase

// CommittedPart describes a part of a transaction that a cell has applied. A recovery of another cell may lose the
// rest of that transaction. Its slices are immutable.
type CommittedPart struct {
	// Revision is that of the transaction.
	Revision int64 `json:"revision"`
	// Key is the first key of the part. It equals HomeKey for the home.
	Key     []byte `json:"key"`
	HomeKey []byte `json:"home_key"`
	// PartKeys is Decision.PartKeys for the home, and otherwise nil.
	PartKeys [][]byte `json:"part_keys,omitempty"`
}

// ListPartnerKeys returns the first keys of the other parts that the cell of p knows.
func (p *CommittedPart) ListPartnerKeys() [][]byte {
	if p.PartKeys != nil {
		return p.PartKeys
	}
	return [][]byte{p.HomeKey}
}

// GetMemoryBytes returns the approximate size of p.
func (p *CommittedPart) GetMemoryBytes() int {
	sizeBytes := decisionOverheadBytes + len(p.Key) + len(p.HomeKey)
	for _, key := range p.PartKeys {
		sizeBytes += partKeyOverheadBytes + len(key)
	}
	return sizeBytes
}
