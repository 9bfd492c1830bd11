package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/provision"
	"github.com/muralto/cutline/internal/record"
)

// keyAlphabet spreads the keys over the cells of a new cluster, which divide the printable characters.
const keyAlphabet = "!#$%&()*+-./0123456789:<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_abcdefghijklmnopqrstuvwxyz{}~"

// bulkRun times the commands that move all rows.
type bulkRun struct {
	*environment
	// expected covers the keys and values of the generated rows.
	expected record.Digest
	figures  []string
}

// measureBulk imports rows in random order, backs them up and exports them, and then loads
// the export and the backup into new clusters.
func measureBulk(ctx context.Context, e *environment) (summary string, err error) {
	fileDirectory, err := os.MkdirTemp("", "cutline-files.")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(fileDirectory)) }()
	jsonPath, csvPath, backupPath := filepath.Join(fileDirectory, "rows.jsonl"), filepath.Join(fileDirectory, "rows.csv"), filepath.Join(fileDirectory, "backup")
	run := &bulkRun{environment: e}
	for _, step := range []func() error{
		func() error { return run.generateRows(jsonPath) },
		func() error { return run.loadNewCluster(ctx, "import of shuffled JSON Lines", "import", jsonPath) },
		func() error { return os.Remove(jsonPath) },
		func() error { return run.timeCommand(ctx, "backup", io.Discard, "backup", backupPath) },
		func() error { return run.exportRows(ctx, "json", os.DevNull) },
		func() error { return run.exportRows(ctx, "csv", csvPath) },
		func() error { return run.loadNewCluster(ctx, "import of sorted CSV", "import", csvPath) },
		func() error { return run.loadNewCluster(ctx, "restore", "restore", backupPath) },
	} {
		if err := step(); err != nil {
			return "", err
		}
	}
	return "million rows/s (peak MiB of the client): " + strings.Join(run.figures, ", "), nil
}

func (r *bulkRun) generateRows(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output, random := bufio.NewWriterSize(file, 1<<20), rand.New(rand.NewPCG(1, 2))
	var key, value []byte
	for range r.keyCount {
		key, value = fmt.Appendf(key[:0], "r00/%c%012x", keyAlphabet[random.IntN(len(keyAlphabet))], random.Uint64()>>16), value[:0]
		for len(value) < r.valueBytes {
			value = fmt.Appendf(value, "%016x", random.Uint64())
		}
		r.expected.AddRow(key, value[:r.valueBytes], 0)
		fmt.Fprintf(output, "{\"key\":\"%s\",\"value\":\"%s\"}\n", key, value[:r.valueBytes])
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

// loadNewCluster replaces the cluster, times a command that loads it, and checks every row.
func (r *bulkRun) loadNewCluster(ctx context.Context, name string, arguments ...string) error {
	if r.cluster != nil {
		if err := r.stopCluster(false); err != nil {
			return err
		}
		r.cluster, r.client = nil, nil
	}
	if err := r.startCluster(ctx, provision.Plan{}); err != nil {
		return err
	}
	if err := r.timeCommand(ctx, name, io.Discard, arguments...); err != nil {
		return err
	}
	cut, err := r.client.FindCut(ctx, time.Now().UnixMicro())
	if err != nil {
		return err
	}
	var actual record.Digest
	err = r.client.ScanBorrowing(ctx, client.Range{}, client.AtCut(cut.Number), func(row *cutlinev1.Row) bool {
		actual.AddRow(row.Key, row.Value, 0)
		return true
	})
	if err == nil && actual != r.expected {
		return fmt.Errorf("after the %s, the rows have digest %x; expected %x", name, actual, r.expected)
	}
	return err
}

func (r *bulkRun) exportRows(ctx context.Context, format, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.timeCommand(ctx, "scan as "+format, file, "scan", "", "--output", format), file.Close())
}

func (r *bulkRun) timeCommand(ctx context.Context, name string, output io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, r.binaryPath, append(arguments, "--endpoints", strings.Join(r.cluster.ListEndpoints(), ","))...)
	command.Stdout, command.Stderr = output, os.Stderr
	var elapsed time.Duration
	nodes, err := r.measureUsage(ctx, func() error {
		startTime := time.Now()
		defer func() { elapsed = time.Since(startTime) }()
		return command.Run()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	state := command.ProcessState
	peakMiB, rate := int64(state.SysUsage().(*syscall.Rusage).Maxrss)>>10, float64(r.keyCount)/elapsed.Seconds()/1e6 //nolint:unconvert // Its type depends on the platform.
	fmt.Printf("%s: %.2f million rows/s in %.2f s; client %.1f CPU seconds and %d MiB; nodes %.1f CPU seconds, %.2f GB to disk and %d elections\n",
		name, rate, elapsed.Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), peakMiB, nodes.cpuSeconds, nodes.writtenBytes/1e9, nodes.electionCount)
	r.figures = append(r.figures, fmt.Sprintf("%s %.2f (%d)", name, rate, peakMiB))
	return nil
}
