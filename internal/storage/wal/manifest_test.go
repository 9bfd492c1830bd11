package wal

import (
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestManifestIsPaddedOnceDiskHasSpaceAndStaysPadded(t *testing.T) {
	f := newFixture(t, 1)
	config := f.startProcess()
	log, err := Create(config)
	if err != nil {
		t.Fatal(err)
	}
	requireSize := func(expectedBytes int64) {
		t.Helper()
		f.scheduler.RunFor(time.Second)
		info, err := config.FS.Stat(testDirectory + "/" + manifestName)
		if err != nil || f.failure != nil || info.Size() != expectedBytes {
			t.Fatalf("the manifest is %+v with errors %v and %v; expected %d bytes", info, err, f.failure, expectedBytes)
		}
	}
	f.disk.InjectFault(environment.Fault{Operations: environment.OperationWrite, FailureCount: 1, Err: syscall.ENOSPC})
	log.PadManifest()
	requireSize(1 + manifestBytes + 8)
	log.PadManifest()
	requireSize(filesystem.BlockBytes)

	// Each Open overwrites the manifest.
	for epoch := uint32(1); epoch <= 2; epoch++ {
		config = f.startProcess()
		if log, _, err = Open(config); err != nil || log.segments.manifest.epoch != epoch {
			t.Fatalf("Open %d returned the error %v", epoch, err)
		}
		requireSize(filesystem.BlockBytes)
	}
}
