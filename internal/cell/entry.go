package cell

import (
	"encoding/binary"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// An entry is its format version, its time as a varint, and commands up to its
// end. A command is its type, its flags, the request ID, the deadline,
// after_revision, the key, the fields that the flags announce, and the value of a
// put, the delta of an increment, the end of a deleted range or lease.Arguments.
const entryFormatVersion = 1

// commandBoundedTxn is a transaction whose value is followed by its cost limit. It needs
// directory.FeatureLevelBoundedTxn. A replica stops at one with a field that it does not know,
// whereas the command of the type TXN ignores such fields, because released logs have them.
const commandBoundedTxn cutlinev1.OperationType = 64

const (
	hasIfRevision = 1 << iota
	hasMin
	hasMax
	hasPrincipal
	// hasFingerprint announces no field. The result of the command is stored with its fingerprint, and
	// that of an advance is not stored.
	hasFingerprint
	// hasRevisionClass announces a directory.RevisionSlot after the cost limit of a commandBoundedTxn.
	hasRevisionClass
	// hasCheckedRules announces no field. It selects the apply rules of directory.FeatureLevelCheckedState.
	hasCheckedRules
	// hasCorrectedRules announces no field. It selects the apply rules of directory.FeatureLevelCorrectedApply. It is
	// the last bit of the flags byte, so a further rule needs a new command type.
	hasCorrectedRules
)

// maxTime bounds entry times and after_revision, so revisions cannot overflow.
const maxTime = 1 << 62

// decodeAheadBytes is how far decodeEntry prefetches beyond the current command.
const decodeAheadBytes = 2 << 10

// RequestKey identifies a write across its attempts.
type RequestKey struct {
	ID          [cutlinev1.RequestIDBytes]byte
	Deadline    int64
	fingerprint fingerprint
}

// GetRequestKey returns the RequestKey of a write.
func GetRequestKey(operation *cutlinev1.Operation) RequestKey {
	request := RequestKey{Deadline: operation.Deadline, fingerprint: computeOperationFingerprint(operation)}
	copy(request.ID[:], operation.RequestId)
	return request
}

// HashID returns a byte that depends on all of k.ID.
func (k *RequestKey) HashID() byte {
	const goldenRatio = 0x9e3779b97f4a7c15
	low, high := binary.LittleEndian.Uint64(k.ID[:]), binary.LittleEndian.Uint64(k.ID[8:])
	return byte((low ^ high) * goldenRatio >> 56)
}

// command is a decoded write. Its slices alias the entry.
type command struct {
	operationType cutlinev1.OperationType
	flags         byte
	// isBounded marks a commandBoundedTxn, whose operationType is TXN.
	isBounded    bool
	revisionSlot directory.RevisionSlot
	principal    uint32
	// recordsRestoredBy marks a commandAttributedRows or a commandAttributedTxn.
	recordsRestoredBy bool
	// request is the key of the stored result. attempt is the same, but has its fingerprint even without
	// hasFingerprint. Only Apply sets the fingerprints.
	request, attempt RequestKey
	afterRevision    int64
	key, value       []byte
	ifRevision       int64
	delta            int64
	min, max         int64
	costLimit        int64
}

// AppendEntryHeader starts an entry with entryTime, in Unix microseconds. Without
// commands it is an advance entry.
func AppendEntryHeader(buffer []byte, entryTime int64) []byte {
	return codec.AppendInt(append(buffer, entryFormatVersion), entryTime)
}

// IsAdvanceEntry reports whether the valid entry in data has no command.
func IsAdvanceEntry(data []byte) bool {
	return len(data) <= 1+binary.MaxVarintLen64 && !IsLayoutEntry(data) && !IsCompressedEntry(data) &&
		!IsLossEntry(data)
}

// AppendCommand appends a validated write to the entry in buffer.
func AppendCommand(buffer []byte, operation *cutlinev1.Operation) []byte {
	var requestID [cutlinev1.RequestIDBytes]byte
	copy(requestID[:], operation.RequestId)
	buffer = append(buffer, byte(operation.Type), 0)
	flagsIndex := len(buffer) - 1
	buffer = append(buffer, requestID[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(operation.Deadline))
	buffer = codec.AppendInt(buffer, operation.AfterRevision)
	buffer = codec.AppendBytes(buffer, operation.Key)
	for flagIndex, field := range [...]*int64{operation.IfRevision, operation.Min, operation.Max} {
		if field != nil {
			buffer[flagsIndex] |= 1 << flagIndex
			buffer = codec.AppendInt(buffer, *field)
		}
	}
	if operation.Principal != 0 {
		buffer[flagsIndex] |= hasPrincipal
		buffer = codec.AppendUint(buffer, uint64(operation.Principal))
	}
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS,
		cutlinev1.OperationType_OPERATION_TYPE_TXN, CommandSetKeyGroups, CommandReportCommits, CommandExpire,
		cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS:
		buffer = codec.AppendBytes(buffer, operation.Value)
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		buffer = codec.AppendInt(buffer, operation.Delta)
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE:
		buffer = codec.AppendBytes(buffer, operation.End)
	default:
		if operation.Type.HasLeaseArguments() || operation.Type.IsNamespaceOperation() || operation.Type.IsCommitStep() {
			buffer = codec.AppendBytes(buffer, operation.Value)
		}
	}
	return buffer
}

// AppendBoundedTxn is AppendCommand for a TXN, Prepare or Decide that has no effect if its cost exceeds costLimit.
func AppendBoundedTxn(buffer []byte, operation *cutlinev1.Operation, costLimit int64) []byte {
	typeIndex := len(buffer)
	buffer = AppendCommand(buffer, operation)
	if !operation.Type.IsCommitStep() {
		buffer[typeIndex] = byte(commandBoundedTxn)
	}
	return codec.AppendInt(buffer, costLimit)
}

// AppendRevisionClass restricts the revision of the last command of entry, an output of AppendBoundedTxn that starts
// at commandStart, to slot. The command then needs directory.FeatureLevelStrictApply, or the level of slot.
func AppendRevisionClass(entry []byte, commandStart int, slot directory.RevisionSlot) []byte {
	entry[commandStart+1] |= hasRevisionClass | hasFingerprint
	return codec.AppendUint(entry, uint64(slot))
}

// EnableCheckedRules is EnableFingerprint for hasCheckedRules, which needs directory.FeatureLevelCheckedState.
func EnableCheckedRules(encodedCommand []byte) {
	const flagsIndex = 1
	encodedCommand[flagsIndex] |= hasCheckedRules
}

// EnableCorrectedRules is EnableFingerprint for hasCorrectedRules, which needs directory.FeatureLevelCorrectedApply.
func EnableCorrectedRules(encodedCommand []byte) {
	const flagsIndex = 1
	encodedCommand[flagsIndex] |= hasCorrectedRules
}

// ListOperations returns the type, the key and the value of each command of the valid entry in data, which they may alias.
func ListOperations(data []byte) (operations []*cutlinev1.Operation) {
	if IsCompressedEntry(data) {
		data, _ = compression.AppendDecompressed(nil, data[1:], maxCompressibleEntryBytes)
	}
	_, commands, _ := decodeEntry(data, nil)
	for _, decoded := range commands {
		operations = append(operations, &cutlinev1.Operation{Type: decoded.operationType, Key: decoded.key, Value: decoded.value})
	}
	return operations
}

// GetFeatureLevel returns the level that a node needs to apply the valid entry in data.
func GetFeatureLevel(data []byte) directory.FeatureLevel {
	if IsCompressedEntry(data) {
		entry, _ := compression.AppendDecompressed(nil, data[1:], maxCompressibleEntryBytes)
		return max(directory.FeatureLevelCompressedEntries, GetFeatureLevel(entry))
	}
	if IsForkEntry(data) {
		return directory.FeatureLevelLineages
	}
	// A split entry has no commands.
	_, commands, _ := decodeEntry(data, nil)
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.needsCorrectedApply() }) {
		return directory.FeatureLevelCorrectedApply
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.operationType.IsCommitStep() }) {
		return directory.FeatureLevelCrossCellTransactions
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.needsRestoredClusters() }) {
		return directory.FeatureLevelRestoredClusters
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.needsExpiryGrace() }) {
		return directory.FeatureLevelExpiryGrace
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.hasKeyedFences() }) {
		return directory.FeatureLevelKeyedFences
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.operationType.IsNamespaceOperation() }) {
		return directory.FeatureLevelNamespaces
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.revisionSlot >= directory.RevisionClassCount }) {
		return directory.FeatureLevelExtendedState
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.tracksLocks() }) {
		return directory.FeatureLevelExtendedState
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.needsCheckedState() }) {
		return directory.FeatureLevelCheckedState
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.flags&hasFingerprint != 0 }) {
		return directory.FeatureLevelStrictApply
	}
	for _, decoded := range commands {
		operation := cutlinev1.Operation{Type: decoded.operationType, Value: decoded.value}
		if operation.NeedsLeaseSupport() {
			return directory.FeatureLevelLeases
		}
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.restoresRows() }) {
		return directory.FeatureLevelRecovery
	}
	if slices.ContainsFunc(commands, func(decoded command) bool { return decoded.isBounded }) {
		return directory.FeatureLevelBoundedTxn
	}
	return directory.FeatureLevelInitial
}

