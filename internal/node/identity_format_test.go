package node

import (
	"errors"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
)

func TestUpgradedIdentityStopsEarlierReleases(t *testing.T) {
	for _, test := range []struct {
		enabled, advertised directory.FeatureLevel
		isRefused           bool
	}{
		{directory.FeatureLevelInitial, directory.FeatureLevelInitial, true},
		{directory.FeatureLevelLeases, directory.FeatureLevelLeases, false},
		{directory.FeatureLevelStrictApply, directory.FeatureLevelCheckedState, false},
		{directory.FeatureLevelCheckedState, directory.FeatureLevelCheckedState, true},
	} {
		machine := newTestMachine()
		if err := initializeDisk(machine.reopenDisk(t)); err != nil {
			t.Fatal(err)
		}
		machine.GetDisk().RestoreFiles(machine.GetDisk().TakeSnapshot())
		disk := machine.reopenDisk(t)
		nodes := []directory.Node{{ID: 1, DiskID: disk.GetID(), FeatureLevel: test.advertised}}
		if err := disk.upgradeIdentity(&directory.Directory{FeatureLevel: test.enabled, Nodes: nodes}); err != nil {
			t.Fatal(err)
		}
		disk = machine.reopenDisk(t)
		if !disk.isRestored || disk.GetID() != nodes[0].DiskID {
			t.Fatalf("%+v: isRestored is %t and the disk ID %s, expected true and %s", test, disk.isRestored, disk.GetID(), nodes[0].DiskID)
		}
		if err := disk.saveIdentity(disk.identity); err != nil {
			t.Fatal(err)
		}
		_, err := durable.ReadFile(disk.config.FS, disk.getPath(identityName), formatVersion)
		if errors.Is(err, codec.ErrNewerFormat) != test.isRefused {
			t.Errorf("%+v: a reader of version %d has the error %v", test, formatVersion, err)
		}
	}
}
