package cell

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/table"
	"github.com/muralto/cutline/internal/twophase"
)

const (
	// A state has format 2, which adds the expiryState, only once its cell has used that.
	initialStateFormatVersion = 1
	stateFormatVersion        = 2
	// Format 3 adds the lock holders, the recovery barrier and the commit delays, if the cell has any.
	strictStateFormatVersion = 3
	// Format 4 adds the fields of directory.FeatureLevelCheckedState, if any is set.
	checkedStateFormatVersion = 4
	// Format 5 adds the fields of directory.FeatureLevelExtendedState, if any is set.
	extendedStateFormatVersion = 5
	// Format 6 adds the fields of the feature levels after v0.3, if any is set. Its expiryState may be unused.
	graceStateFormatVersion = 6
	// Format 7 adds the fields of directory.FeatureLevelCorrectedApply, if any is set.
	latestStateFormatVersion = 7
	// fingerprintMarker is added to the code of a result if an operation type and a digest follow. A release
	// without fingerprints takes such a code for a newer format.
	fingerprintMarker = 1 << 6
	fingerprintBytes  = 1 + 8
	// writeBatchBytes is the size from which WriteTo writes its buffer.
	writeBatchBytes = 16 << 10
)

// State is everything that a cell holds besides its records. It is immutable until
// Release, and safe to use from any goroutine.
type State struct {
	Range     keyspace.Range
	Revision  int64
	KeyGroups keyspace.KeyGroups
	Splits    []directory.Split
	merge     MergeState
	expiry    expiryState
	results   []resultLog
	commits   twophase.Snapshot

	lostIntervals []directory.LostInterval
	lineage       directory.Lineage
}

// CaptureState returns the current state, in time proportional to the number of
// result buckets, intents and decisions. The caller must release it.
func (c *Cell) CaptureState() *State {
	return &State{
		Range: c.keys, Revision: c.revision, KeyGroups: c.keyGroups, Splits: c.splits,
		expiry: c.expiry.cloneState(), results: c.results.captureLogs(),
		lostIntervals: c.lostIntervals, lineage: c.lineage, commits: c.commits.CaptureSnapshot(), merge: c.merge,
	}
}

// Release ends the use of s, so that the memory of expired results can be reused.
func (s *State) Release() {
	for _, log := range s.results {
		log.bucket.releaseResults()
	}
	s.results = nil
}

// Encode returns the input of Restore. Equal logs give equal encodings.
func (s *State) Encode() []byte {
	var encoded bytes.Buffer
	_, _ = s.WriteTo(&encoded) // A bytes.Buffer never fails.
	return encoded.Bytes()
}

// WriteTo writes the result of Encode to writer, in small parts.
func (s *State) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	buffer := []byte{initialStateFormatVersion}
	if len(s.results) > 0 {
		// Growing by appends would allocate five times as much.
		buffer = slices.Grow(buffer, writeBatchBytes+writeBatchBytes/16)
	}
	writeBuffer := func() error {
		size, err := writer.Write(buffer)
		writtenBytes, buffer = writtenBytes+int64(size), buffer[:0]
		return err
	}
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.Range.Start), s.Range.End)
	buffer = s.KeyGroups.AppendEncoding(codec.AppendInt(buffer, s.Revision))
	buffer = codec.AppendUint(buffer, uint64(len(s.Splits)))
	for _, split := range s.Splits {
		buffer = split.AppendTo(buffer)
	}
	if s.expiry.isUsed() || s.expiry.grace.isEnabled {
		buffer[0] = s.expiry.getFormatVersion()
		buffer = s.expiry.appendEncoding(buffer, buffer[0])
	}
	buffer = prependLostIntervals(buffer, s.lostIntervals)
	buffer = prependLineage(buffer, s.lineage)
	buffer = prependCommitState(buffer, s.commits)
	buffer = prependMergeState(buffer, s.merge)
	var previousDeadline, previousRevision int64
	for _, log := range s.results {
		for index := range log.results.GetLength() {
			if len(buffer) >= writeBatchBytes {
				if err := writeBuffer(); err != nil {
					return writtenBytes, err
				}
			}
			result := log.results.GetElement(index)
			deadline := log.bucket.number<<bucketBits | int64(result.deadlineOffset)
			buffer = appendResultCode(append(buffer, result.id[:]...), result)
			buffer = codec.AppendInt(buffer, deadline-previousDeadline)
			buffer = codec.AppendInt(buffer, result.revision-previousRevision)
			if result.code.hasPayload() {
				buffer = codec.AppendBytes(buffer, log.payloads.getPayload(result.detail))
			} else {
				buffer = codec.AppendInt(buffer, result.detail)
			}
			previousDeadline, previousRevision = deadline, result.revision
		}
	}
	err = writeBuffer()
	return writtenBytes, err
}

