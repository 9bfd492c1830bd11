package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The tests in the files etcd_api*_test.go use Cutline through the official etcd clients.

const testTimeout = 2 * time.Minute

var cutlinePath, etcdPath, etcdctlPath string

// TestMain builds the programs first. With an empty build cache that takes minutes of all cores, which must neither
// count towards testTimeout nor delay a running cluster.
func TestMain(m *testing.M) {
	binaryDirectory := requireValue(os.MkdirTemp("", "cutline-binary-"))
	defer os.RemoveAll(binaryDirectory) //nolint:errcheck // temporary files
	cutlinePath = filepath.Join(binaryDirectory, "cutline")
	runGoCommand("build", "-C", "..", "-o", cutlinePath, "./cmd/cutline")
	etcdctlPath = runGoCommand("tool", "-n", "etcdctl")
	etcdPath = os.Getenv("ETCD")
	if etcdPath == "" {
		etcdPath = runGoCommand("tool", "-C", "etcdserver", "-n", "server")
	}
	m.Run()
}

// runGoCommand returns the standard output of the go command.
func runGoCommand(arguments ...string) string {
	command := exec.Command("go", arguments...)
	command.Stderr = os.Stderr
	return strings.TrimSpace(string(requireValue(command.Output())))
}

// testCluster has three nodes in each region. etcd is a client of its default namespace.
type testCluster struct {
	*devcluster.Cluster
	t         *testing.T
	ctx       context.Context
	directory string
	native    *client.Client
	etcd      *clientv3.Client
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireValue returns value, and fails the test through a panic that names the line.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[Value any](_ Value, err error) error { return err }

func startCluster(t *testing.T, config devcluster.Config) *testCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	config.Binary, config.Directory, config.Plan.CellCount = cutlinePath, t.TempDir(), 1
	cluster, err := devcluster.Start(ctx, config)
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(cluster.FormatLogTails())
		}
		requireNoError(t, cluster.Stop())
	})
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx, directory: config.Directory}
	c.native, err = client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: c.GetAdminFiles()})
	requireNoError(t, err)
	t.Cleanup(func() { _ = c.native.Close() })
	c.etcd = connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints()...)
	return c
}

// getPrefix returns the native prefix of the default namespace.
func (c *testCluster) getPrefix() string {
	return string(requireValue(c.native.GetNamespace(c.ctx, "default")).Prefix)
}

// splitAroundNamespace gives the default namespace a new cell, and then splits off the keys after it.
func (c *testCluster) splitAroundNamespace() {
	keys := keyspace.NewPrefixRange([]byte(c.getPrefix()))
	for _, key := range [][]byte{keys.Start, keys.End} {
		requireValue(c.native.SplitCell(c.ctx, string(key)))
	}
}

func connectEtcdClient(t *testing.T, files certificates.Files, endpoints ...string) *clientv3.Client {
	config := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}
	if files.CAFile != "" {
		config.TLS = requireValue(transport.TLSInfo{TrustedCAFile: files.CAFile, CertFile: files.CertFile, KeyFile: files.KeyFile}.ClientConfig())
	}
	connected, err := clientv3.New(config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func TestEtcdAPIFailsExplicitly(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	ctx, store := c.ctx, c.etcd
	revision := requireValue(store.Put(ctx, "g/1/a", "kept")).Header.Revision
	runTxn := func(operations ...clientv3.Op) error { return getError(store.Txn(ctx).Then(operations...).Commit()) }
	var many []clientv3.Op
	for index := range cutlinev1.MaxTxnOperations + 1 {
		many = append(many, clientv3.OpPut(fmt.Sprint("g/3/", index), ""))
	}
	requireNoError(t, runTxn(many[1:]...))
	for _, test := range []struct{ err, expected error }{
		{runTxn(many...), rpctypes.ErrTooManyOps},
		{runTxn(clientv3.OpPut("g/1/a", ""), clientv3.OpDelete("g/1/", clientv3.WithPrefix())), rpctypes.ErrDuplicateKey},
		{runTxn(clientv3.OpPut("g/1/a", ""), clientv3.OpPut("g/1/b", "", clientv3.WithIgnoreLease())), rpctypes.ErrKeyNotFound},
		{getError(store.Put(ctx, "g/1/a", "", clientv3.WithLease(7))), rpctypes.ErrLeaseNotFound},
		{getError(store.Grant(ctx, 1<<40)), rpctypes.ErrLeaseTTLTooLarge},
		{getError(store.Put(ctx, "", "")), rpctypes.ErrEmptyKey},
		{getError(store.Put(ctx, "g/1/a", strings.Repeat("v", namespace.MaxRequestBytes))), rpctypes.ErrRequestTooLarge},
		{getError(store.Put(ctx, strings.Repeat("k", namespace.MaxKeyBytes+1), "")), rpctypes.ErrRequestTooLarge},
		{getError(store.Get(ctx, "g/1/a", clientv3.WithRev(revision+2))), rpctypes.ErrFutureRev},
		{getError(store.Compact(ctx, revision+2)), rpctypes.ErrFutureRev},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("the error is %v; expected %v", test.err, test.expected)
		}
	}
	if err := getError(store.MemberRemove(ctx, 1)); status.Code(err) != codes.Unimplemented {
		t.Errorf("MemberRemove ended with %v; expected UNIMPLEMENTED", err)
	}
	if _, err := c.native.SplitCell(ctx, c.getPrefix()+"keys/g"); err == nil {
		t.Error("a split inside the namespace has succeeded")
	}
	if row := requireValue(store.Get(ctx, "g/1/a")).Kvs[0]; row.ModRevision != revision {
		t.Errorf("a failed request changed the row to %v", row)
	}
}

