package twophase

import (
	"bytes"
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

// AttemptID identifies one attempt of a transaction. It is the request ID of its Prepare and Decide operations.
type AttemptID [cutlinev1.RequestIDBytes]byte

func readID(reader *codec.Reader) (id [cutlinev1.RequestIDBytes]byte) {
	copy(id[:], reader.ReadFixed(len(id)))
	return id
}

// Priority is equal in all attempts of a request, so a transaction that aborts repeatedly becomes the oldest.
type Priority struct {
	Deadline  int64
	RequestID [cutlinev1.RequestIDBytes]byte
}

// IsOlderThan reports whether a transaction with p may wait for one with other.
func (p Priority) IsOlderThan(other Priority) bool {
	return cmp.Or(cmp.Compare(p.Deadline, other.Deadline), bytes.Compare(p.RequestID[:], other.RequestID[:])) < 0
}

// Branch selects the operations of a transaction. It is an index of the arrays in this package.
type Branch uint8

// The branches.
const (
	SuccessBranch Branch = iota
	FailureBranch
	BranchCount
)

// ListOperations returns the operations of request in b.
func (b Branch) ListOperations(request *cutlinev1.TxnRequest) []*cutlinev1.TxnOperation {
	if b == SuccessBranch {
		return request.Success
	}
	return request.Failure
}

// Verdict is the Result.counter of a Prepare, a Decide or a Settle. Logs and checkpoints store these values.
type Verdict int64

const (
	// NoWrites is the verdict of a vote, and of an attempt whose intents must be removed without effect.
	NoWrites Verdict = iota
	// CommitSuccess states that the intents must apply SuccessBranch.
	CommitSuccess
	// CommitFailure states that the intents must apply FailureBranch.
	CommitFailure
	// Aborted is NoWrites for an attempt without a response. Result.next_key is the key that caused the abort.
	// Result.row is set if a write has only reserved that key.
	Aborted
	// AlreadyCommitted answers a Prepare without a vote or an intent, because the cell has applied an earlier attempt of
	// the request. It needs directory.FeatureLevelCorrectedApply.
	AlreadyCommitted
)

// NewCommitVerdict returns the verdict that applies branch.
func NewCommitVerdict(branch Branch) Verdict { return CommitSuccess + Verdict(branch) }

// GetBranch returns the branch that v applies, if any.
func (v Verdict) GetBranch() (branch Branch, isCommit bool) {
	return Branch(v - CommitSuccess), v == CommitSuccess || v == CommitFailure
}

// Prepare is the value of a cutlinev1.OperationPrepare, whose key is one of Part and whose deadline is the request's.
type Prepare struct {
	RequestID [cutlinev1.RequestIDBytes]byte
	HomeKey   []byte
	// IsOnlyPrepare is set if the attempt holds no other lock, and may therefore wait for any transaction.
	IsOnlyPrepare bool
	// Part is an encoded TxnRequest.
	Part []byte
}

// fixedFieldBytes is room for the IDs, integers and lengths of a message.
const fixedFieldBytes = 48

// Encode returns the input of DecodePrepare.
func (p *Prepare) Encode() []byte {
	buffer := make([]byte, 0, fixedFieldBytes+len(p.HomeKey)+len(p.Part))
	buffer = append(buffer, p.RequestID[:]...)
	buffer = codec.AppendBytes(buffer, p.HomeKey)
	buffer = codec.AppendBool(buffer, p.IsOnlyPrepare)
	return codec.AppendBytes(buffer, p.Part)
}

// DecodePrepare returns a message that aliases encoded.
func DecodePrepare(encoded []byte) (Prepare, error) {
	reader := codec.NewReader(encoded)
	decoded := Prepare{
		RequestID: readID(reader), HomeKey: reader.ReadBytes(), IsOnlyPrepare: reader.ReadBool(), Part: reader.ReadBytes(),
	}
	return decoded, reader.Finish()
}

// GetPart returns the encoded TxnRequest of a Prepare or a Decide. It is empty if step is malformed.
func GetPart(step *cutlinev1.Operation) []byte {
	if step.Type == cutlinev1.OperationPrepare {
		prepare, _ := DecodePrepare(step.Value)
		return prepare.Part
	}
	decide, _ := DecodeDecide(step.Value)
	return decide.Part
}

// DecodePart returns the valid transaction in encoded, and its accesses. Both alias encoded and buffer.
func DecodePart(encoded []byte, buffer *cutlinev1.TxnBuffer) (*cutlinev1.TxnRequest, []cutlinev1.TxnAccess, error) {
	operation := cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Value: encoded}
	request, accesses, failure := operation.DecodeCommittedTxn(buffer, true)
	if failure != nil {
		return nil, nil, failure
	}
	return request, accesses, nil
}

