package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	formatVersion = 1
	identityName  = "identity"
	markerPrefix  = "marker-"
	dataPrefix    = "data-"
)

// DiskConfig locates a data directory.
type DiskConfig struct {
	FS   filesystem.FS
	Path string
	// GetFileIdentity returns text that differs between a file and any copy of it.
	GetFileIdentity func(path string) (string, error)
	// GetFileOrigin, if set, adds to that where the file system alone cannot tell.
	GetFileOrigin func(path string) (FileOrigin, error)
	Random        *rand.Rand
	Logger        *slog.Logger
}

// Disk is the data directory of a node. Its identity file names a subdirectory
// that holds all data. Data that cannot be trusted is abandoned by writing a new
// identity, which makes this a new node.
//
// A Disk is not safe for concurrent use.
type Disk struct {
	config   DiskConfig
	identity identity
	// isRestored is set if the directory is a copy, or the identity file is older
	// than the marker file.
	isRestored bool
	// copyTag names this copy if its FileOrigin reveals it, because its file identities may be those of another copy.
	copyTag string
	// isConfirmed is set once an operator has stated that the copy is current, and isLossAccepted that it may be older.
	isConfirmed, isLossAccepted bool
	sources                     copySources
	// isUpgraded selects upgradedIdentityVersion.
	isUpgraded bool
}

type identity struct {
	DiskID string `json:"disk_id"`
	// Each start creates a marker file, and records its name and file identity.
	MarkerName     string     `json:"marker_name"`
	MarkerIdentity string     `json:"marker_identity"`
	MarkerOrigin   FileOrigin `json:"marker_origin,omitzero"`
	// WasRestored is set once a copy of the directory has been accepted.
	WasRestored bool `json:"was_restored,omitempty"`
	// FirstDirectory is the encoded directory with which the node entered its
	// cluster; empty until then.
	FirstDirectory []byte `json:"first_directory,omitempty"`
	// JoinEndpoints are the other nodes that the abandoned data knew.
	JoinEndpoints []string `json:"join_endpoints,omitempty"`
	// JoinClusterID is the cluster of the abandoned data.
	JoinClusterID string `json:"join_cluster_id,omitempty"`
	// DivergedDiskIDs name the abandoned data that is kept even once it is replaced.
	DivergedDiskIDs []string `json:"diverged_disk_ids,omitempty"`
	// SupersedingRecoveryIDs are those of the directory that has superseded the abandoned data, until the node has joined.
	SupersedingRecoveryIDs []uint64 `json:"superseding_recovery_ids,omitempty"`
}

