package tests

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestPrefixAdministratorDeletesOnlyOwnPins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{UsesTLS: true})
	authority, identity := devcluster.GetAuthority(cluster.directory), certificates.Identity{Role: certificates.RoleClient, Name: "owner"}
	_, err := authority.Issue(identity, nil, time.Hour)
	requireNoError(t, err)
	cluster.runCommand("grant", "set", "owner", "a/", "admin").requireExitCode(t, 0)
	cluster.runCommand("grant", "set", "owner", "b/", "write").requireExitCode(t, 0)
	ownerArguments := listTLSArguments(authority.GetFiles(identity))
	// The pin of c/ has no readable key, so it appears absent.
	for prefix, exitCode := range map[string]int{"a/": 0, "b/": 1, "c/": 3} {
		name := prefix[:1]
		var creatorArguments []string
		if exitCode == 0 {
			creatorArguments = ownerArguments
		}
		pinArguments := []string{"pin", "create", name, "--as-of", time.Now().Format(time.RFC3339Nano), "--prefix", prefix}
		cluster.runCommand(append(pinArguments, creatorArguments...)...).requireExitCode(t, 0)
		scheduleArguments := []string{"pin", "schedule", "create", name, "--every", "day", "--ttl", "1h", "--prefix", prefix}
		cluster.runCommand(append(scheduleArguments, creatorArguments...)...).requireExitCode(t, 0)
		cluster.runCommand(append([]string{"pin", "delete", name}, ownerArguments...)...).requireExitCode(t, exitCode)
		cluster.runCommand(append([]string{"pin", "schedule", "delete", name}, ownerArguments...)...).requireExitCode(t, min(exitCode, 1))
		if exitCode != 0 {
			cluster.runCommand("pin", "delete", name).requireExitCode(t, 0)
		}
	}
}
