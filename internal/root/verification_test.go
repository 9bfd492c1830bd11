package root

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

type corruptionRecorder struct {
	*testNode
	err error
}

func (r *corruptionRecorder) ReportCorruption(err error) { r.err = err }

func TestCorruptCutLogIsReportedWithoutRead(t *testing.T) {
	c := startCluster(t)
	c.reportPosition(100)
	host := environment.NewNetwork(c.scheduler).AddMachine("victim")
	initial := checkpoint.Manifest{State: NewInitialState(c.client.config.GetDirectory())}
	store, err := checkpoint.Create(host.StartProcess().GetFileSystem(), "/root", initial)
	assertEqual(t, "Create error", err, nil)
	group := &corruptionRecorder{testNode: &testNode{testCluster: c, id: 1}}
	config := Config{Endpoint: group, Clock: group, FlushWorkers: c.loop, ReadWorkers: c.loop, Logger: slog.New(slog.DiscardHandler)}
	replica, err := loadMachine(NewService(config), group, store)
	assertEqual(t, "load error", err, nil)
	replica.Start()
	for _, entry := range c.entries {
		assertEqual(t, "Apply error", replica.Apply(entry), nil)
	}
	replica.Checkpoint(checkpoint.Metadata{}, func(err error) { assertEqual(t, "checkpoint error", err, nil) })
	executor.Repeat(c.loop, time.Second, replica.Tick)
	c.scheduler.RunFor(5 * time.Second)
	assertEqual(t, "report for intact files", group.err, nil)

	for _, file := range host.GetDisk().ListFiles() {
		if strings.HasSuffix(file.Path, ".data") {
			assertEqual(t, "FlipBit error", host.GetDisk().FlipBit(file.Path, 80), nil)
		}
	}
	c.scheduler.RunFor(11 * time.Minute)
	assertEqual(t, "report of corruption", errors.Is(group.err, codec.ErrCorrupt), true)
}
