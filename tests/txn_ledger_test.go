package tests

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	ledgerPrefix       = "bank/"
	ledgerAccountCount = 40
	// ledgerEndKey is the last write.
	ledgerEndKey     = ledgerPrefix + "00/end"
	ledgerFaultCount = 5
)

// ledgerRows holds the rows under ledgerPrefix. A transfer adds an entry to each of its accounts, and adds the amount
// in that entry to their balances. Its amounts sum to 0.
type ledgerRows map[string]client.Row

func formatAccountPrefix(account int) string { return fmt.Sprintf("%s%02d/", ledgerPrefix, account) }

// checkTransfers returns an error if rows hold a part of a transfer, or one that was applied twice.
func (rows ledgerRows) checkTransfers() error {
	sums := make(map[string]int)
	for key, row := range rows {
		segments := strings.Split(key, "/")
		amount, _ := strconv.Atoi(string(row.Value))
		switch segments[2] {
		case "balance":
			sums["account "+segments[1]] -= amount
		case "entry":
			sums["account "+segments[1]] += amount
			sums[fmt.Sprintf("transfer %s at revision %d", segments[3], cmp.Or(row.SourceRevision, row.Revision))] += amount
		}
	}
	maps.DeleteFunc(sums, func(_ string, sum int) bool { return sum == 0 })
	if len(sums) > 0 {
		return fmt.Errorf("these sums are not 0: %.1000s", fmt.Sprint(sums))
	}
	return nil
}

// applyChanges returns an error if changes omit or repeat a version.
func (rows ledgerRows) applyChanges(changes []client.Change) error {
	for _, change := range changes {
		if previous := rows[change.Key]; !change.Deleted && change.Version != previous.Version+1 {
			return fmt.Errorf("version %d of key %q at revision %d follows version %d at revision %d",
				change.Version, change.Key, change.Revision, previous.Version, previous.Revision)
		}
		rows[change.Key] = change.Row
		if change.Deleted {
			delete(rows, change.Key)
		}
	}
	return nil
}

func scanLedger(ctx context.Context, store *client.Client, snapshot client.Snapshot) (ledgerRows, error) {
	rows := make(ledgerRows)
	for row, err := range store.Scan(ctx, client.Prefix(ledgerPrefix), snapshot) {
		if err != nil {
			return nil, err
		}
		rows[row.Key] = row
	}
	return rows, nil
}

func (rows ledgerRows) hasSameRevisions(other ledgerRows) bool {
	return maps.EqualFunc(rows, other, func(left, right client.Row) bool { return left.Revision == right.Revision })
}

// ledgerLoad runs transfers beside the other operations that need their locks.
type ledgerLoad struct {
	t             *testing.T
	transferCount atomic.Int64
	// outcomes maps the key of an entry to whether its transfer has committed, unless that is unknown.
	outcomes sync.Map
	// pinnedRows maps the name of a pin to its ledgerRows.
	pinnedRows sync.Map
}

func (l *ledgerLoad) runTransfer(ctx context.Context, store *client.Client) {
	var txn client.Txn
	var entryKey string
	id, accounts := l.transferCount.Add(1), rand.Perm(ledgerAccountCount)[:2+rand.N(2)]
	for index, account := range accounts {
		prefix, amount := formatAccountPrefix(account), 1
		if index == 0 {
			amount = 1 - len(accounts)
		}
		entryKey = fmt.Sprint(prefix, "entry/", id)
		temporaryKey := fmt.Sprint(prefix, "temporary/", rand.N(2))
		txn.Then = append(txn.Then,
			client.OpIncrement(prefix+"balance", int64(amount)),
			client.OpPut(entryKey, []byte(strconv.Itoa(amount))),
			[]client.Op{
				client.OpPut(temporaryKey, make([]byte, 32<<10), client.WithTTL(time.Second)),
				client.OpGet(temporaryKey),
				client.OpDeleteRange(client.Prefix(prefix + "temporary/")),
			}[rand.N(3)])
	}
	_, err := store.Txn(ctx, txn)
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		l.outcomes.Store(entryKey, err == nil)
	}
	if err == nil {
		if _, err := store.Get(ctx, entryKey); errors.Is(err, client.ErrNotFound) {
			l.t.Errorf("a get misses key %q of an acknowledged transfer", entryKey)
		}
	}
}

// changeTemporaryKeys ignores errors, because the feeds check the versions of those keys.
func (l *ledgerLoad) changeTemporaryKeys(ctx context.Context, store *client.Client) {
	prefix := formatAccountPrefix(rand.N(ledgerAccountCount)) + "temporary/"
	_, _ = store.DeleteRange(ctx, client.Prefix(prefix), nil)
	if lease, err := store.GrantLease(ctx, 2*time.Second); err == nil {
		_, _ = store.Put(ctx, prefix+"0", nil, client.WithLease(lease.ID))
	}
}

