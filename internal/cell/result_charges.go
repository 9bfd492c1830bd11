package cell

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

// resultCharges tells whose results fill a bucket. It is not replicated, and affects only what a leader admits. A result
// from a checkpoint or from another cell has no principal.
type resultCharges struct {
	bytesByPrincipal map[uint32]int64
	// exemptBytes holds the payloads of the commands without a cost limit. No leader reserves those, so they must not take
	// the memory for transactions. They count against the memory budget, like the result of a put.
	exemptBytes int64
}

// chargePayload records a new payload of request in charges. principal may be 0.
func (s *resultSet) chargePayload(charges *resultCharges, request *RequestKey, principal uint32, sizeBytes int64) {
	switch operationType := cutlinev1.OperationType(request.fingerprint.operationType); {
	case operationType != 0 && !operationType.HasCostLimit():
		charges.exemptBytes += sizeBytes
		s.exemptBytes += sizeBytes
	case principal != 0:
		addPrincipalBytes(&charges.bytesByPrincipal, principal, sizeBytes)
		addPrincipalBytes(&s.chargeChanges, principal, sizeBytes)
	}
}

func (s *resultSet) releaseCharges(charges *resultCharges) {
	s.exemptBytes -= charges.exemptBytes
	for principal, sizeBytes := range charges.bytesByPrincipal {
		addPrincipalBytes(&s.chargeChanges, principal, -sizeBytes)
	}
}

func addPrincipalBytes(sizes *map[uint32]int64, principal uint32, sizeBytes int64) {
	if *sizes == nil {
		*sizes = make(map[uint32]int64)
	}
	(*sizes)[principal] += sizeBytes
}

// GetTxnResultBytes returns the part of GetMemoryBytes that holds the responses of transactions.
func (c *Cell) GetTxnResultBytes() int64 { return c.results.payloadBytes - c.results.exemptBytes }

// DrainTxnResultChanges passes visit the change of each principal's part of GetTxnResultBytes since the last call.
func (c *Cell) DrainTxnResultChanges(visit func(principal uint32, changeBytes int64)) {
	if len(c.results.chargeChanges) == 0 {
		return
	}
	for principal, changeBytes := range c.results.chargeChanges {
		visit(principal, changeBytes)
	}
	clear(c.results.chargeChanges)
}
