package checkpoint

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Metadata is the Raft state that a checkpoint covers.
type Metadata struct {
	Index, Term uint64
	Membership  directory.Membership
}

// File describes an immutable file of a checkpoint.
type File struct {
	Number uint64
	Size   int64
	// Checksum is the xxh3 hash of the content.
	Checksum uint64
	// Description is opaque to this package, and immutable.
	Description []byte
}

// Manifest is the root of a checkpoint.
type Manifest struct {
	Metadata
	// State is opaque to this package.
	State []byte
	Files []File
}

// Encode returns the binary encoding of m, which has no checksum of its own.
func (m *Manifest) Encode() []byte { return m.appendEncoding(nil) }

func (m *Manifest) appendEncoding(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(m.State)+64*(len(m.Files)+2))
	buffer = m.Membership.AppendTo(codec.AppendUint(codec.AppendUint(buffer, m.Index), m.Term))
	buffer = codec.AppendUint(buffer, uint64(len(m.Files)))
	for _, file := range m.Files {
		buffer = codec.AppendUint(buffer, file.Number)
		buffer = codec.AppendInt(buffer, file.Size)
		buffer = codec.AppendUint(buffer, file.Checksum)
		buffer = codec.AppendBytes(buffer, file.Description)
	}
	return codec.AppendBytes(buffer, m.State)
}

// DecodeManifest decodes what Encode returned. The result aliases encoded.
func DecodeManifest(encoded []byte) (*Manifest, error) {
	reader := codec.NewReader(encoded)
	manifest := &Manifest{Metadata: Metadata{
		Index: reader.ReadUint(), Term: reader.ReadUint(), Membership: directory.ReadMembership(reader),
	}}
	for range reader.ReadCount() {
		manifest.Files = append(manifest.Files, File{
			Number: reader.ReadUint(), Size: reader.ReadInt(), Checksum: reader.ReadUint(), Description: reader.ReadBytes(),
		})
	}
	manifest.State = reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode manifest: %w", err)
	}
	if err := manifest.validateFiles(); err != nil {
		return nil, fmt.Errorf("decode manifest: %w: %w", codec.ErrCorrupt, err)
	}
	return manifest, nil
}

func (m *Manifest) validateFiles() error {
	isListed := make(map[uint64]bool, len(m.Files))
	for _, file := range m.Files {
		if file.Size < 0 {
			return fmt.Errorf("file %d has the negative size %d", file.Number, file.Size)
		}
		if isListed[file.Number] {
			return fmt.Errorf("file %d is listed twice", file.Number)
		}
		isListed[file.Number] = true
	}
	return nil
}

// ReplaceFile returns a copy of m that lists file instead of the file with its number.
func (m *Manifest) ReplaceFile(file File) *Manifest {
	replaced := m.cloneManifest()
	replaced.Files[slices.IndexFunc(m.Files, func(listed File) bool { return listed.Number == file.Number })] = file
	return replaced
}

func (m *Manifest) cloneManifest() *Manifest {
	return &Manifest{Metadata: m.Metadata, State: m.State, Files: slices.Clone(m.Files)}
}
