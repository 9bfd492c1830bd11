package node

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// FileOrigin tells a file from the copies that have the same DiskConfig.GetFileIdentity. It is stored beside that
// identity, which earlier releases compare as a whole. An empty field is unknown.
type FileOrigin struct {
	// Generation differs between two files that have had one inode number.
	Generation string `json:"generation,omitempty"`
	// Devices holds the serial numbers of the block devices below the file system. They differ for a snapshot that is
	// restored to a new volume.
	Devices []string `json:"devices,omitempty"`
}

// isCopyOf reports whether o is known to differ from original. One common device is enough for the same volume, so that
// an array may grow or replace a disk.
func (o FileOrigin) isCopyOf(original FileOrigin) bool {
	hasCommonDevice := slices.ContainsFunc(o.Devices, func(device string) bool { return slices.Contains(original.Devices, device) })
	return len(o.Devices) > 0 && len(original.Devices) > 0 && !hasCommonDevice ||
		original.Generation != "" && o.Generation != original.Generation
}

func (d *Disk) getFileOrigin(name string) (FileOrigin, error) {
	if d.config.GetFileOrigin == nil {
		return FileOrigin{}, nil
	}
	return d.config.GetFileOrigin(d.getPath(name))
}

// getCopyIdentity returns text that differs between the file with name in this copy of the directory, and in a later
// copy of it. It survives a rename of that file.
func (d *Disk) getCopyIdentity(name string) (string, error) {
	fileIdentity, err := d.config.GetFileIdentity(d.getPath(name))
	return fileIdentity + d.copyTag, err
}

// checkMarkerOrigin sets d.copyTag if the origin of the marker file shows a copy.
func (d *Disk) checkMarkerOrigin() error {
	origin, err := d.getFileOrigin(d.identity.MarkerName)
	if err == nil && origin.isCopyOf(d.identity.MarkerOrigin) {
		d.copyTag = fmt.Sprintf("/%016x", xxh3.HashString(fmt.Sprint(origin)))
	}
	return err
}
