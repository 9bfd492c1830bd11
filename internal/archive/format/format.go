// Package format defines the objects of an archive, which holds the history of one region and the cuts of its cluster.
// docs/archive.md describes the layout.
//
// Invariants:
//   - An object never changes, and a Manifest is written after all objects that it names.
//   - A Manifest is sufficient for every position of its chains. No reader needs an earlier one.
//   - For a key that stays in the region, each position is in a chain of some manifest, or in a Gap.
//   - No chain exceeds the Time of its manifest. A reader of position P therefore starts at the first manifest whose Time
//     is at least P, and continues with later ones while Chain.Through is below P. That is mostly the first or the second.
package format

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	formatVersion = 1
	// maxObjectBytes bounds an object that is read whole, before and after decompression.
	maxObjectBytes = 1 << 30
)

// Identity names the owner of an archive. It is the object IdentityName, in plain JSON.
type Identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Region        string `json:"region"`
}

// NewIdentity returns the identity of the archive of a region.
func NewIdentity(clusterID, region string) Identity {
	return Identity{FormatVersion: formatVersion, ClusterID: clusterID, Region: region}
}

// ReadIdentity fails with objectstore.ErrNotFound if store holds no archive.
func ReadIdentity(ctx context.Context, store objectstore.Store) (identity Identity, _ error) {
	content, err := store.Get(ctx, IdentityName, 0, 1<<16)
	if err != nil {
		return identity, err
	}
	if err = codec.DecodeJSON(content, &identity); err == nil && identity.FormatVersion != formatVersion {
		err = fmt.Errorf("%w: found %d, supported %d", codec.ErrNewerFormat, identity.FormatVersion, formatVersion)
	}
	return identity, describeError(store, IdentityName, err)
}

// Manifest is the result of one round of uploads.
type Manifest struct {
	Identity Identity `json:"identity"`
	// Time is the cluster time at which the round started. The name of the manifest has it too.
	Time int64 `json:"time"`
	// Chains cover the keys of the region, except those whose first upload has not succeeded. They are sorted by the
	// start of their keys, then by From. A chain that a newer base replaces in this round is listed for the last time.
	Chains []Chain `json:"chains"`
	// Gaps holds the latest gaps of the archive, oldest first.
	Gaps []Gap `json:"gaps,omitempty"`
	// Arrivals holds the latest arrivals, oldest first.
	Arrivals []Arrival `json:"arrivals,omitempty"`
	// SettingsName names the Settings of Time. While the root is unreachable, they are the last known ones.
	SettingsName string `json:"settings_name,omitempty"`
	// SettingsChecksum lets the writer detect unchanged settings.
	SettingsChecksum uint64 `json:"settings_checksum,omitempty,string"`
	// LastCut is the newest cut in any object of cuts. ArchivedCut is the newest one that is known to be complete for
	// the keys of the region. Both are 0 at first.
	LastCut     uint64 `json:"last_cut,omitempty"`
	ArchivedCut uint64 `json:"archived_cut,omitempty"`
	// LastCutSealedAt is the seal time of LastCut.
	LastCutSealedAt int64 `json:"last_cut_sealed_at,omitempty"`
	// ExpiredBefore is the time before which the retention of the archive may have deleted all that no pin keeps.
	ExpiredBefore int64 `json:"expired_before,omitempty"`
}

// Chain holds the state of Keys at each position in [From, Through], and their versions in (From, Through].
type Chain struct {
	Keys    keyspace.Range `json:"keys"`
	From    int64          `json:"from"`
	Through int64          `json:"through"`
	// Tables holds the parts of the base at From in key order, then the later versions, oldest first. A table may
	// have keys outside Keys, which a reader must skip. Keys without rows and times without writes need no table.
	Tables []Table `json:"tables,omitempty"`
	// Lineage is the end of the last lost interval that the cell had at the start of the chain, or 0. No chain
	// continues across a recovery.
	Lineage int64 `json:"lineage,omitempty"`
	// SkippedTime is that of the cell at the last upload. The deadline of a row is record.Expiry.Basis plus SkippedTime.
	SkippedTime int64 `json:"skipped_time,omitempty"`
	// IsClosed is set if no later manifest extends the chain.
	IsClosed bool `json:"is_closed,omitempty"`
}

// Contains reports whether c holds the state at position.
func (c *Chain) Contains(position int64) bool { return c.From <= position && position <= c.Through }

// NarrowTo returns the part of c that has keys, which must overlap c.Keys.
func (c Chain) NarrowTo(keys keyspace.Range) Chain {
	c.Keys = c.Keys.Intersect(keys)
	c.Tables = slices.DeleteFunc(slices.Clone(c.Tables), func(table Table) bool { return !table.Keys.Overlaps(c.Keys) })
	return c
}

// Table names an object in the format of history files.
type Table struct {
	Name string `json:"name"`
	history.ExportedTable
}

// NewReader returns a reader of t with one request for each read, which suits gets.
func (t *Table) NewReader(ctx context.Context, store objectstore.Store) *history.ExportedReader {
	return history.NewExportedReader(store.GetURL()+"/"+t.Name, t.ExportedTable, func(buffer []byte, offset int64) error {
		content, err := store.Get(ctx, t.Name, offset, int64(len(buffer)))
		if err == nil && copy(buffer, content) < len(buffer) {
			err = describeError(store, t.Name, fmt.Errorf("%w: the object is truncated; expected %d bytes", codec.ErrCorrupt, t.SizeBytes))
		}
		return err
	})
}