// hasLeaseField reports whether the lease arguments of c satisfy hasArgument, or one of its lease checks hasCheckField.
func (c *command) hasLeaseField(hasArgument func(*lease.Arguments) bool, hasCheckField func(*cutlinev1.LeaseCheck) bool) bool {
	if c.operationType.HasLeaseArguments() {
		arguments, _ := lease.DecodeArguments(c.value) // Apply refuses malformed arguments.
		return hasArgument(&arguments)
	}
	return c.operationType == cutlinev1.OperationType_OPERATION_TYPE_TXN &&
		slices.ContainsFunc(leasing.DecodeChecks(c.value), hasCheckField)
}

func (c *command) hasKeyedFences() bool {
	return c.hasLeaseField(func(arguments *lease.Arguments) bool { return arguments.Action.IsKeyed() }, (*cutlinev1.LeaseCheck).GetIsKeyed)
}

func (c *command) tracksLocks() bool {
	return c.hasLeaseField((*lease.Arguments).NeedsExtendedState, (*cutlinev1.LeaseCheck).GetTracksAllKeys)
}

// needsCorrectedApply reports whether c needs directory.FeatureLevelCorrectedApply.
func (c *command) needsCorrectedApply() bool {
	hasAction := func(arguments *lease.Arguments) bool {
		return arguments.Action >= lease.ActionListReleases || arguments.Lifetime != 0
	}
	return c.flags&hasCorrectedRules != 0 || c.hasLeaseField(hasAction, func(*cutlinev1.LeaseCheck) bool { return false })
}

