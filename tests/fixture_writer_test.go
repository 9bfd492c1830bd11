package tests

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var newFixtureName = flag.String("write-fixture", "", "add testdata/fixtures/`NAME`.tar.gz with the current formats")

// walOnlyValue is in the last writes of a fixture, which no history file or manifest may hold.
const walOnlyValue = "only-in-the-WAL"

// fixtureQueries read everything that TestWriteFixture stores.
var fixtureQueries = [][]string{
	{"list", ""},
	{"scan", "tenant/", "--pin", "tenants"},
	{"scan", "tenant/4/", "--pin", "by-time"},
	{"history", "tenant/1/cpus"},
	{"history", "tenant/1/deleted"},
	{"history", "tenant/4/row/007"},
	{"history", "tenant/5/row/007"},
	{"rule", "list"},
	{"grant", "list"},
	{"pin", "list"},
	{"pin", "schedule", "list"},
	{"lease", "list"},
	{"history", "tenant/1/expired"},
	{"history", "tenant/1/revoked"},
	{"history", "tenant/4/slow"},
	{"history", "ledger/b"},
	{"history", "journal/b"},
	{"recover", "--root"},
	{"recover", "--prefix", "r01/"},
}

func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("make fixture runs it")
	}
	archive := filepath.Join(fixtureDirectory, *newFixtureName+".tar.gz")
	if _, err := os.Stat(archive); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s exists, and a fixture is never rewritten; choose another name (error %v)", archive, err)
	}
	// A small flush size yields bases and deltas from little data.
	t.Setenv("CUTLINE_FLUSH_SIZE", "64KiB")
	config := getFixtureConfig(t)
	config.RegionCount = 2
	cluster := startRestoreTarget(t, config)
	timeBeforeRestore := cluster.writeFixtureRestore()
	cluster.writeFixtureRecovery()
	leaseID := cluster.writeFixtureLeases()
	state := &clientState{HasNamespace: true, EtcdLeaseKeys: map[int64][]string{}}
	cluster.writeFixtureLocks(state, "tenant/8/")
	cluster.writeFixtureRegistry(state, "checkpointed", 0x1234)
	cluster.writeFixtureMerge("ledger/")
	cluster.writeFixtureHistory()
	firstCut := fmt.Sprint(cluster.waitForCompleteCut().GetCut())
	cluster.writeFixtureMerge("journal/")
	cluster.writeFixtureTail()
	cluster.writeFixtureSlowCommit("tenant/5/slow")
	cluster.writeFixtureLocks(state, "tenant/9/")
	cluster.writeFixtureRegistry(state, walOnlyValue, 0x7fff_ffff_ffff_fff0)
	state.EtcdRows = cluster.listEtcdRows()
	lastCut := fmt.Sprint(cluster.waitForCompleteCut().GetCut())

	observations := []observation{
		{Arguments: []string{"scan", "", "--pin", "before-split"}, DescribesBackup: true},
		{Arguments: []string{"changes", "tenant/", "--from-cut", firstCut, "--to-cut", lastCut}},
		{Arguments: []string{"scan", "tenant/", "--cut", firstCut}},
		{Arguments: []string{"lease", "show", leaseID, "--keys"}},
		{Arguments: []string{"get", "tenant/0/restored", "--as-of", fmt.Sprint(timeBeforeRestore)}, ExitCode: 7},
		{Arguments: []string{"pin", "list"}, Principal: "tenant-a"},
		{Arguments: []string{"pin", "schedule", "list"}, Principal: "tenant-a"},
		{Arguments: []string{"scan", "tenant/1/", "--pin", "audit"}, Principal: "tenant-a"},
		{Arguments: []string{"scan", "tenant/1/", "--pin", "~tenant-a/own"}, Principal: "tenant-a"},
	}
	for _, arguments := range fixtureQueries {
		observations = append(observations, observation{Arguments: arguments})
	}
	for index := range observations {
		current := &observations[index]
		current.Output = cluster.runObservedCommand(*current).requireExitCode(t, current.ExitCode).stdout
		if current.Output == "" && current.ExitCode == 0 {
			t.Fatalf("%q prints nothing", current.Arguments)
		}
	}
	cluster.killNodes(cluster.listNames()...)
	requireEqual(t, "the number of WAL files with the last writes", cluster.countFilesWithTail("wal/*"), replicaCount)
	requireEqual(t, "the number of replica files with the last writes", cluster.countFilesWithTail("groups/*/*"), 0)

	for name, value := range map[string]any{observationsName: observations, clientStateName: state} {
		content, err := json.MarshalIndent(value, "", "  ")
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(cluster.directory, name), content, 0o600))
	}
	// The certificates are left out; the launcher creates a new authority. A restored cluster accepts only certificates
	// that name it, so the archive keeps the files from which the new ones get its ID.
	runProgram(t, ".", nil, "tar", append([]string{
		"--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-C", cluster.directory,
		"-czf", archive, observationsName, clientStateName, "backup",
		"certs/client-admin.cluster", "certs/client-tenant-a.cluster",
	}, cluster.listNames()...)...)
}

