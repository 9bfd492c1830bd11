package client

import (
	"cmp"
	"context"
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// ArchiveReader reads the objects of an Archive. Only package bulk can supply one, so a program that reads no archive
// does not link its format or the S3 library.
type ArchiveReader interface {
	GetClusterID() string
	ResolveSnapshot(ctx context.Context, keys keyspace.Range, snapshot *cutlinev1.Snapshot) (*cutlinev1.Snapshot, error)
	GetCut(ctx context.Context, number uint64, keys *cutlinev1.KeyRange) (*cutlinev1.Cut, error)
	Get(ctx context.Context, key []byte, snapshot *cutlinev1.Snapshot) (*cutlinev1.GetResponse, error)
	GetKeyLease(ctx context.Context, key []byte, snapshot *cutlinev1.Snapshot) (*cutlinev1.LeaseDefinition, error)
	Scan(ctx context.Context, request *cutlinev1.ScanRequest, order keyspace.Order, isLimited bool, visit func(*cutlinev1.Row) bool) error
	Changes(ctx context.Context, request *cutlinev1.ChangesRequest, visit func(*cutlinev1.ChangesResponse) bool) error
	GetSettings(ctx context.Context, snapshot *cutlinev1.Snapshot) (*cutlinev1.ArchivedSettings, error)
	ClassifyError(err error) *cutlinev1.Error
}

// SnapshotSource holds the snapshot reads that a Client and an Archive share.
type SnapshotSource interface {
	GetClusterID() string
	ResolveSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (Snapshot, error)
	GetCut(ctx context.Context, number uint64, options ...CutOption) (Cut, error)
	Get(ctx context.Context, key string, options ...ReadOption) (Row, error)
	GetKeyLease(ctx context.Context, key string, snapshot Snapshot) (*cutlinev1.LeaseDefinition, error)
	ScanBorrowing(ctx context.Context, keys Range, snapshot Snapshot, visit func(*cutlinev1.Row) bool, options ...ReadOption) error
	CountRows(ctx context.Context, keys Range, reportProgress func(int64), options ...ReadOption) (int64, error)
	Changes(ctx context.Context, keys Range, options ChangesOptions) iter.Seq2[ChangeBatch, error]
}

// Archive answers snapshot reads as a cluster did, from its archives and without that cluster. bulk.OpenArchive
// returns one. Its methods are those of Client, and are safe for concurrent use.
//
// The default snapshot is the newest cut that all its regions have archived. A snapshot fails with ErrRefused until it
// is archived, with ErrExpired if the archive does not retain it, and with ErrInvalid if its keys are in another region.
type Archive struct{ reader ArchiveReader }

// NewArchive returns an Archive that uses reader.
func NewArchive(reader ArchiveReader) *Archive { return &Archive{reader} }

func (a *Archive) convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	return &Error{Detail: a.reader.ClassifyError(err), cause: ctx.Err()}
}

// checkArchiveOptions rejects the options that need a cluster.
func (s readSettings) checkArchiveOptions() error {
	if s.replica != "" || s.bounds != (readBounds{}) {
		return newInvalidError("a read of an archive takes no replica, and no bounds of staleness")
	}
	return nil
}

// GetClusterID returns the ID of the archived cluster.
func (a *Archive) GetClusterID() string { return a.reader.GetClusterID() }

// ResolveSnapshot returns the cut or the time that snapshot selects.
func (a *Archive) ResolveSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (Snapshot, error) {
	resolved, err := a.reader.ResolveSnapshot(ctx, keyspace.Range{Start: []byte(keys.Start), End: []byte(keys.End)}, snapshot.buildMessage())
	return convertSnapshot(resolved), a.convertError(ctx, err)
}

// GetCut is Client.GetCut, but does not wait.
func (a *Archive) GetCut(ctx context.Context, number uint64, options ...CutOption) (Cut, error) {
	request := &cutlinev1.GetCutRequest{Ranges: new(cutlinev1.KeyRange)}
	if err := applyCutOptions(request, options); err != nil {
		return Cut{}, err
	}
	message, err := a.reader.GetCut(ctx, number, request.Ranges)
	if err != nil {
		return Cut{}, a.convertError(ctx, err)
	}
	return convertCut(message), nil
}

