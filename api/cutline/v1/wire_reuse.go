package cutlinev1

// DecodeResult returns the Result in message, which it then references. It invalidates Response,
// and the result of the previous call.
func (b *ResponseBuffer) DecodeResult(message []byte) (*Result, error) {
	b.results.usedCount = 0
	b.rows.usedCount = 0
	result := b.results.takeMessage()
	return result, b.decodeResult(result, message)
}

// CopyFrom replaces Operation by the known fields of source. Both then share their byte strings.
func (b *OperationBuffer) CopyFrom(source *Operation) {
	b.Operation = Operation{
		Id:             source.Id,
		Type:           source.Type,
		Principal:      source.Principal,
		Key:            source.Key,
		Value:          source.Value,
		IfRevision:     copyOptional(source.IfRevision, &b.ifRevision),
		AfterRevision:  source.AfterRevision,
		RequestId:      source.RequestId,
		Deadline:       source.Deadline,
		Delta:          source.Delta,
		Min:            copyOptional(source.Min, &b.minimum),
		Max:            copyOptional(source.Max, &b.maximum),
		End:            source.End,
		Limit:          source.Limit,
		TimeoutMs:      source.TimeoutMs,
		MinRevision:    source.MinRevision,
		MaxStalenessMs: source.MaxStalenessMs,
	}
}

func copyOptional(source, storage *int64) *int64 {
	if source == nil {
		return nil
	}
	*storage = *source
	return storage
}
