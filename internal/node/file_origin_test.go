package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// newDiskOpener returns a function that opens one data directory, whose files all have the same identity.
func newDiskOpener(t *testing.T) func(FileOrigin) *Disk {
	config := DiskConfig{
		FS: memoryfs.New(), Path: "/data", Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}
	config.GetFileIdentity = func(path string) (string, error) {
		_, err := config.FS.Stat(path)
		return "12/0.000000000", err
	}
	return func(origin FileOrigin) *Disk {
		config.GetFileOrigin = func(string) (FileOrigin, error) { return origin, nil }
		disk, err := OpenDisk(config)
		if err == nil && !disk.IsInitialized() {
			err = initializeDisk(disk)
		}
		if err != nil {
			t.Fatal(err)
		}
		return disk
	}
}

func TestOriginOfMarkerRevealsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		original, later FileOrigin
		isCopy          bool
	}{
		"reused inode":    {FileOrigin{Generation: "1"}, FileOrigin{Generation: "2"}, true},
		"new volume":      {FileOrigin{Devices: []string{"a"}}, FileOrigin{Devices: []string{"b"}}, true},
		"restart":         {FileOrigin{Generation: "1", Devices: []string{"a"}}, FileOrigin{Generation: "1", Devices: []string{"a"}}, false},
		"extended array":  {FileOrigin{Devices: []string{"a"}}, FileOrigin{Devices: []string{"a", "b"}}, false},
		"earlier release": {FileOrigin{}, FileOrigin{Generation: "1", Devices: []string{"a"}}, false},
		"missing sysfs":   {FileOrigin{Devices: []string{"a"}}, FileOrigin{}, false},
	} {
		openDisk := newDiskOpener(t)
		openDisk(test.original)
		if actual := openDisk(test.later).isRestored; actual != test.isCopy {
			t.Errorf("%s: isRestored is %t", name, actual)
		}
	}
}

func TestUnitSerialCountsOnlyIfIdentifierHasAnotherForm(t *testing.T) {
	for name, test := range map[string]struct {
		original, later []string
		isCopy          bool
	}{
		"other field":               {[]string{`"eui.01"`, "unit:S1"}, []string{`"nvme.144d-S1"`, "unit:S1"}, false},
		"longer field":              {[]string{`"naa.5001"`, "unit:S1"}, []string{`"naa.60010002"`, "unit:S1"}, false},
		"other field of other disk": {[]string{`"eui.01"`, "unit:S1"}, []string{`"nvme.144d-S2"`, "unit:S2"}, true},
		"unknown unit serial":       {[]string{`"eui.01"`}, []string{`"nvme.144d-S1"`, "unit:S1"}, true},
		"shared controller":         {[]string{`"eui.01"`, "unit:S1"}, []string{`"eui.02"`, "unit:S1"}, true},
		"longer name":               {[]string{`"t10.disk-9"`, "unit:S1"}, []string{`"t10.disk-10"`, "unit:S1"}, true},
		"other controller":          {[]string{`"eui.01"`, "unit:S1"}, []string{`"eui.01"`, "unit:S2"}, false},
	} {
		openDisk := newDiskOpener(t)
		openDisk(FileOrigin{Devices: test.original})
		if actual := openDisk(FileOrigin{Devices: test.later}).isRestored; actual != test.isCopy {
			t.Errorf("%s: isRestored is %t", name, actual)
		}
	}
}

func TestUnitSerialIsNoPartOfCopyIdentity(t *testing.T) {
	openDisk := newDiskOpener(t)
	openDisk(FileOrigin{Devices: []string{"a"}})
	expected := openDisk(FileOrigin{Devices: []string{"b"}}).copyTag
	if actual := openDisk(FileOrigin{Devices: []string{"b", "unit:S1"}}).copyTag; actual != expected || actual == "" {
		t.Errorf("the tag of the copy is %q; expected %q, as without the unit serial", actual, expected)
	}
}

func TestConfirmationHoldsForOneOrigin(t *testing.T) {
	openDisk := newDiskOpener(t)
	openDisk(FileOrigin{Generation: "1"})
	copied := openDisk(FileOrigin{Generation: "2"})
	if err := durable.WriteFile(copied.config.FS, copied.getPath(CurrentCopyFileName), formatVersion, nil); err != nil {
		t.Fatal(err)
	}
	if err := copied.consumeConfirmation(copied.listConfirmations()[0]); err != nil {
		t.Fatal(err)
	}
	if !openDisk(FileOrigin{Generation: "2"}).isConfirmed || openDisk(FileOrigin{Generation: "3"}).isConfirmed {
		t.Error("the confirmation does not hold for exactly the copy that has consumed it")
	}
}