func TestEtcdAPIReportsCompactedHistory(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	running := c.etcd.Watch(c.ctx, "a")
	revision := requireValue(c.etcd.Put(c.ctx, "a", "1")).Header.Revision
	floor := requireValue(c.etcd.Put(c.ctx, "a", "2")).Header.Revision
	requireValue(c.etcd.Compact(c.ctx, floor))
	if err := getError(c.etcd.Get(c.ctx, "a", clientv3.WithRev(revision))); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("the read below the floor ended with %v", err)
	}
	response := <-c.etcd.Watch(c.ctx, "a", clientv3.WithRev(revision))
	if !errors.Is(response.Err(), rpctypes.ErrCompacted) || response.CompactRevision != floor {
		t.Errorf("the watch ended with %v at compact revision %d; expected %d", response.Err(), response.CompactRevision, floor)
	}
	for name, events := range map[string]clientv3.WatchChan{"running": running, "new": c.etcd.Watch(c.ctx, "a", clientv3.WithRev(floor))} {
		for last := int64(0); last != floor; last = response.Events[len(response.Events)-1].Kv.ModRevision {
			if response = <-events; len(response.Events) == 0 {
				t.Fatalf("the %s watch ended with %v before revision %d", name, response.Err(), floor)
			}
		}
	}
}

// Native reads and cuts have the current values, and a native deletion of all keys leaves them.
func TestNativeAPIReadsNamespace(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	requireValue(c.etcd.Put(c.ctx, "/config/mode", "active"))
	requireValue(c.native.Put(c.ctx, "~later", nil))
	if deletedCount := requireValue(c.native.DeleteRange(c.ctx, client.Prefix(""), nil)); deletedCount != 1 {
		t.Errorf("the deletion of all keys has deleted %d; expected 1", deletedCount)
	}
	if row := requireValue(c.native.Get(c.ctx, c.getPrefix()+namespace.KeySection+"/config/mode")); string(row.Value) != "active" {
		t.Errorf("the native row is %+v; expected the value active", row)
	}
}

