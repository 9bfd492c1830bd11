package tests

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

func listServerArguments(t *testing.T, name, region, zone string, port int) []string {
	return []string{
		"server", "--name", name, "--region", region, "--zone", zone, "--data-dir", t.TempDir(),
		"--listen", formatAddress(port), "--peer-listen", formatAddress(port + 1),
	}
}

func requireSpellingRefusal(t *testing.T, result commandResult) {
	t.Helper()
	if !strings.Contains(result.requireExitCode(t, 2).stderr, "differ only by case or white space") {
		t.Fatalf("the error does not name the spellings: %v", result)
	}
}

// startUninitializedNodes starts one node in each of zones of region, and returns their endpoints.
func startUninitializedNodes(t *testing.T, region string, zones ...string) string {
	firstPort := reservePorts(t)
	var endpoints []string
	for index, zone := range zones {
		server := exec.CommandContext(t.Context(), binaryPath, listServerArguments(t, fmt.Sprint("n", index), region, zone, firstPort+2*index)...)
		requireNoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // The end of the context has killed it.
		endpoints = append(endpoints, formatAddress(firstPort+2*index))
	}
	return strings.Join(endpoints, ",")
}

func TestInitRefusesSpellingsOfOneZone(t *testing.T) {
	t.Parallel()
	requireSpellingRefusal(t, runBinary(t, "init", "--endpoints", startUninitializedNodes(t, "eu", "a", "A", "a ")))
}

func TestJoinRefusesSecondSpelling(t *testing.T) {
	t.Parallel()
	c, port := startCluster(t, devcluster.Config{}), reservePorts(t)
	for region, zone := range map[string]string{"r00": "Z0", "R00": "z0", "r00 ": "new"} {
		arguments := append(listServerArguments(t, "added", region, zone, port), "--join", strings.Join(c.ListEndpoints(), ","))
		requireSpellingRefusal(t, runBinary(t, arguments...))
	}
	if _, err := c.AddNode("r00", "z0 "); err == nil {
		t.Error("the development cluster has added a node in a second spelling of zone z0")
	}
	requireEqual(t, "node count", len(c.getStatus().Nodes), replicaCount)
}

func TestRestoreUsesSpellingOfTargetRegion(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, devcluster.Config{}), t.TempDir()
	source.runCommand("rule", "set", "placed/", "--region", "r00").requireExitCode(t, 0)
	source.runCommand("backup", directory).requireExitCode(t, 0)
	endpoints := startUninitializedNodes(t, "R00", "a", "b", "c")
	runBinary(t, "init", "--for-restore", "--endpoints", endpoints).requireExitCode(t, 0)
	result := runBinary(t, "restore", directory, "--endpoints", endpoints).requireExitCode(t, 0)
	if !strings.Contains(result.stderr, `the region "r00" of the backup is "R00"`) || strings.Contains(result.stderr, "has no node") {
		t.Errorf("the restore does not use the region: %v", result)
	}
	if rules := runBinary(t, "rule", "list", "--endpoints", endpoints).requireExitCode(t, 0); !strings.Contains(rules.stdout, "placed/") {
		t.Errorf("the restored cluster lacks the rule of placed/: %v", rules)
	}
}
