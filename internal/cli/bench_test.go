package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

const benchWorkloadPath = "../../workloads/control-plane.json"

func runBenchCommand(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	exitCode = RunCommand(t.Context(), append([]string{"bench"}, arguments...), nil, &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func TestBenchOverrides(t *testing.T) {
	for arguments, expectedClientCount := range map[string]int{
		"--rate 230000":                                       400,
		"--rate 1000":                                         60,
		"--rate 1000 --regions 2":                             20,
		"--rate 1000 --clients 3":                             3,
		"--rate 1000 --clients-per-connection 1":              6,
		"--regions 1 --keys 5 --seed 0 --start-at 8000000000": 40000,
	} {
		command := new(cobra.Command)
		flags := addBenchFlags(command)
		if err := command.ParseFlags(strings.Fields("--workload " + benchWorkloadPath + " --warmup 0.5 --duration 2m " + arguments)); err != nil {
			t.Fatal(err)
		}
		options, err := flags.buildOptions(command)
		if err != nil {
			t.Fatal(err)
		}
		spec := options.Workload
		if spec.ClientCount != expectedClientCount || spec.Warmup != time.Second/2 || spec.Duration != 2*time.Minute || options.Overrides["duration"] != "120" {
			t.Errorf("%s gives %+v and overrides %v; expected %d clients", arguments, spec, options.Overrides, expectedClientCount)
		}
	}
}

func TestBenchRejectsInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--workload=":             "--workload is required",
		"--workload absent.json":  "absent.json",
		"--keys 0":                "--keys 0: key_count is 0",
		"--rate NaN":              "base_rate is NaN",
		"--duration 0":            "duration_s is 0",
		"--warmup soon":           "it must be seconds",
		"--in-flight -1":          "--in-flight is -1",
		"--process-index 1":       "--process-index is 1",
		"--process-count 2":       "requires --load-only, --skip-load or --start-at",
		"--skip-load --load-only": "exclude each other",
		"--start-at 5":            "is in the past",
		"--result-file " + filepath.Join(t.TempDir(), "absent", "result.json"): "--result-file",
	} {
		exitCode, _, stderr := runBenchCommand(t, strings.Fields("--workload "+benchWorkloadPath+" "+arguments)...)
		if exitCode != exitInvalid || !strings.Contains(stderr, expected) {
			t.Errorf("%s exits %d with %q; expected %d with %q", arguments, exitCode, stderr, exitInvalid, expected)
		}
	}
}

func TestBenchMergeReportsWrongAnswers(t *testing.T) {
	var paths []string
	for index := range 2 {
		paths = append(paths, filepath.Join(t.TempDir(), "result.json"))
		result := fmt.Sprintf(`{"format_version": 1, "settings": {"process_count": 2, "duration_s": 2}, "process_indexes": [%d],
			"wrong_answer_count": %[1]d, "writes": {"achieved_count": 10, "in_region": {"counts": {"1000": 10}}}}`, index)
		if err := os.WriteFile(paths[index], []byte(result), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	exitCode, stdout, _ := runBenchCommand(t, "merge", paths[0], paths[1])
	lines := strings.Split(strings.TrimSpace(stdout), "\n")
	var fields map[string]any
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &fields); err != nil || exitCode != exitFailure {
		t.Fatalf("exit code is %d, and the output %q: %v", exitCode, stdout, err)
	}
	for name, expected := range map[string]float64{
		"writes_per_s": 10, "reads_per_s": 0, "write_p99_ms": 1, "read_p99_ms": 0, "error_count": 0,
		"wrong_answer_count": 1, "late_scan_count": 0, "cut_lag_p99_ms": 0, "max_write_outage_ms": 0,
	} {
		if fields[name] != expected {
			t.Errorf("%s is %v; expected %v", name, fields[name], expected)
		}
	}
	for _, path := range []string{paths[0], benchWorkloadPath} {
		if exitCode, _, stderr := runBenchCommand(t, "merge", path); exitCode != exitInvalid {
			t.Errorf("merging only %s exits %d with %q", path, exitCode, stderr)
		}
	}
}