func TestEtcdAPIReadsLargeRanges(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const rowCount = 3000
	var writers errgroup.Group
	writers.SetLimit(64)
	for index := range rowCount {
		writers.Go(func() error {
			return getError(c.etcd.Put(c.ctx, fmt.Sprintf("k/%04d", 3000+index), strings.Repeat("v", 1000)))
		})
	}
	requireNoError(t, writers.Wait())
	descending := clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend)
	for _, test := range []struct {
		prefix, expectedFirst       string
		options                     []clientv3.OpOption
		expectedRows, expectedCount int
	}{
		{"k/", "k/3000", nil, rowCount, rowCount},
		{"k/3", "k/3000", []clientv3.OpOption{clientv3.WithKeysOnly()}, 1000, 1000},
		{"k/", "k/3000", []clientv3.OpOption{clientv3.WithLimit(10)}, 10, rowCount},
		{"k/", "k/5999", []clientv3.OpOption{clientv3.WithLimit(10), descending}, 10, rowCount},
		{"k/", "", []clientv3.OpOption{clientv3.WithCountOnly()}, 0, rowCount},
	} {
		response := requireValue(c.etcd.Get(c.ctx, test.prefix, append(test.options, clientv3.WithPrefix())...))
		if len(response.Kvs) != test.expectedRows || response.Count != int64(test.expectedCount) || response.More != (test.expectedRows == 10) ||
			(test.expectedRows > 0 && string(response.Kvs[0].Key) != test.expectedFirst) {
			t.Errorf("%+v: %d rows, count %d, more %v", test, len(response.Kvs), response.Count, response.More)
		}
	}
	stream := requireValue(pb.NewKVClient(c.etcd.ActiveConnection()).RangeStream(c.ctx, &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), Limit: 2500}))
	var last *pb.RangeResponse
	streamedCount := 0
	for part, err := stream.Recv(); !errors.Is(err, io.EOF); part, err = stream.Recv() {
		requireNoError(t, err)
		last = part.RangeResponse
		for _, row := range last.Kvs {
			if expected := fmt.Sprintf("k/%04d", 3000+streamedCount); string(row.Key) != expected {
				t.Fatalf("row %d of the stream has key %q", streamedCount, row.Key)
			}
			streamedCount++
		}
	}
	if streamedCount != 2500 || last.Count != rowCount || !last.More || last.Header.GetRevision() == 0 {
		t.Errorf("the stream has %d rows, and ends with count %d, more %v and header %v", streamedCount, last.Count, last.More, last.Header)
	}
}

// Writers move units between accounts while nodes are killed and the cell
// splits. Each Range must equal the replay of a Watch through its header revision.
func TestEtcdAPIRangesMatchWatchDuringFaults(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	start := requireValue(c.etcd.Get(c.ctx, "g/", clientv3.WithPrefix())).Header.Revision
	events := c.etcd.Watch(c.ctx, "g/", clientv3.WithPrefix(), clientv3.WithRev(start+1))
	loadCtx, stopLoad := context.WithCancel(c.ctx)
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var ranges []*clientv3.GetResponse
	var acknowledgedCount int
	var highestAcknowledged int64
	for index := range 6 {
		prefix := fmt.Sprintf("g/%d/", 1+index%3)
		clients.Go(func() {
			for loadCtx.Err() == nil {
				response, err := concurrency.NewSTM(c.etcd, func(memory concurrency.STM) error {
					balance, _ := strconv.Atoi(memory.Get(prefix + "a"))
					memory.Put(prefix+"a", strconv.Itoa(balance+1))
					memory.Put(prefix+"b", strconv.Itoa(-balance-1))
					return nil
				}, concurrency.WithIsolation(concurrency.RepeatableReads), concurrency.WithAbortContext(loadCtx))
				mutex.Lock()
				if err == nil {
					acknowledgedCount, highestAcknowledged = acknowledgedCount+1, max(highestAcknowledged, response.Header.Revision)
				}
				mutex.Unlock()
			}
		})
	}
	clients.Go(func() {
		for loadCtx.Err() == nil {
			mutex.Lock()
			required := highestAcknowledged
			mutex.Unlock()
			if response, err := c.etcd.Get(loadCtx, "g/", clientv3.WithPrefix()); err == nil && response.Header.Revision < required {
				t.Errorf("a range has revision %d after a write at %d", response.Header.Revision, required)
			} else if err == nil {
				mutex.Lock()
				ranges = append(ranges, response)
				mutex.Unlock()
			}
		}
	})
	waitForProgress := func() {
		getCounts := func() (int, int) {
			mutex.Lock()
			defer mutex.Unlock()
			return acknowledgedCount, len(ranges)
		}
		firstWrites, firstRanges := getCounts()
		requireNoError(t, waitUntil(c.ctx, func() bool {
			writeCount, rangeCount := getCounts()
			return writeCount > firstWrites+50 && rangeCount > firstRanges+10
		}))
	}
	waitForProgress()
	c.splitAroundNamespace()
	for _, node := range c.ListNodes() {
		requireNoError(t, c.KillNode(node.Name))
		waitForProgress()
		requireNoError(t, c.RestartNode(node.Name))
		waitForProgress()
	}
	stopLoad()
	clients.Wait()

	ranges = append(ranges, requireValue(c.etcd.Get(c.ctx, "g/", clientv3.WithPrefix())))
	requireNoError(t, getError(c.etcd.Put(c.ctx, "g/9/end", "", clientv3.WithPrevKV())))
	var received []*clientv3.Event
	for len(received) == 0 || string(received[len(received)-1].Kv.Key) != "g/9/end" {
		response, isOpen := <-events
		if !isOpen || response.Err() != nil {
			t.Fatalf("the watch ended after %d events: %v", len(received), response.Err())
		}
		received = append(received, response.Events...)
	}
	if len(received) < 2*acknowledgedCount {
		t.Fatalf("the watch has %d events for %d transactions", len(received), acknowledgedCount)
	}
	state, versions, lastRevision := map[string]string{}, map[string]int64{}, start
	for _, response := range ranges {
		for ; len(received) > 0 && received[0].Kv.ModRevision <= response.Header.Revision; received = received[1:] {
			row := received[0].Kv
			if versions[string(row.Key)]++; row.ModRevision < lastRevision || row.Version != versions[string(row.Key)] {
				t.Fatalf("event %v follows revision %d; expected version %d", row, lastRevision, versions[string(row.Key)])
			}
			state[string(row.Key)], lastRevision = string(row.Value), row.ModRevision
		}
		for _, row := range response.Kvs {
			prefix := string(row.Key[:len(row.Key)-1])
			if len(response.Kvs) != len(state) || state[string(row.Key)] != string(row.Value) || "-"+state[prefix+"a"] != state[prefix+"b"] {
				t.Fatalf("the range at revision %d is %v; the watch gives %v", response.Header.Revision, response.Kvs, state)
			}
		}
	}
}

