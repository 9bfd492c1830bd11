package cell

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestOnlyTxnResultsAreChargedUntilTheirDeadline(t *testing.T) {
	const principal, payloadBytes = 7, 1000
	var c Cell
	chargedBytes := int64(0)
	requireCharges := func(phase string, expectedBytes int64) {
		t.Helper()
		c.DrainTxnResultChanges(func(_ uint32, changeBytes int64) { chargedBytes += changeBytes })
		if totalBytes := c.GetTxnResultBytes(); chargedBytes != expectedBytes || totalBytes/payloadBytes != expectedBytes/payloadBytes {
			t.Errorf("%s, the principal has %d of %d bytes; expected %d", phase, chargedBytes, totalBytes, expectedBytes)
		}
	}
	addResult := func(operationType cutlinev1.OperationType) {
		request := &RequestKey{Deadline: 1, fingerprint: fingerprint{operationType: uint8(operationType)}}
		request.ID[0] = byte(operationType)
		c.results.addOutcomeWithPayload(request, principal, Outcome{code: codeResultStored}, make([]byte, payloadBytes))
	}
	addResult(cutlinev1.OperationEndLease)
	requireCharges("after a revocation", 0)
	addResult(cutlinev1.OperationType_OPERATION_TYPE_TXN)
	requireCharges("after a transaction", payloadBytes)
	c.results.dropExpired(2 << bucketBits)
	requireCharges("after the deadline", 0)
}
