package bulk

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// progressRowCount is the number of rows after which a backupPart updates the shared count.
const progressRowCount = 1024

var fileBufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, targetFileBytes+targetBatchBytes)) }}

// backupPart writes the files of one range.
type backupPart struct {
	directory     *backupDirectory
	index         int
	finishedCount *atomic.Int64

	// parent is at its first row above the last one of the snapshot, if hasParentRow is set.
	parent       *chainReader
	hasParentRow bool
	// parentRows covers the rows that parent has returned.
	parentRows rowDigest
	// content is that of pending, the file that is being filled. It is written at maxContentBytes.
	content         []byte
	pending         File
	maxContentBytes int

	// These are the part's shares of the fields of the manifest.
	files           []File
	rows            rowDigest
	highestRevision int64
	// leaseKeys holds one key of each lease.
	leaseKeys map[client.LeaseID]string
	// leases holds those whose records are in the range, if the backup has all keys.
	leases []*cutlinev1.LeaseDefinition
	// namespacePrefixes holds those of the etcd namespaces that exist in the snapshot.
	namespacePrefixes []string
	// loadingPrefixes holds those of namespacePrefixes whose load has not ended.
	loadingPrefixes []string
}

// copyRows writes the differences between parent, which has no rows for a full backup, and the rows of scanRows.
func (p *backupPart) copyRows(parent *chainReader, scanRows func(visit func(*cutlinev1.Row) bool) error) error {
	buffer := fileBufferPool.Get().(*[]byte)
	defer func() {
		p.parent, p.content = nil, nil
		fileBufferPool.Put(buffer)
	}()
	p.content = (*buffer)[:0]
	p.maxContentBytes = targetFileBytes
	if len(parent.cursors) > 0 {
		p.maxContentBytes = targetIncrementalFileBytes
	}
	p.leaseKeys = map[client.LeaseID]string{}
	p.parent = parent
	p.readParentRow()
	var addErr error
	err := scanRows(func(row *cutlinev1.Row) bool {
		addErr = p.addRow(row)
		return addErr == nil
	})
	if err := cmp.Or(addErr, err); err != nil {
		return err
	}
	p.finishedCount.Add(p.rows.rowCount % progressRowCount)
	if err := p.addDeletions(nil); err != nil {
		return err
	}
	return p.writeFile()
}

func (p *backupPart) readParentRow() {
	if p.hasParentRow = p.parent.readRow(); p.hasParentRow {
		p.parentRows.addRow(p.parent.encodedRow)
	}
}

// addRow takes the next row of the snapshot.
func (p *backupPart) addRow(row *cutlinev1.Row) error {
	if lease.IsRecordKey(row.Key, row.Lease) {
		definition := new(cutlinev1.LeaseDefinition)
		p.leases = append(p.leases, definition)
		return definition.UnmarshalVT(row.Value)
	}
	if err := p.addDeletions(row.Key); err != nil {
		return err
	}
	row.SourceRevision = cmp.Or(row.SourceRevision, row.Revision)
	startOffset := len(p.content)
	p.content = cutlinev1.AppendRestoredRow(p.content, row)
	encodedRow := p.content[startOffset:]
	p.rows.addRow(encodedRow)
	p.highestRevision = max(p.highestRevision, row.Revision)
	if row.Lease != 0 {
		p.leaseKeys[client.LeaseID(row.Lease)] = string(row.Key)
	}
	if namespace.IsLiveState(row.Key, row.Value) {
		prefix := string(keyspace.FindNamespacePrefix(row.Key))
		p.namespacePrefixes = append(p.namespacePrefixes, prefix)
		if namespace.IsLoadingState(row.Value) {
			p.loadingPrefixes = append(p.loadingPrefixes, prefix)
		}
	}
	if p.rows.rowCount%progressRowCount == 0 {
		p.finishedCount.Add(progressRowCount)
	}
	if p.hasParentRow && bytes.Equal(p.parent.key, row.Key) {
		isUnchanged := bytes.Equal(p.parent.encodedRow, encodedRow)
		p.readParentRow()
		if isUnchanged {
			p.content = p.content[:startOffset]
			return nil
		}
	}
	return p.finishRow(row.Key)
}

// addDeletions marks the remaining keys of the parent below end as deleted, or all of them if end is nil.
func (p *backupPart) addDeletions(end []byte) error {
	for p.hasParentRow && (end == nil || bytes.Compare(p.parent.key, end) < 0) {
		p.content = cutlinev1.AppendBatchRow(p.content, p.parent.key, nil, 0)
		if err := p.finishRow(p.parent.key); err != nil {
			return err
		}
		p.readParentRow()
	}
	return p.parent.err
}

// finishRow follows the addition of a row with key to content.
func (p *backupPart) finishRow(key []byte) error {
	if p.pending.RowCount == 0 {
		p.pending.FirstKey = bytes.Clone(key)
	}
	p.pending.LastKey = append(p.pending.LastKey[:0], key...)
	p.pending.RowCount++
	if len(p.content) < p.maxContentBytes {
		return nil
	}
	return p.writeFile()
}

// writeFile writes the pending file, unless that is empty.
func (p *backupPart) writeFile() error {
	if p.pending.RowCount == 0 {
		return nil
	}
	file, content := p.pending, p.content
	file.Name = fmt.Sprintf("%06d-%06d.rows", p.index, len(p.files))
	file.SizeBytes = int64(len(content))
	file.SHA256 = computeChecksum(content)
	p.pending = File{}
	p.content = content[:0]
	if err := p.directory.createFile(file.Name, content); err != nil {
		return err
	}
	p.files = append(p.files, file)
	return nil
}

func (p *backupPart) addToManifest(manifest *Manifest) {
	manifest.Files = append(manifest.Files, p.files...)
	manifest.RowCount += p.rows.rowCount
	manifest.Digest += p.rows.sum
	manifest.HighestRevision = max(manifest.HighestRevision, p.highestRevision)
}

// checkParentRows requires that parts, which have read all rows of parent, have found the digest of its manifest.
func checkParentRows(parts []backupPart, parent *Manifest) error {
	var total rowDigestTotal
	for index := range parts {
		total.addPart(parts[index].parentRows)
	}
	return total.checkManifest(parent)
}