func TestEtcdAPIWatchOptions(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	ctx, store := c.ctx, connectEtcdClient(t, certificates.Files{}, c.ListEndpoints()[0])
	deletes := store.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithPrevKV(), clientv3.WithFragment())
	idle := store.Watch(ctx, "idle")
	value := strings.Repeat("v", 600<<10)
	for _, key := range []string{"g/1/a", "g/1/b", "g/1/c"} {
		requireNoError(t, getError(store.Put(ctx, key, value)))
	}
	revision := requireValue(store.Delete(ctx, "g/1/", clientv3.WithPrefix())).Header.Revision
	response := <-deletes
	if len(response.Events) != 3 || response.Events[2].Type != clientv3.EventTypeDelete || response.Events[2].Kv.ModRevision != revision ||
		string(response.Events[2].PrevKv.GetValue()) != value {
		t.Errorf("the watch of deletes got %d events and the error %v", len(response.Events), response.Err())
	}
	requireNoError(t, store.RequestProgress(ctx))
	if progress := <-idle; !progress.IsProgressNotify() || progress.Header.Revision < revision {
		t.Errorf("the response to a progress request is %+v; expected revision %d or later", progress, revision)
	}
	if refused := <-store.Watch(ctx, "b", clientv3.WithRange("a")); refused.Err() == nil {
		t.Errorf("a watch of an empty range got %+v", refused)
	}
}

func TestEtcdAPIAppliesGrants(t *testing.T) {
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	identity, authority := certificates.Identity{Role: certificates.RoleClient, Name: "service"}, devcluster.GetAuthority(c.directory)
	requireNoError(t, getError(authority.Issue(identity, nil, time.Hour)))
	ctx, store := c.ctx, connectEtcdClient(t, authority.GetFiles(identity), c.ListEndpoints()...)
	lease := requireValue(c.etcd.Grant(ctx, 600)).ID
	listReadErrors := func() []error {
		watcher := clientv3.NewWatcher(store)
		defer func() { _ = watcher.Close() }()
		created := <-watcher.Watch(ctx, "a", clientv3.WithCreatedNotify())
		return []error{
			getError(store.Get(ctx, "a")), getError(store.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())),
			getError(store.Txn(ctx).If(clientv3.Compare(clientv3.Version("a"), "=", 0)).Commit()),
			getError(store.TimeToLive(ctx, lease)), getError(store.Leases(ctx)), created.Err(),
		}
	}
	listWriteErrors := func() []error {
		return []error{
			getError(store.Put(ctx, "a", "")), getError(store.Delete(ctx, "a")),
			getError(store.Txn(ctx).Else(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("a")}, nil)).Commit()),
			getError(store.Grant(ctx, 600)), getError(store.KeepAliveOnce(ctx, lease)), getError(store.Revoke(ctx, lease)),
			getError(store.Compact(ctx, 1)),
		}
	}
	// A grant on other keys, or on a part of the namespace, permits nothing in it.
	const read, write = cutlinev1.AccessLevel_ACCESS_LEVEL_READ, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE
	for _, test := range []struct {
		prefix                      string
		level                       cutlinev1.AccessLevel
		expectedRead, expectedWrite error
	}{
		{"a", write, rpctypes.ErrPermissionDenied, rpctypes.ErrPermissionDenied},
		{c.getPrefix() + namespace.KeySection, write, rpctypes.ErrPermissionDenied, rpctypes.ErrPermissionDenied},
		{c.getPrefix(), read, nil, rpctypes.ErrPermissionDenied},
		{c.getPrefix(), write, nil, nil},
	} {
		requireValue(c.native.SetGrant(ctx, identity.Name, test.prefix, test.level))
		for index, err := range listReadErrors() {
			if !errors.Is(err, test.expectedRead) {
				t.Errorf("with %v on %q, read %d ended with %v; expected %v", test.level, test.prefix, index, err, test.expectedRead)
			}
		}
		for index, err := range listWriteErrors() {
			if !errors.Is(err, test.expectedWrite) {
				t.Errorf("with %v on %q, write %d ended with %v; expected %v", test.level, test.prefix, index, err, test.expectedWrite)
			}
		}
	}
	if members := requireValue(store.MemberList(ctx)).Members; len(members) != 3 || !strings.HasPrefix(members[0].ClientURLs[0], "https://") {
		t.Errorf("the members are %v", members)
	}
}

