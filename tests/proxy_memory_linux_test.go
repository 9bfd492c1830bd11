package tests

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// floodProxy makes each kind of call that holds memory, until ctx ends. It reads no stream.
func (g generatedClient) floodProxy(t *testing.T, ctx context.Context, calls *sync.WaitGroup, firstRevision int64) {
	const callCount = 40
	keys, value := newPrefixRange("flood/"), make([]byte, cutlinev1.MaxValueBytes)
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("flood/0")}
	for range callCount {
		_, err := g.store.Scan(ctx, &cutlinev1.ScanRequest{Range: keys})
		requireNoError(t, err)
		_, err = g.feed.Changes(ctx, &cutlinev1.ChangesRequest{Range: keys, FromCut: new(uint64)})
		requireNoError(t, err)
		watch, err := g.feed.Watch(ctx)
		requireNoError(t, err)
		requireNoError(t, watch.Send(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{{Range: keys, FromRevision: new(firstRevision - 1)}}}))
		// These calls may succeed or be refused.
		calls.Go(func() { _, _ = g.store.Put(ctx, &cutlinev1.PutRequest{Key: []byte("other"), Value: value}) })
		calls.Go(func() { _, _ = g.store.Get(ctx, &cutlinev1.GetRequest{Key: get.Key}) })
		calls.Go(func() {
			_, _ = g.store.Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{get, get, get}})
		})
	}
}

func TestProxyStaysWithinMemoryLimitUnderCombinedFloods(t *testing.T) {
	t.Parallel()
	const limitBytes, connectionCount, keyCount = 512 << 20, 4, 16
	c := startCluster(t, devcluster.Config{})
	p := launchProxy(t, c.ListEndpoints(), c.GetAdminFiles())
	p.endProcess(syscall.SIGTERM)
	// The limit of a control group has the same effect, but a test cannot set one.
	p.variables = []string{fmt.Sprint("GOMEMLIMIT=", limitBytes/100*85)}
	p.startProcess()
	firstRevision := p.putValue(t, "flood/first", nil)
	var lastRevision int64
	for index := range keyCount {
		lastRevision = p.putValue(t, fmt.Sprint("flood/", index), make([]byte, cutlinev1.MaxValueBytes))
	}
	_, err := c.client.WaitForCut(newContext(t, waitTimeout), "flood/", lastRevision)
	requireNoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for range connectionCount {
		dialGeneratedClient(t, "unix:"+p.socketPath).floodProxy(t, ctx, &calls, firstRevision)
	}
	calls.Wait()
	time.Sleep(5 * time.Second) // The unread streams fill their buffers.
	waitUntil(t, "another connection can write", func() error {
		_, err := p.store.Put(ctx, &cutlinev1.PutRequest{Key: []byte("small")})
		return err
	})
	heldBytes := p.getMetric("cutline_proxy_accounted_bytes")
	process, err := procfs.NewProc(p.command.Process.Pid)
	requireNoError(t, err)
	status, err := process.NewStatus()
	requireNoError(t, err)
	t.Logf("the accounts hold %.0f MiB, and the peak resident size is %d MiB", heldBytes/(1<<20), status.VmHWM>>20)
	// The race detector multiplies the resident size.
	if heldBytes > limitBytes || status.VmHWM > limitBytes && !hasRaceDetector() {
		t.Errorf("the proxy has exceeded its limit of %d MiB", limitBytes>>20)
	}
	cancel()
	p.waitForMetric("cutline_proxy_accounted_bytes", func(value float64) bool { return value == 0 })
}
