package namespace

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// MaxRequestBytes is etcd's default limit of a request.
	MaxRequestBytes = 1536 << 10
	// MaxKeyBytes leaves room for the longest prefix, section and position within cutlinev1.MaxKeyBytes.
	MaxKeyBytes = 3968
)

// Kind selects what a Request does. Logs store these values.
type Kind uint8

// Each kind names the fields of Request that it uses, and those of Response that it sets.
const (
	// KindTxn executes Txn, and sets Outcomes and Results. Without writes it is a read.
	KindTxn Kind = iota
	// KindGrantLease, KindRevokeLease and KindRenewLeases use Leases. A renewal also sets Leases.
	KindGrantLease
	KindRevokeLease
	KindRenewLeases
	// KindCompact raises the floor to Revision. Like KindPurge, it sets HasMore if a KindPurge has work to do.
	KindCompact
	// KindPurge executes a step of a pending write, or else removes compacted events. Like every write, it first reopens a discontinued namespace.
	KindPurge
	// KindLoad adds Rows and Leases to a namespace that has had no other write. KindFinishLoad opens it, above the
	// after_revision of its operation. Both can be repeated. Their Revision is 0, or that of the response to StartRefill.
	KindLoad
	KindFinishLoad
	// KindDestroy ends a namespace for good, and deletes some rows. It sets HasMore until none is left.
	KindDestroy

	// The remaining kinds are reads. KindDescribe sets only the fields that every response has.
	KindDescribe
	// KindScan continues the Remainder of a page as Scan, and sets one of Results.
	KindScan
	// KindReadEvents uses Scan, and sets NextEvent and the result of DecodeEvents.
	KindReadEvents
	// KindReadLease sets Leases for the one of Leases. With a positive Scan.RowLimit, it also sets Keys and NextKey, from Scan.Keys.Start on.
	KindReadLease
	// KindListLeases sets Leases and NextKey, from Scan.Keys.Start on.
	KindListLeases
)

// The array has this length only if the constant covers all kinds.
var _ [KindListLeases + 1]struct{} = [cutlinev1.NamespaceKindCount]struct{}{}

// StartRefill, as the Revision of a KindLoad, removes some rows of an earlier load, and sets HasMore until none is left.
// It needs directory.FeatureLevelCorrectedApply.
const StartRefill = -1

// Target identifies a namespace. Each request carries it, so a cell needs no copy of the directory.
type Target struct {
	Prefix     []byte
	QuotaBytes int64
	// CreatedAt is that of directory.Namespace.
	CreatedAt int64
	// StepKeyCount is the number of keys that a write deletes at once, or 0 for MaxAtomicKeyCount.
	StepKeyCount int
	// IsConverted is set if the namespace starts with KindLoad, and not empty.
	IsConverted bool
	// DiscardsValues makes a deletion keep no large value in the history, because the disks have no space for the copies.
	// It needs directory.FeatureLevelCorrectedApply.
	DiscardsValues bool
	// SuspendsLeases makes a KindLoad store suspended leases. It needs directory.FeatureLevelCorrectedApply.
	SuspendsLeases bool
	// RenumbersKeys makes a reopening renumber the writes in a lost interval. It needs directory.FeatureLevelRenumberedKeys.
	RenumbersKeys bool
}

// These flags of a Target share one field, in which earlier levels have only the first.
const (
	isConvertedFlag = 1 << iota
	discardsValuesFlag
	suspendsLeasesFlag
	renumbersKeysFlag
)

func (t *Target) getFlags() (flags uint64) {
	if t.IsConverted {
		flags |= isConvertedFlag
	}
	if t.DiscardsValues {
		flags |= discardsValuesFlag
	}
	if t.SuspendsLeases {
		flags |= suspendsLeasesFlag
	}
	if t.RenumbersKeys {
		flags |= renumbersKeysFlag
	}
	return flags
}

// NewTarget returns the Target of the namespace with record.
func NewTarget(record *directory.Namespace) Target {
	return Target{
		Prefix: record.GetPrefix(), QuotaBytes: record.QuotaBytes, CreatedAt: record.CreatedAt,
		IsConverted: record.State == directory.NamespaceLoading || record.LoadedAt != 0,
	}
}

// Request is a read or a write of a namespace.
type Request struct {
	Kind     Kind
	Txn      *pb.TxnRequest
	Revision int64
	Scan     Scan
	Leases   []Lease
	Rows     []*mvccpb.KeyValue
}

// GetOperationType returns the type by which the nodes route and admit r.
func (r *Request) GetOperationType() cutlinev1.OperationType {
	switch {
	case r.Kind >= KindDescribe:
		return cutlinev1.OperationReadNamespace
	case r.Kind == KindRenewLeases:
		return cutlinev1.OperationRenewNamespaceLeases
	case r.Kind == KindGrantLease || r.Kind == KindLoad || hasOperation(r.Txn, isPut):
		return cutlinev1.OperationGrowNamespace
	case r.Kind == KindTxn && !hasOperation(r.Txn, isDelete):
		return cutlinev1.OperationReadNamespace
	}
	return cutlinev1.OperationShrinkNamespace
}

// ChangesKeys reports whether r is a write that may raise the revision.
func (r *Request) ChangesKeys() bool {
	return r.Kind == KindRevokeLease || r.Kind == KindTxn && r.GetOperationType().IsWrite()
}

// MayDiscardValues reports whether r is a deletion, or a step of one. The further pages of its response then need
// HistoricalRows.
func (r *Request) MayDiscardValues() bool {
	return r.GetOperationType() == cutlinev1.OperationShrinkNamespace
}

