// Package mutation shows that the checks of the simulation can fail. It builds the
// simulation with one deliberate fault at a time, through `go test -overlay`, so no
// fault is in the source. Run it with `make test-mutations`.
package mutation

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	repositoryRoot    = "../.."
	simulationPackage = "./internal/simulation"
	// Every fault must be caught within seedCount seeds of the random simulation.
	seedCount = 200
)

var seedsFlag = fmt.Sprintf("-seeds=%d", seedCount)

var isEnabled = flag.Bool("mutations", false, "build and run the simulation with each deliberate fault")

// safetyChecks match the failures that count as a catch. A timeout, a panic and an
// inconclusive history do not.
var safetyChecks = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"checker: $1", regexp.MustCompile(`violation of (\w+): `)},
	{"invariant: one entry per index", regexp.MustCompile(`applies .* at index \d+ of group \d+, where `)},
	{"invariant: reports are committed", regexp.MustCompile(`above its committed revision`)},
	{"invariant: a child is saved before its parent moves on", regexp.MustCompile(`has given up the keys of`)},
	{"invariant: no split divides a key group", regexp.MustCompile(`a split inside the declared key group`)},
	{"invariant: voters are in distinct zones", regexp.MustCompile(`are in \d+ zones of one region`)},
	{"invariant: voters change by joint consensus", regexp.MustCompile(`changes its voters without joint consensus`)},
	{"invariant: revisions follow true time", regexp.MustCompile(`ahead of true time`)},
	{"invariant: an undamaged disk keeps synced data", regexp.MustCompile(`without an injected cause: this node's data cannot be trusted`)},
}

// testNameLine precedes the output of a test in verbose mode.
var testNameLine = regexp.MustCompile(`^=== (?:RUN|NAME|CONT) +(\S+)`)

type violation struct{ testName, checkName, message string }

func TestMutationsApply(t *testing.T) {
	for _, applied := range mutations {
		t.Run(applied.name, func(t *testing.T) { mutateSource(t, applied) })
	}
}

func TestSimulationCatchesMutations(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -mutations; see `make test-mutations`")
	}
	unmodifiedBinary := buildSimulation(t)
	for _, applied := range mutations {
		t.Run(applied.name, func(t *testing.T) {
			t.Parallel()
			binary := buildSimulation(t, "-overlay", writeOverlay(t, applied))
			requireCaught := func(testName string, found *violation) {
				if found == nil {
					t.Fatalf("%s found no safety violation", testName)
				}
				// The same test must pass without the fault.
				runCommand(t, unmodifiedBinary, seedsFlag, "-test.run", formatRunPattern(found.testName))
				t.Logf("| %s | %s | %s |\n%s", applied.name, found.testName, found.checkName, found.message)
			}
			if applied.scenario != "" {
				requireCaught(applied.scenario, findViolation(t, binary, applied.scenario))
			}
			var found *violation
			for seed := 1; seed <= seedCount && found == nil; seed++ {
				found = findViolation(t, binary, fmt.Sprintf("TestRandomFaults/seed=%d", seed))
			}
			requireCaught("TestRandomFaults", found)
		})
	}
}

func mutateSource(t *testing.T, applied mutation) string {
	source, err := os.ReadFile(filepath.Join(repositoryRoot, applied.path))
	requireSuccess(t, err)
	if count := strings.Count(string(source), applied.original); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1", applied.path, count, applied.original)
	}
	return strings.Replace(string(source), applied.original, applied.replacement, 1)
}

// writeOverlay returns the path of an overlay file that applies the mutation.
func writeOverlay(t *testing.T, applied mutation) string {
	sourcePath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	requireSuccess(t, os.WriteFile(sourcePath, []byte(mutateSource(t, applied)), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {applied.path: sourcePath}})
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func buildSimulation(t *testing.T, buildFlags ...string) (binary string) {
	binary = filepath.Join(t.TempDir(), "simulation.test")
	runCommand(t, "go", append(append([]string{"test", "-c", "-vet=off", "-o", binary}, buildFlags...), simulationPackage)...)
	return binary
}

// findViolation runs a test until its first safety violation, and returns nil if it has none.
func findViolation(t *testing.T, binary, testName string) *violation {
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, binary, seedsFlag, "-test.v", "-test.parallel=1", "-test.timeout=10m", "-test.run", formatRunPattern(testName))
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	defer func() {
		cancel()
		// The exit status does not tell a safety violation from another failure.
		_ = command.Wait()
	}()
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 16<<20)
	for lines.Scan() {
		line := strings.TrimSpace(lines.Text())
		if match := testNameLine.FindStringSubmatch(line); match != nil {
			testName = match[1]
		}
		for _, check := range safetyChecks {
			if match := check.pattern.FindStringSubmatchIndex(line); match != nil {
				return &violation{testName, string(check.pattern.ExpandString(nil, check.name, line, match)), fmt.Sprintf("%.300s", line)}
			}
		}
	}
	requireSuccess(t, lines.Err())
	return nil
}

func formatRunPattern(testName string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = repositoryRoot
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
