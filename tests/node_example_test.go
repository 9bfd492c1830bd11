package tests

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestNodeExample(t *testing.T) {
	const script = "../examples/node/dist/example.js"
	if _, err := os.Stat(script); err != nil {
		t.Skipf("run make node-example first: %v", err)
	}
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	c.killNodes(c.listNames()[0]) // The first attempt of each call fails.
	command, files := exec.CommandContext(newContext(t, waitTimeout), "node", append([]string{script}, c.ListEndpoints()...)...), c.GetAdminFiles()
	command.Env = append(os.Environ(), "CUTLINE_TLS_CA="+files.CAFile, "CUTLINE_TLS_CERT="+files.CertFile, "CUTLINE_TLS_KEY="+files.KeyFile)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if expected := "first put: true\nsecond put: false\nincrement: 1, retried: 1\nexample/owner = acme\nexample/vms = 1\n"; err != nil || string(output) != expected {
		t.Fatalf("the example ended with %v, and printed %q; expected %q\n%s", err, output, expected, &stderr)
	}
}