func isPut(operation *pb.RequestOp) bool    { return operation.GetRequestPut() != nil }
func isDelete(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() != nil }

// hasOperation searches both branches of request and of its nested transactions.
func hasOperation(request *pb.TxnRequest, matches func(*pb.RequestOp) bool) bool {
	containsMatch := func(operation *pb.RequestOp) bool {
		return matches(operation) || hasOperation(operation.GetRequestTxn(), matches)
	}
	return request != nil && (slices.ContainsFunc(request.Success, containsMatch) || slices.ContainsFunc(request.Failure, containsMatch))
}

// BuildOperation returns the operation that executes r in the namespace of target. DecodeResponse decodes its result.
func (r *Request) BuildOperation(target *Target) *cutlinev1.Operation {
	const fixedBytes = 64
	buffer := append(make([]byte, 0, fixedBytes+proto.Size(r.Txn)), byte(r.Kind))
	buffer = codec.AppendUint(codec.AppendInt(codec.AppendInt(buffer, target.QuotaBytes), target.CreatedAt), uint64(target.StepKeyCount))
	buffer = codec.AppendUint(buffer, target.getFlags())
	buffer = appendLeases(r.Scan.appendTo(codec.AppendInt(buffer, r.Revision)), r.Leases)
	buffer = codec.AppendUint(buffer, uint64(len(r.Rows)))
	for _, row := range r.Rows {
		loaded := version{
			position: Position{Revision: row.ModRevision}, createRevision: row.CreateRevision,
			writeCount: row.Version, lease: row.Lease, value: row.Value,
		}
		buffer = loaded.appendKeyValue(buffer, row.Key)
	}
	// The message has no string and no required field, so its encoding cannot fail.
	buffer, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, r.Txn)
	return &cutlinev1.Operation{Type: r.GetOperationType(), Key: target.Prefix, Value: buffer}
}

// IsPurge reports whether operation is a KindPurge.
func IsPurge(operation *cutlinev1.Operation) bool {
	return IsBackgroundStep(operation) && Kind(operation.Value[0]) == KindPurge
}

// IsBackgroundStep reports whether operation is one of the repeated steps of a deletion or a compaction.
func IsBackgroundStep(operation *cutlinev1.Operation) bool {
	if operation.Type != cutlinev1.OperationShrinkNamespace || len(operation.Value) == 0 {
		return false
	}
	return Kind(operation.Value[0]) == KindPurge || Kind(operation.Value[0]) == KindDestroy
}

// CheckKind returns an error if the value of an operation needs a later release.
func CheckKind(encoded []byte) error {
	if len(encoded) > 0 && encoded[0] >= cutlinev1.NamespaceKindCount {
		return fmt.Errorf("its kind %d of namespace request is unknown", encoded[0])
	}
	return nil
}

// decodeRequest reads the key and the value of an operation. Its results alias them.
func decodeRequest(prefix, encoded []byte) (request Request, target Target, isValid bool) {
	reader := codec.NewReader(encoded)
	request.Kind = Kind(reader.ReadUint())
	target = Target{Prefix: prefix, QuotaBytes: reader.ReadInt(), CreatedAt: reader.ReadInt()}
	target.StepKeyCount = int(min(reader.ReadUint(), MaxAtomicKeyCount))
	flags := reader.ReadUint()
	target.IsConverted = flags&^(discardsValuesFlag|suspendsLeasesFlag|renumbersKeysFlag) != 0
	target.RenumbersKeys = flags&renumbersKeysFlag != 0
	target.DiscardsValues, target.SuspendsLeases = flags&discardsValuesFlag != 0, flags&suspendsLeasesFlag != 0
	request.Revision = reader.ReadInt()
	request.Scan = readScan(reader)
	request.Leases = readLeases(reader)
	for range reader.ReadCount() {
		row := new(mvccpb.KeyValue)
		readKeyValue(reader, row)
		request.Rows = append(request.Rows, row)
	}
	if request.Kind == KindTxn {
		request.Txn = new(pb.TxnRequest)
		if proto.Unmarshal(reader.ReadRest(), request.Txn) != nil {
			reader.Fail()
		}
	}
	isPrefix := len(prefix) > 0 && len(keyspace.FindNamespacePrefix(prefix)) == len(prefix)
	return request, target, isPrefix && reader.Finish() == nil && request.hasValidLeases()
}

func (r *Request) hasValidLeases() bool {
	switch r.Kind {
	case KindRevokeLease, KindReadLease:
		return len(r.Leases) == 1
	case KindGrantLease, KindLoad:
		isInvalid := func(lease Lease) bool {
			return lease.ID == 0 || lease.TTL <= 0 || lease.TTL > MaxLeaseSeconds || lease.Deadline < 0
		}
		return (r.Kind == KindLoad || len(r.Leases) == 1) && !slices.ContainsFunc(r.Leases, isInvalid)
	default:
		return true
	}
}

func appendLeases(buffer []byte, leases []Lease) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(leases)))
	for _, lease := range leases {
		buffer = codec.AppendInt(codec.AppendInt(codec.AppendInt(buffer, lease.ID), lease.TTL), lease.Deadline)
	}
	return buffer
}

func readLeases(reader *codec.Reader) (leases []Lease) {
	for range reader.ReadCount() {
		leases = append(leases, Lease{ID: reader.ReadInt(), TTL: reader.ReadInt(), Deadline: reader.ReadInt()})
	}
	return leases
}
