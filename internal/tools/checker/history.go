// Package checker verifies what clients sent and received against the guarantees
// of Cutline. It knows only the public API, and shares no logic with the server.
//
// The package reads no clock and opens no file or socket, and Verify is a function
// of its arguments, so a deterministic simulation can use it with virtual time.
// Package recorder produces a History from a running cluster.
//
// A History must hold every write to the keys that it mentions, and those keys
// must be absent at its start. Verification is fast if values are unique, and if a
// key has at most a few thousand operations, about ten of them concurrent, and
// about ten writes with an unknown outcome. A History is not safe for concurrent use.
package checker

import (
	"strconv"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Timestamp is an observer's time in Unix nanoseconds. All timestamps of a History
// come from one monotonic clock. Events with equal timestamps are concurrent.
type Timestamp int64

// ByteString is a key or a value. Its text form escapes bytes that are not
// printable ASCII, so that JSON preserves them.
type ByteString string

// MarshalText implements encoding.TextMarshaler.
func (s ByteString) MarshalText() ([]byte, error) {
	quoted := strconv.AppendQuoteToASCII(nil, string(s))
	return quoted[1 : len(quoted)-1], nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteString) UnmarshalText(text []byte) error {
	unquoted, err := strconv.Unquote(`"` + string(text) + `"`)
	*s = ByteString(unquoted)
	return err
}

// Kind is the type of a request.
type Kind string

// The kinds of Operation.
const (
	KindGet       Kind = "get"
	KindList      Kind = "list"
	KindPut       Kind = "put"
	KindDelete    Kind = "delete"
	KindIncrement Kind = "increment"
	KindAdvance   Kind = "advance"
	KindTxn       Kind = "txn"
	KindReadTxn   Kind = "read_txn"
	KindWriteRows Kind = "write_rows"
	// KindTransfer and KindAudit are the transactions of a Ledger.
	KindTransfer Kind = "transfer"
	KindAudit    Kind = "audit"
)

// Outcome is what a client learned about a request.
type Outcome string

// OutcomeRefused and OutcomeInvalid guarantee that the request had no effect.
const (
	OutcomeOK              Outcome = "ok"
	OutcomeNotFound        Outcome = "not_found"
	OutcomeConditionFailed Outcome = "condition_failed"
	OutcomeRefused         Outcome = "refused"
	OutcomeInvalid         Outcome = "invalid"
	OutcomeExpired         Outcome = "expired"
	OutcomeUnknown         Outcome = "unknown"
)

// History is the record of one run.
type History struct {
	// Retention is the cluster's retention window, or 0 if it is not known. If set,
	// timestamps must be within Retention/4 of cluster time.
	Retention     time.Duration
	Operations    []*Operation
	SnapshotReads []*SnapshotRead
	Cuts          []*CutObservation
	Pins          []*Pin
	Windows       []*Window
	Feeds         []*Feed
	Ledgers       []*Ledger
	Leases        LeaseHistory
	// HasTransfers is set if the run had clients of transfers, even if they could not create a ledger.
	HasTransfers bool
	// NamespaceCalls are recorded only by the simulation, and are not encoded.
	NamespaceCalls []*NamespaceCall
	// Recoveries are in the order of their calls.
	Recoveries []*Recovery
	// Failures are the reasons why the run is incomplete. Each fails the check.
	Failures []string
}

// Row is a row that a read returned.
type Row struct {
	Key            ByteString `json:"key"`
	Value          ByteString `json:"value"`
	Revision       int64      `json:"revision"`
	CreateRevision int64      `json:"create_revision"`
	Version        uint64     `json:"version"`
	SourceRevision int64      `json:"source_revision,omitempty"`
}

// Operation is a linearizable request and its response.
type Operation struct {
	Client string     `json:"client"`
	Kind   Kind       `json:"kind"`
	Key    ByteString `json:"key"`
	// End bounds the keys that a list or a write of rows covered; empty is unbounded.
	End           ByteString `json:"end,omitempty"`
	Value         ByteString `json:"value,omitempty"`
	IfRevision    *int64     `json:"if_revision,omitempty"`
	AfterRevision int64      `json:"after_revision,omitempty"`
	Delta         int64      `json:"delta,omitempty"`
	Min           *int64     `json:"min,omitempty"`
	Max           *int64     `json:"max,omitempty"`
	Call          Timestamp  `json:"call"`
	Return        Timestamp  `json:"return"`
	Outcome       Outcome    `json:"outcome"`
	Error         string     `json:"error,omitempty"`
	// Revision is that of the write, or that at which the request was evaluated.
	Revision int64 `json:"revision,omitempty"`
	Counter  int64 `json:"counter,omitempty"`
	Rows     []Row `json:"rows,omitempty"`
	// Txn is not 0 for a part of a transaction or of a write of rows, and the same for all its parts.
	Txn int `json:"txn,omitempty"`
	// IsCrossCell is set for a part of a transfer or of an audit.
	IsCrossCell bool `json:"is_cross_cell,omitempty"`
	// IsRow is set for a part of a write of rows, which may have a SourceRevision.
	IsRow          bool  `json:"is_row,omitempty"`
	SourceRevision int64 `json:"source_revision,omitempty"`
	// Repetitions holds the later results of a write of rows.
	Repetitions []RowsResult `json:"repetitions,omitempty"`
	// IsRepeated is set if a write of rows was sent again after its result, and may have been evaluated again.
	IsRepeated bool `json:"is_repeated,omitempty"`
	// ExpiresFrom is set for a put with a TTL or a lease. The cluster may delete its row once, from that time.
	ExpiresFrom Timestamp `json:"expires_from,omitempty"`
	// IsRetried is set if an attempt with an unknown outcome has preceded the one that got the result.
	IsRetried bool `json:"is_retried,omitempty"`

	// isExpiry marks the delete that the cluster makes of the row with Value.
	isExpiry bool
	// isSeparated marks a part that a recovery may have kept without the others.
	isSeparated bool
	// lostRevision is the revision of an acknowledged write in a lost interval.
	lostRevision int64
	// lostInterval is the interval that contains lostRevision.
	lostInterval LostInterval
	// effectInterval, unless zero, holds the only revisions at which a write with an unknown outcome can take effect.
	effectInterval LostInterval
	// parts holds the writes of a transaction or the rows until Finish.
	parts []*Operation
}

// SnapshotRead is a scan or a get at a cut or a time, or a get or a page of a list with bounds.
type SnapshotRead struct {
	Client string `json:"client"`
	// Start and End bound the keys that the read covered; an empty End is
	// unbounded. A get of key covers [key, key+"\x00").
	Start ByteString `json:"start"`
	End   ByteString `json:"end"`
	// Exactly one of Cut and AsOf is set, also for a read through a pin. The
	// History must hold an observation of Cut with the ranges that were read.
	Cut     uint64    `json:"cut,omitempty"`
	AsOf    int64     `json:"as_of,omitempty"`
	Pin     string    `json:"pin,omitempty"`
	Replica string    `json:"replica,omitempty"`
	Call    Timestamp `json:"call"`
	Return  Timestamp `json:"return"`
	// Outcome is OutcomeOK, without rows, for a get of an absent key.
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	Rows    []Row   `json:"rows,omitempty"`
	// Bounds is set for a read with bounds, whose AsOf is the revision of its result.
	Bounds *ReadBounds `json:"bounds,omitempty"`
}

// RangePosition is the position of the keys in [Start, End).
type RangePosition struct {
	Start    ByteString `json:"start"`
	End      ByteString `json:"end"`
	Position int64      `json:"position"`
}

// CutObservation is a response to a request for a cut.
type CutObservation struct {
	Client string `json:"client"`
	// ExpectedNumber is the number that was requested, or the successor of the
	// previous cut of a stream; 0 if any number is valid.
	ExpectedNumber uint64 `json:"expected_number,omitempty"`
	// WriteKey and WriteRevision are set if the request was for the first cut that
	// contains this write.
	WriteKey      ByteString `json:"write_key,omitempty"`
	WriteRevision int64      `json:"write_revision,omitempty"`
	Return        Timestamp  `json:"return"`
	Outcome       Outcome    `json:"outcome"`

	Number    uint64          `json:"number,omitempty"`
	Watermark int64           `json:"watermark,omitempty"`
	SealedAt  int64           `json:"sealed_at,omitempty"`
	Lagging   []RangePosition `json:"lagging,omitempty"`
	// Ranges is empty, or covers every key in order.
	Ranges  []RangePosition `json:"ranges,omitempty"`
	Horizon int64           `json:"horizon,omitempty"`
	// SnapshotRanges, unless it is empty, replaces Ranges for reads and feeds.
	SnapshotRanges []RangePosition `json:"snapshot_ranges,omitempty"`
}

// Pin is an interval in which a pin certainly existed.
type Pin struct {
	Name string `json:"name"`
	Cut  uint64 `json:"cut,omitempty"`
	AsOf int64  `json:"as_of,omitempty"`
	// Start and End bound the pinned keys; an empty End is unbounded.
	Start ByteString `json:"start,omitempty"`
	End   ByteString `json:"end,omitempty"`
	// LiveFrom is when the creation was acknowledged.
	LiveFrom Timestamp `json:"live_from"`
	// LiveUntil is when the deletion was first requested, or the earliest time at
	// which the pin may expire; 0 if neither applies.
	LiveUntil Timestamp `json:"live_until,omitempty"`
}

var operationKinds = map[cutlinev1.OperationType]Kind{
	cutlinev1.OperationType_OPERATION_TYPE_GET:        KindGet,
	cutlinev1.OperationType_OPERATION_TYPE_LIST:       KindList,
	cutlinev1.OperationType_OPERATION_TYPE_PUT:        KindPut,
	cutlinev1.OperationType_OPERATION_TYPE_DELETE:     KindDelete,
	cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:  KindIncrement,
	cutlinev1.OperationType_OPERATION_TYPE_ADVANCE:    KindAdvance,
	cutlinev1.OperationType_OPERATION_TYPE_TXN:        KindTxn,
	cutlinev1.OperationType_OPERATION_TYPE_READ_TXN:   KindReadTxn,
	cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS: KindWriteRows,
}

// BeginOperation records that client is about to send request. The outcome is
// unknown until Finish is called on the result. Retries with one request ID are
// one operation.
func (h *History) BeginOperation(client string, request *cutlinev1.Operation, now Timestamp) *Operation {
	operation := &Operation{
		Client: client, Kind: operationKinds[request.GetType()],
		Key: ByteString(request.Key), End: ByteString(request.End), Value: ByteString(request.Value),
		IfRevision: clonePointer(request.IfRevision), AfterRevision: request.AfterRevision,
		Delta: request.Delta, Min: clonePointer(request.Min), Max: clonePointer(request.Max),
		Call: now, Return: now, Outcome: OutcomeUnknown,
	}
	h.Operations = append(h.Operations, operation)
	if request.Type.IsTxn() {
		h.beginTxn(operation, request)
	} else if operation.Kind == KindWriteRows {
		h.beginRows(operation, request)
	}
	return operation
}

// MarkRetried sets IsRetried. It must precede Finish.
func (o *Operation) MarkRetried() {
	o.IsRetried = true
	for _, part := range o.parts {
		part.IsRetried = true
	}
}

// Finish records the final result of the operation.
func (o *Operation) Finish(result *cutlinev1.Result, now Timestamp) {
	o.Return, o.Outcome = now, OutcomeOK
	o.Revision, o.Counter = max(result.Revision, result.Error.GetRevision()), result.Counter
	if result.Error != nil {
		o.Outcome = ClassifyError(result.Error)
	}
	if !o.isAnswered() {
		o.Error = result.Error.GetMessage()
	}
	o.Rows = ConvertRows(result.Rows...)
	if o.Kind == KindGet && result.Row != nil {
		o.Rows = ConvertRows(result.Row)
		o.Rows[0].Key = o.Key
	}
	if len(result.NextKey) != 0 {
		o.End = ByteString(result.NextKey)
	}
	switch o.Kind {
	case KindTxn, KindReadTxn, KindTransfer, KindAudit:
		o.finishTxn(result)
	case KindWriteRows:
		o.finishRows()
	}
}

func (o *Operation) isWrite() bool {
	return o.Kind == KindPut || o.Kind == KindDelete || o.Kind == KindIncrement
}

// isAnswered reports whether the response says something about the state.
func (o *Operation) isAnswered() bool {
	return o.Outcome == OutcomeOK || o.Outcome == OutcomeNotFound || o.Outcome == OutcomeConditionFailed
}

// RecordCut records that client received cut, and returns the observation so that
// the caller can add what was requested.
func (h *History) RecordCut(client string, cut *cutlinev1.Cut, now Timestamp) *CutObservation {
	observation := &CutObservation{
		Client: client, Return: now, Outcome: OutcomeOK,
		Number: cut.Number, Watermark: cut.Watermark, SealedAt: cut.SealedAt,
		Lagging: convertPositions(cut.Lagging), Ranges: convertPositions(cut.Ranges),
		Horizon: cut.Horizon, SnapshotRanges: convertPositions(cut.SnapshotRanges),
	}
	h.Cuts = append(h.Cuts, observation)
	return observation
}

// ClassifyError returns the outcome that err stands for. An error without a code
// that excludes an effect is OutcomeUnknown.
func ClassifyError(err error) Outcome {
	code := cutlinev1.FindError(err).GetCode()
	switch {
	case err == nil:
		return OutcomeOK
	case code.IsRefusal():
		return OutcomeRefused
	case code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
		return OutcomeNotFound
	case code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED:
		return OutcomeConditionFailed
	case code == cutlinev1.ErrorCode_ERROR_CODE_INVALID:
		return OutcomeInvalid
	case code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:
		return OutcomeExpired
	default:
		return OutcomeUnknown
	}
}

// ConvertRows copies rows of the API, except those of etcd namespaces, which no native request has written.
func ConvertRows(rows ...*cutlinev1.Row) []Row {
	var converted []Row
	for _, row := range rows {
		if keyspace.FindNamespacePrefix(row.Key) != nil {
			continue
		}
		converted = append(converted, Row{
			Key: ByteString(row.Key), Value: ByteString(row.Value),
			Revision: row.Revision, CreateRevision: row.CreateRevision, Version: row.Version, SourceRevision: row.SourceRevision,
		})
	}
	return converted
}

func convertPositions(ranges []*cutlinev1.RangePosition) []RangePosition {
	var converted []RangePosition
	for _, keys := range ranges {
		converted = append(converted, RangePosition{ByteString(keys.Start), ByteString(keys.End), keys.Position})
	}
	return converted
}

func clonePointer(pointer *int64) *int64 {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}
