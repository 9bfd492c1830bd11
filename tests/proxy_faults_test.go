package tests

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// startWatch returns a stream whose watch of prefix has had its first update.
func (g generatedClient) startWatch(t *testing.T, ctx context.Context, prefix string) cutlinev1.Feed_WatchClient {
	t.Helper()
	stream, err := g.feed.Watch(ctx)
	requireNoError(t, err)
	requireNoError(t, stream.Send(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{{Id: 7, Range: newPrefixRange(prefix)}}}))
	requireNoError(t, stream.CloseSend())
	_, err = stream.Recv()
	requireNoError(t, err)
	return stream
}

// requireConsecutiveVersions reads stream, which watches one key, until that has reached lastVersion.
func requireConsecutiveVersions(t *testing.T, stream cutlinev1.Feed_WatchClient, lastVersion uint64) {
	t.Helper()
	for version := uint64(0); version < lastVersion; {
		response, err := stream.Recv()
		requireNoError(t, err)
		for _, update := range response.Updates {
			requireEqual(t, "error of the watch", update.Error, nil)
			requireEqual(t, "ID of the watch", update.Id, 7)
			for _, change := range update.Changes {
				version++
				requireEqual(t, "version of the next change", change.Version, version)
			}
		}
	}
}

func TestProxyHidesFailuresOfNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles(), "--timeout", "50s")
	ctx := newContext(t, 3*waitTimeout)
	// The rows exceed the flow-control windows, so the scan is still unfinished at each failure.
	const rowCount = 64
	var revision int64
	for index := range rowCount {
		revision = p.putValue(t, fmt.Sprintf("row/%02d", index), make([]byte, cutlinev1.MaxValueBytes))
	}
	scan, err := p.store.Scan(ctx, &cutlinev1.ScanRequest{Range: newPrefixRange("row/"), Snapshot: newTimeSnapshot(revision)})
	requireNoError(t, err)
	scannedCount := 0
	scanUntil := func(expectedCount int) {
		for scannedCount < expectedCount {
			page, err := scan.Recv()
			requireNoError(t, err)
			for _, row := range page.Rows {
				requireEqual(t, "next key of the scan", string(row.Key), fmt.Sprintf("row/%02d", scannedCount))
				scannedCount++
			}
		}
	}
	watch := p.startWatch(t, ctx, "counter")
	token, lockEnd, _ := p.holdLock(t, &cutlinev1.HoldLockRequest{Key: []byte("lock"), TtlMs: 30_000})

	var incrementCount atomic.Uint64
	var isDone atomic.Bool
	var writers errgroup.Group
	defer isDone.Store(true)
	for range 8 {
		writers.Go(func() error {
			for ; !isDone.Load(); time.Sleep(5 * time.Millisecond) {
				if _, err := p.store.Increment(ctx, &cutlinev1.IncrementRequest{Key: []byte("counter"), Delta: 1}); err != nil {
					return err
				}
				incrementCount.Add(1)
			}
			return nil
		})
	}
	requireProgress := func() {
		expectedCount := incrementCount.Load() + 100
		waitUntil(t, "increments succeed", func() error {
			if count := incrementCount.Load(); count < expectedCount {
				return fmt.Errorf("%d have; expected %d", count, expectedCount)
			}
			return nil
		})
		requireNoError(t, p.putFenced(t, token))
		scanUntil(scannedCount + 8)
	}
	names := c.listNames()
	requireProgress()
	requireNoError(t, c.PauseNode(names[0]))
	requireProgress()
	requireNoError(t, c.ResumeNode(names[0]))
	for _, name := range names[1:] {
		c.killNodes(name)
		requireProgress()
		c.restartNodes(name)
		c.waitUntilReplicated()
	}
	isDone.Store(true)
	requireNoError(t, writers.Wait())

	counter, err := c.client.Get(ctx, "counter")
	requireNoError(t, err)
	requireEqual(t, "counter", string(counter.Value), strconv.FormatUint(incrementCount.Load(), 10))
	requireConsecutiveVersions(t, watch, incrementCount.Load())
	scanUntil(rowCount)
	requireEqual(t, "number of ends of the lock", len(lockEnd), 0)
}

func TestProxyRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles())
	ctx := newContext(t, 2*waitTimeout)
	increment := &cutlinev1.IncrementRequest{Key: []byte("counter"), Delta: 1, Options: p.newWriteOptions(t)}
	grant := &cutlinev1.GrantLeaseRequest{TtlMs: 600_000, Options: p.newWriteOptions(t)}
	_, err := p.store.Increment(ctx, increment)
	requireNoError(t, err)
	lease, err := p.leases.GrantLease(ctx, grant)
	requireNoError(t, err)

	runBinary(t, p.arguments...).requireMessage(t, 1, "another proxy listens on")
	p.endProcess(syscall.SIGKILL)
	p.startProcess()
	repeated, err := p.store.Increment(ctx, increment)
	requireNoError(t, err)
	requireEqual(t, "counter after a repeated request ID", repeated.Value, 1)
	repeatedLease, err := p.leases.GrantLease(ctx, grant)
	requireNoError(t, err)
	requireEqual(t, "lease of a repeated request ID", repeatedLease.Id, lease.Id)

	// A stop ends each stream, and leaves the lock to its holder, which may not have noticed.
	token, lockEnd, _ := p.holdLock(t, &cutlinev1.HoldLockRequest{Key: []byte("lock"), TtlMs: 600_000})
	watch := p.startWatch(t, ctx, "counter")
	requireEqual(t, "exit code after SIGTERM", p.endProcess(syscall.SIGTERM), 0)
	_, watchErr := receiveAll(watch, nil)
	for _, err := range []error{<-lockEnd, watchErr} {
		requireDetailCode(t, "a stream of a stopped proxy", err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
		requireEqual(t, "message", cutlinev1.FindError(err).Message, "the proxy is stopping")
	}
	row, err := c.client.Get(ctx, "lock")
	requireNoError(t, err)
	requireEqual(t, "lease of the lock", int64(row.Lease), token.Lease)
	_, err = os.Lstat(p.socketPath)
	requireErrorClass(t, "the lookup of the socket", err, os.ErrNotExist)
}

func TestProxyWithoutCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	names := c.listNames()
	c.killNodes(names...)
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles())
	for path, expected := range map[string]int{"/livez": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		statusCode, _ := p.fetchPath(path)
		requireEqual(t, "status of "+path, statusCode, expected)
	}
	// Without a deadline of the caller, no slow machine can replace the error of the proxy.
	withShortTimeout := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles(), "--timeout", "1s")
	put := &cutlinev1.PutRequest{Key: []byte("key")}
	_, err := withShortTimeout.store.Put(t.Context(), put)
	requireDetailCode(t, "a put before the cluster is up", err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)

	// A flood of waiting calls is refused at the limit of the connection, and the others succeed later.
	const callCount = 100
	ctx, errs := newContext(t, waitTimeout), make(chan error, callCount)
	value := make([]byte, cutlinev1.MaxValueBytes)
	for index := range callCount {
		go func() {
			_, err := p.store.Put(ctx, &cutlinev1.PutRequest{Key: fmt.Appendf(nil, "flood/%d", index), Value: value})
			errs <- err
		}()
	}
	// The requests of one connection may take 64 MiB, which is less than 64 such puts.
	const minRefusedCount = callCount - 63
	for range minRefusedCount {
		requireDetailCode(t, "a put above the limit", <-errs, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
	}
	c.restartNodes(names...)
	for range callCount - minRefusedCount {
		requireNoError(t, <-errs)
	}
	p.waitForMetric("cutline_proxy_ready", func(value float64) bool { return value == 1 })
	statusCode, _ := p.fetchPath("/readyz")
	requireEqual(t, "status of /readyz", statusCode, http.StatusOK)
	rowCount, err := c.client.CountRows(ctx, client.Prefix("flood/"), nil)
	requireNoError(t, err)
	requireEqual(t, "number of stored rows", rowCount, callCount-minRefusedCount)
	requireEqual(t, "counted puts", p.getMetric(`cutline_proxy_calls_total{code="ok",method="Store/Put"}`), callCount-minRefusedCount)
	p.waitForMetric("cutline_proxy_accounted_bytes", func(value float64) bool { return value == 0 })

	_, lockEnd, _ := p.holdLock(t, &cutlinev1.HoldLockRequest{Key: []byte("lock"), TtlMs: 4000})
	for _, name := range names {
		requireNoError(t, c.PauseNode(name))
		defer func() { requireNoError(t, c.ResumeNode(name)) }()
	}
	requireDetailCode(t, "the stream of a lock without renewals", <-lockEnd, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestProxyServesSlowWatcherFromHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	watch := p.startWatch(t, ctx, "key")
	const putCount = 160
	for range putCount {
		p.putValue(t, "key", make([]byte, 256<<10))
	}
	p.waitForMetric("cutline_proxy_watch_overflows_total", func(value float64) bool { return value > 0 })
	if heldBytes := p.getMetric("cutline_proxy_accounted_bytes"); heldBytes > 16<<20 {
		t.Errorf("the proxy holds %v bytes for a watcher that does not read; expected at most 16 MiB", heldBytes)
	}
	requireConsecutiveVersions(t, watch, putCount)

	// One write overflows a stream of many watches, each of which must get it once.
	const watchCount = 100
	revision := p.putValue(t, "shared", make([]byte, cutlinev1.MaxValueBytes))
	shared, err := p.feed.Watch(ctx)
	requireNoError(t, err)
	request := new(cutlinev1.WatchRequest)
	for id := range uint64(watchCount) {
		request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: newPrefixRange("shared"), FromRevision: new(revision - 1)})
	}
	requireNoError(t, shared.Send(request))
	for hasChange := map[uint64]bool{}; len(hasChange) < watchCount; {
		response, err := shared.Recv()
		requireNoError(t, err)
		for _, update := range response.Updates {
			requireEqual(t, "error of a watch", update.Error, nil)
			for range update.Changes {
				requireEqual(t, "the change is a repetition", hasChange[update.Id], false)
				hasChange[update.Id] = true
			}
		}
	}
	cancel()
	p.waitForMetric("cutline_proxy_accounted_bytes", func(value float64) bool { return value == 0 })
}

func TestProxyHasOnlyItsOwnGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	service := c.newPrincipal("service", c.ListEndpoints(), "own/", "write")
	p := launchProxy(t, c.ListEndpoints(), service.files)
	ctx := newContext(t, 2*waitTimeout)
	p.putValue(t, "own/key", nil)
	const denied = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	_, err := p.store.Put(ctx, &cutlinev1.PutRequest{Key: []byte("other/key")})
	requireDetailCode(t, "a put outside the grant", err, denied)
	_, err = receiveAll(p.store.Scan(ctx, new(cutlinev1.ScanRequest)))
	requireDetailCode(t, "a scan of all keys", err, denied)
	_, err = receiveAll(p.holds.HoldLock(ctx, &cutlinev1.HoldLockRequest{Key: []byte("other/lock")}))
	requireDetailCode(t, "a lock outside the grant", err, denied)

	// One watch of a stream fails alone.
	stream, err := p.feed.Watch(ctx)
	requireNoError(t, err)
	requireNoError(t, stream.Send(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{
		{Id: 1, Range: newPrefixRange("own/"), FromRevision: new(int64(0))}, {Id: 2, Range: newPrefixRange("other/")},
	}}))
	for hasChange, hasDenial := false, false; !hasChange || !hasDenial; {
		response, err := stream.Recv()
		requireNoError(t, err)
		for _, update := range response.Updates {
			requireEqual(t, fmt.Sprintf("watch %d has the error %v", update.Id, update.Error), update.Error.GetCode() == denied, update.Id == 2)
			hasDenial = hasDenial || update.Id == 2
			for _, change := range update.Changes {
				requireEqual(t, "writer", change.Principal, "service")
				hasChange = true
			}
		}
	}

	const expiryMetric = "cutline_proxy_certificate_expiry_timestamp_seconds"
	firstExpiry := p.getMetric(expiryMetric)
	c.runCerts("client", "service", "--lifetime", "1h")
	p.waitForMetric(expiryMetric, func(value float64) bool { return value < firstExpiry })

	// The files of another principal do not change the identity of the proxy, even for a new connection.
	admin := c.GetAdminFiles()
	for source, target := range map[string]string{admin.CertFile: service.files.CertFile, admin.KeyFile: service.files.KeyFile} {
		content, err := os.ReadFile(source)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(target, content, 0o600))
	}
	p.waitForMetric("cutline_proxy_certificate_files_rejected", func(value float64) bool { return value == 1 })
	c.killNodes(c.listNames()...)
	c.restartNodes(c.listNames()...)
	p.putValue(t, "own/key", nil)
	_, err = p.store.Put(ctx, &cutlinev1.PutRequest{Key: []byte("other/key")})
	requireDetailCode(t, "a put outside the grant, with the files of the administrator", err, denied)
}
