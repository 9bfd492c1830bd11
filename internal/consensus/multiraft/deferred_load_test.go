package multiraft

import (
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

func TestCopyIsLoadedAfterTheOutdatedMachineCloses(t *testing.T) {
	const copyNumber, copyIndex = 2, 100
	s := new(script)
	s.startReplica(arguments{t: t, data: &datadriven.TestData{}})
	g, config := s.group, &s.group.host.config
	config.ReadSplits = func(*checkpoint.Store) ([]directory.Split, error) { return nil, nil }
	config.Load = func(*Group, *checkpoint.Store) (Machine, error) {
		if g.machine != nil {
			t.Error("the copy is loaded while the outdated Machine is in memory")
		}
		return scriptMachine{script: s}, nil
	}
	metadata := checkpoint.Metadata{Index: copyIndex, Term: 2, Membership: g.GetMembership()}
	store, err := checkpoint.Create(config.FS, g.host.getStorePath(g.id, copyNumber), checkpoint.Manifest{Metadata: metadata})
	mustSucceed(err)
	g.recovery.loadMachine(g, loadedMachine{store: store, storeNumber: copyNumber, isLoadDeferred: true}, nil)
	s.scheduler.RunFor(recoveryRetryInterval)
	if g.machine == nil || g.storeNumber != copyNumber || g.applied.index != copyIndex || g.recovery.isRunning {
		t.Fatalf("machine is %v, store number %d and applied index %d; expected the loaded copy", g.machine, g.storeNumber, g.applied.index)
	}
}
