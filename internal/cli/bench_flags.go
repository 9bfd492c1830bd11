package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/workload"
)

// benchFlags holds the flags of the bench command.
type benchFlags struct {
	options                   bench.Options
	resultPath, cutSamplePath string
	// overrides holds the values of the flags that replace fields of the workload.
	overrides workload.Workload
}

// secondsValue is a flag that accepts seconds or a duration with a unit.
type secondsValue time.Duration

// Set, String and Type implement pflag.Value.
func (s *secondsValue) Set(text string) error {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		parsed, err := parseDuration(text)
		if err != nil {
			return errors.New("it must be seconds, such as 30, or a duration, such as 2m")
		}
		seconds = parsed.Seconds()
	}
	duration, err := workload.ConvertSeconds(seconds)
	*s = secondsValue(duration)
	return err
}

func (s *secondsValue) String() string {
	return strconv.FormatFloat(time.Duration(*s).Seconds(), 'f', -1, 64)
}

func (s *secondsValue) Type() string { return "seconds" }

func addBenchFlags(command *cobra.Command) *benchFlags {
	f, flags := new(benchFlags), command.Flags()
	flags.StringVar(&f.options.WorkloadName, "workload", "", "workload `FILE`, in the format of workloads/FORMAT.md, or control-plane, hot-key, read-mostly or write-only (required)")
	flags.Int64Var(&f.overrides.Seed, "seed", 0, "override seed")
	flags.Int64Var(&f.overrides.KeyCount, "keys", 0, "override key_count")
	flags.Float64Var(&f.overrides.BaseRate, "rate", 0, "override base_rate, in requests/s; without --clients, client_count scales with it")
	flags.Var((*secondsValue)(&f.overrides.Warmup), "warmup", "override warmup_s")
	flags.Var((*secondsValue)(&f.overrides.Duration), "duration", "override duration_s")
	flags.IntVar(&f.overrides.RegionCount, "regions", 0, "override region_count")
	flags.IntVar(&f.overrides.ClientCount, "clients", 0, "override client_count")
	flags.IntVar(&f.overrides.ClientsPerConnection, "clients-per-connection", 0, "override clients_per_connection")
	flags.BoolVar(&f.options.SkipLoad, "skip-load", false, "reuse the keys of an earlier load with the same workload, --seed, --keys and --regions")
	flags.BoolVar(&f.options.LoadOnly, "load-only", false, "load the keys and run no traffic")
	flags.IntVar(&f.options.InFlight, "in-flight", 0, "run a closed loop with `N` requests outstanding over all processes")
	flags.BoolVar(&f.options.HasTimeline, "timeline", false, "report the goodput and the p99 of each second")
	flags.BoolVar(&f.options.HasUndividedScans, "undivided-scans", false,
		"let one process read all keys that a scan has in a region, instead of dividing them")
	flags.IntVar(&f.options.CutSampleRate, "cut-sample-rate", 0, "sample the cut lag of up to `N` writes a second in each region (default 20)")
	flags.StringVar(&f.cutSamplePath, "cut-sample-file", "", "write each cut lag sample to `FILE`, as JSON Lines")
	flags.IntVar(&f.options.PacerCount, "pacers", 0,
		"send an open loop from up to `N` threads; 0 selects their number from the rate and the CPUs")
	flags.IntVar(&f.options.ProcessIndex, "process-index", 0, "index of this process, from 0")
	flags.IntVar(&f.options.ProcessCount, "process-count", 1, "number of processes that share the run")
	flags.Func("start-at", "start the warm-up at `TIME`: Unix seconds or an RFC 3339 time", func(text string) (err error) {
		f.options.StartAt, err = parseStartTime(text)
		return err
	})
	flags.StringVar(&f.resultPath, "result-file", "", "write the histograms and counters to `FILE`, for \"bench merge\"")
	return f
}

func parseStartTime(text string) (time.Time, error) {
	const maxUnixSeconds = 1 << 33
	start, err := time.Parse(time.RFC3339Nano, text)
	if seconds, numberErr := strconv.ParseFloat(text, 64); numberErr == nil && seconds >= 0 && seconds < maxUnixSeconds {
		start = time.UnixMicro(int64(seconds * 1e6))
	} else if err != nil {
		return time.Time{}, errors.New("it must be Unix seconds or an RFC 3339 time such as 2030-01-31T12:00:00Z")
	}
	if time.Until(start) < 0 {
		return time.Time{}, fmt.Errorf("%s is in the past", start.UTC().Format(time.RFC3339))
	}
	return start, nil
}

// buildOptions loads the workload, applies the overrides and validates the result.
func (f *benchFlags) buildOptions(command *cobra.Command) (bench.Options, error) {
	options, flags := f.options, command.Flags()
	if options.WorkloadName == "" {
		return options, errors.New("--workload is required")
	}
	spec, err := workload.Load(options.WorkloadName)
	if err != nil {
		return options, err
	}
	options.Workload, options.Overrides = spec, map[string]string{}
	// --rate follows the flags that it depends on, and precedes --clients.
	for _, override := range []struct {
		flag  string
		apply func()
	}{
		{"seed", func() { spec.Seed = f.overrides.Seed }},
		{"keys", func() { spec.KeyCount = f.overrides.KeyCount }},
		{"warmup", func() { spec.Warmup = f.overrides.Warmup }},
		{"duration", func() { spec.Duration = f.overrides.Duration }},
		{"regions", func() { spec.RegionCount = f.overrides.RegionCount }},
		{"clients-per-connection", func() { spec.ClientsPerConnection = f.overrides.ClientsPerConnection }},
		{"rate", func() { spec.ScaleRate(f.overrides.BaseRate) }},
		{"clients", func() { spec.ClientCount = f.overrides.ClientCount }},
	} {
		if !flags.Changed(override.flag) {
			continue
		}
		override.apply()
		options.Overrides[override.flag] = flags.Lookup(override.flag).Value.String()
		if err := spec.Validate(); err != nil {
			return options, fmt.Errorf("--%s %s: %w", override.flag, options.Overrides[override.flag], err)
		}
	}
	return options, options.Validate()
}