// needsCheckedState reports whether c needs directory.FeatureLevelCheckedState.
func (c *command) needsCheckedState() bool {
	return c.flags&hasCheckedRules != 0 ||
		c.hasLeaseField((*lease.Arguments).NeedsCheckedState, (*cutlinev1.LeaseCheck).GetAcceptsAnyCondition)
}

// decodeEntry returns the time of an entry, and appends its commands to commands.
func decodeEntry(data []byte, commands []command) (int64, []command, error) {
	if len(data) == 0 {
		return 0, commands, fmt.Errorf("%w: cell entry is empty", codec.ErrCorrupt)
	}
	if data[0] != entryFormatVersion {
		return 0, commands, fmt.Errorf("%w: cell entry has version %d, supported %d", codec.ErrNewerFormat, data[0], entryFormatVersion)
	}
	reader := codec.NewReader(data[1:])
	entryTime := reader.ReadInt()
	if entryTime > maxTime {
		reader.Fail()
	}
	prefetchedBytes := min(decodeAheadBytes, len(data)) // EntryBatch has prefetched these.
	for reader.HasMore() {
		// Commands are chained by their lengths, so the processor cannot read ahead.
		prefetchEnd := min(len(data)-reader.GetRemainingBytes()+decodeAheadBytes, len(data))
		cpucache.PrefetchSlice(data[max(prefetchedBytes, prefetchEnd-decodeAheadBytes):prefetchEnd], decodeAheadBytes)
		prefetchedBytes = prefetchEnd
		commands = append(commands, command{})
		if err := readCommand(reader, &commands[len(commands)-1]); err != nil && reader.Err() == nil {
			return 0, commands, fmt.Errorf("%w: command %d of a cell entry: %w", codec.ErrNewerFormat, len(commands), err)
		}
	}
	if err := reader.Err(); err != nil {
		return 0, commands, fmt.Errorf("cell entry of %d bytes, after %d commands: %w", len(data), len(commands), err)
	}
	return entryTime, commands, nil
}