// Gap states that the archive lacks the positions of Keys that are above After and below Before.
type Gap struct {
	Keys   keyspace.Range `json:"keys"`
	After  int64          `json:"after"`
	Before int64          `json:"before"`
	// IsLost is set if the cause is the lost interval of a recovery, of which earlier manifests may hold a part.
	// Otherwise the history was collected before its upload.
	IsLost bool `json:"is_lost,omitempty"`
	// AfterCut and BeforeCut are set if the archive lacks the cuts between them instead. After and Before are then times.
	AfterCut  uint64 `json:"after_cut,omitempty"`
	BeforeCut uint64 `json:"before_cut,omitempty"`
}

// Arrival states that some of Keys, which earlier manifests lack, have a chain from From in the manifest with Time. If a cell
// moves while the archive of its old region is failing, the new region uploads the history that it brings along. A reader
// that starts at the time of that history would not find it, so it also follows the arrivals of the latest manifest.
type Arrival struct {
	Keys keyspace.Range `json:"keys"`
	From int64          `json:"from"`
	Time int64          `json:"time"`
}

// Settings holds the state of the root other than its cuts.
type Settings struct {
	// Directory has the rules, grants, principals, namespaces, cells, lost cuts and the time of a restore.
	Directory *directory.Directory
	// Pins omits the temporary pins.
	Pins      []*cutlinev1.Pin
	Schedules []*cutlinev1.PinSchedule
}

// Encode returns the payload of the object of s.
func (s *Settings) Encode() []byte {
	// The generated methods return no error for these messages.
	pins, _ := (&cutlinev1.ListPinsResponse{Pins: s.Pins}).MarshalVT()
	schedules, _ := (&cutlinev1.ListPinSchedulesResponse{Schedules: s.Schedules}).MarshalVT()
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(nil, s.Directory.Encode()), pins), schedules)
}

// ReadSettings reads the object that Manifest.SettingsName names.
func ReadSettings(ctx context.Context, store objectstore.Store, name string) (*Settings, error) {
	return readObject(ctx, store, name, func(payload []byte) (*Settings, error) {
		reader := codec.NewReader(payload)
		cluster, err := directory.Decode(reader.ReadBytes())
		var pins cutlinev1.ListPinsResponse
		var schedules cutlinev1.ListPinSchedulesResponse
		err = errors.Join(err, pins.UnmarshalVT(reader.ReadBytes()), schedules.UnmarshalVT(reader.ReadBytes()), reader.Finish())
		return &Settings{Directory: cluster, Pins: pins.Pins, Schedules: schedules.Schedules}, err
	})
}

// Encode returns the payload of the object of m.
func (m *Manifest) Encode() []byte {
	encoded, err := json.Marshal(m)
	if err != nil {
		panic(fmt.Sprintf("encode the manifest of time %d: %v", m.Time, err))
	}
	return encoded
}

// ReadManifest reads the manifest with name, which must belong to the archive with identity.
func ReadManifest(ctx context.Context, store objectstore.Store, name string, identity Identity) (*Manifest, error) {
	return readObject(ctx, store, name, func(payload []byte) (*Manifest, error) {
		manifest := new(Manifest)
		err := codec.DecodeJSON(payload, manifest)
		if err == nil && manifest.Identity != identity {
			err = fmt.Errorf("%w: the manifest belongs to region %q of cluster %s", codec.ErrCorrupt, manifest.Identity.Region, manifest.Identity.ClusterID)
		}
		return manifest, err
	})
}

// EncodeCuts returns the payload of an object with the consecutive cuts of segments, which are those of clusterID.
func EncodeCuts(clusterID string, segments []cut.Segment) []byte {
	payload := codec.AppendBytes(nil, []byte(clusterID))
	for _, segment := range segments {
		payload = codec.AppendBytes(payload, segment)
	}
	return payload
}

// ReadCuts reads an object of cuts, which must belong to the archive with identity.
func ReadCuts(ctx context.Context, store objectstore.Store, name string, identity Identity) ([]cut.Segment, error) {
	return readObject(ctx, store, name, func(payload []byte) (segments []cut.Segment, _ error) {
		reader := codec.NewReader(payload)
		if clusterID := string(reader.ReadBytes()); clusterID != identity.ClusterID {
			return nil, fmt.Errorf("%w: the cuts belong to cluster %s", codec.ErrCorrupt, clusterID)
		}
		for reader.HasMore() {
			segments = append(segments, reader.ReadBytes())
		}
		return segments, reader.Err()
	})
}

// WriteObject stores payload, the result of an Encode function, compressed and with a checksum that also covers name.
func WriteObject(ctx context.Context, store objectstore.Store, name string, payload []byte) error {
	content, isCompressed := compression.AppendCompressed(codec.AppendBytes([]byte{formatVersion}, []byte(name)), payload, maxObjectBytes/2)
	if !isCompressed || len(payload) > maxObjectBytes {
		return describeError(store, name, fmt.Errorf("%d bytes exceed the limit of an object", len(payload)))
	}
	return store.Put(ctx, name, codec.AppendChecksum(content))
}

func readObject[Value any](ctx context.Context, store objectstore.Store, name string, decode func(payload []byte) (Value, error)) (value Value, _ error) {
	content, err := store.Get(ctx, name, 0, maxObjectBytes)
	if err != nil {
		return value, err
	}
	if content, err = codec.Unseal(formatVersion, content); err != nil {
		return value, describeError(store, name, err)
	}
	reader := codec.NewReader(content)
	if storedName := string(reader.ReadBytes()); storedName != name {
		return value, describeError(store, name, fmt.Errorf("%w: the object was written as %q", codec.ErrCorrupt, storedName))
	}
	payload, err := compression.AppendDecompressed(nil, reader.ReadRest(), maxObjectBytes)
	if err == nil {
		value, err = decode(payload)
	}
	return value, describeError(store, name, err)
}

// describeError adds the URL of an object to err, which may be nil.
func describeError(store objectstore.Store, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s/%s: %w", store.GetURL(), name, err)
}