func TestEtcdAPIListsAlarmOfFullNode(t *testing.T) {
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--memory-budget", "16MiB"}})
	stores := c.connectToEachNode()
	listAlarms := func() (alarms []*pb.AlarmMember) {
		for _, store := range stores {
			alarms = append(alarms, requireValue(store.AlarmList(c.ctx)).Alarms...)
		}
		return alarms
	}
	if alarms := listAlarms(); len(alarms) > 0 {
		t.Fatalf("an empty cluster has the alarms %v", alarms)
	}
	value := strings.Repeat("v", cutlinev1.MaxValueBytes)
	keyCount := 0
	requireNoError(t, waitUntil(c.ctx, func() bool {
		keyCount++
		_, err := c.etcd.Put(c.ctx, fmt.Sprint("k/", keyCount), value)
		// A flush may free memory after the refusal, and then further puts use it again.
		alarms := listAlarms()
		return errors.Is(err, rpctypes.ErrNoSpace) && len(alarms) > 0 && alarms[0].Alarm == pb.AlarmType_NOSPACE
	}))
}

func (c *testCluster) newEtcdctlCommand(arguments string) *exec.Cmd {
	return exec.CommandContext(c.ctx, etcdctlPath, append([]string{"--endpoints", strings.Join(c.ListEndpoints(), ",")}, strings.Fields(arguments)...)...)
}

func TestEtcdctl(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	start := requireValue(c.etcd.Put(c.ctx, "k/0", "")).Header.Revision
	for _, test := range []struct{ arguments, input, expected string }{
		{"put g/1/a 1", "", "OK\n"},
		{"put k/7 seven", "", "OK\n"},
		{"put g/1/a 2 --prev-kv", "", "OK\ng/1/a\n1\n"},
		{"get g --from-key --order DESCEND --limit 1", "", "k/7\nseven\n"},
		{"txn", "value(\"g/1/a\") = \"2\"\n\nput g/1/b 3\nget g/1/a\n\ndel g/1/a\n\n", "SUCCESS\n\nOK\n\ng/1/a\n2\n"},
		{"del g/ --prefix", "", "2\n"},
		{fmt.Sprint("compaction ", start), "", "compacted revision"},
		{"member list", "", "started, " + c.ListNodes()[2].Name},
		{"endpoint status --cluster --write-out table", "", "3.7.0"},
		{"endpoint health", "", "is healthy"},
		{"lease grant 10", "", "granted with TTL(10s)"},
	} {
		command := c.newEtcdctlCommand(test.arguments)
		command.Stdin = strings.NewReader(test.input)
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), test.expected) || err != nil {
			t.Errorf("etcdctl %s ended with %v and printed %q; expected %q", test.arguments, err, output, test.expected)
		}
	}
	watch := c.newEtcdctlCommand(fmt.Sprint("watch --prefix k/ --rev ", start+1))
	output := requireValue(watch.StdoutPipe())
	requireNoError(t, watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()
	const expected = "PUT\nk/7\nseven\n"
	if printed := requireValue(io.ReadAll(io.LimitReader(output, int64(len(expected))))); string(printed) != expected {
		t.Errorf("etcdctl watch printed %q; expected %q", printed, expected)
	}
}
