package node

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/wal"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

type testMachine struct {
	*environment.Machine
	scheduler *environment.Scheduler
}

func newTestMachine() testMachine {
	scheduler := environment.NewScheduler(1)
	return testMachine{environment.NewNetwork(scheduler).AddMachine("node"), scheduler}
}

// reopenDisk cuts the power, and opens the data directory.
func (m testMachine) reopenDisk(t *testing.T) *Disk {
	t.Helper()
	m.GetDisk().ArmCrash(0, environment.CrashKill)
	m.PowerLoss()
	fileSystem := m.GetDisk().Mount()
	disk, err := OpenDisk(DiskConfig{
		FS: fileSystem, Path: "/data", GetFileIdentity: fileSystem.GetFileIdentity, Random: m.scheduler.NewRandom(), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func initializeDisk(disk *Disk) error {
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}
	return disk.Initialize(&directory.Directory{
		ClusterID: "cluster", Version: directory.InitialVersion, Retention: time.Hour, Root: membership,
		Nodes: []directory.Node{{ID: 1, DiskID: disk.GetID()}, {ID: 2, DiskID: "other", ClientAddress: "other:7400"}},
		Cells: []directory.Cell{{ID: 2, Membership: membership}},
	}, Tuning{LogSegmentBytes: 128 << 10})
}

func TestCopyStaysRestoredAcrossRestarts(t *testing.T) {
	machine := newTestMachine()
	original := machine.reopenDisk(t)
	if err := initializeDisk(original); err != nil {
		t.Fatal(err)
	}
	if machine.reopenDisk(t).isRestored {
		t.Fatal("an ordinary restart counts as a copy")
	}
	machine.GetDisk().RestoreFiles(machine.GetDisk().TakeSnapshot())
	for start := range 2 {
		if disk := machine.reopenDisk(t); !disk.isRestored || disk.GetID() != original.GetID() {
			t.Fatalf("start %d of the copy has isRestored %t and disk ID %s, expected ID %s", start, disk.isRestored, disk.GetID(), original.GetID())
		}
	}
}

func TestCopyOfUninitializedDiskGetsNewID(t *testing.T) {
	machine := newTestMachine()
	originalID := machine.reopenDisk(t).GetID()
	machine.GetDisk().RestoreFiles(machine.GetDisk().TakeSnapshot())
	if machine.reopenDisk(t).GetID() == originalID {
		t.Fatalf("the copy kept disk ID %s", originalID)
	}
}

func TestInterruptedInitializeCanBeRepeated(t *testing.T) {
	for crashPoint := 1; ; crashPoint++ {
		machine := newTestMachine()
		original := machine.reopenDisk(t)
		machine.GetDisk().ArmCrash(crashPoint, environment.CrashPowerLoss)
		isFinished := initializeDisk(original) == nil
		disk := machine.reopenDisk(t)
		if disk.GetID() != original.GetID() || disk.isRestored || isFinished && !disk.IsInitialized() {
			t.Fatalf("crash point %d: identity is %+v, isRestored %t", crashPoint, disk.identity, disk.isRestored)
		}
		if isFinished {
			return
		}
		if !disk.IsInitialized() {
			if err := initializeDisk(disk); err != nil {
				t.Fatalf("crash point %d: %v", crashPoint, err)
			}
		}
	}
}

func TestAbandonKeepsDataAndJoinEndpoints(t *testing.T) {
	machine := newTestMachine()
	disk := machine.reopenDisk(t)
	formerID, formerLog := disk.GetID(), disk.getDataPath(logName)
	if err := errors.Join(initializeDisk(disk), disk.Abandon()); err != nil {
		t.Fatal(err)
	}
	disk = machine.reopenDisk(t)
	if _, err := disk.config.FS.Stat(formerLog); err != nil || disk.GetID() == formerID || disk.IsInitialized() || !slices.Equal(disk.GetJoinEndpoints(), []string{"other:7400"}) {
		t.Fatalf("identity is %+v after %s; error for the former WAL: %v", disk.identity, formerID, err)
	}
}

func TestCheckIdentityNamesTheMismatch(t *testing.T) {
	current := &directory.Directory{Nodes: []directory.Node{{DiskID: "disk", Name: "node", Zone: "z0"}}}
	err := CheckIdentity(current, "disk", &cutlinev1.NodeIdentity{Name: "node", Zone: "z1"})
	if expected := `the data directory belongs to a node with zone "z0", not "z1"`; fmt.Sprint(err) != expected {
		t.Fatalf("error is %v, expected %s", err, expected)
	}
}

func FuzzDecodeNodeRecord(f *testing.F) {
	f.Add(nodeRecord{Starts: []peer.Stamp{{StartID: 1 << 60, Sequence: 2}}, Witnessed: []peer.Witnessed{{Node: 3}}, LastTime: 4}.encodeRecord().Payload)
	f.Add([]byte("{"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeNodeRecord([]wal.Record{{Payload: payload}})
		if errors.Is(err, codec.ErrCorrupt) {
			return
		}
		if repeated, repeatedErr := decodeNodeRecord([]wal.Record{decoded.encodeRecord()}); errors.Join(err, repeatedErr) != nil || !reflect.DeepEqual(repeated, decoded) {
			t.Fatalf("%+v became %+v, errors %v and %v", decoded, repeated, err, repeatedErr)
		}
	})
}
