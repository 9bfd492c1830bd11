// Package tests runs the cutline binary as clusters of processes on loopback, and
// observes it only through its public interfaces. README.md lists the tests.
package tests

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	// waitTimeout bounds the wait for something that must happen.
	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
	// refusalTimeout is the timeout of a request that must not succeed.
	refusalTimeout = time.Second
)

// reservedPortCount suffices for the initial nodes of every test.
const reservedPortCount = 30

const binaryVariable = "CUTLINE_TEST_BINARY"

var binaryPath = os.Getenv(binaryVariable)

func TestMain(m *testing.M) {
	if binaryPath != "" {
		// A server that inherits the variable would warn that it is not a setting.
		_ = os.Unsetenv(binaryVariable) // It fails only for an invalid name.
		os.Exit(m.Run())
	}
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	outputDirectory, err := os.MkdirTemp("", "cutline-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(outputDirectory) //nolint:errcheck // temporary files
	binaryPath = filepath.Join(outputDirectory, "cutline")
	build := exec.Command("go", "build", fmt.Sprint("-race=", hasRaceDetector()), "-o", binaryPath, "../cmd/cutline")
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "go build: %v\n%s", err, output)
		return 1
	}
	if hasRaceDetector() {
		return runAndReportRaces(m, outputDirectory)
	}
	return m.Run()
}

// reservePorts returns the first of reservedPortCount ports, which no other test takes until t ends.
func reservePorts(t *testing.T) int {
	t.Helper()
	var reservation devcluster.PortReservation
	t.Cleanup(reservation.Release)
	firstPort, err := reservation.ReserveFree(reservedPortCount)
	requireNoError(t, err)
	return firstPort
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s: %v", waitTimeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}

func newContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	time.AfterFunc(timeout+time.Second, cancel) // t.Cleanup would retain one entry per call
	return ctx
}

type commandResult struct {
	arguments      []string
	exitCode       int
	stdout, stderr string
}

func (r commandResult) String() string {
	return fmt.Sprintf("cutline %.300q exited %d\nstdout: %.4000s\nstderr: %.4000s", r.arguments, r.exitCode, r.stdout, r.stderr)
}

// runBinary runs cutline. The exit code is -1 if it had to be killed.
func runBinary(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	return runBinaryAt(t, binaryPath, arguments...)
}

// runBinaryAt is runBinary for the cutline at path.
func runBinaryAt(t *testing.T, path string, arguments ...string) commandResult {
	t.Helper()
	command := exec.CommandContext(newContext(t, waitTimeout), path, arguments...)
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
			t.Fatal(err)
		}
	}
	return commandResult{arguments, command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// requireExitCode also requires that a failure is explained on standard error.
func (r commandResult) requireExitCode(t *testing.T, expected int) commandResult {
	t.Helper()
	if r.exitCode != expected || (expected != 0 && (r.stderr == "" || strings.Contains(r.stderr, "goroutine "))) {
		t.Fatalf("expected exit code %d, and a message if that is not 0: %v", expected, r)
	}
	return r
}

// jsonObject is a line of output, with numbers as json.Number.
type jsonObject map[string]any

// parseLines requires success, and one JSON object per line of standard output.
func (r commandResult) parseLines(t *testing.T) []jsonObject {
	t.Helper()
	var objects []jsonObject
	for line := range strings.Lines(r.requireExitCode(t, 0).stdout) {
		decoder := json.NewDecoder(strings.NewReader(line))
		decoder.UseNumber()
		var object jsonObject
		if err := decoder.Decode(&object); err != nil || decoder.More() {
			t.Fatalf("line %q is not one JSON object (%v): %v", line, err, r)
		}
		objects = append(objects, object)
	}
	return objects
}

func (r commandResult) parseObject(t *testing.T) jsonObject {
	t.Helper()
	objects := r.parseLines(t)
	if len(objects) != 1 {
		t.Fatalf("expected 1 line: %v", r)
	}
	return objects[0]
}

// getField requires that object has the field name with type T.
func getField[T any](t *testing.T, object jsonObject, name string) T {
	t.Helper()
	value, hasType := object[name].(T)
	if !hasType {
		t.Fatalf("field %q of %v does not have type %T", name, object, value)
	}
	return value
}

func getInteger(t *testing.T, object jsonObject, name string) int64 {
	t.Helper()
	value, err := getField[json.Number](t, object, name).Int64()
	requireNoError(t, err)
	return value
}

func getObjects(t *testing.T, object jsonObject, name string) []jsonObject {
	t.Helper()
	var objects []jsonObject
	for _, element := range getField[[]any](t, object, name) {
		objects = append(objects, getField[map[string]any](t, jsonObject{name: element}, name))
	}
	return objects
}

func requireEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v; expected %v", description, actual, expected)
	}
}
