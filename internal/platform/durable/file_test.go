package durable_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestWriteFileIsAtomicAndDurableAtEveryCrashPoint(t *testing.T) {
	const path = "/parent/child/file"
	for seed := range uint64(20) {
		for crashPoint, isWritten := 1, false; !isWritten; crashPoint++ {
			machine := environment.NewNetwork(environment.NewScheduler(seed)).AddMachine("node")
			fileSystem := machine.GetDisk().Mount()
			if err := errors.Join(durable.CreateDirectory(fileSystem, "/parent/child"), durable.WriteFile(fileSystem, path, 1, []byte("old"))); err != nil {
				t.Fatal(err)
			}
			machine.GetDisk().ArmCrash(crashPoint, environment.CrashPowerLoss)
			isWritten = durable.WriteFile(fileSystem, path, 1, []byte("new")) == nil
			machine.GetDisk().ArmCrash(0, environment.CrashKill)
			machine.PowerLoss()
			payload, err := durable.ReadFile(machine.GetDisk().Mount(), path, 1)
			if err != nil || string(payload) != "new" && (isWritten || string(payload) != "old") {
				t.Fatalf("seed %d, crash point %d, isWritten %t: payload is %q, error %v", seed, crashPoint, isWritten, payload, err)
			}
		}
	}
}

func TestReadFileClassifiesErrors(t *testing.T) {
	disk := environment.NewNetwork(environment.NewScheduler(1)).AddMachine("node").GetDisk()
	fileSystem := disk.Mount()
	if err := errors.Join(durable.WriteFile(fileSystem, "/newer", 2, nil), durable.WriteFile(fileSystem, "/damaged", 1, nil), disk.FlipBit("/damaged", 3)); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]error{"/missing": fs.ErrNotExist, "/newer": codec.ErrNewerFormat, "/damaged": codec.ErrCorrupt} {
		if _, err := durable.ReadFile(fileSystem, path, 1); !errors.Is(err, expected) {
			t.Errorf("error for %s is %v, expected %v", path, err, expected)
		}
	}
}
