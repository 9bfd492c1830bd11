package tests

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// archiveRegions gives each of regions an archive in a directory, and returns the flags that read those archives.
func (c *testCluster) archiveRegions(regions ...string) (flags []string) {
	c.t.Helper()
	for _, region := range regions {
		url := "file://" + filepath.Join(c.directory, "archive-"+region)
		c.runCommand("archive", "set", url, "--region", region, "--interval", "500ms").requireExitCode(c.t, 0)
		flags = append(flags, "--archive", url)
	}
	return flags
}

// runWithoutCluster runs a command with JSON output, whose only endpoint has no node.
func runWithoutCluster(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	return runBinary(t, append([]string{"--endpoints", "127.0.0.1:1", "--output", "json"}, arguments...)...)
}

// waitUntilReadableInArchive waits until the archives of flags have all keys in the snapshot of the flags selection.
func waitUntilReadableInArchive(t *testing.T, flags []string, selection ...string) {
	t.Helper()
	waitUntil(t, "the snapshot is archived", func() error {
		if result := runWithoutCluster(t, slices.Concat([]string{"scan", "", "--count"}, selection, flags)...); result.exitCode != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
}

// startMixedWrites puts, deletes and expires keys below a/, and transfers between a/ and r01/, until stop returns.
func (c *testCluster) startMixedWrites() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				key, value := fmt.Sprintf("a/%02d", random.IntN(100)), fmt.Append(nil, random.Int())
				// A failed write is as good as any other, because the cluster is the reference.
				switch random.IntN(5) {
				case 0:
					_, _ = c.client.Delete(ctx, key)
				case 1:
					_, _ = c.client.Put(ctx, key, value, client.WithTTL(time.Second))
				case 2:
					_, _ = c.client.Txn(ctx, client.Txn{Then: []client.Op{client.OpPut("x/"+key, value), client.OpPut("r01/x/"+key, value)}})
				default:
					_, _ = c.client.Put(ctx, key, value)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func TestArchiveAnswersAsItsClusterDid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true})
	archives := c.archiveRegions("r00", "r01")
	c.writeValues(generateValues(300))
	// Each line is run at the cuts and times that follow the steps.
	var cuts []client.Cut
	runStep := func(line string) {
		if line != "" {
			c.runCommand(append(strings.Fields(line), "--timeout", "60s")...).requireExitCode(t, 0)
		}
		cut, err := c.client.GetCut(t.Context(), c.waitForCompleteCut().GetCut())
		requireNoError(t, err)
		cuts = append(cuts, cut)
	}
	runStep("rule set x/ --cross-cell")
	runStep("rule set r01/x/ --cross-cell")
	stopWrites := c.startMixedWrites()
	runStep("cell split a/30")
	runStep("cell split a/60")
	killedName := c.getStatus().Root.Leader
	c.killNodes(killedName)
	runStep("")
	c.restartNodes(killedName)
	runStep("cell merge a/30")
	runStep("rule set a/7 --region r01 --wait")
	c.killNodes(c.listNames()[1])
	runStep("")
	stopWrites()
	runStep("pin create final --cut " + fmt.Sprint(cuts[len(cuts)-1].Number))

	first, last := cuts[0].Number, cuts[len(cuts)-1].Number
	lines := []string{
		fmt.Sprintf("changes a/ --from-cut %d --to-cut %d", first, last),
		fmt.Sprintf("changes x/ --from-cut %d --to-cut %d --as-reported --partition 1/2 --output text", first, last),
		fmt.Sprintf("changes EMPTY --from-cut 0 --to-cut %d --skip-empty-cuts", last),
		"scan a/ --pin final --output csv", "scan EMPTY --pin final --reverse", "scan a/ --pin final --after a/25 --limit 20 --keys-only",
	}
	for index, cut := range cuts {
		for _, selection := range []string{fmt.Sprint("--cut ", cut.Number), fmt.Sprint("--as-of ", cut.SealedAt)} {
			lines = append(lines, "scan EMPTY "+selection, fmt.Sprintf("get a/%d5 %s", index, selection))
		}
		lines = append(lines, fmt.Sprint("scan r01/x/ --as-reported --cut ", cut.Number), fmt.Sprint("scan a/ --count --cut ", cut.Number))
	}
	var expected []commandResult
	listArguments := func(line string) (arguments []string) {
		for _, word := range strings.Fields(line) {
			arguments = append(arguments, strings.TrimPrefix(word, "EMPTY"))
		}
		return arguments
	}
	for _, line := range lines {
		expected = append(expected, c.runCommand(listArguments(line)...))
	}
	for _, text := range []string{`"expired":true`, `"type":"delete"`, `"expires_at"`, `"key":"r01/x/`} {
		requireEqual(t, "whether the feed has "+text, strings.Contains(expected[2].stdout, text), true)
	}
	waitUntilReadableInArchive(t, archives, "--pin", "final")
	waitUntilReadableInArchive(t, archives, "--cut", fmt.Sprint(last))
	waitUntilReadableInArchive(t, archives, "--as-of", fmt.Sprint(cuts[len(cuts)-1].SealedAt))
	requireNoError(t, c.Stop())

	resumeTokens := regexp.MustCompile(`,"resume_token":"[^"]*"`)
	for index, line := range lines {
		actual := runWithoutCluster(t, append(listArguments(line), archives...)...)
		isAnswer := expected[index].exitCode == 0 || expected[index].exitCode == 3
		if !isAnswer || actual.exitCode != expected[index].exitCode || actual.stdout != resumeTokens.ReplaceAllString(expected[index].stdout, "") {
			t.Fatalf("the archive differs from the cluster:\n%v\n%v", actual, expected[index])
		}
	}
	lastCut := []string{"--cut", fmt.Sprint(last)}
	runWithoutCluster(t, slices.Concat([]string{"scan", "a/"}, lastCut, archives[:2])...).requireMessage(t, 2, `are in region "r01"`)
	runWithoutCluster(t, slices.Concat([]string{"scan", "a/1"}, lastCut, archives[:2])...).requireExitCode(t, 0)
	runWithoutCluster(t, append([]string{"scan", "a/"}, archives...)...).requireMessage(t, 0, "using the newest archived cut")
	runWithoutCluster(t, append([]string{"scan", "a/", "--as-of", "2099-01-01T00:00:00Z"}, archives...)...).requireMessage(t, 5, " yet")
	runWithoutCluster(t, append([]string{"scan", "a/", "--as-of", "2001-01-01T00:00:00Z"}, archives...)...).requireExitCode(t, 7)
	runWithoutCluster(t, append([]string{"get", "a/1", "--cluster-id", "other"}, archives...)...).requireMessage(t, 2, "belongs to cluster")
}