// appendResultCode appends the code of result, and its fingerprint unless that is zero.
func appendResultCode(buffer []byte, result *storedResult) []byte {
	if result.operationType == 0 {
		return codec.AppendUint(buffer, uint64(result.code))
	}
	buffer = codec.AppendUint(buffer, uint64(result.code)|fingerprintMarker)
	return binary.LittleEndian.AppendUint64(append(buffer, result.operationType), result.digest)
}

// readResultCode is the inverse of appendResultCode.
func readResultCode(reader *codec.Reader) (code uint64, decoded fingerprint) {
	code = reader.ReadUint()
	if code&fingerprintMarker == 0 {
		return code, decoded
	}
	if encoded := reader.ReadFixed(fingerprintBytes); encoded != nil {
		decoded = fingerprint{operationType: encoded[0], digest: binary.LittleEndian.Uint64(encoded[1:])}
	}
	return code &^ fingerprintMarker, decoded
}

// Restore returns a cell with an encoded State and no records; the caller adds
// them with LoadRecord. hashSeed affects no result, and should be unknown to
// clients. The cell allocates from memory until Release.
func Restore(encoded []byte, hashSeed uint64, memory *arena.Arena) (*Cell, error) {
	merge, encoded := cutMergeState(encoded)
	commits, encoded := cutCommitState(encoded)
	lineage, encoded := cutLineage(encoded)
	lostIntervals, encoded := cutLostIntervals(encoded)
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: cell state is empty", codec.ErrCorrupt)
	}
	if encoded[0] < initialStateFormatVersion || encoded[0] > latestStateFormatVersion {
		return nil, fmt.Errorf("%w: cell state has version %d, supported %d", codec.ErrNewerFormat, encoded[0], latestStateFormatVersion)
	}
	reader := codec.NewReader(encoded[1:])
	restored := &Cell{
		keys:      keyspace.Range{Start: bytes.Clone(reader.ReadBytes()), End: bytes.Clone(reader.ReadBytes())},
		revision:  reader.ReadInt(),
		keyGroups: keyspace.ReadKeyGroups(reader),
		table:     table.New(hashSeed, memory),
		results:   resultSet{hashSeed: hashSeed, memory: memory},
	}
	for range reader.ReadCount() {
		restored.splits = append(restored.splits, directory.ReadSplit(reader))
	}
	if encoded[0] >= stateFormatVersion {
		restored.expiry = readExpiryState(reader, encoded[0])
		restored.assumeSlowCommits()
	}
	restored.lostIntervals = lostIntervals
	restored.lineage = lineage
	restored.merge = merge
	restored.isFrozen = merge.IsFrozen()
	restored.commits = commits.BuildState()
	var request RequestKey
	var outcome Outcome
	for reader.HasMore() {
		copy(request.ID[:], reader.ReadFixed(len(request.ID)))
		var code uint64
		code, request.fingerprint = readResultCode(reader)
		if code >= uint64(codeExpired) {
			restored.Release()
			return nil, fmt.Errorf("%w: cell state has a result with code %d", codec.ErrNewerFormat, code)
		}
		request.Deadline += reader.ReadInt()
		outcome = Outcome{revision: outcome.revision + reader.ReadInt(), code: outcomeCode(code)}
		if restored.results.hasOutcome(&request) || outcome.revision > restored.revision {
			reader.Fail()
			break
		}
		if outcome.code.hasPayload() {
			restored.results.addOutcomeWithPayload(&request, 0, outcome, reader.ReadBytes())
			continue
		}
		outcome.detail = reader.ReadInt()
		restored.results.addOutcome(&request, outcome)
	}
	if err := reader.Err(); err != nil {
		restored.Release()
		return nil, fmt.Errorf("cell state of %d bytes: %w", len(encoded), err)
	}
	return restored, nil
}
