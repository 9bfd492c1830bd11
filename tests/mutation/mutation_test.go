// Package mutation shows that the checks of the simulation can fail. It builds the simulation once with all
// deliberate faults, through `go test -overlay`, so no fault is in the source. Each process activates one of them.
// Run it with `make test-mutations`.
package mutation

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	repositoryRoot    = "../.."
	simulationPackage = "./internal/tools/simulation"
	// Every fault must be caught within seedCount seeds of the random simulation.
	seedCount = 200
)

// simulationMutations must each be caught by the random simulation.
var simulationMutations = slices.Concat(
	mutations,
	snapshotMutations,
	boundedReadMutations,
)

var isEnabled = flag.Bool("mutations", false, "build and run the simulation with each deliberate fault")

// safetyChecks match the failures that count as a catch. A timeout, a panic and an
// inconclusive history do not.
var safetyChecks = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"checker: $1", regexp.MustCompile(`violation of (\w+): `)},
	{"invariant: one entry per index", regexp.MustCompile(`applies .* at index \d+ of group \d+, where `)},
	{"invariant: one leadership per term", regexp.MustCompile(`leads term \d+ of group \d+, which `)},
	{"invariant: reports are committed", regexp.MustCompile(`above its committed revision`)},
	{"invariant: a child is saved before its parent moves on", regexp.MustCompile(`has given up the keys of`)},
	{"invariant: no split divides a key group", regexp.MustCompile(`a split inside the declared key group`)},
	{"invariant: voters are spread over zones and regions", regexp.MustCompile(`are in \d+ zones of regions `)},
	{"invariant: voters change by joint consensus", regexp.MustCompile(`changes its voters without joint consensus`)},
	{"invariant: revisions follow true time", regexp.MustCompile(`ahead of true time`)},
	{"invariant: an undamaged disk keeps synced data", regexp.MustCompile(`without an injected cause: this node's data cannot be trusted`)},
	{"invariant: only an earlier recovery of the root stops", regexp.MustCompile(`without an injected cause: the root was recovered by nodes`)},
	{"invariant: no disk space or memory leaks", regexp.MustCompile(`node \S+ leaks, `)},
	{"invariant: history keeps two copies", regexp.MustCompile(`replicas with the whole history`)},
	{"invariant: a merge keeps the regions of a rule", regexp.MustCompile(`whose keys need replicas in \d+ regions`)},
	{"invariant: lost intervals have each lost write", regexp.MustCompile(`is lost outside the lost intervals`)},
	{"invariant: a source is the newest survivor", regexp.MustCompile(`the source is outdated: `)},
	{"invariant: lineages do not mix", regexp.MustCompile(`from another lineage|returns from the lineage|no lineage`)},
	{"scenario: the start of a revert separates writes", regexp.MustCompile(`is on the wrong side of the write`)},
	{"scenario: a source keeps the etcd writes of its log", regexp.MustCompile(`the source has not kept the etcd put`)},
	{"scenario: a deposed leader serves nothing stale", regexp.MustCompile(`the deposed leader has returned the stale row`)},
	{"scenario: a cut divides no transaction", regexp.MustCompile(`the scan of the transaction returned \["[^"]*"\] and error <nil>`)},
}

// testNameLine precedes the output of a test in verbose mode.
var testNameLine = regexp.MustCompile(`^=== (?:RUN|NAME|CONT) +(\S+)`)

type violation struct{ testName, checkName, message string }

// TestMutationsApply fails, without building anything, once a change of the source has outdated a mutation.
func TestMutationsApply(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, simulationPackage, "*_test.go"))
	requireSuccess(t, err)
	var scenarios strings.Builder
	for _, path := range paths {
		source, err := os.ReadFile(path)
		requireSuccess(t, err)
		scenarios.Write(source)
	}
	isNameTaken := map[string]bool{}
	for _, applied := range simulationMutations {
		t.Run(applied.name, func(t *testing.T) {
			requireApplicable(t, applied)
			if isNameTaken[applied.name] {
				t.Fatalf("the name %q would activate two mutations", applied.name)
			}
			isNameTaken[applied.name] = true
			if applied.scenario != "" && !strings.Contains(scenarios.String(), "func "+applied.scenario+"(") {
				t.Fatalf("%s has no test %s", simulationPackage, applied.scenario)
			}
		})
	}
}