// countFilesWithTail counts the files of all nodes that match pattern and contain walOnlyValue.
func (c *testCluster) countFilesWithTail(pattern string) (fileCount int) {
	paths, err := filepath.Glob(filepath.Join(c.directory, "*", "data-*", pattern))
	requireNoError(c.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(c.t, err)
		if bytes.Contains(content, []byte(walOnlyValue)) {
			fileCount++
		}
	}
	return fileCount
}

func (c *testCluster) runFixtureCommands(commands ...string) {
	c.t.Helper()
	for _, command := range commands {
		c.runCommand(strings.Fields(command)...).requireExitCode(c.t, 0)
	}
}

func (c *testCluster) createFixturePin(arguments string) {
	c.runFixtureCommands(fmt.Sprintf("pin create %s --cut %d", arguments, c.waitForCompleteCut().GetCut()))
}

// importFixtureRows writes rowCount keys with prefix as row batches.
func (c *testCluster) importFixtureRows(prefix string, rowCount int, value string) {
	var content []byte
	for index := range rowCount {
		content = fmt.Appendf(content, `{"key":"%srow/%03d","value":"%s %d"}`+"\n", prefix, index, value, index)
	}
	path := filepath.Join(c.directory, "import.jsonl")
	requireNoError(c.t, os.WriteFile(path, content, 0o600))
	c.runFixtureCommands("import " + path)
}

// writeFixtureRestore restores the backup of another cluster. It returns a time of c that precedes the restore.
func (c *testCluster) writeFixtureRestore() (timeBeforeRestore int64) {
	source := startCluster(c.t, devcluster.Config{})
	backupDirectory := filepath.Join(c.t.TempDir(), "backup")
	source.runFixtureCommands("put tenant/0/restored 1", "put tenant/0/leased 1 --lease "+source.grantFixtureLease())
	timeBeforeRestore = time.Now().UnixMicro()
	source.runFixtureCommands(fmt.Sprintf("backup %s --cut %d", backupDirectory, source.waitForCompleteCut().GetCut()))
	requireNoError(c.t, source.Stop())
	c.runFixtureCommands("restore " + backupDirectory)
	return timeBeforeRestore
}

// writeFixtureSlowCommit puts key with a TTL while all links of the first region are slow.
func (c *testCluster) writeFixtureSlowCommit(key string) {
	setDelay := func(delay time.Duration) {
		for _, name := range c.listNames()[:replicaCount] {
			requireNoError(c.t, c.SetNodeDelay(name, delay))
		}
	}
	setDelay(50 * time.Millisecond)
	defer setDelay(0)
	waitUntil(c.t, "the put of "+key+" is slow", func() error {
		startTime := time.Now()
		_, err := c.client.Put(c.t.Context(), key, nil, client.WithTTL(fixtureLeaseTTL))
		if duration := time.Since(startTime); err != nil || duration < 100*time.Millisecond {
			return fmt.Errorf("it took %v (error %w)", duration, err)
		}
		return nil
	})
}

