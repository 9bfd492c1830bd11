package node

import (
	"errors"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestAbandonedDiskYieldsRevocationThatItHadNotReported(t *testing.T) {
	machine := newTestMachine()
	disk := machine.reopenDisk(t)
	if err := initializeDisk(disk); err != nil {
		t.Fatal(err)
	}
	initial, err := disk.loadDirectory()
	if err != nil {
		t.Fatal(err)
	}
	const epoch = directory.Epoch(1)
	buildRecovered := func(cutOffset uint64) *directory.Directory {
		recovered := initial.Clone()
		recovered.Root.Generation = epoch.GetFirstGeneration()
		recovered.RootRecoveryIDs = []directory.RecoveryID{epoch.NewRecoveryID(cutOffset)}
		recovered.Access = directory.Access{
			Epoch: epoch, BaseVersion: 1, Version: directory.NumbersPerEpoch + 1,
			Principals: []directory.Principal{{Name: "alice", Grants: []directory.Grant{{Level: directory.AccessRead}}}},
		}
		return recovered
	}
	unreported := &directory.LostChanges{Revocations: map[string][]directory.Grant{"alice": {{}}}, AccessVersion: 2}
	superseded := &Node{config: Config{Disk: disk}}
	if err := errors.Join(superseded.saveLostChanges([]*directory.LostChanges{unreported}),
		disk.saveDirectory(buildRecovered(1)), disk.abandonDivergedData()); err != nil {
		t.Fatal(err)
	}
	disk = machine.reopenDisk(t)
	for clusterID, expectedGrantCount := range map[string]int{initial.ClusterID: 0, "other": 1} {
		later := buildRecovered(2)
		later.ClusterID = clusterID
		revocations, err := disk.listDivergedRevocations(later)
		for _, lost := range revocations {
			later.MergeLostChanges(lost)
		}
		if grants := later.Access.Principals[0].Grants; err != nil || len(grants) != expectedGrantCount {
			t.Errorf("cluster %q has the grants %v with error %v; expected %d", clusterID, grants, err, expectedGrantCount)
		}
	}
}
