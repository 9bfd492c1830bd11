package cell

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
)

// fingerprint distinguishes writes that share a request ID and a deadline. The zero value is that of a
// result whose command lacked hasFingerprint, and matches every write.
//
// Checkpoints store fingerprints, so a change of their definition needs a new command flag.
//
// A caller can construct a collision of digests, but only among its own requests. The two values on which
// access control relies are exact: the type, which selects the decoder of a stored payload, and the ID of
// a revoked lease, which selects the keys to delete.
type fingerprint struct {
	operationType uint8
	digest        uint64
}

// matchesWrite reports whether the stored result with the fingerprint f may answer write.
func (f fingerprint) matchesWrite(write fingerprint) bool { return f == write || f == fingerprint{} }

// setFingerprints completes c.attempt and c.request.
func (c *command) setFingerprints() {
	computed := c.computeFingerprint()
	c.attempt = c.request
	c.attempt.fingerprint = computed
	if c.flags&hasFingerprint != 0 {
		c.request.fingerprint = computed
	}
}

// computeFingerprint covers the fields of c that are equal in all attempts of a write. It reads only the
// fields that AppendCommand encodes for the type, so an operation and its command have one fingerprint.
func (c *command) computeFingerprint() fingerprint {
	computed := fingerprint{operationType: uint8(c.operationType)}
	if c.operationType.HasLeaseArguments() {
		arguments, _ := lease.DecodeArguments(c.value) // Apply refuses malformed arguments.
		computed.digest = uint64(arguments.ID)
		if c.operationType == cutlinev1.OperationGrantLease {
			computed.digest = hashInteger(arguments.TTL, computed.digest)
		}
		return computed
	}
	digest := xxh3.HashSeed(c.key, uint64(c.flags&(hasIfRevision|hasMin|hasMax)))
	for flagIndex, field := range [...]int64{c.ifRevision, c.min, c.max} {
		if c.flags&(1<<flagIndex) != 0 {
			digest = hashInteger(field, digest)
		}
	}
	switch c.operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE,
		cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS,
		cutlinev1.OperationGrowNamespace, cutlinev1.OperationShrinkNamespace, cutlinev1.OperationRenewNamespaceLeases:
		digest = xxh3.HashSeed(c.value, digest)
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		digest = hashInteger(c.delta, digest)
	case cutlinev1.OperationType_OPERATION_TYPE_TXN:
		digest = hashTxn(c.value, digest)
	}
	computed.digest = digest
	return computed
}

// computeOperationFingerprint returns the fingerprint of the command of operation.
func computeOperationFingerprint(operation *cutlinev1.Operation) fingerprint {
	write := command{
		operationType: operation.Type, key: operation.Key, value: operation.Value, delta: operation.Delta,
		ifRevision: operation.GetIfRevision(), min: operation.GetMin(), max: operation.GetMax(),
	}
	for flagIndex, field := range [...]*int64{operation.IfRevision, operation.Min, operation.Max} {
		if field != nil {
			write.flags |= 1 << flagIndex
		}
	}
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE {
		write.value = operation.End
	}
	return write.computeFingerprint()
}

func hashInteger(value int64, seed uint64) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(value))
	return xxh3.HashSeed(encoded[:], seed)
}

// hashTxn hashes an encoded TxnRequest without its lease checks, which the node renews for each attempt.
func hashTxn(message []byte, digest uint64) uint64 {
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 {
			return xxh3.HashSeed(message, digest)
		}
		if number != leasing.ChecksField {
			digest = xxh3.HashSeed(message[:length], digest)
		}
		message = message[length:]
	}
	return digest
}

// EnableFingerprint sets hasFingerprint in encodedCommand, which starts with an output of AppendCommand.
// The command then needs directory.FeatureLevelStrictApply.
func EnableFingerprint(encodedCommand []byte) {
	const flagsIndex = 1
	encodedCommand[flagsIndex] |= hasFingerprint
}
