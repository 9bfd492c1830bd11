package server

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestDeviceSerialsFollowPartitionsAndMappedDevices(t *testing.T) {
	root := t.TempDir()
	var err error
	for name, content := range map[string]string{
		"nvme0n1/wwid": "eui.1\n", "nvme0n1/p1/partition": "1\n", "vda/serial": "volume-2", "loop0/size": "8\n",
		"nvme1n2/wwid": "eui.3\n", "nvme1n2/nsid": "2\n", "nvme1n2/device/serial": "S3  \n",
		"sda/device/wwid": "naa.4\n", "sda/device/vpd_pg80": "\x00\x80\x00\x02S4",
	} {
		path := filepath.Join(root, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600))
	}
	members := filepath.Join(root, "dm-0/slaves")
	err = errors.Join(err, os.MkdirAll(members, 0o700),
		os.Symlink("../../nvme0n1/p1", filepath.Join(members, "p1")), os.Symlink("../../vda", filepath.Join(members, "vda")))
	if err != nil {
		t.Fatal(err)
	}
	for device, expected := range map[string][]string{
		"dm-0": {`"eui.1"`, `"volume-2"`}, "loop0": nil, "absent": nil,
		"nvme1n2": {`"eui.3"`, `unit:"S3"2`}, "sda": {`"naa.4"`, `unit:"\x00\x80\x00\x02S4"`},
	} {
		if actual := listDeviceSerials(filepath.Join(root, device)); !slices.Equal(actual, expected) {
			t.Errorf("the serials of %s are %q; expected %q", device, actual, expected)
		}
	}
}