// readCommand fails reader if the command is malformed, and returns an error if it needs a later release.
func readCommand(reader *codec.Reader, decoded *command) error {
	const deadlineOffset = 2 + cutlinev1.RequestIDBytes
	header := reader.ReadFixed(deadlineOffset + 8)
	if header == nil {
		return nil
	}
	decoded.operationType, decoded.flags = cutlinev1.OperationType(header[0]), header[1]
	decoded.resolveAttributedType()
	if decoded.flags&hasRevisionClass != 0 && decoded.operationType != commandBoundedTxn {
		return fmt.Errorf("its flags %#x are unknown for the type %d", decoded.flags, decoded.operationType)
	}
	copy(decoded.request.ID[:], header[2:])
	decoded.request.Deadline = int64(binary.LittleEndian.Uint64(header[deadlineOffset:]))
	decoded.afterRevision = reader.ReadInt()
	decoded.key = reader.ReadBytes()
	for flagIndex, field := range [...]*int64{&decoded.ifRevision, &decoded.min, &decoded.max} {
		if decoded.flags&(1<<flagIndex) != 0 {
			*field = reader.ReadInt()
		}
	}
	if decoded.flags&hasPrincipal != 0 {
		decoded.principal = uint32(reader.ReadUint())
	}
	switch decoded.operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT:
		decoded.value = reader.ReadBytes()
	case cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS:
		decoded.value = reader.ReadBytes()
		if cutlinev1.ValidateRowBatch(decoded.key, decoded.value, decoded.afterRevision) != nil {
			reader.Fail()
		}
		// Released logs have WRITE_ROWS commands with unknown fields, and none with hasFingerprint.
		if decoded.restoresRows() || decoded.flags&hasFingerprint != 0 {
			return cutlinev1.CheckRowBatchFields(decoded.operationType, decoded.value)
		}
		return nil
	case cutlinev1.OperationType_OPERATION_TYPE_TXN, commandBoundedTxn:
		return readTxnCommand(reader, decoded)
	case cutlinev1.OperationPrepare, cutlinev1.OperationDecide:
		decoded.value = reader.ReadBytes()
		decoded.costLimit = reader.ReadInt()
		return nil
	case cutlinev1.OperationResolve, cutlinev1.OperationSettle, cutlinev1.OperationForget:
		decoded.value = reader.ReadBytes()
		return nil
	case CommandReportCommits, CommandExpire:
		decoded.value = reader.ReadBytes()
		checkExpiryCommand(reader, decoded)
		return nil
	case cutlinev1.OperationGrowNamespace, cutlinev1.OperationShrinkNamespace, cutlinev1.OperationRenewNamespaceLeases:
		decoded.value = reader.ReadBytes()
		return namespace.CheckKind(decoded.value)
	case CommandSetKeyGroups:
		decoded.value = reader.ReadBytes()
		checkKeyGroups(reader, decoded.value)
		return nil
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		decoded.delta = reader.ReadInt()
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE:
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, cutlinev1.OperationGrantLease,
		cutlinev1.OperationRenewLease, cutlinev1.OperationAttachToLease, cutlinev1.OperationEndLease,
		cutlinev1.OperationRemoveLease, cutlinev1.OperationReleaseKeys, cutlinev1.OperationExpire:
		decoded.value = reader.ReadBytes()
		return nil
	default:
		return fmt.Errorf("its type %d is unknown", decoded.operationType)
	}
	// The key of an advance is a range bound, and is never stored.
	isKeyValid := decoded.operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE || cutlinev1.ValidateKey(decoded.key) == nil
	if !isKeyValid || len(decoded.value) > cutlinev1.MaxValueBytes {
		reader.Fail()
	}
	return nil
}

// readTxnCommand reads the rest of a transaction. Apply validates it, and one that is invalid for
// a reason that every release knows only fails itself.
func readTxnCommand(reader *codec.Reader, decoded *command) error {
	decoded.value = reader.ReadBytes()
	decoded.costLimit = NoCostLimit
	if decoded.flags&^(hasPrincipal|hasFingerprint|hasRevisionClass|hasCheckedRules|hasCorrectedRules) != 0 {
		reader.Fail()
	}
	if decoded.operationType != commandBoundedTxn {
		return nil
	}
	decoded.operationType = cutlinev1.OperationType_OPERATION_TYPE_TXN
	decoded.isBounded = true
	decoded.costLimit = reader.ReadInt()
	if decoded.flags&hasRevisionClass != 0 {
		slot := reader.ReadUint()
		if slot > directory.MaxRevisionSlot {
			return fmt.Errorf("its revision slot %d is unknown", slot)
		}
		decoded.revisionSlot = directory.RevisionSlot(slot)
	}
	return cutlinev1.CheckTxnFields(decoded.value)
}
