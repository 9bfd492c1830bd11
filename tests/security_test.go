package tests

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// principal is a client of a cluster with TLS.
type principal struct {
	*client.Client
	cluster *testCluster
	files   client.TLSFiles
}

func (c *testCluster) runCerts(arguments ...string) jsonObject {
	c.t.Helper()
	return c.runCommand(append([]string{"certs", "--dir", string(devcluster.GetAuthority(c.directory))}, arguments...)...).parseObject(c.t)
}

// newPrincipal issues a certificate, sets grants, which are pairs of a prefix and a level, and
// connects to endpoints.
func (c *testCluster) newPrincipal(name string, endpoints []string, grants ...string) principal {
	c.t.Helper()
	arguments := []string{"client", name}
	if c.initialStatus.Restoring {
		arguments = append(arguments, "--cluster-id", c.initialStatus.ClusterId)
	}
	issued := c.runCerts(arguments...)
	files := client.TLSFiles{
		CAFile: getField[string](c.t, issued, "ca_file"), CertFile: getField[string](c.t, issued, "cert_file"), KeyFile: getField[string](c.t, issued, "key_file"),
	}
	for grant := range slices.Chunk(grants, 2) {
		c.changeAccess("grant", "set", name, grant[0], grant[1])
	}
	store, err := client.New(client.Config{Endpoints: endpoints, TLS: files})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return principal{store, c, files}
}

// changeAccess runs a command as the administrator, and waits until every node enforces the change.
func (c *testCluster) changeAccess(arguments ...string) {
	c.t.Helper()
	// A busy machine can make a node appear down. A revocation then exits 6, and its
	// repetition succeeds, or for a deletion exits 3, once all nodes have saved it.
	result, repeatCount := c.runCommand(arguments...), 0
	for ; result.exitCode == 6 && repeatCount < 3; repeatCount++ {
		result.requireMessage(c.t, 6, "have not saved that")
		if repeatCount == 0 {
			result.requireMessage(c.t, 6, "the root has revoked the grant")
		}
		result = c.runCommand(arguments...)
	}
	var pendingNodes []any
	if repeatCount > 0 && arguments[0] == "grant" && arguments[1] == "delete" {
		result.requireMessage(c.t, 3, fmt.Sprintf("principal %q has no grant with the prefix %q", arguments[2], arguments[3]))
	} else {
		pendingNodes = getField[[]any](c.t, result.parseObject(c.t), "pending_nodes")
	}
	for attempt := 0; len(pendingNodes) > 0; attempt++ {
		if attempt == 20 {
			c.t.Fatalf("nodes %v have not confirmed %q", pendingNodes, arguments)
		}
		pendingNodes = getField[[]any](c.t, c.runCommand("limit", "set", "unused", "1").parseObject(c.t), "pending_nodes")
	}
}

func (p principal) runCommand(arguments ...string) commandResult {
	p.cluster.t.Helper()
	return p.cluster.runCommand(append(arguments, listTLSArguments(p.files)...)...)
}

func requireErrorClass(t *testing.T, description string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s ended with %v; expected %v", description, err, expected)
	}
}

func TestCommandsNeedGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	team := c.newPrincipal("team", c.ListEndpoints(), "dns/", "admin")
	writer := c.newPrincipal("writer", c.ListEndpoints(), "dns/", "write")
	reader := c.newPrincipal("reader", c.ListEndpoints(), "dns/", "read")
	outsider := c.newPrincipal("outsider", c.ListEndpoints(), "vm/", "admin")
	unknown := c.newPrincipal("unknown", c.ListEndpoints())
	revision := fmt.Sprint(getInteger(t, writer.runCommand("put", "dns/a", "1").parseObject(t), "revision"))
	cut := fmt.Sprint(getInteger(t, reader.runCommand("cut", "wait", "dns/a", revision).parseObject(t), "cut"))
	backupDirectory := filepath.Join(t.TempDir(), "backup")

	// Each command succeeds for its principal, and is denied to all lower ones.
	ranked := []principal{unknown, outsider, reader, writer, team, {cluster: c, files: c.GetAdminFiles()}}
	const isOutsider, isReader, isWriter, isTeam, isAdmin = 1, 2, 3, 4, 5
	for _, command := range []struct {
		rank int
		line string
	}{
		{isOutsider, "cut latest"}, {isOutsider, "cut show " + cut}, {isOutsider, "pin list"}, {isOutsider, "rule list"}, {isOutsider, "grant list"},
		{isReader, "get dns/a"}, {isReader, "get dns/a --cut " + cut}, {isReader, "get dns/a --as-of " + revision}, {isReader, "get dns/a --replica r00-n1"},
		{isReader, "list dns/"}, {isReader, "scan dns/"}, {isReader, "history dns/a"}, {isReader, "changes dns/ --from-cut 0 --to-cut " + cut},
		{isReader, "cut wait dns/a " + revision}, {isReader, "backup " + backupDirectory + " --prefix dns/ --cut " + cut},
		{isWriter, "delete dns/a"}, {isWriter, "restore " + backupDirectory}, {isWriter, "increment dns/a"},
		{isTeam, "rule set dns/x/ --retention 2h"}, {isTeam, "rule delete dns/x/"}, {isAdmin, "cell split dns/m"},
		{isTeam, "pin create own --prefix dns/ --cut " + cut}, {isReader, "scan dns/ --pin own"}, {isTeam, "pin delete own"},
		{isTeam, "pin schedule create own --prefix dns/ --every day --ttl 1h"}, {isTeam, "pin schedule delete own"},
		{isWriter, "txn if-exists dns/a delete dns/a"},
		{isTeam, "grant set other dns/x/ admin"}, {isTeam, "grant delete other dns/x/"},
		{isAdmin, "scan d"}, {isAdmin, "status"}, {isAdmin, "verify --cut " + cut}, {isAdmin, "pin create all --cut " + cut}, {isAdmin, "pin delete all"},
		{isAdmin, "grant set other d read"}, {isAdmin, "limit set other 5"}, {isAdmin, "limit delete other"},
	} {
		for rank, caller := range ranked[:command.rank] {
			if rank == isOutsider && command.line == "pin delete own" {
				// A denial would reveal the pin, of which this principal may read no key.
				caller.runCommand(strings.Fields(command.line)...).requireMessage(t, 3, "does not exist")
				continue
			}
			if result := caller.runCommand(strings.Fields(command.line)...).requireExitCode(t, 1); !strings.Contains(result.stderr, "permission denied") {
				t.Fatalf("expected a denial: %v", result)
			}
		}
		ranked[command.rank].runCommand(strings.Fields(command.line)...).requireExitCode(t, 0)
	}
	for _, files := range []client.TLSFiles{{}, newForeignFiles(t, c)} {
		if result := (principal{cluster: c, files: files}).runCommand("get", "dns/a").requireExitCode(t, 1); !strings.Contains(result.stderr, "unauthenticated") {
			t.Fatalf("expected a failure to authenticate: %v", result)
		}
	}
	requireEqual(t, "the number of grants that reader sees", len(reader.runCommand("grant", "list").parseLines(t)), 1)
	requireEqual(t, "the number of grants that team sees", len(team.runCommand("grant", "list").parseLines(t)), 3)
	if result := outsider.runCommand("cut", "show", fmt.Sprint(getInteger(t, c.runCommand("cut", "latest").parseObject(t), "cut"))); strings.Contains(result.stdout, "dns/") {
		t.Fatalf("a cut shows a key without a grant: %v", result)
	}
}

// newForeignFiles returns an administrator of another authority, who trusts the nodes of c.
func newForeignFiles(t *testing.T, c *testCluster) client.TLSFiles {
	foreign := certificates.Authority(t.TempDir())
	runBinary(t, "certs", "--dir", string(foreign), "ca").requireExitCode(t, 0)
	runBinary(t, "certs", "--dir", string(foreign), "ca").requireExitCode(t, 4)
	runBinary(t, "certs", "--dir", string(foreign), "client", "admin").requireExitCode(t, 0)
	writeFile(t, foreign.GetCAFile(), append(readFile(t, foreign.GetCAFile()), readFile(t, c.GetAdminFiles().CAFile)...))
	return foreign.GetFiles(certificates.Identity{Role: certificates.RoleClient, Name: "admin"})
}

// fetchPath returns the status and the body of a path on the HTTP port of node.
func fetchPath(t *testing.T, node devcluster.Node, config *tls.Config, path string) (int, string, error) {
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: waitTimeout}).Get(strings.TrimSuffix(node.MetricsURL, "/metrics") + path)
	if err != nil {
		return 0, "", err
	}
	body, err := io.ReadAll(response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	return response.StatusCode, string(body), nil
}

func loadClientConfig(t *testing.T, files client.TLSFiles) *tls.Config {
	store, err := certificates.Load(files)
	requireNoError(t, err)
	return store.NewClientConfig("127.0.0.1:0", "")
}

func TestHTTPPortNeedsGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true, ServerArguments: []string{"--profiling"}})
	node := c.ListNodes()[0]
	ranked := []client.TLSFiles{
		c.newPrincipal("unknown", c.ListEndpoints()).files, c.newPrincipal("prometheus", c.ListEndpoints(), "monitoring/", "read").files,
		c.newPrincipal("auditor", c.ListEndpoints(), "", "read").files, c.GetAdminFiles(),
	}
	anonymous := loadClientConfig(t, ranked[0])
	anonymous.GetClientCertificate = nil
	plain := node
	plain.MetricsURL = strings.Replace(node.MetricsURL, "https:", "http:", 1)
	for path, requiredRank := range map[string]int{
		"/livez": 0, "/readyz": 0, "/metrics": 1, "/": 2, "/unknown": 2,
		"/debug/pprof/": 3, "/debug/pprof/cmdline": 3, "/metrics/../debug/pprof/": 3, "//debug/pprof/": 3, "/%64ebug/pprof/": 3,
	} {
		for rank, files := range ranked {
			statusCode, _, err := fetchPath(t, node, loadClientConfig(t, files), path)
			if requireNoError(t, err); (statusCode == http.StatusForbidden) != (rank < requiredRank) {
				t.Errorf("%s has status %d for %s", path, statusCode, files.CertFile)
			}
		}
		for _, config := range []*tls.Config{anonymous, loadClientConfig(t, newForeignFiles(t, c))} {
			if statusCode, _, err := fetchPath(t, node, config, path); err == nil {
				t.Errorf("%s has status %d without a valid certificate", path, statusCode)
			}
		}
		if statusCode, _, err := fetchPath(t, plain, nil, path); err == nil && statusCode != http.StatusBadRequest {
			t.Errorf("%s has status %d without TLS", path, statusCode)
		}
	}
}

func TestPrincipalIsStoredAndOwnsItsRequestIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true, RegionCount: 2, NoDelay: true})
	// All requests are forwarded to region r00.
	first, second := c.newPrincipal("first", c.ListEndpoints("r01"), "r00/", "write"), c.newPrincipal("second", c.ListEndpoints("r01"), "r00/", "write")
	deadline := time.Now().Add(50 * time.Second).UnixMicro()
	increment := func(caller principal, delta int64) int64 {
		results := make(chan *cutlinev1.Result, 1)
		caller.Submit(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte("r00/k"), Delta: delta, RequestId: []byte("0123456789abcdef"), Deadline: deadline,
		}, 0, func(result *cutlinev1.Result) { results <- result })
		result := <-results
		requireNoError(t, client.ConvertError(result.Error))
		return result.Counter
	}
	requireEqual(t, "the counters", [4]int64{increment(first, 1), increment(second, 10), increment(first, 1), increment(second, 10)}, [4]int64{1, 11, 1, 11})
	_, err := first.Txn(t.Context(), client.Txn{Then: []client.Op{client.OpDelete("r00/k")}})
	requireNoError(t, err)
	_, err = second.WriteRowBatch(t.Context(), cutlinev1.AppendBatchRow(nil, []byte("r00/k"), nil, 0))
	requireNoError(t, err)
	revision, err := c.client.Put(t.Context(), "r00/k", nil)
	requireNoError(t, err)
	cut, err := c.client.WaitForCut(t.Context(), "r00/k", revision)
	requireNoError(t, err)

	c.changeAccess("grant", "delete", "first", "r00/")
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	c.waitUntilReplicated()
	for _, arguments := range [][]string{{"history", "r00/k"}, {"changes", "r00/", "--from-cut", "0", "--to-cut", fmt.Sprint(cut.Number)}} {
		var names []string
		for _, version := range second.runCommand(arguments...).parseLines(t) {
			if _, isWrite := version["revision"]; isWrite {
				names = append(names, getField[string](t, version, "principal"))
			}
		}
		requireEqual(t, "the principals of "+arguments[0], strings.Join(names, " "), "first second first second admin")
	}
	_, err = first.Put(t.Context(), "r00/k", nil)
	requireErrorClass(t, "a forwarded write after the revocation", err, client.ErrPermissionDenied)
}

