package cutlog

import (
	"fmt"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	verifyBytesPerSecond = 4 << 20
	// verifyPassInterval separates two passes over all files.
	verifyPassInterval = 10 * time.Minute
)

type verificationSchedule struct {
	dueAt time.Duration
	// lastCutNumber is the last cut of the files that the current pass has verified.
	lastCutNumber uint64
	// attachedCount is the number of attached files that the current pass has verified, after those of the cuts.
	attachedCount int
	isRunning     bool
}

// VerifyNextFile verifies the checksum of one file on a worker, if that is due at the elapsed time now.
// Periodic calls find corruption while a peer still has an intact copy. onError runs on the loop.
func (l *Log) VerifyNextFile(now time.Duration, onError func(error)) {
	schedule := &l.verification
	if schedule.isRunning || now < schedule.dueAt {
		return
	}
	schedule.isRunning = true
	afterCutNumber, attachedCount := schedule.lastCutNumber, schedule.attachedCount
	l.config.FlushWorkers.Post(func() {
		file, err := verifyFileAfter(l.config.Store, afterCutNumber)
		if file == nil && err == nil {
			if file, err = verifyAttachedFile(l.config.Store, attachedCount); file != nil {
				file.last.Number = afterCutNumber
				attachedCount++
			}
		}
		l.config.Loop.Post(func() {
			*schedule = verificationSchedule{dueAt: now + verifyPassInterval}
			if file != nil {
				schedule.dueAt = now + time.Duration(file.Size)*(time.Second/verifyBytesPerSecond)
				schedule.lastCutNumber = file.last.Number
				schedule.attachedCount = attachedCount
			}
			if err != nil {
				onError(fmt.Errorf("verify the cut log after cut %d: %w", afterCutNumber, err))
			}
		})
	})
}

// verifyFileAfter verifies and returns the first file with a cut above cutNumber, or returns nil if there is none.
func verifyFileAfter(store *checkpoint.Store, cutNumber uint64) (*logFile, error) {
	version := store.Acquire()
	defer version.Release()
	files, err := decodeFiles(version.Manifest)
	index := slices.IndexFunc(files, func(file logFile) bool { return file.last.Number > cutNumber })
	if index < 0 {
		return nil, err
	}
	return &files[index], version.VerifyFile(files[index].Number)
}

// verifyAttachedFile verifies and returns the attached file with index, or returns nil if there is none.
func verifyAttachedFile(store *checkpoint.Store, index int) (*logFile, error) {
	version := store.Acquire()
	defer version.Release()
	_, files := SplitFiles(version.Manifest.Files)
	if index >= len(files) {
		return nil, nil
	}
	return &logFile{File: files[index]}, version.VerifyFile(files[index].Number)
}
