package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// The chunks of a payloadLog double in size between these bounds, unless a payload is larger.
	minPayloadChunkBytes = 256
	maxPayloadChunkBytes = 64 << 10
	// maxLengthBytes bounds the varint of a payload's length.
	maxLengthBytes = 5
)

// payloadLog holds the variable-size parts of the results of a bucket. A copy of the struct
// is an immutable prefix that any goroutine may read.
type payloadLog struct {
	// Each chunk has its full length; the last one is used up to usedBytes.
	chunks      [][]byte
	usedBytes   int
	memoryBytes int64
}

// addPayload copies payload, and returns its address.
func (l *payloadLog) addPayload(payload []byte) int64 {
	size, lastIndex := maxLengthBytes+len(payload), len(l.chunks)-1
	if lastIndex < 0 || size > len(l.chunks[lastIndex])-l.usedBytes {
		size = max(size, minPayloadChunkBytes, int(min(l.memoryBytes, maxPayloadChunkBytes)))
		l.chunks, l.usedBytes, l.memoryBytes = append(l.chunks, make([]byte, size)), 0, l.memoryBytes+int64(size)
		lastIndex++
	}
	address := int64(lastIndex)<<32 | int64(l.usedBytes)
	l.usedBytes = len(codec.AppendBytes(l.chunks[lastIndex][:l.usedBytes], payload))
	return address
}

func (l *payloadLog) getPayload(address int64) []byte {
	return codec.NewReader(l.chunks[address>>32][uint32(address):]).ReadBytes()
}

func (code outcomeCode) hasPayload() bool {
	return code == codeTxnExecuted || code == codeTxnFailed || code == codeResultStored
}

// storeResult keeps result, which has no error, for the retries of write.
func (c *Cell) storeResult(write *command, result *cutlinev1.Result) Outcome {
	payload, _ := result.MarshalVT() // It has no failing path.
	return c.results.addOutcomeWithPayload(&write.request, write.principal, Outcome{revision: c.revision, code: codeResultStored}, payload)
}

// storeFailure keeps failure for the retries of write.
func (c *Cell) storeFailure(write *command, failure *cutlinev1.Error) Outcome {
	c.expiry.leases.PrepareStoredError(failure)
	payload, _ := failure.MarshalVT() // It has no failing path.
	return c.results.addOutcomeWithPayload(&write.request, write.principal, Outcome{revision: c.revision, code: codeTxnFailed}, payload)
}

// addOutcomeWithPayload is addOutcome for an outcome whose code has a payload. It returns
// outcome with the address of the payload as its detail. principal is 0 if it is unknown.
func (s *resultSet) addOutcomeWithPayload(request *RequestKey, principal uint32, outcome Outcome, payload []byte) Outcome {
	bucket := s.ensureBucket(request.Deadline)
	s.chargePayload(&bucket.charges, request, principal, int64(len(payload)))
	payloads := &bucket.payloads
	previousBytes := payloads.memoryBytes
	outcome.detail = payloads.addPayload(payload)
	s.payloadBytes += payloads.memoryBytes - previousBytes
	s.addOutcome(request, outcome)
	return outcome
}

// getPayload returns the payload of the stored outcome of a request with deadline.
func (s *resultSet) getPayload(deadline int64, outcome Outcome) []byte {
	return s.findBucket(deadline).payloads.getPayload(outcome.detail)
}