// Vote is the row value in the result of a Prepare.
type Vote struct {
	// Key is that of the Prepare.
	Key []byte
	// Revision is that of the intent. In the rows of Branches it stands for the revision of the transaction.
	Revision         int64
	AreConditionsMet bool
	Branches         [BranchCount]BranchVote
}

// BranchVote is what a part returns if a branch runs.
type BranchVote struct {
	HasWrites bool
	// Response is an encoded TxnResponse, with the results of the operations that precede Failure. From
	// directory.FeatureLevelCorrectedApply on, a row whose TTL the part starts has that TTL, negated, as its expires_at.
	Response []byte
	// Failure is an encoded Error, or empty.
	Failure []byte
	// VisitedRowCount counts towards cutlinev1.MaxTxnRows. It is 0 below directory.FeatureLevelCorrectedApply.
	VisitedRowCount int
}

// Encode returns the input of DecodeVote.
func (v *Vote) Encode() []byte {
	sizeBytes := fixedFieldBytes + len(v.Key)
	for _, branch := range v.Branches {
		sizeBytes += len(branch.Response) + len(branch.Failure)
	}
	buffer := codec.AppendBytes(make([]byte, 0, sizeBytes), v.Key)
	buffer = codec.AppendInt(buffer, v.Revision)
	buffer = codec.AppendBool(buffer, v.AreConditionsMet)
	for _, branch := range v.Branches {
		buffer = codec.AppendBool(buffer, branch.HasWrites)
		buffer = codec.AppendBytes(buffer, branch.Response)
		buffer = codec.AppendBytes(buffer, branch.Failure)
	}
	if v.Branches[SuccessBranch].VisitedRowCount > 0 || v.Branches[FailureBranch].VisitedRowCount > 0 {
		for _, branch := range v.Branches {
			buffer = codec.AppendUint(buffer, uint64(branch.VisitedRowCount))
		}
	}
	return buffer
}

// DecodeVote returns a vote that aliases encoded.
func DecodeVote(encoded []byte) (Vote, error) {
	reader := codec.NewReader(encoded)
	vote := Vote{Key: reader.ReadBytes(), Revision: reader.ReadInt(), AreConditionsMet: reader.ReadBool()}
	for branch := range vote.Branches {
		vote.Branches[branch] = BranchVote{
			HasWrites: reader.ReadBool(), Response: reader.ReadBytes(), Failure: reader.ReadBytes(),
		}
	}
	if reader.HasMore() {
		for branch := range vote.Branches {
			vote.Branches[branch].VisitedRowCount = int(reader.ReadUint())
		}
	}
	return vote, reader.Finish()
}

// Decide is the value of a cutlinev1.OperationDecide, whose key is the home key and whose deadline is the request's.
// Its after_revision is at least the revision of each vote.
type Decide struct {
	RequestID [cutlinev1.RequestIDBytes]byte
	// RequestDigest is the digest of the client's operation, with which the home stores the response.
	RequestDigest uint64
	// IsReadOnly is set if the response need not be stored.
	IsReadOnly bool
	// Part is the encoded TxnRequest of the home.
	Part []byte
	// PartIndexes has an element for each operation of a branch: 0 for the home, or 1 plus an index of Votes.
	PartIndexes [BranchCount][]byte
	// Votes holds the encoded Vote of each other part.
	Votes [][]byte
}

// NewInquiry returns a Decide for the request of d that only asks the home for its stored response. Its one vote is
// stale, so the home answers Aborted if it has none.
func (d *Decide) NewInquiry(homeKey []byte) *Decide {
	read := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: homeKey}}}
	part, _ := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{read}}).MarshalVT() // It has no failing path.
	return &Decide{RequestID: d.RequestID, RequestDigest: d.RequestDigest, Part: part, Votes: [][]byte{new(Vote).Encode()}}
}

// AppendEncoding appends the input of DecodeDecide to buffer.
func (d *Decide) AppendEncoding(buffer []byte) []byte {
	buffer = append(buffer, d.RequestID[:]...)
	buffer = codec.AppendUint(buffer, d.RequestDigest)
	buffer = codec.AppendBool(buffer, d.IsReadOnly)
	buffer = codec.AppendBytes(buffer, d.Part)
	for _, indexes := range d.PartIndexes {
		buffer = codec.AppendBytes(buffer, indexes)
	}
	return appendByteStrings(buffer, d.Votes)
}

