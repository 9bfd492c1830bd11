package tests

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func requireOmission(t *testing.T, result commandResult, expected string) {
	t.Helper()
	result.requireExitCode(t, 0)
	if !strings.Contains(result.stdout+result.stderr, expected) {
		t.Fatalf("the restore has printed %q and %q; expected %q", result.stdout, result.stderr, expected)
	}
}

func TestRestoreNamesWhatItCouldNotSet(t *testing.T) {
	t.Parallel()
	target, source := startCluster(t, devcluster.Config{UsesTLS: true}), startCluster(t, devcluster.Config{Plan: provision.Plan{Retention: 2 * time.Hour}})
	source.runWrite("put", "t/key", "value")
	prefixDirectory := source.createBackup("--prefix", "t/")

	writer := target.newPrincipal("writer", target.ListEndpoints(), "t/", "write")
	requireOmission(t, target.runCommand(append([]string{"restore", prefixDirectory}, listTLSArguments(writer.files)...)...), "default window of the source")
}
