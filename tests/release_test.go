package tests

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

var testsRelease = flag.Bool("release", false, "build a release archive and install the committed HEAD with git, which takes minutes")

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, directory string, environment []string, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	output, err := command.Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		t.Fatalf("%s %q: %v\n%s%s", name, arguments, err, output, failure.Stderr)
	}
	requireNoError(t, err)
	return string(output)
}

// runMainJob runs a cluster and the control-plane workload in directory, with only binary.
func runMainJob(t *testing.T, directory, binary, workload string) {
	clusterDirectory := filepath.Join(t.TempDir(), "cluster")
	launcher := exec.Command(binary, "dev", "--dir", clusterDirectory, "--base-port", "0", "--workload", workload, "--keys", "10000")
	launcher.Dir = directory
	requireNoError(t, launcher.Start())
	defer func() { requireNoError(t, errors.Join(launcher.Process.Signal(os.Interrupt), launcher.Wait())) }()
	var description []byte
	waitUntil(t, "the cluster is ready", func() (err error) {
		description, err = os.ReadFile(filepath.Join(clusterDirectory, "cluster.json"))
		return err
	})
	endpoints := getField[[]any](t, commandResult{stdout: strings.ReplaceAll(string(description), "\n", "")}.parseObject(t), "endpoints")
	output := runProgram(t, directory, nil, binary, "bench", "--endpoints", endpoints[0].(string), "--output", "json",
		"--workload", workload, "--regions", "1", "--keys", "10000", "--rate", "1000", "--warmup", "1", "--duration", "3")
	results := commandResult{stdout: output}.parseLines(t)
	result := results[len(results)-1]
	requireEqual(t, "error_count and wrong_answer_count", [2]int64{getInteger(t, result, "error_count"), getInteger(t, result, "wrong_answer_count")}, [2]int64{})
	if rate, err := getField[json.Number](t, result, "writes_per_s").Float64(); err != nil || rate == 0 {
		t.Fatalf("the result %v has no writes", result)
	}
}

func TestReleaseArchiveRunsMainJob(t *testing.T) {
	if !*testsRelease {
		t.Skip("make test-release runs it")
	}
	directory, name := t.TempDir(), "cutline-v9.8.7-"+runtime.GOOS+"-"+runtime.GOARCH
	runProgram(t, "..", nil, "make", "release", "VERSION=v9.8.7", "PLATFORMS="+runtime.GOOS+"/"+runtime.GOARCH, "RELEASE_DIRECTORY="+directory)
	runProgram(t, directory, nil, "sha256sum", "--check", "SHA256SUMS")
	runProgram(t, directory, nil, "tar", "-xzf", name+".tar.gz")
	root := filepath.Join(directory, name)
	if version := runProgram(t, root, nil, "./cutline", "--version"); !strings.Contains(version, "v9.8.7") {
		t.Fatalf("--version prints %q; expected v9.8.7", version)
	}
	for _, path := range []string{"examples/placement/main.go", "examples/node/cutline.ts", "python/src/cutline/v1/proxy_pb2.py"} {
		_, err := os.Stat(filepath.Join(root, path))
		requireNoError(t, err)
	}
	runMainJob(t, root, "./cutline", "workloads/control-plane.json")
}

func TestGoInstallRunsMainJob(t *testing.T) {
	if !*testsRelease {
		t.Skip("make test-release runs it")
	}
	directory, repository := t.TempDir(), t.TempDir()
	runProgram(t, "..", nil, "git", "init", "--quiet", "--bare", "--initial-branch=main", repository)
	runProgram(t, "..", nil, "git", "push", "--quiet", repository, "HEAD:refs/heads/main")
	commit := runProgram(t, "..", nil, "git", "rev-parse", "HEAD")[:12]
	runProgram(t, directory, []string{
		"GOBIN=" + directory, "GOPRIVATE=github.com/muralto/cutline",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://github.com/muralto/cutline",
	}, "go", "install", "github.com/muralto/cutline/cmd/cutline@main")
	if version := runProgram(t, directory, nil, "./cutline", "--version"); !strings.Contains(version, commit) {
		t.Fatalf("--version prints %q; expected commit %s", version, commit)
	}
	runMainJob(t, directory, "./cutline", "control-plane")
}
