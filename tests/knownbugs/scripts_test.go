// Package knownbugs runs the real-process scripts of the known issues (README.md and docs/known-issues.md).
//
// testdata/NAME/run starts in the root of the repository. It exits 0 for correct behaviour, 1 if the bug shows, and
// otherwise has a harness error. With --control it leaves the trigger out. testdata/harness has the shared files.
package knownbugs

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	repositoryRoot = "../.."
	scriptTimeout  = 10 * time.Minute
	// cleanupTimeout is how long an interrupted script may take to stop its nodes.
	cleanupTimeout = 30 * time.Second

	exitCodeCorrect, exitCodeBug = 0, 1
)

var isEnabled = flag.Bool("scripts", false, "run the real-process scripts of the known bugs")

func TestKnownBugScripts(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -scripts; see `make test-known-bugs`")
	}
	pattern, err := filepath.Abs("testdata/*/run")
	if err != nil {
		t.Fatal(err)
	}
	scripts, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			t.Parallel()
			requireBug(t, script)
		})
	}
}

func requireBug(t *testing.T, script string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, script)
	command.Dir, command.Env = repositoryRoot, append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, cleanupTimeout
	output, err := command.CombinedOutput()
	text := strings.TrimSpace(string(output))
	switch command.ProcessState.ExitCode() {
	case exitCodeBug:
		t.Logf("the bug shows: %s", text[strings.LastIndexByte(text, '\n')+1:])
	case exitCodeCorrect:
		t.Errorf("the bug did not show; if it is fixed, replace its script with a regression test\n%s", text)
	default:
		t.Errorf("harness error, which says nothing about the bug: %v\n%s", err, text)
	}
}
