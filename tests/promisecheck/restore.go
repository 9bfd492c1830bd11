package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/muralto/cutline/client"
)

// Backup is a completed backup of all keys at cut.
type Backup struct {
	directory string
	cut       client.Cut
}

// takeBackup backs up the latest cut in the middle of the faults, and retries until ctx ends. It then returns nil.
func (c *Cluster) takeBackup(ctx context.Context) *Backup {
	delay := c.settings.duration / 2
	for attempt := 0; ; attempt++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
			delay = time.Second
		}
		cut, err := c.store.GetLatestCut(ctx, client.WithRanges(client.Range{}))
		directory := filepath.Join(c.directory, fmt.Sprint("backup-", attempt))
		if err == nil {
			err = c.runCutline(ctx, "backup", directory, "--cut", fmt.Sprint(cut.Number))
		}
		c.recorder.logEvent("  back up cut %d: error %v", cut.Number, err)
		if err == nil {
			return &Backup{directory, cut}
		}
	}
}

// restoreBackup replaces the cluster by a new one on the same addresses, restores backup, and records the restored
// rows as reads at its cut. The new cluster must refuse the clients and the cuts of the old one.
func (o *Observers) restoreBackup(backup *Backup) error {
	if backup == nil {
		return errors.New("no backup has succeeded")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	stopNodes(syscall.SIGKILL, o.nodes...)
	for _, node := range o.nodes {
		node.dataDirectory += "-restored"
	}
	if err := o.initializeNodes("--for-restore"); err != nil {
		return err
	}
	if err := o.runCutline(ctx, "restore", backup.directory); err != nil {
		return err
	}
	if _, err := o.store.Put(context.Background(), "old-client", nil); err == nil {
		return errors.New("the restored cluster has accepted a write from a client of its source")
	}
	store := createClient(listEndpoints(o.nodes), false)
	defer func() { _ = store.Close() }()
	_, err := store.Get(ctx, listAccounts()[0], client.AtSnapshot(client.AtCut(backup.cut.Number)))
	if !errors.Is(err, client.ErrExpired) {
		return errors.Join(fmt.Errorf("cut %d of the source is not expired", backup.cut.Number), err)
	}
	for _, space := range []KeySpace{transferSpace, openLoopSpace} {
		var rows []Version
		for row, err := range store.List(ctx, space.getKeys(), 0) {
			if err != nil {
				return fmt.Errorf("list the restored rows: %w", err)
			}
			rows = append(rows, convertClientRow(row))
		}
		call := &Call{ID: o.lastOperationID.Add(1), Kind: "restore", ReadsAllAccounts: space == transferSpace}
		call.Reads = buildReads(space.getKeys(), backup.cut.SnapshotRanges)
		assignRows(call.Reads, rows)
		(&Actor{Observers: o, space: space}).finishCall(call, nil)
	}
	return nil
}

// selectRestoredFields returns rows without their revisions, which a restore replaces.
func selectRestoredFields(rows []Version) (selected []Version) {
	for _, row := range rows {
		selected = append(selected, Version{Key: row.Key, Value: row.Value, Version: row.Version})
	}
	return selected
}