// DecodeDecide returns a message that aliases encoded.
func DecodeDecide(encoded []byte) (Decide, error) {
	reader := codec.NewReader(encoded)
	decoded := Decide{
		RequestID: readID(reader), RequestDigest: reader.ReadUint(), IsReadOnly: reader.ReadBool(), Part: reader.ReadBytes(),
	}
	for branch := range decoded.PartIndexes {
		decoded.PartIndexes[branch] = reader.ReadBytes()
	}
	decoded.Votes = readByteStrings(reader)
	return decoded, reader.Finish()
}

func appendByteStrings(buffer []byte, values [][]byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(values)))
	for _, value := range values {
		buffer = codec.AppendBytes(buffer, value)
	}
	return buffer
}

func readByteStrings(reader *codec.Reader) (values [][]byte) {
	for range reader.ReadCount() {
		values = append(values, reader.ReadBytes())
	}
	return values
}

// Resolve is the value of a cutlinev1.OperationResolve, whose key is that of the Prepare. Its after_revision is
// Revision.
type Resolve struct {
	Attempt AttemptID
	Verdict Verdict
	// Revision is that of the home's answer, or 0 if the coordinator has aborted the attempt by itself.
	Revision int64
}

// NewResolve returns the message that follows answer, the result of a Decide or a Settle of attempt.
func NewResolve(attempt AttemptID, answer *cutlinev1.Result) Resolve {
	return Resolve{Attempt: attempt, Verdict: Verdict(answer.Counter), Revision: answer.Revision}
}

// BuildOperation returns the operation that resolves the intent at key.
func (r *Resolve) BuildOperation(key []byte) *cutlinev1.Operation {
	value := append(make([]byte, 0, fixedFieldBytes), r.Attempt[:]...)
	value = codec.AppendInt(value, int64(r.Verdict))
	value = codec.AppendInt(value, r.Revision)
	return &cutlinev1.Operation{Type: cutlinev1.OperationResolve, Key: key, Value: value, AfterRevision: r.Revision}
}

// DecodeResolve decodes the value of Resolve.BuildOperation.
func DecodeResolve(encoded []byte) (Resolve, error) {
	reader := codec.NewReader(encoded)
	decoded := Resolve{Attempt: readID(reader), Verdict: Verdict(reader.ReadInt()), Revision: reader.ReadInt()}
	return decoded, reader.Finish()
}

// Settle is the value of a cutlinev1.OperationSettle, whose key is the home key.
type Settle struct {
	Attempt AttemptID
	// Deadline is that of the request.
	Deadline int64
}

// BuildSettle returns the operation that asks the home for the verdict of i. An abort marker gets a revision above that
// of i, so a home that may have lost the marker can tell that from the vote.
func (i *Intent) BuildSettle() *cutlinev1.Operation {
	value := codec.AppendInt(bytes.Clone(i.Attempt[:]), i.Priority.Deadline)
	return &cutlinev1.Operation{Type: cutlinev1.OperationSettle, Key: i.HomeKey, Value: value, AfterRevision: i.Revision}
}

// DecodeSettle decodes the value of Intent.BuildSettle.
func DecodeSettle(encoded []byte) (Settle, error) {
	reader := codec.NewReader(encoded)
	decoded := Settle{Attempt: readID(reader), Deadline: reader.ReadInt()}
	return decoded, reader.Finish()
}

// Forget is the value of a cutlinev1.OperationForget. The cell of its key ignores the attempts of other cells.
type Forget []AttemptID

// BuildOperation returns the operation that removes the decisions of f from the cell of homeKey.
func (f Forget) BuildOperation(homeKey []byte) *cutlinev1.Operation {
	value := make([]byte, 0, len(f)*len(AttemptID{}))
	for _, attempt := range f {
		value = append(value, attempt[:]...)
	}
	return &cutlinev1.Operation{Type: cutlinev1.OperationForget, Key: homeKey, Value: value}
}

// DecodeForget decodes the value of Forget.BuildOperation.
func DecodeForget(encoded []byte) (attempts Forget, _ error) {
	reader := codec.NewReader(encoded)
	for reader.HasMore() {
		attempts = append(attempts, readID(reader))
	}
	return attempts, reader.Finish()
}