// writeFixtureMerge gives prefix a quota, commits a transaction across two of its cells, and merges them.
func (c *testCluster) writeFixtureMerge(prefix string) {
	c.runFixtureCommands(
		"rule set "+prefix+" --cross-cell --quota 1GiB --retention 87600h --wait", "cell split "+prefix+"b",
		fmt.Sprintf("txn increment %[1]sa 1 increment %[1]sb 1", prefix), "cell merge "+prefix+"b --timeout 1m")
}

// writeFixtureTenantPins creates pins and a schedule as the administrators of two prefixes.
func (c *testCluster) writeFixtureTenantPins() {
	c.changeAccess("grant", "set", "tenant-a", "tenant/1/", "admin")
	c.changeAccess("grant", "set", "tenant-b", "tenant/2/", "admin")
	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	for _, command := range []observation{
		{Principal: "tenant-a", Arguments: []string{"pin", "create", "audit", "--prefix", "tenant/1/", "--cut", cutNumber}},
		{Principal: "tenant-a", Arguments: []string{"pin", "create", "~tenant-a/own", "--prefix", "tenant/1/", "--cut", cutNumber}},
		{Principal: "tenant-a", Arguments: strings.Fields("pin schedule create monthly --every month --prefix tenant/1/ --ttl 8760h")},
		{Principal: "tenant-b", Arguments: []string{"pin", "create", "invoice", "--prefix", "tenant/2/", "--cut", cutNumber}},
	} {
		c.runObservedCommand(command).requireExitCode(c.t, 0)
	}
}

// writeFixtureRecovery recovers the root and the mirrored cells of region r01, which then returns.
func (c *testCluster) writeFixtureRecovery() {
	c.runFixtureCommands("put r01/recovered 1", "rule set r01/ --mirror r00 --retention 87600h --wait")
	c.waitUntilReplicated()
	rootVoters := slices.Sorted(slices.Values(c.getStatus().Root.Voters))
	lostNames := append(c.listNames()[replicaCount:], rootVoters[0])
	c.killNodes(lostNames...)
	c.recoverGroups("--root")
	c.recoverGroups("--prefix", "r01/")
	c.restartNodes(lostNames...)
	c.runFixtureCommands("rule set r01/ --region r01 --mirror r00 --wait")
	c.waitUntilReplicated()
}

func (c *testCluster) grantFixtureLease() (leaseID string) {
	return getField[string](c.t, c.runCommand("lease", "grant", "--ttl", "87600h").parseObject(c.t), "lease")
}

// writeFixtureLeases writes live and ended TTLs and leases. It returns a lease with keys in both regions.
func (c *testCluster) writeFixtureLeases() (leaseID string) {
	leaseID, revokedID := c.grantFixtureLease(), c.grantFixtureLease()
	c.runFixtureCommands(
		"put tenant/1/expired x --ttl 1ms", "put tenant/1/expiring x --ttl 87600h",
		"put tenant/1/leased x --lease "+leaseID, "put r01/leased x --lease "+leaseID,
		"put tenant/1/revoked x --lease "+revokedID, "lease revoke "+revokedID)
	waitUntil(c.t, "tenant/1/expired is deleted", func() error {
		if _, err := c.client.Get(c.t.Context(), "tenant/1/expired"); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("expected ErrNotFound (error %w)", err)
		}
		return nil
	})
	return leaseID
}

