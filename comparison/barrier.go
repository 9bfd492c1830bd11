package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const pollInterval = 20 * time.Millisecond

// waitUntil polls isDone, and returns an error if ctx ends first.
func waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// barrier synchronizes the processes of a run through files in a shared directory.
type barrier struct {
	directory                  string
	processIndex, processCount int
}

// waitForProcesses returns once all processes have called it with phase. All of them
// get the same time: that of the last call.
func (b barrier) waitForProcesses(ctx context.Context, phase string) (lastArrival time.Time, err error) {
	getPath := func(index int) string { return filepath.Join(b.directory, fmt.Sprintf("%s-%d", phase, index)) }
	file, err := os.OpenFile(getPath(b.processIndex), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return time.Time{}, fmt.Errorf("--data-dir must be a new directory for each run: %w", err)
	}
	if err := file.Close(); err != nil {
		return time.Time{}, err
	}
	for index := range b.processCount {
		err := waitUntil(ctx, func() bool {
			info, err := os.Stat(getPath(index))
			if err == nil && info.ModTime().After(lastArrival) {
				lastArrival = info.ModTime()
			}
			return err == nil
		})
		if err != nil {
			return time.Time{}, fmt.Errorf("wait for process %d in phase %q: %w", index, phase, err)
		}
	}
	return lastArrival, nil
}