func TestSimulationCatchesMutations(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -mutations; see `make test-mutations`")
	}
	t.Parallel()
	binary := buildMutants(t, writeOverlay(t, simulationMutations), simulationPackage)
	for _, applied := range simulationMutations {
		t.Run(applied.name, func(t *testing.T) {
			t.Parallel()
			requireApplicable(t, applied)
			active := mutant{binary, applied.name}
			requireCaught := func(testName string, found *violation) {
				if found == nil {
					t.Fatalf("%s found no safety violation", testName)
				}
				binary.requirePassWithoutMutation(t, found.testName)
				t.Logf("| %s | %s | %s |\n%s", applied.name, found.testName, found.checkName, found.message)
			}
			if applied.scenario != "" {
				requireCaught(applied.scenario, findAnyViolation(t, active, applied.scenario))
			}
			randomTest := selectRandomTest(applied)
			requireCaught(randomTest, searchSeeds(t, active, randomTest))
		})
	}
}

// selectRandomTest returns the test with random faults that runs the mutated file.
func selectRandomTest(applied mutation) string {
	if strings.HasPrefix(applied.path, "client/") {
		return "TestGoClientsUnderRandomFaults"
	}
	return "TestRandomFaults"
}

// searchSeeds returns nil if no seed has a violation. Most faults show in the first seed, so the
// number of seeds that run at once starts at 1, and doubles.
func searchSeeds(t *testing.T, active mutant, randomTest string) *violation {
	for firstSeed := 1; firstSeed <= seedCount; firstSeed *= 2 {
		var testNames []string
		for seed := firstSeed; seed < 2*firstSeed && seed <= seedCount; seed++ {
			testNames = append(testNames, fmt.Sprintf("%s/seed=%d", randomTest, seed))
		}
		if found := findAnyViolation(t, active, testNames...); found != nil {
			return found
		}
	}
	return nil
}

// processSlots limits the running simulations of all mutations to one per core.
var processSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// findAnyViolation runs tests in parallel until one has a safety violation, and returns nil if none has.
func findAnyViolation(t *testing.T, active mutant, testNames ...string) *violation {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var first atomic.Pointer[violation]
	var runs sync.WaitGroup
	for _, testName := range testNames {
		processSlots <- struct{}{}
		runs.Go(func() {
			defer func() { <-processSlots }()
			found, err := findViolation(ctx, active, testName)
			if err != nil && ctx.Err() == nil {
				t.Errorf("run %s: %v", testName, err)
			}
			if found != nil {
				first.CompareAndSwap(nil, found)
				cancel()
			}
		})
	}
	runs.Wait()
	return first.Load()
}

// mutantBinary is a test binary that contains many mutations.
type mutantBinary struct {
	path string
	// packageDirectory has the testdata of the binary.
	packageDirectory string
	// controlRuns holds a func() error by test name, which runs that test once without a mutation.
	controlRuns sync.Map
}

func buildMutants(t *testing.T, overlayPath, packagePath string) *mutantBinary {
	binary := &mutantBinary{path: filepath.Join(t.TempDir(), "mutants.test"), packageDirectory: filepath.Join(repositoryRoot, packagePath)}
	command := exec.CommandContext(t.Context(),
		"go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binary.path, packagePath)
	command.Dir = repositoryRoot
	requireSuccess(t, runCommand(command))
	return binary
}

// requirePassWithoutMutation rules out that testName fails for another reason than a mutation.
func (b *mutantBinary) requirePassWithoutMutation(t *testing.T, testName string) {
	t.Helper()
	runOnce, _ := b.controlRuns.LoadOrStore(testName, sync.OnceValue(func() error {
		return runCommand(mutant{binary: b}.buildCommand(t.Context(), testName))
	}))
	requireSuccess(t, runOnce.(func() error)())
}

// A mutant is a mutantBinary with one active mutation, or with none if mutationName is empty.
type mutant struct {
	binary       *mutantBinary
	mutationName string
}

func (m mutant) buildCommand(ctx context.Context, testName string) *exec.Cmd {
	command := exec.CommandContext(ctx, m.binary.path,
		"-test.v", "-test.parallel=1", "-test.timeout=10m", "-test.run", formatRunPattern(testName))
	command.Dir = m.binary.packageDirectory
	if strings.Contains(testName, "/seed=") {
		command.Args = append(command.Args, fmt.Sprintf("-seeds=%d", seedCount))
	}
	// A simulation has one thread, and the garbage collectors of many would otherwise compete for all cores.
	command.Env = append(os.Environ(), "GOMAXPROCS=2", mutationVariable+"="+m.mutationName)
	return command
}

// findViolation runs a test until its first safety violation, and returns nil if it has none.
func findViolation(ctx context.Context, active mutant, testName string) (*violation, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := active.buildCommand(ctx, testName)
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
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
				checkName := string(check.pattern.ExpandString(nil, check.name, line, match))
				return &violation{testName, checkName, fmt.Sprintf("%.300s", line)}, nil
			}
		}
	}
	return nil, lines.Err()
}

func formatRunPattern(testName string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
