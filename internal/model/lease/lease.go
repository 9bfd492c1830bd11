// Package lease defines the record of a lease, and the arguments of the operations on it.
//
// A lease is a record under a reserved key, so it is replicated, split, moved and recovered like any
// other. It is live until it expires or is revoked. It then stays as an ended lease until every cell
// of its ranges has deleted its keys. journal/leases.md has the protocol and its alternatives.
package lease

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// KeyPrefix is followed by the ID in hexadecimal. It equals cutlinev1.LeaseKeyPrefix.
	KeyPrefix = keyspace.LeasePrefix
	keyBytes  = len(KeyPrefix) + 16
	// An ID that a node chooses is positive, and has a hash of its region above uniqueBits.
	uniqueBits = 48
	// maxRangeBytes bounds the ranges of a lease, which each renewal writes again.
	maxRangeBytes = 16 << 10
)

// Keys is the range of all lease records.
var Keys = keyspace.NewPrefixRange([]byte(KeyPrefix))

// BuildKey returns the key of the lease with id.
func BuildKey(id int64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(id))
	key := append(make([]byte, 0, keyBytes), KeyPrefix...)
	return hex.AppendEncode(key, encoded[:])
}

// IsRecordKey reports whether the row with key, which names the lease with id or 0, is the record of that lease.
func IsRecordKey(key []byte, id int64) bool {
	return id != 0 && IsKey(key) && bytes.Equal(key, BuildKey(id))
}