// OpenDisk opens or creates a data directory, which the caller has locked.
func OpenDisk(config DiskConfig) (*Disk, error) {
	d := &Disk{config: config}
	if err := durable.CreateDirectory(config.FS, config.Path); err != nil {
		return nil, err
	}
	encoded, err := d.readIdentity()
	if errors.Is(err, codec.ErrCorrupt) {
		config.Logger.Error("the identity file is corrupt; this is now a new node", "error", err)
	}
	if errors.Is(err, codec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		if err := d.recoverJoinTarget(); err != nil {
			return nil, err
		}
		return d, d.Abandon()
	}
	if err == nil {
		err = json.Unmarshal(encoded, &d.identity)
	}
	if err != nil {
		return nil, err
	}
	markerIdentity, err := config.GetFileIdentity(d.getPath(d.identity.MarkerName))
	if err == nil {
		err = d.checkMarkerOrigin()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d.isRestored = markerIdentity != d.identity.MarkerIdentity || d.copyTag != ""
	switch {
	case d.isRestored && !d.IsInitialized():
		// The original may have entered a cluster under this disk ID.
		return d, d.Abandon()
	case d.isRestored:
		config.Logger.Warn("the data directory is a copy; each group admits it only after all of its voters have answered")
		if err := d.loadConfirmation(); err != nil {
			return nil, err
		}
	default:
		if err := d.saveIdentity(d.identity); err != nil {
			// The node must also start on a full disk. The previous marker stays valid.
			config.Logger.Warn("could not renew the marker file", "error", err)
		}
	}
	return d, nil
}

// GetID returns the disk ID, which changes with Abandon.
func (d *Disk) GetID() string { return d.identity.DiskID }

// IsInitialized reports whether the node belongs to a cluster.
func (d *Disk) IsInitialized() bool { return len(d.identity.FirstDirectory) > 0 }

// GetFirstDirectory returns the encoded directory that Initialize received, or nil.
func (d *Disk) GetFirstDirectory() []byte { return d.identity.FirstDirectory }

// GetJoinEndpoints returns the client addresses of the cluster of abandoned data.
func (d *Disk) GetJoinEndpoints() []string { return d.identity.JoinEndpoints }

// GetJoinClusterID returns the ID of the cluster of abandoned data, or "".
func (d *Disk) GetJoinClusterID() string { return d.identity.JoinClusterID }

// Abandon makes this an uninitialized node with a new disk ID. The old data stays
// on the disk until its replicas have been replaced.
func (d *Disk) Abandon() error {
	next := identity{DiskID: fmt.Sprintf("%016x%016x", d.config.Random.Uint64(), d.config.Random.Uint64()), JoinEndpoints: d.identity.JoinEndpoints}
	next.JoinClusterID, next.DivergedDiskIDs = d.identity.JoinClusterID, d.identity.DivergedDiskIDs
	next.SupersedingRecoveryIDs = d.identity.SupersedingRecoveryIDs
	if d.IsInitialized() {
		known, err := d.loadDirectory()
		if err != nil {
			return err
		}
		next.setJoinTarget(known, d.GetID())
	}
	d.releaseBallast()
	return d.saveIdentity(next)
}

// saveIdentity stores next with a new marker, and so accepts the directory as the original.
func (d *Disk) saveIdentity(next identity) error {
	fileSystem := d.config.FS
	next.WasRestored = next.WasRestored || d.isRestored && next.DiskID == d.identity.DiskID
	next.MarkerName = fmt.Sprintf("%s%016x", markerPrefix, d.config.Random.Uint64())
	err := durable.WriteFile(fileSystem, d.getPath(next.MarkerName), formatVersion, nil)
	if err != nil {
		return err
	}
	if next.MarkerIdentity, err = d.config.GetFileIdentity(d.getPath(next.MarkerName)); err != nil {
		return err
	}
	if next.MarkerOrigin, err = d.getFileOrigin(next.MarkerName); err != nil {
		return err
	}
	if err := d.writeIdentity(next, d.isUpgraded); err != nil {
		return err
	}
	d.identity, d.isRestored = next, false
	return d.removeEntries(func(name string) bool { return strings.HasPrefix(name, markerPrefix) && name != next.MarkerName })
}

func (d *Disk) removeEntries(matches func(name string) bool) error {
	names, err := d.config.FS.List(d.config.Path)
	for _, name := range names {
		if matches(name) {
			err = errors.Join(err, d.config.FS.RemoveAll(d.getPath(name)))
		}
	}
	return err
}

func (d *Disk) getPath(name string) string { return filepath.Join(d.config.Path, name) }

func (d *Disk) getDataPath(name string) string {
	return filepath.Join(d.config.Path, dataPrefix+d.GetID(), name)
}

// loadDirectory returns the last saved directory. That is a cache, so the first
// directory stands in for a missing or corrupt one.
func (d *Disk) loadDirectory() (*directory.Directory, error) {
	encoded, err := durable.ReadFile(d.config.FS, d.getDataPath("directory"), formatVersion)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrCorrupt) {
		encoded, err = d.identity.FirstDirectory, nil
	}
	if err != nil {
		return nil, err
	}
	return directory.Decode(encoded)
}

func (d *Disk) saveDirectory(current *directory.Directory) error {
	return durable.WriteFile(d.config.FS, d.getDataPath("directory"), formatVersion, current.Encode())
}
