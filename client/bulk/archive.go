package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/archive/reader"
	"github.com/muralto/cutline/internal/platform/objectstore"
)

// archiveLeaseTimeout bounds the read of one lease from an archive, whose store has its own timeouts and retries.
const archiveLeaseTimeout = 10 * time.Minute

// OpenArchive returns the archive of a cluster from urls, one file:///PATH or s3://BUCKET/PREFIX for each region
// whose keys will be read. It needs no closing.
func OpenArchive(ctx context.Context, urls ...string) (*client.Archive, error) {
	stores := make([]objectstore.Store, len(urls))
	var opened *reader.Reader
	var err error
	for index := 0; index < len(urls) && err == nil; index++ {
		stores[index], err = objectstore.Open(ctx, urls[index])
	}
	if err == nil {
		opened, err = reader.Open(ctx, stores...)
	}
	if err != nil {
		return nil, client.ConvertError(opened.ClassifyError(err))
	}
	return client.NewArchive(opened), nil
}

// ArchivedCluster is the Source of an archive, with the settings and the cells of one snapshot.
type ArchivedCluster struct {
	*client.Archive
	client.ArchivedSettings
	// Snapshot is a cut or a time.
	Snapshot client.Snapshot
}

// SelectArchivedSnapshot resolves snapshot for keys, and reads its settings.
func SelectArchivedSnapshot(ctx context.Context, archive *client.Archive, keys client.Range, snapshot client.Snapshot) (*ArchivedCluster, error) {
	snapshot, err := archive.ResolveSnapshot(ctx, keys, snapshot)
	if err != nil {
		return nil, err
	}
	settings, err := archive.GetSettingsAt(ctx, snapshot)
	return &ArchivedCluster{Archive: archive, ArchivedSettings: settings, Snapshot: snapshot}, err
}

// KeepSnapshot implements Source. A reader cannot pin a snapshot in an archive.
func (*ArchivedCluster) KeepSnapshot(client.Range, client.Snapshot, time.Duration) (release func()) {
	return func() {}
}

// GetTimeout implements Source.
func (*ArchivedCluster) GetTimeout() time.Duration { return archiveLeaseTimeout }

// GetKeyLease implements Source. A backup omits the lease of an unavailable cell, because the rows may be the last copy of
// a lost region. An unavailable bucket instead fails it, because a repetition can succeed.
func (c *ArchivedCluster) GetKeyLease(ctx context.Context, key string, snapshot client.Snapshot) (*cutlinev1.LeaseDefinition, error) {
	found, err := c.Archive.GetKeyLease(ctx, key, snapshot)
	if errors.Is(err, client.ErrRefused) {
		return nil, errors.New(err.Error())
	}
	return found, err
}

// RestoreArchive is Restore for a snapshot of archive. It first writes a backup of the snapshot to a temporary
// directory, so a damaged archive fails it before its first write. A repetition with the same cut or time writes the same
// backup, and so continues an interrupted restore. The omissions of ErrIncompleteBackup yield ErrInexactRestore.
func RestoreArchive(
	ctx context.Context, store *client.Client, archive *client.Archive, snapshot client.Snapshot, options RestoreOptions,
) (RestoreResult, error) {
	var keys client.Range
	if options.Prefix != nil {
		keys = client.Prefix(*options.Prefix)
	}
	// An unreachable cluster fails the restore before the archive is read.
	if _, err := store.GetRestore(ctx); err != nil {
		return RestoreResult{}, err
	}
	source, err := SelectArchivedSnapshot(ctx, archive, keys, snapshot)
	if err != nil {
		return RestoreResult{}, err
	}
	directory, err := os.MkdirTemp("", "cutline-restore-")
	if err != nil {
		return RestoreResult{}, err
	}
	defer os.RemoveAll(directory) //nolint:errcheck // The files are temporary.
	backup := BackupOptions{Keys: keys, Snapshot: source.Snapshot, AllowIncomplete: true, ReportProgress: options.ReportProgress}
	manifest, err := Backup(ctx, source, directory, backup)
	if errors.Is(err, objectstore.ErrFull) {
		return RestoreResult{}, fmt.Errorf("%w; set TMPDIR to a directory with space for all rows", err)
	} else if err != nil {
		return RestoreResult{}, err
	}
	result, err := Restore(ctx, store, directory, options)
	if err == nil && manifest.IsIncomplete {
		err = fmt.Errorf("%w: %s", ErrInexactRestore, strings.Join(manifest.Omissions, "; "))
	}
	return result, err
}
