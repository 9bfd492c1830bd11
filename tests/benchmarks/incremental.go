package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// measureIncrementalBackup changes 1% of the keys between a full and an incremental backup, and restores the chain.
func measureIncrementalBackup(ctx context.Context, e *environment) (summary string, err error) {
	directory, err := os.MkdirTemp("", "cutline-files.")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	rowsPath := filepath.Join(directory, "rows")
	fullPath, incrementalPath := filepath.Join(directory, "full"), filepath.Join(directory, "incremental")
	run := &bulkRun{environment: e}
	for _, step := range []func() error{
		func() error { return run.generateRows(rowsPath, "json") },
		func() error { return run.loadNewCluster(ctx, "import", "import", rowsPath) },
		func() error { return run.timeCommand(ctx, "full backup", io.Discard, "backup", fullPath) },
		func() error { return run.changeRows(ctx) },
		func() error {
			return run.timeCommand(ctx, "incremental backup", io.Discard,
				"backup", incrementalPath, "--incremental-from", fullPath)
		},
		func() error { return run.loadNewCluster(ctx, "restore", "restore", incrementalPath) },
	} {
		if err := step(); err != nil {
			return "", err
		}
	}
	fullBytes, fullErr := measureDirectory(fullPath)
	incrementalBytes, incrementalErr := measureDirectory(incrementalPath)
	summary = fmt.Sprintf("%.2f%% of %.0f MB, with an equal digest; million rows/s (peak MiB of the client): %s",
		100*incrementalBytes/fullBytes, fullBytes/1e6, strings.Join(run.figures, ", "))
	return summary, errors.Join(fullErr, incrementalErr)
}

// changeRows overwrites 0.9% of the keys and deletes 0.1%, at random, and updates r.expected.
func (r *bulkRun) changeRows(ctx context.Context) error {
	var writers errgroup.Group
	writers.SetLimit(1024)
	random := rand.New(rand.NewPCG(3, 4))
	err := r.scanCurrentRows(ctx, func(row *cutlinev1.Row) {
		choice := random.IntN(1000)
		if choice >= 10 {
			return
		}
		key := string(row.Key)
		_, value := appendOpaqueRow(nil, nil, random, r.valueBytes)
		writers.Go(func() (err error) {
			if choice == 0 {
				_, err = r.client.Delete(ctx, key)
			} else {
				_, err = r.client.Put(ctx, key, value)
			}
			return err
		})
	})
	if err := errors.Join(err, writers.Wait()); err != nil {
		return err
	}
	r.expected = record.Digest{}
	return r.scanCurrentRows(ctx, func(row *cutlinev1.Row) { r.expected.AddRow(row.Key, row.Value, 0) })
}

// measureDirectory returns the size of the files in directory.
func measureDirectory(directory string) (sizeBytes float64, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, err
		}
		sizeBytes += float64(info.Size())
	}
	return sizeBytes, err
}
