package tests

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// findBuiltFile returns the absolute path of a file that the make target creates, or an error if it is absent.
func findBuiltFile(path, target string) (string, error) {
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("run make %s first: %w", target, err)
	}
	return filepath.Abs(path)
}

// findPython returns an interpreter in which the wheel of the Python package is installed.
func findPython() (string, error) { return findBuiltFile("../bin/python/bin/python", "python-package") }

func findNodeScript(name string) (string, error) {
	return findBuiltFile("../examples/node/dist/"+name, "node-example")
}

func TestNodeExample(t *testing.T) {
	script, err := findNodeScript("example.js")
	if err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	c.killNodes(c.listNames()[0]) // The first attempt of the proxy fails.
	output := runProgram(t, t.TempDir(), nil, "node", script, "unix:"+launchProxy(t, c.ListEndpoints(), c.GetAdminFiles()).socketPath)
	requireEqual(t, "the output", output, "first put: true\nsecond put: false\nowner: acme\n"+
		"scanned: example/owner = acme\nscanned: example/vms = 1\nwatched: example/host = host-3\n")
}

// TestPythonPackage runs the tests of the installed wheel and the programs of its manual, outside the checkout.
func TestPythonPackage(t *testing.T) {
	python, err := findPython()
	if err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	for _, prefix := range []string{"test/", "tenant/"} {
		c.runCommand("rule", "set", prefix, "--group-depth", "2").requireExitCode(t, 0)
	}
	address, directory := "unix:"+launchProxy(t, c.ListEndpoints(), c.GetAdminFiles()).socketPath, t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("../python/tests")))
	files := c.GetAdminFiles()
	runProgram(t, directory, []string{
		"CUTLINE_TEST_PROXY=" + address, "CUTLINE_TEST_NODE=" + c.ListEndpoints()[0],
		"CUTLINE_TLS_CA=" + files.CAFile, "CUTLINE_TLS_CERT=" + files.CertFile, "CUTLINE_TLS_KEY=" + files.KeyFile,
	}, python, "-m", "unittest")

	// A block that is followed by its output continues the previous such blocks.
	manual, err := os.ReadFile("../docs/python.md")
	requireNoError(t, err)
	var program, expected string
	for _, match := range regexp.MustCompile("```python\n([^`]*)```\n\n```text\n([^`]*)```").FindAllStringSubmatch(string(manual), -1) {
		program, expected = program+strings.ReplaceAll(match[1], "unix:/tmp/cutline.sock", address), expected+match[2]
	}
	if expected == "" {
		t.Fatal("docs/python.md has no program with its output")
	}
	requireEqual(t, "the output of docs/python.md", runProgram(t, directory, nil, python, "-c", program), expected)
}