func TestRevocationEndsStreams(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	reader := c.newPrincipal("reader", c.ListEndpoints(), "dns/", "read", "vm/", "read")
	type event struct {
		stream, key string
		err         error
	}
	events, ctx := make(chan event, 1<<16), newContext(t, waitTimeout)
	report := func(stream string, changes []client.Change, err error) {
		for _, change := range changes {
			events <- event{stream, change.Key, nil}
		}
		if err != nil {
			events <- event{stream, "", err}
		}
	}
	for _, prefix := range []string{"dns/", "vm/"} {
		go func() {
			for update, err := range reader.Watch(ctx, client.Prefix(prefix), client.WatchOptions{FromRevision: new(int64)}) {
				report("watch", update.Changes, err)
			}
		}()
		go func() {
			for batch, err := range reader.Changes(ctx, client.Prefix(prefix), client.ChangesOptions{FromCut: new(uint64)}) {
				report("changes", batch.Changes, err)
			}
		}()
	}
	writeAndReceive := func(suffix string) string {
		for _, prefix := range []string{"dns/", "vm/"} {
			_, err := c.client.Put(ctx, prefix+suffix, nil)
			requireNoError(t, err)
		}
		var received []string
		for range 4 {
			next := <-events
			received = append(received, fmt.Sprint(next.stream, ":", next.key, ":", errors.Is(next.err, client.ErrPermissionDenied)))
		}
		return strings.Join(slices.Sorted(slices.Values(received)), " ")
	}
	requireEqual(t, "the events", writeAndReceive("a"), "changes:dns/a:false changes:vm/a:false watch:dns/a:false watch:vm/a:false")
	c.changeAccess("grant", "delete", "reader", "dns/")
	requireEqual(t, "the events", writeAndReceive("b"), "changes::true changes:vm/b:false watch::true watch:vm/b:false")
}

func TestGrantsWorkWithoutTheRoot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true, RegionCount: 3, NoDelay: true, Plan: provision.Plan{CellCount: 6}})
	service := c.newPrincipal("service", c.ListEndpoints("r02"), "r02/", "write", "r02-old/", "read")
	requireNoError(t, c.Partition("r02"))
	var pendingNodes []string
	waitUntil(t, "the root commits without r02", func() (err error) {
		pendingNodes, err = c.newClient("r00").SetGrant(t.Context(), "service", "r02-new/", client.LevelRead)
		return err
	})
	_, err := c.newClient("r00").SetGrant(t.Context(), "service", "r02/", client.LevelRead)
	if !errors.Is(err, client.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "the root has revoked the grant") {
		t.Fatalf("a revocation without the root replica of r02 returned %v", err)
	}
	isolated := []string{"r02-n0", "r02-n1", "r02-n2"}
	if !slices.Equal(pendingNodes[max(0, len(pendingNodes)-3):], isolated) {
		t.Fatalf("the pending nodes are %v; expected %v", pendingNodes, isolated)
	}
	c.killNodes(isolated...)
	c.restartNodes(isolated...)
	waitUntil(t, "the isolated region accepts a write", func() error {
		_, err := service.Put(t.Context(), "r02/a", nil)
		if errors.Is(err, client.ErrPermissionDenied) {
			t.Fatal(err)
		}
		return err
	})
	for version, err := range service.History(t.Context(), "r02/a") {
		requireNoError(t, err)
		requireEqual(t, "the principal", version.Principal, "service")
	}
	_, err = service.Get(t.Context(), "r02")
	requireErrorClass(t, "a read without a grant", err, client.ErrPermissionDenied)

	requireNoError(t, c.Heal())
	waitUntil(t, "the region has learned of the change", func() error {
		if _, err := service.Put(t.Context(), "r02/a", nil); !errors.Is(err, client.ErrPermissionDenied) {
			return fmt.Errorf("a write ended with %w", err)
		}
		return nil
	})
}

func TestRateLimitAffectsOnlyItsPrincipal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	endpoints := c.ListEndpoints()[:1]
	limited, other := c.newPrincipal("limited", endpoints, "", "read"), c.newPrincipal("other", endpoints, "", "read")
	const rate, operationCount = 20, 2000
	c.changeAccess("limit", "set", "limited", fmt.Sprint(rate))
	countSuccesses := func(caller principal, timeout time.Duration) <-chan int {
		codes, total := make(chan cutlinev1.ErrorCode, operationCount), make(chan int, 1)
		for range operationCount {
			caller.Submit(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("k")}, timeout,
				func(result *cutlinev1.Result) { codes <- result.Error.GetCode() })
		}
		go func() {
			successCount := 0
			for range operationCount {
				if <-codes == cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED {
					successCount++
				}
			}
			total <- successCount
		}()
		return total
	}
	startTime := time.Now()
	limitedCounts, otherCounts := countSuccesses(limited, 5*time.Second), countSuccesses(other, waitTimeout)
	requireEqual(t, "the successes of the other principal", <-otherCounts, operationCount)
	if count, elapsed := <-limitedCounts, time.Since(startTime); count < rate || float64(count) > rate*(1+elapsed.Seconds()) {
		t.Fatalf("%d operations succeeded within %v at a limit of %d per second", count, elapsed, rate)
	}
}