func (l *ledgerLoad) checkSnapshot(ctx context.Context, store *client.Client) {
	snapshot := []client.Snapshot{client.LatestCut(), client.AsOf(store.GetHighestRevision())}[rand.N(2)]
	snapshot, err := store.ResolveSnapshot(ctx, client.Prefix(ledgerPrefix), snapshot)
	if err != nil {
		return
	}
	pinName := fmt.Sprint("ledger-", rand.Int64())
	isPinned := rand.N(8) == 0
	if isPinned {
		_, err = store.CreatePin(ctx, pinName, snapshot, time.Hour)
		isPinned = err == nil
	}
	rows, _ := scanLedger(ctx, store, snapshot) // A refused scan has no rows.
	if err := rows.checkTransfers(); err != nil {
		l.t.Errorf("snapshot %v: %v", snapshot, err)
	}
	if isPinned {
		l.pinnedRows.Store(pinName, rows)
	}
}

// replayChanges returns the rows from the first write through ledgerEndKey, and checks them at each end of a cut.
func replayChanges(ctx context.Context, store *client.Client) (ledgerRows, error) {
	rows := make(ledgerRows)
	var pending []client.Change
	options := client.ChangesOptions{FromCut: new(uint64(0))}
	for batch, err := range store.Changes(ctx, client.Prefix(ledgerPrefix), options) {
		pending = append(pending, batch.Changes...)
		completeCount := 0
		for completeCount < len(pending) && pending[completeCount].Cut <= batch.CompletedCut {
			completeCount++
		}
		if err == nil && completeCount > 0 {
			err = errors.Join(rows.applyChanges(pending[:completeCount]), rows.checkTransfers())
			pending = pending[completeCount:]
		}
		if err != nil || rows[ledgerEndKey].Revision != 0 {
			return rows, err
		}
	}
	return nil, errors.New("the feed has ended")
}

// replayWatch returns the rows from options.FromRevision through ledgerEndKey.
func replayWatch(ctx context.Context, store *client.Client, options client.WatchOptions) (ledgerRows, error) {
	rows := make(ledgerRows)
	var progress int64
	for update, err := range store.Watch(ctx, client.Prefix(ledgerPrefix), options) {
		for _, change := range update.Changes {
			if change.Revision <= progress {
				return nil, fmt.Errorf("revision %d of key %q follows progress %d", change.Revision, change.Key, progress)
			}
		}
		progress = max(progress, update.Revision)
		err = errors.Join(err, rows.applyChanges(update.Changes))
		if end := rows[ledgerEndKey].Revision; err != nil || end != 0 && end <= progress {
			return rows, err
		}
	}
	return nil, errors.New("the watch has ended")
}

func (l *ledgerLoad) startFeeds(ctx context.Context, store *client.Client, firstRevision int64) *sync.WaitGroup {
	feeds := new(sync.WaitGroup)
	checkRows := func(name string, rows ledgerRows, err error) {
		if err == nil {
			err = errors.Join(rows.checkTransfers(), l.checkOutcomes(rows))
		}
		if err != nil {
			l.t.Errorf("%s: %v", name, err)
		}
	}
	feeds.Go(func() {
		rows, err := replayChanges(ctx, store)
		checkRows("change feed", rows, err)
	})
	for _, isOrdered := range []bool{false, true} {
		feeds.Go(func() {
			rows, err := replayWatch(ctx, store, client.WatchOptions{FromRevision: &firstRevision, Ordered: isOrdered})
			checkRows(fmt.Sprint("watch with Ordered ", isOrdered), rows, err)
		})
	}
	return feeds
}

func (l *ledgerLoad) checkOutcomes(rows ledgerRows) error {
	for key, isCommitted := range l.outcomes.Range {
		if _, exists := rows[key.(string)]; exists != isCommitted {
			return fmt.Errorf("key %q: exists is %v, but isCommitted is %v", key, exists, isCommitted)
		}
	}
	return nil
}

