package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
)

func hasRaceDetector() bool {
	info, hasInfo := debug.ReadBuildInfo()
	return hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// runAndReportRaces runs the tests, and fails if any process that they started has reported a data race.
// The reports go to files in outputDirectory. In the log of a node they would go unnoticed, because tests
// kill nodes and remove the logs of a cluster that has passed.
func runAndReportRaces(m *testing.M, outputDirectory string) int {
	reportPrefix := filepath.Join(outputDirectory, "race-report")
	// By default every command would sleep for a second before it exits.
	if err := os.Setenv("GORACE", fmt.Sprintf("atexit_sleep_ms=0 log_path=%q", reportPrefix)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	exitCode := m.Run()
	reportPaths, err := filepath.Glob(reportPrefix + ".*")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	for _, path := range reportPaths {
		report, err := os.ReadFile(path)
		if err != nil {
			report = []byte(err.Error())
		}
		fmt.Fprintf(os.Stderr, "FAIL: a cutline process wrote %s:\n%.20000s\n", filepath.Base(path), report)
		exitCode = 1
	}
	return exitCode
}