// writeFixtureHistory writes the backup, the state of the root, and the data of bases and deltas.
func (c *testCluster) writeFixtureHistory() {
	c.runFixtureCommands(
		"rule set tenant/ --group-depth 2 --retention 87600h",
		"grant set billing tenant/ read", "grant set dns policy/ write", "limit set billing 1000",
		"pin schedule create close --every month --time-zone Europe/Berlin --prefix tenant/ --ttl 8760h",
		"put policy/1 allow", "put \xff\x01 \xfe", "put tenant/1/deleted x", "put r01/remote 1", "put moved/1 1",
		"put first-cell/1 1", "txn if-absent tenant/1/vm increment tenant/1/cpus 4 put tenant/1/vm 4")
	c.importFixtureRows("tenant/4/", 400, "first")
	c.createFixturePin("before-split")
	c.runFixtureCommands(
		"backup "+filepath.Join(c.directory, "backup")+" --pin before-split",
		"delete tenant/1/deleted", "delete policy/1", "cell split tenant/", "cell split tenant/2/",
		"put tenant/2/vm 2", "rule set moved/ --region r01 --wait")
	c.createFixturePin("tenants --prefix tenant/")
	c.writeFixtureTenantPins()
	c.writeFixtureSlowCommit("tenant/4/slow")
	// Overwrites make the deltas outgrow the live data, which causes bases.
	for round := range 8 {
		c.importFixtureRows("tenant/4/", 400, strings.Repeat(fmt.Sprint(round), 200))
		if round == 4 {
			revision := getInteger(c.t, c.runCommand("delete", "tenant/4/row/008").parseObject(c.t), "revision")
			c.runFixtureCommands(fmt.Sprintf("pin create by-time --as-of %d --ttl 87600h", revision))
		}
	}
	c.runFixtureCommands("txn delete-prefix tenant/4/row/1 put tenant/4/row/007 after-the-last-base")
	waitUntil(c.t, "every replica has a history file", func() error {
		directories, err := filepath.Glob(filepath.Join(c.directory, "*", "data-*", "groups", "*"))
		for _, directory := range directories {
			if entries, err := os.ReadDir(directory); len(entries) < 2 {
				return fmt.Errorf("%s has only %v (error %w)", directory, entries, err)
			}
		}
		return err
	})
}

// writeFixtureTail writes every kind of log entry, shortly before the nodes are killed.
func (c *testCluster) writeFixtureTail() {
	c.runFixtureCommands("restore "+filepath.Join(c.directory, "backup")+" --prefix policy/", "cell split tenant/3/")
	c.importFixtureRows("tenant/5/", 30, walOnlyValue)
	c.runFixtureCommands(
		"txn increment tenant/1/cpus 4 put tenant/1/vm 8",
		"put tenant/3/vm "+walOnlyValue+" --if-absent",
		"increment tenant/3/count --by 5 --max 9",
		"delete tenant/5/row/007",
		"txn increment ledger/b 2 increment journal/b 2",
		"txn if-exists tenant/5/row/001 delete-prefix tenant/5/row/01 "+
			"put tenant/5/then "+walOnlyValue+" list tenant/5/",
		"put r01/remote 2", "grant set auditor tenant/5/ admin", "rule set tenant/6/ --retention 87600h")
	c.runCommand("txn", "if-value", "tenant/5/then", "other", "delete", "tenant/5/then",
		"else", "put", "tenant/5/else", walOnlyValue, "get", "tenant/5/then").requireExitCode(c.t, 4)
	c.writeFixtureEtcdTxn()
	leaseID := c.grantFixtureLease()
	c.runFixtureCommands("put tenant/5/leased "+walOnlyValue+" --lease "+leaseID,
		"put tenant/5/expiring "+walOnlyValue+" --ttl 87600h", "lease keep-alive --once "+leaseID)
	c.createFixturePin("last --prefix tenant/5/")
}

// writeFixtureEtcdTxn uses the parts of a Txn that the command line cannot express.
func (c *testCluster) writeFixtureEtcdTxn() {
	key := []byte("/registry/configmaps/ignored-value")
	c.openAsAdministrator("").putValue(string(key), walOnlyValue)
	put := &etcdpb.PutRequest{Key: key, IgnoreValue: true, PrevKv: true}
	response, err := etcdpb.NewKVClient(c.dialAsAdministrator()).Txn(newContext(c.t, waitTimeout), &etcdpb.TxnRequest{
		Compare: []*etcdpb.Compare{{Key: key, TargetUnion: &etcdpb.Compare_Version{Version: 1}}},
		Success: []*etcdpb.RequestOp{{Request: &etcdpb.RequestOp_RequestPut{RequestPut: put}}},
	})
	requireNoError(c.t, err)
	requireEqual(c.t, "whether the etcd Txn succeeded", response.Succeeded, true)
}
