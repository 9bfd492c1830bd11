package cutlog

import (
	"fmt"
	"iter"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A file is a sequence of segments and an index, each sealed with formatVersion and a
// checksum. The index holds, for each segment, the header of its last cut and its sealed
// size. The manifest holds only a summary of each file.
const formatVersion = 3

// logFile is the decoded summary of a file.
type logFile struct {
	checkpoint.File
	// level is the number of merges that the cuts have been through.
	level        uint64
	firstNumber  uint64
	last         cut.Header
	segmentCount int
	indexBytes   int64
	// endIndex is the number of segments in this file and the ones before it.
	endIndex int
}

func (f *logFile) encodeDescription() []byte {
	buffer := f.last.AppendTo(codec.AppendUint(codec.AppendUint(nil, f.level), f.firstNumber))
	return codec.AppendInt(codec.AppendInt(buffer, int64(f.segmentCount)), f.indexBytes)
}

func decodeFile(listed checkpoint.File) (logFile, error) {
	reader := codec.NewReader(listed.Description)
	file := logFile{
		File: listed, level: reader.ReadUint(), firstNumber: reader.ReadUint(), last: cut.ReadHeader(reader),
		segmentCount: int(reader.ReadInt()), indexBytes: reader.ReadInt(),
	}
	if file.segmentCount <= 0 || int64(file.segmentCount) > file.indexBytes || file.indexBytes > listed.Size {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return logFile{}, fmt.Errorf("decode the description of cut log file %d: %w", listed.Number, err)
	}
	return file, nil
}

// decodeFiles returns the files of cuts in manifest, and verifies that they have no gap.
func decodeFiles(manifest *checkpoint.Manifest) ([]logFile, error) {
	cutFiles, _ := SplitFiles(manifest.Files)
	files := make([]logFile, len(cutFiles))
	var previous logFile
	for index, listed := range cutFiles {
		file, err := decodeFile(listed)
		if err != nil {
			return nil, err
		}
		if index > 0 && !cut.CanFollow(file.firstNumber, previous.last.Number) {
			return nil, fmt.Errorf("%w: cut log file %d starts at cut %d, expected %d", codec.ErrCorrupt, file.Number, file.firstNumber, previous.last.Number+1)
		}
		file.endIndex = previous.endIndex + file.segmentCount
		files[index], previous = file, file
	}
	return files, nil
}

// writeFile writes segments, which have their data, to a durable file with the level and
// the firstNumber of summary.
func writeFile(store *checkpoint.Store, summary logFile, segments iter.Seq2[segment, error]) (checkpoint.File, error) {
	writer, err := store.CreateFile()
	if err != nil {
		return checkpoint.File{}, err
	}
	defer writer.Abort()
	return writeSegments(writer, summary, segments)
}

// writeSegments is writeFile for an empty writer, which the caller aborts after an error.
func writeSegments(writer *checkpoint.FileWriter, summary logFile, segments iter.Seq2[segment, error]) (checkpoint.File, error) {
	var index []byte
	for entry, err := range segments {
		if err != nil {
			return checkpoint.File{}, err
		}
		sealed := codec.Seal(formatVersion, entry.data)
		if _, err := writer.Write(sealed); err != nil {
			return checkpoint.File{}, err
		}
		index = codec.AppendInt(entry.last.AppendTo(index), int64(len(sealed)))
		summary.last, summary.segmentCount = entry.last, summary.segmentCount+1
	}
	index = codec.Seal(formatVersion, index)
	if _, err := writer.Write(index); err != nil {
		return checkpoint.File{}, err
	}
	summary.indexBytes = int64(len(index))
	return writer.Finish(summary.encodeDescription())
}

// fileReader is implemented by checkpoint.Version.
type fileReader interface {
	ReadFileAt(number uint64, buffer []byte, offset int64) error
}

// readIndex returns the segments of file, without their data.
func readIndex(version fileReader, file *logFile) ([]segment, error) {
	encoded, err := readSealed(version, location{fileNumber: file.Number, offset: file.Size - file.indexBytes, size: file.indexBytes})
	if err != nil {
		return nil, fmt.Errorf("read the index of cut log file %d: %w", file.Number, err)
	}
	return decodeIndex(encoded, file)
}

func decodeIndex(encoded []byte, file *logFile) ([]segment, error) {
	reader, segments := codec.NewReader(encoded), make([]segment, file.segmentCount)
	var offset int64
	for index := range segments {
		entry := segment{last: cut.ReadHeader(reader), location: location{fileNumber: file.Number, offset: offset, size: reader.ReadInt()}}
		if entry.location.size < 0 || entry.location.size > file.Size-offset {
			reader.Fail()
		}
		segments[index], offset = entry, offset+entry.location.size
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode the index of cut log file %d: %w", file.Number, err)
	}
	return segments, nil
}

func readSealed(version fileReader, source location) ([]byte, error) {
	sealed := make([]byte, source.size)
	if err := version.ReadFileAt(source.fileNumber, sealed, source.offset); err != nil {
		return nil, err
	}
	return codec.Unseal(formatVersion, sealed)
}
