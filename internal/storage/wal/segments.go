package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const segmentSuffix = ".segment"

// segmentFiles maps the positions of a log to files. It is immutable.
type segmentFiles struct {
	fileSystem        filesystem.FS
	directory         string
	sectorsPerSegment uint64
}

func (s *segmentFiles) getPath(number uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%012d%s", number, segmentSuffix))
}

func (s *segmentFiles) getSegmentBytes() int64 { return int64(s.sectorsPerSegment) * sectorBytes }

// getNumber returns the number of the segment that holds position.
func (s *segmentFiles) getNumber(position uint64) uint64 { return position/s.sectorsPerSegment + 1 }

// getOffset returns the byte offset of position in its segment.
func (s *segmentFiles) getOffset(position uint64) int64 {
	return int64(position%s.sectorsPerSegment) * sectorBytes
}

// segmentSet owns the files of a log. The segments that the manifest covers are in
// use, and every other segment file is a spare.
type segmentSet struct {
	segmentFiles
	manifest manifest
	// spares holds the numbers in the names of the spare files.
	spares []uint64
	// isDiskFull is set from a failed allocation until space may be available.
	isDiskFull bool
}

func createSegmentSet(fileSystem filesystem.FS, directory string, sectorsPerSegment uint64) (*segmentSet, error) {
	s := &segmentSet{
		segmentFiles: segmentFiles{fileSystem, directory, sectorsPerSegment},
		manifest:     manifest{sectorsPerSegment: sectorsPerSegment, lastSegment: 1},
		spares:       []uint64{2},
	}
	if err := fileSystem.RemoveAll(directory); err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	filesystem.DisableCopyOnWrite(fileSystem, directory)
	for _, number := range []uint64{1, 2} {
		if err := s.allocateFile(number); err != nil {
			return nil, err
		}
	}
	if err := durable.SyncDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	return s, durable.WriteFile(fileSystem, s.getManifestPath(), formatVersion, s.manifest.encodePayload())
}

// openSegmentSet reads the manifest and checks that the segments in use have their
// full size. It changes no file.
func openSegmentSet(fileSystem filesystem.FS, directory string) (*segmentSet, error) {
	s := &segmentSet{segmentFiles: segmentFiles{fileSystem: fileSystem, directory: directory}}
	var err error
	if s.manifest, err = readManifest(fileSystem, s.getManifestPath()); err != nil {
		return nil, err
	}
	s.sectorsPerSegment = s.manifest.sectorsPerSegment
	for number := s.getFirstNumber(); number <= s.manifest.lastSegment; number++ {
		info, err := fileSystem.Stat(s.getPath(number))
		if err != nil {
			return nil, classifyMissing(err)
		}
		if info.Size() != s.getSegmentBytes() {
			return nil, fmt.Errorf("%w: %s has %d bytes, expected %d",
				codec.ErrCorrupt, s.getPath(number), info.Size(), s.getSegmentBytes())
		}
	}
	return s, nil
}

func classifyMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return err
}

func (s *segmentSet) getManifestPath() string {
	return filepath.Join(s.directory, manifestName)
}

func (s *segmentSet) getFirstNumber() uint64 { return s.getNumber(s.manifest.start.position) }

func (s *segmentSet) getUsedBytes() int64 {
	return int64(s.manifest.lastSegment-s.getFirstNumber()+1) * s.getSegmentBytes()
}

// getAllocatedEnd returns the position up to which the log can grow without
// allocating disk space.
func (s *segmentSet) getAllocatedEnd() uint64 {
	return s.manifest.getEnd() + uint64(len(s.spares))*s.manifest.sectorsPerSegment
}

func (s *segmentSet) storeManifest(next manifest) error {
	if err := next.overwriteFile(s.fileSystem, s.getManifestPath()); err != nil {
		return err
	}
	s.manifest = next
	return nil
}

// padManifest replaces the manifest with a padded one, unless it is padded or the disk is full.
func (s *segmentSet) padManifest() error {
	if s.manifest.isPadded {
		return nil
	}
	padded := s.manifest
	padded.isPadded = true
	err := durable.WriteFile(s.fileSystem, s.getManifestPath(), paddedFormatVersion, padded.encodePayload())
	if filesystem.IsNoSpace(err) {
		// The error may have followed the rename.
		if padded, err = readManifest(s.fileSystem, s.getManifestPath()); err == nil && padded.isPadded {
			err = durable.SyncDirectory(s.fileSystem, s.directory)
		}
	}
	if err == nil {
		s.manifest = padded
	}
	return err
}

