package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/server/heap"
	"github.com/muralto/cutline/internal/tools/bench"
)

// These make collections rare, each of which adds up to 120 ms to the measured latencies. The live
// heap of a generator is small, so it also holds benchBallastBytes that it never touches.
const (
	benchGCPercent    = 400
	benchBallastBytes = 128 << 20
)

// A generator of at least minHugeHeapRate requests/s maps the start of its heap before the run. Misses
// of the TLB cost it CPU time, and each page fault delays the requests of a loop (journal/generator-loops.md).
const (
	minHugeHeapRate      = 100_000
	benchMappedHeapBytes = benchBallastBytes * benchGCPercent / 100
	// A stall of the nodes adds requests to the heap, and their pools reuse them for the rest of the run. Huge pages
	// therefore cover hugeHeapBytesPerRate for each request per second, up to maxBenchHugeHeapBytes. The first
	// collection waits until the heap has filled them (journal/collections.md).
	hugeHeapBytesPerRate  = 4 << 10
	maxBenchHugeHeapBytes = 2 << 30
)

// BenchRunner connects to a store and runs the generator on it.
type BenchRunner func(ctx context.Context, options bench.Options) (*bench.Result, error)

// NewStoreBenchCommand returns a command with the flags and the output of "cutline
// bench", for the driver of another store.
func NewStoreBenchCommand(name string, runBench BenchRunner, stdout, stderr io.Writer) *cobra.Command {
	return buildBenchCommand(name, runBench, &globalOptions{stdout: stdout, stderr: stderr})
}

func newBenchCommand(options *globalOptions) *cobra.Command {
	var clientConfig client.Config
	command := buildBenchCommand("bench", func(ctx context.Context, runOptions bench.Options) (*bench.Result, error) {
		return options.runBench(ctx, runOptions, clientConfig)
	}, options)
	command.Flags().BoolVar(&clientConfig.UseGRPCStream, "grpc-stream", false, "send operations over the gRPC stream instead of plain frames")
	command.Flags().BoolVar(&clientConfig.FollowRedirects, "follow-redirects", false,
		"let clients also move to nodes that join during the run")
	command.Flags().DurationVar(&clientConfig.SendInterval, "send-interval", 0,
		"how long a busy client waits for a larger batch; 0 adapts to the load, and a negative value disables it")
	return command
}

func buildBenchCommand(name string, runBench BenchRunner, options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " --workload FILE",
		Short: "Load a workload, run its traffic and check every answer",
		Long: "Load a workload, run its traffic and check every answer.\n\n" +
			"The last line of the output is the result as JSON. The exit code is 1 if any answer was wrong.",
		Args: cobra.NoArgs,
	}
	flags := addBenchFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		runOptions, err := flags.buildOptions(command)
		if err != nil {
			return newUsageError("%v", err)
		}
		runOptions.Progress, runOptions.UsesKernelTimer = options.stderr, true
		if flags.resultPath != "" {
			// An unwritable path fails before the run, and no stale result outlives a failed one.
			if err := os.WriteFile(flags.resultPath, nil, 0o644); err != nil {
				return newUsageError("--result-file: %v", err)
			}
		}
		if os.Getenv("GOGC") == "" {
			defer debug.SetGCPercent(debug.SetGCPercent(benchGCPercent))
			defer runtime.KeepAlive(make([]byte, benchBallastBytes))
			rate := runOptions.Workload.BaseRate / float64(runOptions.ProcessCount)
			if !runOptions.LoadOnly && rate >= minHugeHeapRate {
				hugeBytes := min(max(rate*hugeHeapBytesPerRate, benchMappedHeapBytes), maxBenchHugeHeapBytes)
				heap.MapHugeHeap(int64(hugeBytes), benchMappedHeapBytes)
				defer heap.PostponeCollection(int64(hugeBytes))()
			}
		}
		var samples []byte
		if flags.cutSamplePath != "" {
			if err := os.WriteFile(flags.cutSamplePath, nil, 0o644); err != nil {
				return newUsageError("--cut-sample-file: %v", err)
			}
			runOptions.OnCutSample = func(sample bench.CutSample) {
				line, _ := json.Marshal(sample) // It holds only finite numbers.
				samples = append(append(samples, line...), '\n')
			}
		}
		result, err := runBench(command.Context(), runOptions)
		if err == nil && flags.cutSamplePath != "" {
			err = os.WriteFile(flags.cutSamplePath, samples, 0o644)
		}
		if err != nil {
			return err
		}
		return errors.Join(writeBenchResult(flags.resultPath, result), options.printBenchReport(result))
	}
	command.AddCommand(newBenchMergeCommand(options))
	return command
}

func newBenchMergeCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the --result-file of every process of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			var results []*bench.Result
			for _, path := range paths {
				result, err := bench.ReadResult(path)
				if err != nil {
					return newUsageError("%v", err)
				}
				results = append(results, result)
			}
			merged, err := bench.MergeResults(results)
			if err != nil {
				return newUsageError("%v", err)
			}
			return options.printBenchReport(merged)
		},
	}
}

func (o *globalOptions) runBench(ctx context.Context, runOptions bench.Options, clientConfig client.Config) (*bench.Result, error) {
	cluster, err := o.newClient()
	if err != nil {
		return nil, err
	}
	status, err := cluster.GetStatus(ctx)
	if err = cmp.Or(err, cluster.Close()); err != nil {
		return nil, fmt.Errorf("get the nodes of the cluster: %w", err)
	}
	store, err := bench.NewCutlineStore(status, runOptions.Workload.RegionCount)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	store.ClientConfig = clientConfig
	store.ClientConfig.TLS = o.tls
	return bench.Run(ctx, store, runOptions)
}

// writeBenchResult does nothing if path is empty.
func writeBenchResult(path string, result *bench.Result) error {
	if path == "" {
		return nil
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// printBenchReport returns an error if an answer was wrong.
func (o *globalOptions) printBenchReport(result *bench.Result) error {
	report := result.BuildReport()
	if !o.isJSON() {
		if _, err := fmt.Fprint(o.stdout, escapeMessage(report.FormatText())); err != nil {
			return err
		}
	}
	if err := o.printJSON(report); err != nil || report.WrongAnswerCount == 0 {
		return err
	}
	return fmt.Errorf("%d wrong answers, including:\n%s", report.WrongAnswerCount, strings.Join(report.WrongAnswerExamples, "\n"))
}