// FindFirstIDAfter returns the ID with the lowest key at or above the end of keys, if there is one.
func FindFirstIDAfter(keys keyspace.Range) (id int64, exists bool) {
	low, high := uint64(0), uint64(math.MaxUint64)
	for low < high {
		if middle := low + (high-low)/2; keys.EndsAfter(BuildKey(int64(middle))) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return int64(low), !keys.EndsAfter(BuildKey(int64(low)))
}

// IsKey reports whether key has the form of a result of BuildKey.
func IsKey(key []byte) bool {
	return len(key) == keyBytes && string(key[:len(KeyPrefix)]) == KeyPrefix &&
		len(bytes.TrimLeft(key[len(KeyPrefix):], "0123456789abcdef")) == 0
}

// RegionNumber is the part of an ID that names the region of its grant. It is 1 to maxRegionNumber.
type RegionNumber uint64

const maxRegionNumber = 1<<(63-uniqueBits) - 1

// HashRegion returns the number that region has unless another region has the same hash.
func HashRegion(region string) RegionNumber {
	return RegionNumber(xxh3.HashString(region)).GetSuccessor()
}

// GetRegionNumber returns the leading bits of id. They are arbitrary if a caller has chosen id.
func GetRegionNumber(id int64) RegionNumber { return RegionNumber(uint64(id) >> uniqueBits) }

// GetSuccessor returns the next number in cyclic order.
func (n RegionNumber) GetSuccessor() RegionNumber { return 1 + n%maxRegionNumber }

// NewID returns an ID that is not 0, and whose key starts with n.BuildPrefix().
func (n RegionNumber) NewID(random uint64) int64 {
	return int64(uint64(n)<<uniqueBits | random&(1<<uniqueBits-1))
}

// BuildPrefix returns the prefix of the keys of the leases whose IDs have n.
func (n RegionNumber) BuildPrefix() []byte {
	key := BuildKey(n.NewID(0))
	return slices.Clip(key[:len(key)-uniqueBits/4])
}

// NewID is RegionNumber.NewID for the hash of region.
func NewID(region string, random uint64) int64 { return HashRegion(region).NewID(random) }

// BuildRegionPrefix is RegionNumber.BuildPrefix for the hash of region.
func BuildRegionPrefix(region string) []byte { return HashRegion(region).BuildPrefix() }

// Attachment is a key and the ID of its lease.
type Attachment struct {
	ID  int64
	Key []byte
}

// Compare orders attachments as the keys of their leases, and then by their own keys.
func (a Attachment) Compare(other Attachment) int {
	return cmp.Or(cmp.Compare(uint64(a.ID), uint64(other.ID)), bytes.Compare(a.Key, other.Key))
}

// RepairOutcome is the result of the repair of some attachments after a recovery.
type RepairOutcome uint8

const (
	// RepairComplete means that each key is recorded by its lease, or deleted.
	RepairComplete RepairOutcome = iota
	// RepairIncomplete means that the repair must be repeated.
	RepairIncomplete
	// RepairUnanswered is RepairIncomplete without an answer for any lease.
	RepairUnanswered
)

// Lease is the value of a lease record.
type Lease struct {
	// Owner is the principal that granted the lease.
	Owner uint32
	// TTL is in microseconds.
	TTL int64
	// EndRevision is the revision at which the lease expired or was revoked, or 0 while it is live.
	EndRevision int64
	IsExpired   bool
	// Lifetime is set with EndRevision, from directory.FeatureLevelCorrectedApply on.
	Lifetime LifetimeClass
	// Revoker is the principal that revoked the lease, and so deletes its keys.
	Revoker uint32
	// IsFence is set once a write was made conditional on the lease.
	IsFence bool
	// IsRestored is set if a restore granted the lease. An earlier lease with its ID may have ended, and its
	// lock may have had another holder since, so it is never a valid fence.
	IsRestored bool
	// HasChosenID is set if the caller chose the ID. Such a lease is never a valid fence, for the reason of IsRestored.
	HasChosenID bool
	// FirstKeyRevision is the revision at which the first range was recorded, or 0 if that is unknown.
	FirstKeyRevision int64
	// InvalidationRevision is that of the last ActionInvalidateTokens, or 0. A token must be verified again once it changes.
	InvalidationRevision int64
	// ConfirmedRevision is that of the first confirmed renewal after the last recovery that has had one, or 0.
	ConfirmedRevision int64
	// MayHaveLostKeys is set if a cell may have deleted keys for a lost end, and has dropped its record of that end. No
	// renewal is confirmed from then on.
	MayHaveLostKeys bool
	// Legacy is zero from the first attachment with a keyed Action on.
	Legacy LegacyTracking

	// encodedRanges holds the result of ListRanges, which a renewal need not decode.
	encodedRanges []byte
}

// The bits of the encoded flags of a Lease.
const (
	fenceFlag = 1 << iota
	restoredFlag
	lostLockFlag
	// firstKeyFlag announces FirstKeyRevision.
	firstKeyFlag
	// lockFlag announces LegacyTracking.LockKey and LockRevision.
	lockFlag
	attachedKeyFlag
	chosenIDFlag
	// acquisitionFlag announces AcquisitionRevision.
	acquisitionFlag
	// trackedAcquisitionFlag announces acquiredKeyHash.
	trackedAcquisitionFlag
	// verifiedRevisionsFlag announces VerifiedRevisions.
	verifiedRevisionsFlag
	// trackingFlag announces TrackingRevision, VerificationEpoch, FirstLossRevision and HasOneEarlierAcquisition.
	trackingFlag
	// invalidationFlag announces InvalidationRevision.
	invalidationFlag
	// confirmationFlag announces ConfirmedRevision.
	confirmationFlag
	lostKeysFlag
	// lifetimeFlag announces Lifetime.
	lifetimeFlag
)

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func (l *Lease) encodeFlags() uint64 {
	return selectFlag(l.IsFence, fenceFlag) |
		selectFlag(l.IsRestored, restoredFlag) |
		selectFlag(l.HasChosenID, chosenIDFlag) |
		selectFlag(l.FirstKeyRevision != 0, firstKeyFlag) |
		selectFlag(l.InvalidationRevision != 0, invalidationFlag) |
		selectFlag(l.ConfirmedRevision != 0, confirmationFlag) |
		selectFlag(l.MayHaveLostKeys, lostKeysFlag) |
		selectFlag(l.Lifetime != 0, lifetimeFlag) |
		l.Legacy.encodeFlags()
}

// AppendEncoding appends the input of Decode to buffer.
func (l *Lease) AppendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(l.Owner))
	buffer = codec.AppendInt(buffer, l.TTL)
	buffer = codec.AppendInt(buffer, l.EndRevision)
	buffer = codec.AppendBool(buffer, l.IsExpired)
	buffer = codec.AppendUint(buffer, uint64(l.Revoker))
	buffer = codec.AppendUint(buffer, l.encodeFlags())
	if l.FirstKeyRevision != 0 {
		buffer = codec.AppendInt(buffer, l.FirstKeyRevision)
	}
	buffer = l.Legacy.appendEncoding(buffer)
	if l.InvalidationRevision != 0 {
		buffer = codec.AppendInt(buffer, l.InvalidationRevision)
	}
	if l.ConfirmedRevision != 0 {
		buffer = codec.AppendInt(buffer, l.ConfirmedRevision)
	}
	if l.Lifetime != 0 {
		buffer = codec.AppendUint(buffer, uint64(l.Lifetime))
	}
	return append(buffer, l.encodedRanges...)
}