// allocateFile durably gives the unused segment with number its full size and
// reserves its disk space. It creates the file if necessary, and writes only its
// last sector.
func (s *segmentSet) allocateFile(number uint64) error {
	file, err := s.fileSystem.OpenReadWrite(s.getPath(number))
	if err != nil {
		return err
	}
	if err = file.Preallocate(0, s.getSegmentBytes()); err == nil || errors.Is(err, errors.ErrUnsupported) {
		if _, err = file.WriteAt(make([]byte, sectorBytes), s.getSegmentBytes()-sectorBytes); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

// addSpare makes the unused segment with number a spare. On a full disk it removes
// the file instead.
func (s *segmentSet) addSpare(number uint64) (isAdded bool, err error) {
	if err = s.allocateFile(number); err == nil {
		s.spares = append(s.spares, number)
		return true, nil
	}
	if filesystem.IsNoSpace(err) {
		if err = s.fileSystem.Remove(s.getPath(number)); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return false, err
}

// createSpare adds a new file to the spares, or sets isDiskFull.
func (s *segmentSet) createSpare() error {
	number := s.manifest.lastSegment + 1
	for slices.Contains(s.spares, number) {
		number++
	}
	isAdded, err := s.addSpare(number)
	s.isDiskFull = !isAdded
	return err
}

func (s *segmentSet) ensureSpare() error {
	if len(s.spares) > 0 {
		return nil
	}
	return s.createSpare()
}

// adoptSpares finds the spares that an earlier process left. A crash may have
// interrupted their allocation, so it is repeated.
func (s *segmentSet) adoptSpares() error {
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !isSegment || err != nil || number >= s.getFirstNumber() && number <= s.manifest.lastSegment {
			continue
		}
		if _, err := s.addSpare(number); err != nil {
			return err
		}
	}
	return nil
}

// extendSegments puts segments into use until they cover the positions below end. It
// returns false if the disk is full.
func (s *segmentSet) extendSegments(end uint64) (hasSpace bool, err error) {
	if end <= s.manifest.getEnd() {
		return true, nil
	}
	for s.getAllocatedEnd() < end {
		if err := s.createSpare(); err != nil || s.isDiskFull {
			return false, err
		}
	}
	next := s.manifest
	next.lastSegment = s.getNumber(end - 1)
	for number := s.manifest.lastSegment + 1; number <= next.lastSegment; number++ {
		if slices.Contains(s.spares, number) {
			continue
		}
		index := slices.IndexFunc(s.spares, func(spare uint64) bool {
			return spare <= s.manifest.lastSegment || spare > next.lastSegment
		})
		if err := s.fileSystem.Rename(s.getPath(s.spares[index]), s.getPath(number)); filesystem.IsNoSpace(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		s.spares[index] = number
	}
	s.spares = slices.DeleteFunc(s.spares, func(spare uint64) bool {
		return spare > s.manifest.lastSegment && spare <= next.lastSegment
	})
	if err := durable.SyncDirectory(s.fileSystem, s.directory); err != nil {
		return false, err
	}
	return true, s.storeManifest(next)
}

// truncateSegments turns the segments before start into spares. It then deletes spares
// until one remains, or the others and the segments in use fit in retainedBytes.
func (s *segmentSet) truncateSegments(start location, retainedBytes int64) error {
	oldFirst, newFirst := s.getFirstNumber(), s.getNumber(start.position)
	if newFirst == oldFirst {
		return nil
	}
	next := s.manifest
	next.start = start
	if err := s.storeManifest(next); err != nil {
		return err
	}
	for number := oldFirst; number < newFirst; number++ {
		s.spares = append(s.spares, number)
	}
	s.isDiskFull = false
	for len(s.spares) > 1 && s.getUsedBytes()+int64(len(s.spares)-1)*s.getSegmentBytes() > retainedBytes {
		if err := s.fileSystem.Remove(s.getPath(s.spares[0])); err != nil {
			return err
		}
		s.spares = s.spares[1:]
	}
	return nil
}
