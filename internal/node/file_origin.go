package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// FileOrigin tells a file from the copies that have the same DiskConfig.GetFileIdentity. It is stored beside that
// identity, which earlier releases compare as a whole. An empty field is unknown.
type FileOrigin struct {
	// Generation differs between two files that have had one inode number.
	Generation string `json:"generation,omitempty"`
	// Devices holds the identifiers of the block devices below the file system. They differ for a snapshot that is
	// restored to a new volume. It also holds the elements with UnitSerialPrefix, because release 0.5 refuses a new field.
	Devices []string `json:"devices,omitempty"`
}

// UnitSerialPrefix marks an element of FileOrigin.Devices that is the serial number of a drive or a controller. Different
// volumes may share it, so it counts only if the identifiers cannot be compared.
const UnitSerialPrefix = "unit:"

// divideDevices returns the elements of o.Devices without and with UnitSerialPrefix.
func (o FileOrigin) divideDevices() (identifiers, unitSerials []string) {
	for _, device := range o.Devices {
		if strings.HasPrefix(device, UnitSerialPrefix) {
			unitSerials = append(unitSerials, device)
		} else {
			identifiers = append(identifiers, device)
		}
	}
	return identifiers, unitSerials
}

// hasSameForm reports whether Linux may have derived two quoted identifiers from the same field of their devices.
// A wwid names that field before its first dot, as in "eui.0025380000000001", and a binary field also by its length.
func hasSameForm(left, right string) bool {
	leftField, _, leftIsWWID := strings.Cut(left, ".")
	rightField, _, rightIsWWID := strings.Cut(right, ".")
	isBinary := leftField == `"eui` || leftField == `"naa`
	return !leftIsWWID || !rightIsWWID || leftField == rightField && (!isBinary || len(left) == len(right))
}

// hasMatchingPair reports whether an element of left and one of right match.
func hasMatchingPair(left, right []string, matches func(left, right string) bool) bool {
	return slices.ContainsFunc(left, func(element string) bool {
		return slices.ContainsFunc(right, func(other string) bool { return matches(element, other) })
	})
}

// isCopyOf reports whether o is known to differ from original.
func (o FileOrigin) isCopyOf(original FileOrigin) bool {
	return o.isOnOtherVolume(original) || original.Generation != "" && o.Generation != original.Generation
}

// isOnOtherVolume accepts one common device for the same volume, so that an array may grow or replace a disk.
func (o FileOrigin) isOnOtherVolume(original FileOrigin) bool {
	isEqual := func(left, right string) bool { return left == right }
	identifiers, unitSerials := o.divideDevices()
	originalIdentifiers, originalUnitSerials := original.divideDevices()
	if len(identifiers) == 0 || len(originalIdentifiers) == 0 || hasMatchingPair(identifiers, originalIdentifiers, isEqual) {
		return false
	}
	// A new kernel may derive the identifier of the same disk from another field.
	return hasMatchingPair(identifiers, originalIdentifiers, hasSameForm) || !hasMatchingPair(unitSerials, originalUnitSerials, isEqual)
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
		// A copy that release 0.5 has confirmed must keep its tag.
		origin.Devices, _ = origin.divideDevices()
		d.copyTag = fmt.Sprintf("/%016x", xxh3.HashString(fmt.Sprint(origin)))
	}
	return err
}