// readBackupManifest omits the files, which follow the boundaries of cells.
func readBackupManifest(t *testing.T, directory string) (manifest bulk.Manifest) {
	content, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &manifest))
	manifest.Files = nil
	return manifest
}

func TestClusterIsRestoredAtArchivedTime(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{UsesTLS: true})
	archives := source.archiveRegions("r00")
	source.newPrincipal("writer", source.ListEndpoints(), "dns/", "write").runCommand("put", "dns/a", "first").requireExitCode(t, 0)
	source.changeAccess("limit", "set", "writer", "5000")
	source.runNamespaceCommand("create", "acme")
	source.openAsAdministrator("acme").putValue("key", "1")
	lease, keylessLease := source.grantLease("1h"), source.grantLease("1h")
	for _, line := range []string{
		"rule set dns/ --retention 7h", "pin schedule create daily --prefix dns/ --every day --ttl 48h",
		"put leased value --lease " + lease, "put expiring value --ttl 1h",
	} {
		source.runCommand(strings.Fields(line)...).requireExitCode(t, 0)
	}
	selection := []string{"--as-of", fmt.Sprint(source.runWrite("put", "dns/b", "kept", "--after-revision", fmt.Sprint(time.Now().UnixMicro())))}
	expectedRows := source.listRestoredFields()
	directories := []string{t.TempDir(), t.TempDir()}
	source.runCommand(append([]string{"backup", directories[0]}, selection...)...).requireExitCode(t, 0)
	source.runCommand("delete", "--prefix", "dns/").requireExitCode(t, 0)
	waitUntilReadableInArchive(t, archives, selection...)
	expectedGrants := source.runCommand("grant", "list").stdout
	requireNoError(t, source.Stop())

	runWithoutCluster(t, slices.Concat([]string{"backup", directories[1]}, selection, archives)...).requireExitCode(t, 0)
	if actual, expected := readBackupManifest(t, directories[1]), readBackupManifest(t, directories[0]); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the backup of the archive is\n%+v; expected\n%+v", actual, expected)
	}

	// A damaged archive leaves the cluster untouched.
	target, restore := startRestoreTarget(t, devcluster.Config{UsesTLS: true}), slices.Concat([]string{"restore"}, selection, archives)
	dataDirectory := strings.TrimPrefix(archives[1], "file://") + "/data"
	requireNoError(t, os.Rename(dataDirectory, dataDirectory+"-moved"))
	target.runCommand(restore...).requireMessage(t, 1, "the archive is damaged")
	target.requireUnstartedRestore()
	requireNoError(t, os.Rename(dataDirectory+"-moved", dataDirectory))

	target.runCommand(restore...).requireExitCode(t, 0)
	if actual := target.listRestoredFields(); !slices.Equal(actual, expectedRows) {
		t.Fatalf("the restored rows are %q; expected %q", actual, expectedRows)
	}
	requireEqual(t, "the grants", target.runCommand("grant", "list").stdout, expectedGrants)
	requireEqual(t, "the retention of dns/", target.getEffectiveRule("dns/").Retention, 7*time.Hour)
	target.openAsAdministrator("acme").requireContent("key=1")
	target.runCommand("lease", "keep-alive", keylessLease, "--once").requireExitCode(t, 0)
	// A repetition derives the same backup, as the continuation of an interrupted restore needs.
	target.runCommand(append(restore, "--resume")...).requireMessage(t, 0, "already complete")
}

func TestRestoreNamesNamespaceThatArchivedSettingsLack(t *testing.T) {
	t.Parallel()
	source := startCluster(t, devcluster.Config{})
	prefix := getField[string](t, source.runNamespaceCommand("create", "acme"), "prefix")
	source.openAsAdministrator("acme").putValue("key", "1")
	selection := []string{"--cut", fmt.Sprint(source.waitForCompleteCut().GetCut())}
	source.runNamespaceCommand("delete", "acme")
	archives := source.archiveRegions("r00")
	waitUntilReadableInArchive(t, archives, selection...)

	target := startRestoreTarget(t, devcluster.Config{})
	target.runCommand(slices.Concat([]string{"restore"}, selection, archives)...).requireMessage(t, 1, "--adopt")
	target.runNamespaceCommand("create", "acme", "--adopt", prefix)
	target.openAsAdministrator("acme").requireContent("key=1")
}
