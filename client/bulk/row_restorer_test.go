package bulk

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestRowThatTheClusterRefusesMakesTheRestoreInexact(t *testing.T) {
	for _, row := range []*cutlinev1.Row{
		{Key: []byte("key"), Version: math.MaxUint64},
	} {
		restorer := rowRestorer{deviations: new(deviationList), startedAt: time.Now()}
		if restorer.prepareRow(row) {
			operation := cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: row.Key, Value: cutlinev1.AppendRestoredRow(nil, row),
			}
			if err := operation.Validate(); err != nil {
				t.Errorf("the row of key %q would abort its batch: %v", row.Key, err)
			}
		}
		if err := restorer.deviations.buildError(); !errors.Is(err, ErrInexactRestore) {
			t.Errorf("the error after key %q is %v; expected ErrInexactRestore", row.Key, err)
		}
	}
}

func TestReservedRowIsStoredOrMakesTheRestoreInexact(t *testing.T) {
	for name, test := range map[string]struct {
		writeError                  *cutlinev1.Error
		expectedErr, expectedReport error
		storedCount, omittedCount   int64
	}{
		"accepted": {storedCount: 1},
		"refused":  {writeError: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_INVALID}, expectedReport: ErrInexactRestore, omittedCount: 1},
		"denied":   {writeError: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED}, expectedErr: client.ErrPermissionDenied},
	} {
		part := backupPart{directory: openTestDirectory(t, t.TempDir()), finishedCount: new(atomic.Int64), maxContentBytes: targetFileBytes}
		key := []byte(cutlinev1.LeaseKeyPrefix + "0000000000000001")
		part.content = cutlinev1.AppendBatchRow(nil, key, []byte("value"), 5)
		requireNoError(t, part.finishRow(key))
		requireNoError(t, part.writeFile())
		requireNoError(t, writeManifest(part.directory, &Manifest{FormatVersion: backupFormatVersion, Cut: 1, HighestRevision: 5, RowCount: 1, Files: part.files}))
		backups, err := readChain(t.Context(), part.directory.String())
		requireNoError(t, err)

		output := &writer{store: connectScriptedNodes(t, &scriptedNode{writeError: test.writeError}), ctx: t.Context(), finishedCount: new(atomic.Int64)}
		output.options = []client.WriteOption{client.RestoreRows(), client.AfterRevision(5)}
		restorer := rowRestorer{output: output, deviations: new(deviationList), startedAt: time.Now()}
		if err := restorer.restoreRows(backups.newReader(client.Range{})); !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: the error is %v; expected %v", name, err, test.expectedErr)
		}
		if err := restorer.deviations.buildError(); !errors.Is(err, test.expectedReport) {
			t.Errorf("%s: the report is %v; expected %v", name, err, test.expectedReport)
		}
		if stored, omitted := output.finishedCount.Load()-output.skippedCount.Load(), restorer.omittedCount.Load(); stored != test.storedCount || omitted != test.omittedCount {
			t.Errorf("%s: %d rows are stored and %d omitted; expected %d and %d", name, stored, omitted, test.storedCount, test.omittedCount)
		}
	}
}

func TestInvalidOrdinaryRowIsNotOmittedAsReserved(t *testing.T) {
	restorer := rowRestorer{deviations: new(deviationList)}
	if restorer.omitReservedRow(&cutlinev1.Row{Key: []byte("key")}, newInvalidError("the row is invalid")) {
		t.Error(`the row of key "key" was omitted`)
	}
}

func TestExpiredLeaseOfNamespaceIsSuspendedOrReported(t *testing.T) {
	const snapshotTime, remainingMicroseconds = 1_000_000_000, 7_000_000
	key := append(keyspace.BuildNamespacePrefix("r00", 7), "l/12345678"...)
	for _, suspendsLeases := range []bool{true, false} {
		restorer := rowRestorer{
			deviations: new(deviationList), startedAt: time.Now(), startTime: 2 * snapshotTime,
			snapshotTime: snapshotTime, suspendsLeases: suspendsLeases,
		}
		row := &cutlinev1.Row{Key: key, Value: codec.AppendInt(nil, 20), ExpiresAt: snapshotTime + remainingMicroseconds}
		isWritten := restorer.prepareRow(row)
		lease := namespace.SuspendLease(row.Key, row.Value, row.ExpiresAt, 0)
		isSuspended := isWritten && row.ExpiresAt == 0 && lease.TTLSeconds == 20 && lease.RemainingMicroseconds == remainingMicroseconds
		if err := restorer.deviations.buildError(); isSuspended != suspendsLeases || (err == nil) != suspendsLeases {
			t.Errorf("with suspendsLeases %t, the lease is %+v, and the report %v", suspendsLeases, lease, err)
		}
	}
}

func TestSuspendedLeaseGetsDeadlineUnlessTargetSuspendsLeases(t *testing.T) {
	const startTime = 2_000_000_000
	lease := namespace.SuspendedLease{TTLSeconds: 2000, RemainingMicroseconds: 700_000_000}
	key := append(keyspace.BuildNamespacePrefix("r00", 7), "l/12345678"...)
	for suspendsLeases, expectedValue := range map[bool][]byte{true: lease.EncodeValue(), false: codec.AppendInt(nil, lease.TTLSeconds)} {
		restorer := rowRestorer{
			deviations: new(deviationList), startedAt: time.Now(), startTime: startTime, snapshotTime: 1, suspendsLeases: suspendsLeases,
		}
		row := &cutlinev1.Row{Key: key, Value: lease.EncodeValue()}
		isWritten := restorer.prepareRow(row)
		var minDeadline, maxDeadline int64
		if !suspendsLeases {
			minDeadline = startTime + lease.RemainingMicroseconds
			maxDeadline = minDeadline + time.Since(restorer.startedAt).Microseconds()
		}
		if !isWritten || string(row.Value) != string(expectedValue) || row.ExpiresAt < minDeadline || row.ExpiresAt > maxDeadline {
			t.Errorf("with suspendsLeases %t, isWritten is %t and the row {%v}; expected a deadline from %d to %d",
				suspendsLeases, isWritten, row, minDeadline, maxDeadline)
		}
	}
}