// Decode returns the lease in the value of a lease record, which it aliases. Only Apply writes such
// values, and checksums cover them, so it reports no error.
func Decode(value []byte) Lease {
	reader := codec.NewReader(value)
	decoded := Lease{
		Owner:       uint32(reader.ReadUint()),
		TTL:         reader.ReadInt(),
		EndRevision: reader.ReadInt(),
		IsExpired:   reader.ReadBool(),
		Revoker:     uint32(reader.ReadUint()),
	}
	flags := reader.ReadUint()
	decoded.IsFence, decoded.IsRestored = flags&fenceFlag != 0, flags&restoredFlag != 0
	decoded.HasChosenID, decoded.MayHaveLostKeys = flags&chosenIDFlag != 0, flags&lostKeysFlag != 0
	if flags&firstKeyFlag != 0 {
		decoded.FirstKeyRevision = reader.ReadInt()
	}
	decoded.Legacy.readFields(reader, flags)
	if flags&invalidationFlag != 0 {
		decoded.InvalidationRevision = reader.ReadInt()
	}
	if flags&confirmationFlag != 0 {
		decoded.ConfirmedRevision = reader.ReadInt()
	}
	if flags&lifetimeFlag != 0 {
		decoded.Lifetime = LifetimeClass(reader.ReadUint())
	}
	decoded.encodedRanges = reader.ReadRest()
	return decoded
}

// ListRanges returns disjoint, ascending ranges that hold every key that was attached to the lease,
// or written under its fence.
func (l *Lease) ListRanges() (ranges []keyspace.Range) {
	for reader := codec.NewReader(l.encodedRanges); reader.HasMore(); {
		ranges = append(ranges, readRange(reader))
	}
	return ranges
}

// AddKey makes the ranges hold key, and reports whether that has changed them. cellKeys is the probable
// range of the cell of key. The first key in it is recorded alone, so that a lease with one key
// concerns one cell after any number of splits. A second one adds all of cellKeys. Only the commands
// below directory.FeatureLevelStrictApply use it; see AddExactKey.
func (l *Lease) AddKey(key []byte, cellKeys keyspace.Range) (hasChanged bool) {
	ranges := l.ListRanges()
	added := keyspace.NewKeyRange(key)
	if slices.ContainsFunc(ranges, added.Overlaps) {
		return false
	}
	if cellKeys.Contains(key) && slices.ContainsFunc(ranges, cellKeys.Overlaps) {
		added = cellKeys
	}
	l.insertRange(ranges, added)
	if len(l.encodedRanges) > maxRangeBytes {
		l.encodedRanges = encodeMergedRanges(l.ListRanges(), true)
	}
	return true
}

// encodeMergedRanges merges those of the sorted ranges that overlap, or all of them if mergesAll is set.
func encodeMergedRanges(ranges []keyspace.Range, mergesAll bool) (encoded []byte) {
	merged := ranges[0]
	for _, next := range ranges[1:] {
		if !mergesAll && !merged.Overlaps(next) {
			encoded = appendRange(encoded, merged)
			merged = next
		} else if len(merged.End) > 0 && next.EndsAfter(merged.End) {
			merged.End = next.End
		}
	}
	return appendRange(encoded, merged)
}

func appendRange(buffer []byte, keys keyspace.Range) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, keys.Start), keys.End)
}

func readRange(reader *codec.Reader) keyspace.Range {
	return keyspace.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()}
}