// injectLedgerFault requests a split first. That and the move may be refused, since the previous fault has just ended.
func (c *testCluster) injectLedgerFault(index int) {
	const faultDuration = 2500 * time.Millisecond
	names := c.listNames()
	name, prefix := names[rand.N(len(names))], formatAccountPrefix(rand.N(ledgerAccountCount))
	c.runCommand("cell", "split", prefix)
	switch index {
	case 0:
		c.killNodes(name)
		time.Sleep(faultDuration)
		c.restartNodes(name)
	case 1:
		c.runCommand("rule", "set", prefix[:len(prefix)-2], "--region", "r01", "--mirror", "r00")
	case 2:
		requireNoError(c.t, c.PauseNode(name))
		time.Sleep(faultDuration)
		requireNoError(c.t, c.ResumeNode(name))
	case 3:
		requireNoError(c.t, c.Partition("r01"))
		time.Sleep(faultDuration)
		c.runCommand("cell", "split", formatAccountPrefix(rand.N(ledgerAccountCount)), "--timeout", "2s")
		requireNoError(c.t, c.Heal())
	case 4:
		c.killNodes(names...)
		c.restartNodes(names...)
	}
	time.Sleep(faultDuration)
}

func TestTransfersAreWholeInFeedsPinsAndBackups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	c.runCommand("rule", "set", ledgerPrefix, "--cross-cell", "--group-depth", "2").requireExitCode(t, 0)
	c.runCommand("rule", "set", ledgerPrefix+"3", "--region", "r01", "--wait").requireExitCode(t, 0)
	// The feeds must outlast the restart of all nodes.
	store, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: c.GetAdminFiles(), Timeout: time.Minute})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	load := &ledgerLoad{t: t}
	firstRevision, err := store.GetClusterTime(t.Context())
	requireNoError(t, err)
	feedContext, cancelFeeds := context.WithCancel(t.Context())
	liveFeeds := load.startFeeds(feedContext, store, firstRevision)
	defer liveFeeds.Wait()
	defer cancelFeeds()

	var workers sync.WaitGroup
	var isStopped atomic.Bool
	defer workers.Wait()
	defer isStopped.Store(true)
	startWorkers := func(count int, store *client.Client, pause time.Duration, run func(context.Context, *client.Client)) {
		for range count {
			workers.Go(func() {
				for ; !isStopped.Load(); time.Sleep(pause) {
					ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond+rand.N(4*time.Second))
					run(ctx, store)
					cancel()
				}
			})
		}
	}
	for _, name := range c.listNames() {
		startWorkers(2, c.newClient(name), 5*time.Millisecond, load.runTransfer)
	}
	startWorkers(8, store, 5*time.Millisecond, load.runTransfer)
	startWorkers(2, store, 20*time.Millisecond, load.changeTemporaryKeys)
	startWorkers(2, store, 200*time.Millisecond, load.checkSnapshot)
	var backupArguments []string
	var backupDirectory string
	for index := range ledgerFaultCount {
		c.injectLedgerFault(index)
		waitUntil(t, "a backup succeeds", func() error {
			backupDirectory = filepath.Join(t.TempDir(), "backup")
			if result := c.runCommand(append([]string{"backup", backupDirectory}, backupArguments...)...); result.exitCode != 0 {
				return fmt.Errorf("%v", result)
			}
			return nil
		})
		backupArguments = []string{"--incremental-from", backupDirectory}
	}
	isStopped.Store(true)
	workers.Wait()

	_, err = store.Put(t.Context(), ledgerEndKey, nil)
	requireNoError(t, err)
	defer time.AfterFunc(time.Minute, cancelFeeds).Stop()
	liveFeeds.Wait()
	load.startFeeds(feedContext, store, firstRevision).Wait()
	// A list waits for each key that is still locked.
	rows := make(ledgerRows)
	for row, err := range store.List(t.Context(), client.Prefix(ledgerPrefix), 0) {
		requireNoError(t, err)
		rows[row.Key] = row
	}
	requireNoError(t, errors.Join(rows.checkTransfers(), load.checkOutcomes(rows)))
	for name, expected := range load.pinnedRows.Range {
		pinned, err := scanLedger(t.Context(), store, client.AtPin(name.(string)))
		requireNoError(t, errors.Join(err, pinned.checkTransfers()))
		if expected := expected.(ledgerRows); expected != nil && !pinned.hasSameRevisions(expected) {
			t.Errorf("the rows of pin %s have changed", name)
		}
		c.runCommand("verify", "--pin", name.(string)).requireExitCode(t, 0)
	}
	c.requireAllRunning()

	restored := startCluster(t, devcluster.Config{RegionCount: 2, Plan: provision.Plan{IsForRestore: true}})
	restored.runCommand("restore", backupDirectory).requireExitCode(t, 0)
	rows, err = scanLedger(t.Context(), restored.newClient(), client.LatestCut())
	requireNoError(t, errors.Join(err, rows.checkTransfers()))
	if len(rows) < ledgerAccountCount {
		t.Errorf("the restored ledger has only %d rows", len(rows))
	}
	restored.runCommand("txn", "put", ledgerEndKey, "", "put", formatAccountPrefix(39)+"end", "").requireExitCode(t, 0)
}
