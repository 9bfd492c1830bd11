package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/lni/dragonboat/v4/statemachine"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const keyLengthBytes = 4

var errSnapshotsDisabled = errors.New("snapshots are disabled: the log is never compacted")

type mapRow struct {
	// value is immutable, so a get returns it without a copy.
	value    []byte
	revision int64
}

// mapMachine is the state of one group. It has no key order and no history. Dragonboat
// excludes Update from all other calls.
type mapMachine map[string]mapRow

func newMapMachine(_, _ uint64) statemachine.IStateMachine { return mapMachine{} }

func encodePut(key, value []byte) []byte {
	command := make([]byte, 0, keyLengthBytes+len(key)+len(value))
	command = binary.LittleEndian.AppendUint32(command, uint32(len(key)))
	return append(append(command, key...), value...)
}

// Update applies a result of encodePut. The log index is the revision.
func (m mapMachine) Update(entry statemachine.Entry) (statemachine.Result, error) {
	keyEnd := keyLengthBytes + binary.LittleEndian.Uint32(entry.Cmd)
	m[string(entry.Cmd[keyLengthBytes:keyEnd])] = mapRow{bytes.Clone(entry.Cmd[keyEnd:]), int64(entry.Index)}
	return statemachine.Result{Value: entry.Index}, nil
}

// Lookup maps a *cutlinev1.Operation to a *cutlinev1.Result.
func (m mapMachine) Lookup(query any) (any, error) {
	key := query.(*cutlinev1.Operation).Key
	row, isFound := m[string(key)]
	if !isFound {
		return new(cutlinev1.Result), nil
	}
	return newRowResult(key, row.value, row.revision), nil
}

func (mapMachine) SaveSnapshot(io.Writer, statemachine.ISnapshotFileCollection, <-chan struct{}) error {
	return errSnapshotsDisabled
}

func (mapMachine) RecoverFromSnapshot(io.Reader, []statemachine.SnapshotFile, <-chan struct{}) error {
	return errSnapshotsDisabled
}

func (mapMachine) Close() error { return nil }
