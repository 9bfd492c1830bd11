package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/codec"
)

// maxOpenFiles bounds the file descriptors that one read or merge holds between
// blocks. Further files are opened for each block. An idle History holds none.
const maxOpenFiles = 32

// tableFile is a base or a delta.
type tableFile struct {
	description
	number uint64
	size   int64
	// reader caches the parsed footer and properties. It holds no file descriptor and
	// no block, so it needs no Close.
	reader atomic.Pointer[sstable.Reader]
}

// listFileSources returns a source for each of files. A source opens its file on
// the first seek.
func listFileSources(version *checkpoint.Version, files []*tableFile) []source {
	sources := make([]source, len(files))
	for index, file := range files {
		sources[index] = &fileSource{version: version, file: file, staysOpen: index < maxOpenFiles}
	}
	return sources
}

// fileSource is the source of one file.
type fileSource struct {
	version   *checkpoint.Version
	file      *tableFile
	staysOpen bool
	handle    *checkpoint.FileReader
	// readErr is the first error of the file system. Any other failure means that the
	// content is damaged.
	readErr  error
	iterator sstable.Iterator
	buffers  block.BufferPool
	tableKey []byte
}

func (s *fileSource) openIterator() (err error) {
	ctx := context.WithValue(context.Background(), fileSourceKey{}, s)
	reader := s.file.reader.Load()
	if reader == nil {
		if err := s.verifyFooter(); err != nil {
			return err
		}
		reader, err = sstable.NewReader(ctx, tableInput{size: s.file.size}, sstable.ReaderOptions{Comparer: tableComparer})
		if err != nil {
			return err
		}
		s.file.reader.Store(reader)
	}
	// An iterator holds two index blocks and a data block, and loads a fourth.
	s.buffers.Init(4)
	iterator, err := reader.NewPointIter(ctx, sstable.IterOptions{Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &s.buffers}}})
	if err == nil {
		s.iterator = iterator
	}
	return err
}

func (s *fileSource) verifyFooter() error {
	if s.file.size < footerBytes {
		return fmt.Errorf("%d bytes cannot hold a footer", s.file.size)
	}
	footer := make([]byte, footerBytes)
	if err := s.readAt(footer, s.file.size-footerBytes); err != nil {
		return err
	}
	if xxh3.Hash(footer) != s.file.footerChecksum {
		return errors.New("footer checksum mismatch")
	}
	return nil
}

func (s *fileSource) readAt(buffer []byte, offset int64) error {
	if s.readErr == nil && s.handle == nil {
		s.handle, s.readErr = s.version.OpenFile(s.file.number)
	}
	if s.readErr == nil {
		s.readErr = s.handle.ReadAt(buffer, offset)
	}
	if !s.staysOpen {
		s.closeHandle()
	}
	return s.readErr
}

func (s *fileSource) classifyError(err error) error {
	if s.readErr != nil || err == nil {
		return s.readErr
	}
	return fmt.Errorf("%w: history file %d: %w", codec.ErrCorrupt, s.file.number, err)
}

func (s *fileSource) seek(key []byte, revision int64, current *entry) (bool, error) {
	if s.iterator == nil {
		if err := s.openIterator(); err != nil {
			return false, s.classifyError(err)
		}
	}
	s.tableKey = appendTableKey(s.tableKey[:0], key, revision)
	pair := s.iterator.SeekGE(s.tableKey, 0)
	if pair == nil {
		return false, s.classifyError(s.iterator.Error())
	}
	return s.loadEntry(pair.K.UserKey, pair.InPlaceValue(), current)
}

func (s *fileSource) step(current *entry) (bool, error) {
	pair := s.iterator.Next()
	if pair == nil {
		return false, s.classifyError(s.iterator.Error())
	}
	return s.loadEntry(pair.K.UserKey, pair.InPlaceValue(), current)
}

func (s *fileSource) loadEntry(tableKey, body []byte, current *entry) (bool, error) {
	keyLength := len(tableKey) - revisionBytes
	if keyLength < 0 {
		return false, s.classifyError(fmt.Errorf("key %q has no revision", tableKey))
	}
	current.key, current.body = tableKey[:keyLength:keyLength], body
	current.revision = int64(^binary.BigEndian.Uint64(tableKey[keyLength:]))
	return true, nil
}

func (s *fileSource) close() {
	if s.iterator != nil {
		_ = s.iterator.Close() // It only repeats an error that seek or step has returned.
		s.iterator = nil
	}
	s.buffers.Release()
	s.closeHandle()
}

func (s *fileSource) closeHandle() {
	if s.handle != nil {
		s.handle.Close()
		s.handle = nil
	}
}

// fileSourceKey is the context key of the *fileSource on whose behalf a block is read.
type fileSourceKey struct{}

// tableInput is the objstorage.Readable of a cached reader. The reader outlives
// versions and file descriptors, so each read takes them from its context.
type tableInput struct{ size int64 }

func (tableInput) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	return ctx.Value(fileSourceKey{}).(*fileSource).readAt(buffer, offset)
}

func (t tableInput) Size() int64 { return t.size }

func (t tableInput) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	handle := objstorage.MakeNoopReadHandle(t)
	return &handle
}

func (tableInput) Close() error { return nil }
