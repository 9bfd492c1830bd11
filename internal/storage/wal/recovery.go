package wal

import (
	"errors"
	"fmt"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const readBufferBytes = 1 << 20

// Open returns the log in config.Directory and, for each group, its newest base
// record and all later records, in order. All of them are durable on return. A
// torn final batch is dropped. A missing directory or file, a truncated file, or
// damage to synced data results in an error that wraps codec.ErrCorrupt.
func Open(config Config) (*Log, map[directory.GroupID][]Record, error) {
	segments, err := openSegmentSet(config.FS, config.Directory)
	if err != nil {
		return nil, nil, fmt.Errorf("open WAL in %s: %w", config.Directory, err)
	}
	log := newLog(config, segments)
	groups, last, err := log.replayBatches()
	if err == nil {
		err = log.prepareWrites(last)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open WAL in %s: %w", config.Directory, errors.Join(err, log.Close()))
	}
	if log.IsDiskFull() {
		log.setTimer()
	}
	return log, groups, nil
}

// ReadRecords returns the records of Open for a log that nothing writes, and changes no file. With an error that wraps
// codec.ErrCorrupt, it returns the records that precede the damage.
func ReadRecords(fileSystem filesystem.FS, path string) (map[directory.GroupID][]Record, error) {
	segments, err := openSegmentSet(fileSystem, path)
	if err != nil {
		return nil, err
	}
	groups, _, err := newLog(Config{FS: fileSystem, Directory: path}, segments).replayBatches()
	return groups, err
}

// storedBatch is a batch that was read. first is the header of its first sector.
type storedBatch struct {
	first   sectorHeader
	payload []byte
}

// replayBatches advances the tail over all complete batches. It returns the records that
// are not obsolete, and the last batch.
func (l *Log) replayBatches() (groups map[directory.GroupID][]Record, last storedBatch, err error) {
	groups = make(map[directory.GroupID][]Record)
	reader := sectorReader{segments: l.segments}
	l.syncedSequence.Store(l.tail.sequence)
	var batch storedBatch
	var records []Record
	for {
		isComplete, err := reader.readBatch(l.tail.position, &batch)
		if err != nil {
			return groups, last, err
		}
		if !isComplete {
			return groups, last, reader.verifyTail(l.tail.position)
		}
		if records, err = decodeRecords(records[:0], batch.payload); err != nil {
			return groups, last, fmt.Errorf("batch at %s: %w", reader.formatPosition(l.tail.position), err)
		}
		for _, record := range records {
			if record.IsBase || record.IsRemoval {
				delete(groups, record.Group)
			}
			if !record.IsRemoval {
				groups[record.Group] = append(groups[record.Group], record)
			}
		}
		l.advanceTail(records, uint64(batch.first.sectorCount))
		last, batch = batch, last
	}
}

// prepareWrites makes the recovered state durable and starts a new epoch. The
// manifest and the last batch may exist only in the page cache, and after a failed
// fsync their pages count as clean, so both are written again.
func (l *Log) prepareWrites(last storedBatch) error {
	if len(last.payload) > 0 {
		if err := l.writer.seekTail(last.first.position, last.first.epoch); err != nil {
			return err
		}
		l.writer.beginBatch(int64(len(last.payload)))
		l.writer.writeBytes(last.payload)
		if err := l.writer.commitBatch(); err != nil {
			return err
		}
	}
	// Create may have been interrupted before the name of the manifest was synced.
	if err := durable.SyncDirectory(l.config.FS, l.config.Directory); err != nil {
		return err
	}
	next := l.segments.manifest
	next.epoch++
	if err := l.segments.storeManifest(next); err != nil {
		return err
	}
	if err := l.writer.seekTail(l.tail.position, next.epoch); err != nil {
		return err
	}
	if err := l.writer.writeMarker(); err != nil {
		return err
	}
	if err := l.writer.cachedFile.SyncData(); err != nil {
		return err
	}
	if err := l.segments.adoptSpares(); err != nil {
		return err
	}
	return l.reclaimSegments()
}

// sectorReader reads the segments in use through a buffer.
type sectorReader struct {
	segments *segmentSet
	// buffer holds the sectors from bufferPosition on.
	buffer         []byte
	bufferPosition uint64
}

func (r *sectorReader) formatPosition(position uint64) string {
	return fmt.Sprintf("offset %d of %s", r.segments.getOffset(position), r.segments.getPath(r.segments.getNumber(position)))
}

// readSector returns the sector at position. It is valid until the next call.
func (r *sectorReader) readSector(position uint64) ([]byte, error) {
	if position < r.bufferPosition || position >= r.bufferPosition+uint64(len(r.buffer)/sectorBytes) {
		if err := r.fillBuffer(position); err != nil {
			return nil, err
		}
	}
	return r.buffer[(position-r.bufferPosition)*sectorBytes:][:sectorBytes], nil
}

func (r *sectorReader) fillBuffer(position uint64) error {
	// The manifest covers a batch and its marker before either is written.
	if position >= r.segments.manifest.getEnd() {
		return fmt.Errorf("%w: the log continues after segment %d, the last one in the manifest",
			codec.ErrCorrupt, r.segments.manifest.lastSegment)
	}
	file, err := r.segments.fileSystem.Open(r.segments.getPath(r.segments.getNumber(position)))
	if err != nil {
		return err
	}
	if r.buffer == nil {
		r.buffer = make([]byte, min(readBufferBytes, r.segments.getSegmentBytes()))
	}
	offset := r.segments.getOffset(position)
	r.buffer, r.bufferPosition = r.buffer[:min(int64(cap(r.buffer)), r.segments.getSegmentBytes()-offset)], position
	_, err = file.ReadAt(r.buffer, offset)
	return errors.Join(err, file.Close())
}

// readBatch reads the batch at start into batch. It returns false if there is none,
// or if one of its sectors was not written.
func (r *sectorReader) readBatch(start uint64, batch *storedBatch) (isComplete bool, err error) {
	batch.payload = batch.payload[:0]
	for index := uint32(0); ; index++ {
		position := start + uint64(index)
		sector, err := r.readSector(position)
		if err != nil {
			return false, err
		}
		header, state := decodeSector(sector, position)
		if state == sectorDamaged {
			return false, fmt.Errorf("%w: checksum mismatch at %s", codec.ErrCorrupt, r.formatPosition(position))
		}
		if header.epoch > r.segments.manifest.epoch {
			return false, fmt.Errorf("%w: epoch %d at %s exceeds epoch %d of the manifest",
				codec.ErrCorrupt, header.epoch, r.formatPosition(position), r.segments.manifest.epoch)
		}
		if index == 0 {
			batch.first = header
		}
		if header.sectorCount == 0 || header != (sectorHeader{position, batch.first.epoch, index, batch.first.sectorCount}) {
			return false, nil
		}
		batch.payload = append(batch.payload, sector[sectorHeaderBytes:]...)
		if index+1 == header.sectorCount {
			return true, nil
		}
	}
}

// verifyTail checks that no sector proves that the batch at tail was synced.
func (r *sectorReader) verifyTail(tail uint64) error {
	for position := tail; position < r.segments.manifest.getEnd(); position++ {
		sector, err := r.readSector(position)
		if err != nil {
			return err
		}
		if header, _ := decodeSector(sector, position); header.position > tail+uint64(header.index) {
			return fmt.Errorf("%w: the batch at %s is incomplete, but the sector at %s was written after its fsync",
				codec.ErrCorrupt, r.formatPosition(tail), r.formatPosition(position))
		}
	}
	return nil
}
