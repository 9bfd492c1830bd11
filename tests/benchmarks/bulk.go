package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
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
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/record"
)

// keyAlphabet spreads the keys over the cells of a new cluster, which divide the printable characters.
const keyAlphabet = "!#$%&()*+-./0123456789:<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_abcdefghijklmnopqrstuvwxyz{}~"

var (
	hasDocuments   = flag.Bool("documents", false, "give the rows of bulk long, skewed keys and JSON values of varying size")
	hasShuffledCSV = flag.Bool("shuffled-csv", false, "make the shuffled file of bulk CSV, and the sorted one JSON Lines")
)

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
	rowsPath, backupPath := filepath.Join(fileDirectory, "rows"), filepath.Join(fileDirectory, "backup")
	shuffledFormat, sortedFormat := "json", "csv"
	if *hasShuffledCSV {
		shuffledFormat, sortedFormat = sortedFormat, shuffledFormat
	}
	run := &bulkRun{environment: e}
	for _, step := range []func() error{
		func() error { return run.generateRows(rowsPath, shuffledFormat) },
		func() error { return run.loadNewCluster(ctx, "import of shuffled "+shuffledFormat, "import", rowsPath) },
		func() error { return os.Remove(rowsPath) },
		func() error { return run.timeCommand(ctx, "backup", io.Discard, "backup", backupPath) },
		func() error { return run.exportRows(ctx, shuffledFormat, os.DevNull) },
		func() error { return run.exportRows(ctx, sortedFormat, rowsPath) },
		func() error { return run.loadNewCluster(ctx, "import of sorted "+sortedFormat, "import", rowsPath) },
		func() error { return run.loadNewCluster(ctx, "restore", "restore", backupPath) },
	} {
		if err := step(); err != nil {
			return "", err
		}
	}
	return "million rows/s (peak MiB of the client): " + strings.Join(run.figures, ", "), nil
}

func (r *bulkRun) generateRows(path, format string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output, random := bufio.NewWriterSize(file, 1<<20), rand.New(rand.NewPCG(1, 2))
	if format == "csv" {
		fmt.Fprintln(output, "key,value")
	}
	var key, value []byte
	for range r.keyCount {
		if *hasDocuments {
			key, value = appendDocument(key[:0], value[:0], random, r.valueBytes)
		} else {
			key, value = appendOpaqueRow(key[:0], value[:0], random, r.valueBytes)
		}
		if r.expected.AddRow(key, value, 0); format == "csv" {
			fmt.Fprintf(output, "%s,\"%s\"\n", key, bytes.ReplaceAll(value, []byte(`"`), []byte(`""`)))
		} else {
			fmt.Fprintf(output, "{\"key\":\"%s\",\"value\":\"%s\"}\n", key, bytes.ReplaceAll(value, []byte(`"`), []byte(`\"`)))
		}
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

// appendOpaqueRow appends a key of 17 bytes in any cell, and a value of hexadecimal digits.
func appendOpaqueRow(key, value []byte, random *rand.Rand, valueBytes int) (_, _ []byte) {
	for len(value) < valueBytes {
		value = fmt.Appendf(value, "%016x", random.Uint64())
	}
	return fmt.Appendf(key, "r00/%c%012x", keyAlphabet[random.IntN(len(keyAlphabet))], random.Uint64()>>16), value[:valueBytes]
}

// appendDocument appends a key of about 45 bytes, and a JSON object of valueBytes on average. All keys
// lie in one cell of a new cluster, and few tenants have most of them.
func appendDocument(key, value []byte, random *rand.Rand, valueBytes int) (_, _ []byte) {
	value = fmt.Appendf(value, `{"generation":%d`, random.IntN(100))
	for size := random.IntN(2*valueBytes) - 12; len(value) < size; {
		value = fmt.Appendf(value, `,"label_%d":"%08x"`, len(value), random.Uint32())
	}
	return fmt.Appendf(key, "r00/vm/tenant-%d/instance-%016x", random.IntN(1<<random.IntN(16)), random.Uint64()), append(value, '}')
}

// loadNewCluster replaces the cluster, times a command that loads it, and checks every row.
func (r *bulkRun) loadNewCluster(ctx context.Context, name string, arguments ...string) error {
	if r.cluster != nil {
		if err := r.stopCluster(false); err != nil {
			return err
		}
		r.cluster, r.client = nil, nil
	}
	if err := r.startCluster(ctx, provision.Plan{IsForRestore: arguments[0] == "restore"}); err != nil {
		return err
	}
	if err := r.timeCommand(ctx, name, io.Discard, arguments...); err != nil {
		return err
	}
	var actual record.Digest
	err := r.scanCurrentRows(ctx, func(row *cutlinev1.Row) { actual.AddRow(row.Key, row.Value, 0) })
	if err == nil && actual != r.expected {
		return fmt.Errorf("after the %s, the rows have digest %x; expected %x", name, actual, r.expected)
	}
	return err
}

// scanCurrentRows passes the rows of the first cut with all earlier writes to visit.
func (r *bulkRun) scanCurrentRows(ctx context.Context, visit func(*cutlinev1.Row)) error {
	cut, err := r.client.FindCut(ctx, time.Now().UnixMicro())
	if err != nil {
		return err
	}
	return r.client.ScanBorrowing(ctx, client.Range{}, client.AtCut(cut.Number), func(row *cutlinev1.Row) bool {
		visit(row)
		return true
	})
}

func (r *bulkRun) exportRows(ctx context.Context, format, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.timeCommand(ctx, "scan as "+format, file, "scan", "", "--output", format), syncRegularFile(file), file.Close())
}

// syncRegularFile keeps the writeback of file out of the next measurement.
func syncRegularFile(file *os.File) error {
	if file.Name() == os.DevNull {
		return nil
	}
	return file.Sync()
}

func (r *bulkRun) timeCommand(ctx context.Context, name string, output io.Writer, arguments ...string) error {
	command := r.newCommand(ctx, output, arguments...)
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
	fmt.Printf("%s: %.2f million rows/s in %.2f s; client %.1f CPU seconds and %d MiB; ",
		name, rate, elapsed.Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), peakMiB)
	fmt.Printf("nodes %.1f CPU seconds, %.0f MiB each, %.2f GB to disk and %d elections\n",
		nodes.cpuSeconds, nodes.peakResidentMiB, nodes.writtenBytes/1e9, nodes.electionCount)
	r.figures = append(r.figures, fmt.Sprintf("%s %.2f (%d)", name, rate, peakMiB))
	return nil
}

// newCommand returns a cutline command for the cluster of the scenario.
func (e *environment) newCommand(ctx context.Context, output io.Writer, arguments ...string) *exec.Cmd {
	endpoints := strings.Join(e.cluster.ListEndpoints(), ",")
	command := exec.CommandContext(ctx, e.binaryPath, append(arguments, "--endpoints", endpoints)...)
	command.Stdout = output
	command.Stderr = os.Stderr
	return command
}
