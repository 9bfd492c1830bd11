package tests

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const secretPrefix = "secret/acme-merger/"

func TestPinRangeIsNotDisclosed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	caller := c.newPrincipal("caller", c.ListEndpoints(), "public/", "admin")
	c.runCommand("put", "public/a", "1").requireExitCode(t, 0)
	pinnedTime := time.Now().Add(500 * time.Millisecond).Format(time.RFC3339Nano)
	c.runCommand("pin", "create", "audit", "--as-of", pinnedTime, "--prefix", secretPrefix).requireExitCode(t, 0)
	c.runCommand("pin", "create", "all-keys", "--as-of", pinnedTime).requireExitCode(t, 0)

	commands := [][]string{
		{"get", "public/a"},
		{"scan", "public/"},
		{"backup", filepath.Join(t.TempDir(), "backup"), "--prefix", "public/"},
		{"pin", "create", "copy", "--prefix", "public/"},
	}
	requireRefusals := func(exitCode int) {
		for _, arguments := range commands {
			result := caller.runCommand(append(arguments, "--pin", "audit")...)
			expectedCode := exitCode
			if arguments[0] == "get" && exitCode == 3 {
				// For get, that code means an absent key.
				expectedCode = 7
			}
			if result.exitCode != expectedCode || strings.Contains(result.stdout+result.stderr, "secret") {
				t.Errorf("expected exit code %d and no key of the pin: %v", expectedCode, result)
			}
		}
	}
	requireRefusals(3)
	// With a readable key, the pin exists for the caller.
	c.changeAccess("grant", "set", "caller", secretPrefix+"shared/", "read")
	requireRefusals(2)
	for _, arguments := range commands {
		// A pin of all keys serves every principal for its own keys.
		caller.runCommand(append(arguments, "--pin", "all-keys")...).requireExitCode(t, 0)
	}
}

// If the response depended on the side of a cell boundary on which an unreadable key lies, a binary
// search would reveal that boundary.
func TestCutRangesDoNotDiscloseCellBoundaries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	const readablePrefix = "secret/0-readable/"
	caller := c.newPrincipal("caller", c.ListEndpoints(), readablePrefix, "read")
	c.runCommand("cell", "split", secretPrefix).requireExitCode(t, 0)
	security := grpc.WithTransportCredentials(credentials.NewTLS(loadClientConfig(t, caller.files)))
	channel, err := grpc.NewClient("passthrough:///"+c.ListEndpoints()[0], security, grpc.WithNoProxy())
	requireNoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	store := cutlinev1.NewStoreClient(channel)

	for prefix, expectedCount := range map[string]int{"": 1, readablePrefix: 1, "secret/a/": 0, "secret/b/": 0} {
		ctx := newContext(t, waitTimeout)
		ranges := &cutlinev1.KeyRange{Prefix: []byte(prefix)}
		found, err := store.GetCut(ctx, &cutlinev1.GetCutRequest{Ranges: ranges})
		requireNoError(t, err)
		requireEqual(t, "the range count of GetCut for prefix "+prefix, len(found.Ranges), expectedCount)

		stream, err := store.WatchCuts(ctx, &cutlinev1.WatchCutsRequest{Ranges: ranges})
		requireNoError(t, err)
		found, err = stream.Recv()
		requireNoError(t, err)
		requireEqual(t, "the range count of WatchCuts for prefix "+prefix, len(found.Ranges), expectedCount)
	}
}
