package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// This file checks that the disk and the memory of each node return to the levels that its replicas explain.

// requireNoLeaks follows Finish. A flush or a move uses more for a moment, so each node must pass only once.
func (c *Cluster) requireNoLeaks() {
	remaining := slices.Clone(c.Nodes)
	for _, checked := range remaining {
		// A node repeats a failed removal only at its next start.
		if checked.hasRemovalFault {
			checked.Kill()
			checked.Start()
		}
	}
	for deadline := c.Scheduler.GetTime() + RecoveryTimeout; len(remaining) > 0; c.Scheduler.RunFor(5 * pollInterval) {
		remaining = slices.DeleteFunc(remaining, func(checked *Node) bool {
			err := checked.findLeak()
			if err != nil && c.Scheduler.GetTime() >= deadline {
				c.Failf("node %s leaks, %v after the load has stopped: %v", checked.Identity.Name, RecoveryTimeout, err)
			}
			return err == nil
		})
	}
}

func (n *Node) findLeak() error {
	if n.isRemoved {
		return nil
	}
	if n.GetRunning() == nil {
		return errors.New("it is not running")
	}
	return errors.Join(n.findDiskLeak(), n.findMemoryLeak())
}

// findDiskLeak requires one directory per replica, only the files that its manifest lists, and a WAL near its target.
func (n *Node) findDiskLeak() error {
	var logBytes int64
	fileCounts := make(map[string]int)
	for _, file := range n.Machine.GetDisk().ListFiles() {
		switch parent := path.Dir(file.Path); {
		case path.Base(parent) == "wal":
			logBytes += file.Size
		case strings.Contains(file.Path, "/groups/"):
			fileCounts[parent]++
		}
	}
	// The WAL keeps one segment above its target for reuse, and also has its current segment and its manifest.
	tuning := n.cluster.config.Tuning
	if maxLogBytes := tuning.LogTargetBytes + 3*tuning.LogSegmentBytes; logBytes > maxLogBytes {
		return fmt.Errorf("the WAL has %d bytes; expected at most %d", logBytes, maxLogBytes)
	}
	if replicaCount := len(n.GetRunning().Host.ListGroups()); len(fileCounts) != replicaCount {
		return fmt.Errorf("%d replicas have the directories and file counts %v", replicaCount, fileCounts)
	}
	for _, storePath := range slices.Sorted(maps.Keys(fileCounts)) {
		encoded, err := durable.ReadFile(n.GetProcess().GetFileSystem(), path.Join(storePath, "manifest"), 1)
		if err != nil {
			return err
		}
		manifest, err := checkpoint.DecodeManifest(encoded)
		if err != nil {
			return err
		}
		if expectedCount := len(manifest.Files) + 1; fileCounts[storePath] != expectedCount {
			return fmt.Errorf("%s has %d files; its manifest explains %d", storePath, fileCounts[storePath], expectedCount)
		}
	}
	return nil
}

// findMemoryLeak requires that no request or feed is left, and compares the replicas with the reference cells, which
// have applied the same entries without a fault.
func (n *Node) findMemoryLeak() error {
	running, tuning := n.GetRunning(), n.cluster.config.Tuning
	if requestBytes := running.Gateway.GetRequestBytes(); requestBytes != 0 {
		return fmt.Errorf("admitted requests hold %d bytes", requestBytes)
	}
	if usage := running.Feeds.GetUsage(); usage.StreamCount != 0 || usage.RangeCount != 0 || usage.QueueBytes != 0 {
		return fmt.Errorf("feeds hold %+v", usage)
	}
	if logBytes := running.Host.GetRetainedLogBytes(); logBytes > int64(tuning.RetainedLogBytes) {
		return fmt.Errorf("the retained entries have %d bytes; expected at most %d", logBytes, tuning.RetainedLogBytes)
	}
	var maxBytes int64
	for _, replica := range running.Host.ListGroups() {
		if log := n.cluster.invariants.groups[replica.GetID()]; log != nil && log.cell != nil {
			maxBytes += log.cell.GetMemoryBytes() + int64(tuning.FlushBytes)
		}
	}
	if memoryBytes := running.Replicas.GetMemoryBytes(); memoryBytes < 0 || memoryBytes > maxBytes {
		return fmt.Errorf("the cells hold %d bytes; expected 0 to %d", memoryBytes, maxBytes)
	}
	return nil
}
