package namespace

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Status is the outcome of a request. Any but StatusOK means that the request had no effect. Stored results have these values.
type Status uint8

// The statuses from StatusCompacted to StatusTooLarge are errors of etcd.
const (
	StatusOK Status = iota
	StatusCompacted
	StatusFutureRevision
	StatusKeyNotFound
	StatusLeaseNotFound
	StatusLeaseExists
	StatusNoSpace
	StatusTooLarge
	StatusMalformed
	// StatusDiscontinued refuses a read after a recovery or a restore. A KindPurge reopens the namespace.
	StatusDiscontinued
	// StatusLoading refuses a request before KindFinishLoad, and StatusOpen a KindLoad after it.
	StatusLoading
	StatusOpen
	StatusDestroyed
	// StatusPending refuses a request that must wait for the steps of an earlier write.
	StatusPending
	// StatusTruncated refuses all but KindDestroy once a recovery may have lost rows of a KindLoad.
	StatusTruncated
	// StatusEmptied refuses all writes but a load and KindDestroy once the cell has started again without rows.
	StatusEmptied
	// StatusSuperseded refuses the requests of a refill after the StartRefill of another one.
	StatusSuperseded
)

// Response is the result of a Request. See Kind for the fields after IsPending.
type Response struct {
	Status Status
	// Revision and Floor are those of the namespace after the request. Floor is its oldest readable revision, or negative.
	Revision, Floor int64
	// IsPending is set while a write is applied in steps, which then has the next revision. That is the write of this
	// response if it is a KindTxn that writes, or a KindRevokeLease, and has StatusOK.
	IsPending bool

	// LiveBytes counts against the quota, and HistoryBytes is compacted to stay within it. Only KindDescribe sets them.
	LiveBytes, HistoryBytes int64
	HasMore                 bool
	// Outcomes has the outcome of the comparisons of each executed transaction, and Results one for each executed
	// operation that is no transaction, both in the order of execution.
	Outcomes []bool
	Results  []OperationResult
	Leases   []Lease
	Keys     [][]byte
	NextKey  []byte
	// NextEvent is the position of the first change that the response does not cover.
	NextEvent Position

	encodedEvents []byte
}

// HasSuspendedLeases reports whether r, the response to a KindDescribe, is that of a restored namespace whose leases any
// write would start. Only a call of an etcd client may send that write. Such a response has LiveBytes.
func (r *Response) HasSuspendedLeases() bool { return r.Status == StatusDiscontinued && r.HasMore }

func (r *Response) listIntegers() [4]*int64 {
	return [...]*int64{&r.Revision, &r.Floor, &r.LiveBytes, &r.HistoryBytes}
}

func (r *Response) encode(capacity int) []byte {
	const fixedBytes = 48
	buffer := append(make([]byte, 0, fixedBytes+capacity), byte(r.Status))
	for _, field := range r.listIntegers() {
		buffer = codec.AppendInt(buffer, *field)
	}
	buffer = codec.AppendUint(codec.AppendBool(codec.AppendBool(buffer, r.IsPending), r.HasMore), uint64(len(r.Outcomes)))
	for _, isMet := range r.Outcomes {
		buffer = codec.AppendBool(buffer, isMet)
	}
	buffer = codec.AppendUint(buffer, uint64(len(r.Results)))
	for index := range r.Results {
		result := &r.Results[index]
		buffer = result.Page.appendTo(codec.AppendInt(codec.AppendInt(buffer, result.Revision), result.DeletedCount))
	}
	buffer = codec.AppendUint(appendLeases(buffer, r.Leases), uint64(len(r.Keys)))
	for _, key := range r.Keys {
		buffer = codec.AppendBytes(buffer, key)
	}
	return append(r.NextEvent.appendTo(codec.AppendBytes(buffer, r.NextKey)), r.encodedEvents...)
}

// DecodeResponse returns the response in result, which has no error. The response aliases result.
func DecodeResponse(result *cutlinev1.Result) (*Response, error) {
	reader := codec.NewReader(result.GetRow().GetValue())
	response := &Response{Status: Status(reader.ReadUint())}
	for _, field := range response.listIntegers() {
		*field = reader.ReadInt()
	}
	response.IsPending = reader.ReadBool()
	response.HasMore = reader.ReadBool()
	for range reader.ReadCount() {
		response.Outcomes = append(response.Outcomes, reader.ReadBool())
	}
	for range reader.ReadCount() {
		decoded := OperationResult{Revision: reader.ReadInt(), DeletedCount: reader.ReadInt(), Page: readPage(reader)}
		response.Results = append(response.Results, decoded)
	}
	response.Leases = readLeases(reader)
	for range reader.ReadCount() {
		response.Keys = append(response.Keys, reader.ReadBytes())
	}
	response.NextKey = reader.ReadBytes()
	response.NextEvent = readPosition(reader)
	response.encodedEvents = reader.ReadRest()
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode the response of a namespace: %w", err)
	}
	return response, nil
}
