package server

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/node"
)

// getVersionRequest is FS_IOC_GETVERSION of linux/fs.h, which differs from FS_IOC_GETFLAGS only in its type byte.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// getFileOrigin returns the devices of the file at path, and a generation if its file system records no birth time.
func getFileOrigin(path string) (origin node.FileOrigin, err error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_CTIME, &status); err != nil {
		return origin, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	origin.Devices = listDeviceSerials(fmt.Sprintf("/sys/dev/block/%d:%d", status.Dev_major, status.Dev_minor))
	if status.Mask&unix.STATX_BTIME == 0 {
		origin.Generation, err = getFileGeneration(path, status.Ctime)
	}
	return origin, err
}

// getFileGeneration returns the generation of the inode at path. Without one it returns changeTime, which no restore can
// set, but which a change of the owner or the mode changes too.
func getFileGeneration(path string, changeTime unix.StatxTimestamp) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	if generation, err := unix.IoctlGetUint32(int(file.Fd()), getVersionRequest); err == nil && generation != 0 {
		return fmt.Sprint(generation), file.Close()
	}
	return fmt.Sprintf("%d.%09d", changeTime.Sec, changeTime.Nsec), file.Close()
}

// listDeviceSerials returns the identifiers of the disks below the block device with the sysfs directory at path. It
// returns none for a device without one, such as a loop device, or if sysfs is not mounted.
func listDeviceSerials(path string) (serials []string) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(path, "partition")); err == nil {
		path = filepath.Dir(path)
	}
	readAttribute := func(name string) string {
		content, _ := os.ReadFile(filepath.Join(path, name))
		return strings.TrimSpace(string(content))
	}
	// These are the attributes of NVMe, SCSI and virtio. A disk is the same while one of its values is.
	for _, attribute := range []string{"wwid", "device/wwid", "serial"} {
		if serial := readAttribute(attribute); serial != "" {
			// JSON would replace the bytes that are not UTF-8.
			serials = append(serials, strconv.QuoteToASCII(serial))
		}
	}
	// These are the serial numbers of an NVMe controller, whose disks differ by nsid, and of a SCSI unit.
	if unit := cmp.Or(readAttribute("device/serial"), readAttribute("device/vpd_pg80")); unit != "" {
		serials = append(serials, node.UnitSerialPrefix+strconv.QuoteToASCII(unit)+readAttribute("nsid"))
	}
	// Only a mapped device or an array has members.
	members, _ := os.ReadDir(filepath.Join(path, "slaves"))
	for _, member := range members {
		serials = append(serials, listDeviceSerials(filepath.Join(path, "slaves", member.Name()))...)
	}
	return serials
}