// Get is Client.Get.
func (a *Archive) Get(ctx context.Context, key string, options ...ReadOption) (Row, error) {
	settings := collectReadOptions(options)
	if err := cmp.Or(settings.checkArchiveOptions(), ConvertError(cutlinev1.ValidateKey([]byte(key)))); err != nil {
		return Row{}, err
	}
	response, err := a.reader.Get(ctx, []byte(key), settings.snapshot)
	if err != nil {
		return Row{}, a.convertError(ctx, err)
	}
	return convertOptionalRow(key, response.Row, response.Revision)
}

// GetKeyLease is Client.GetKeyLease.
func (a *Archive) GetKeyLease(ctx context.Context, key string, snapshot Snapshot) (*cutlinev1.LeaseDefinition, error) {
	found, err := a.reader.GetKeyLease(ctx, []byte(key), snapshot.buildMessage())
	return found, a.convertError(ctx, err)
}

// ScanBorrowing is Client.ScanBorrowing.
func (a *Archive) ScanBorrowing(ctx context.Context, keys Range, snapshot Snapshot, visit func(*cutlinev1.Row) bool, options ...ReadOption) error {
	settings := collectReadOptions(options)
	request, err := settings.buildScanRequest(keys, snapshot)
	if err = cmp.Or(err, settings.checkArchiveOptions()); err != nil {
		return err
	}
	rowCount := 0
	return a.convertError(ctx, a.reader.Scan(ctx, request, settings.order, settings.limit > 0, func(row *cutlinev1.Row) bool {
		if rowCount++; settings.isKeysOnly {
			row.Value = nil
		}
		return visit(row) && rowCount != settings.limit
	}))
}

// CountRows is Client.CountRows.
func (a *Archive) CountRows(ctx context.Context, keys Range, reportProgress func(int64), options ...ReadOption) (rowCount int64, _ error) {
	settings := collectReadOptions(options)
	if err := settings.checkArchiveOptions(); err != nil {
		return 0, err
	}
	request := &cutlinev1.ScanRequest{Range: keys.buildMessage(), Snapshot: settings.snapshot}
	err := a.reader.Scan(ctx, request, keyspace.Ascending, false, func(*cutlinev1.Row) bool {
		if rowCount++; reportProgress != nil && rowCount%cutlinev1.DefaultListRows == 0 {
			reportProgress(rowCount)
		}
		return true
	})
	if err != nil {
		return 0, a.convertError(ctx, err)
	}
	return rowCount, nil
}

// Changes is Client.Changes. It needs options.FromCut, ends with the newest archived cut by default, and has no resume tokens.
func (a *Archive) Changes(ctx context.Context, keys Range, options ChangesOptions) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		request := options.buildRequest(keys)
		err := cmp.Or(readSettings{replica: options.Replica}.checkArchiveOptions(), ConvertError(request.Partition.Validate()))
		if err == nil {
			err = a.convertError(ctx, a.reader.Changes(ctx, request, func(response *cutlinev1.ChangesResponse) bool {
				return yield(convertChangeBatch(response, convertChanges), nil)
			}))
		}
		if err != nil {
			yield(ChangeBatch{}, err)
		}
	}
}

// ArchivedSettings holds the results of the methods of the same names of a Client, at an archived time.
type ArchivedSettings struct{ messages *cutlinev1.ArchivedSettings }

// GetSettingsAt returns the settings that were archived first after snapshot, which is a cut or a time.
func (a *Archive) GetSettingsAt(ctx context.Context, snapshot Snapshot) (ArchivedSettings, error) {
	messages, err := a.reader.GetSettings(ctx, snapshot.buildMessage())
	return ArchivedSettings{messages}, a.convertError(ctx, err)
}

// FetchBackupSettings is Client.FetchBackupSettings.
func (s ArchivedSettings) FetchBackupSettings(context.Context) (Settings, *cutlinev1.ListAccessResponse, error) {
	settings := convertSettings(s.messages.Settings)
	settings.Namespaces = s.messages.Namespaces
	return settings, s.messages.Access, nil
}

// GetRestore is Client.GetRestore.
func (s ArchivedSettings) GetRestore(context.Context) (*cutlinev1.RestoreStatus, error) {
	return s.messages.Restore, nil
}

// ListCellRanges is Client.ListCellRanges.
func (s ArchivedSettings) ListCellRanges(_ context.Context, keys Range) (parts []Range, _ error) {
	for _, part := range (keyspace.Range{Start: []byte(keys.Start), End: []byte(keys.End)}).Divide(s.messages.Boundaries) {
		parts = append(parts, Between(string(part.Start), string(part.End)))
	}
	return parts, nil
}
