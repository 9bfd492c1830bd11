package node

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestCorruptIdentityKeepsJoinTarget(t *testing.T) {
	machine := newTestMachine()
	disk := machine.reopenDisk(t)
	if err := initializeDisk(disk); err != nil {
		t.Fatal(err)
	}
	known, err := disk.loadDirectory()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(disk.saveDirectory(known), machine.GetDisk().FlipBit(disk.getPath(identityName), 80)); err != nil {
		t.Fatal(err)
	}
	disk = machine.reopenDisk(t)
	if disk.IsInitialized() || disk.GetJoinClusterID() != "cluster" || !slices.Equal(disk.GetJoinEndpoints(), []string{"other:7400"}) {
		t.Fatalf("identity is %+v, expected a new node that joins through other:7400", disk.identity)
	}
}

func TestAbandonedCheckpointIsRemovedOnceItsCellIsReplaced(t *testing.T) {
	disk := newTestMachine().reopenDisk(t)
	current := &directory.Directory{Nodes: []directory.Node{{ID: 1, DiskID: disk.GetID(), Retired: true}}}
	groupsPath := disk.getDataPath(groupsName)
	err := errors.Join(initializeDisk(disk), disk.Abandon(), disk.config.FS.RemoveAll(groupsPath))
	for _, name := range []string{"2-1", "3-1", "4-1", "6-1"} {
		err = errors.Join(err, disk.config.FS.MkdirAll(filepath.Join(groupsPath, name), 0o700))
	}
	// Cells 3 and 5 still list node 1, and the rows of cell 5 are in the checkpoint of cell 4.
	for index, holder := range []directory.NodeID{2, 1, 2, 1, 2} {
		membership := directory.Membership{Voters: []directory.ReplicaID{directory.NewReplicaID(holder, 1)}}
		current.Cells = append(current.Cells, directory.Cell{ID: directory.GroupID(index + 2), Membership: membership})
	}
	err = errors.Join(err, disk.removeReplacedData(current))
	names, listErr := disk.config.FS.List(groupsPath)
	slices.Sort(names)
	if err = errors.Join(err, listErr); err != nil || !slices.Equal(names, []string{"3-1", "4-1"}) {
		t.Fatalf("checkpoints are %v with error %v, expected 3-1 and 4-1", names, err)
	}
}
