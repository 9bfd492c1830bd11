package simulation

import (
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	accountCount       = 4
	transferClientName = "transfer"
)

// transferLoad is the state that the clients of one series of ledgers share.
type transferLoad struct {
	cluster *Cluster
	// prefixes are declared one by one, while transfers already use the earlier ones.
	prefixes []string
	ledger   *checker.Ledger
	// ledgerPeriod is the number of keyGroupLifetime periods before the creation of ledger.
	ledgerPeriod time.Duration
}

// StartTransferLoad adds clients of transactions across cells to the load of StartLoad, and one that reads their
// accounts in snapshots and feeds. The declared prefixes also hold the keys of the other clients.
func (c *Cluster) StartTransferLoad() {
	auditor := c.NewClient("auditor", c.Nodes...)
	regionIndex := auditor.random.IntN(c.config.RegionCount)
	var regional, remote []string
	for _, cell := range c.Initial.Cells {
		if cell.Region == formatRegion(regionIndex) {
			regional = append(regional, GetKeyPrefix(cell))
		} else {
			remote = append(remote, GetKeyPrefix(cell))
		}
	}
	// Transfers within a region are frequent, and those between regions hold their locks for long. A larger cluster
	// keeps undeclared cells.
	regional = slices.Clip(regional[:min(2, len(regional))])
	loads := []*transferLoad{c.startTransferClients(regional, regionIndex, regionIndex)}
	if len(remote) > 0 {
		prefixes := append(regional, chooseElement(auditor.random, remote))
		loads = append(loads, c.startTransferClients(prefixes, regionIndex, (regionIndex+1)%c.config.RegionCount))
	}
	c.workload.runClient(auditor, func(done func()) { chooseElement(auditor.random, loads).readLedger(auditor, done) })
}

// startTransferClients starts one client in each of regionIndexes.
func (c *Cluster) startTransferClients(prefixes []string, regionIndexes ...int) *transferLoad {
	load := &transferLoad{cluster: c, prefixes: prefixes}
	for _, regionIndex := range regionIndexes {
		client := c.NewClient(transferClientName, c.ListRegionNodes(regionIndex)...)
		c.workload.runClient(client, func(done func()) { load.sendRequest(client, done) })
	}
	return load
}

// countOperationsWithoutTransfers omits the many parts of transfers, which would shorten a run of a given length.
func (c *Cluster) countOperationsWithoutTransfers() (count int) {
	for _, operation := range c.History.Operations {
		if operation.Client != transferClientName {
			count++
		}
	}
	return count
}

// DeclareCrossCell declares prefix for transactions across cells.
func (c *Client) DeclareCrossCell(prefix string, done func(error)) {
	send := func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), CrossCell: true}, attemptTimeout, respond)
	}
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, send, func(_ *cutlinev1.Rule, err error) { done(err) })
}

func (l *transferLoad) sendRequest(client *Client, done func()) {
	c := l.cluster
	declaredCount := slices.IndexFunc(l.prefixes, func(prefix string) bool {
		_, isDeclared := c.GetDirectory().FindCrossCellFloor(keyspace.NewPrefixRange([]byte(prefix)))
		return !isDeclared
	})
	if declaredCount < 0 {
		declaredCount = len(l.prefixes)
	} else if declaredCount < 2 || client.random.IntN(30) == 0 {
		client.DeclareCrossCell(l.prefixes[declaredCount], func(error) {
			l.ledger = nil
			done()
		})
		return
	}
	if period := c.Scheduler.GetTime() / keyGroupLifetime; l.ledger.IsExhausted() || period != l.ledgerPeriod {
		var prefixes []string
		for index := range accountCount {
			// The keys of random splits lie between the two names.
			name := []string{"ledger", "transfer"}[index/2%2]
			prefix := l.prefixes[index%declaredCount]
			prefixes = append(prefixes, fmt.Sprintf("%s%05d/%s-%d-%d-", prefix, period, name, len(c.History.Ledgers), index))
		}
		l.ledger = c.History.AddLedger(prefixes)
		l.ledgerPeriod = period
	}
	ledger := l.ledger
	client.Execute(ledger.NewRequest(client.random, client.newValue), func(record *checker.Operation) {
		ledger.FinishRequest(record)
		done()
	})
}

// readLedger reads the current accounts at the latest cut, or as of a recent transfer.
func (l *transferLoad) readLedger(client *Client, done func()) {
	ledger := l.ledger
	switch {
	case ledger == nil || ledger.GetLastRevision() == 0:
		done()
	case client.random.IntN(3) == 0:
		client.readAccounts(ledger.Accounts, Target{AsOf: ledger.GetLastRevision() - client.random.Int64N(2)}, done)
	default:
		client.GetCut(&cutlinev1.GetCutRequest{}, func(cut *checker.CutObservation) {
			if cut.Outcome != checker.OutcomeOK {
				done()
				return
			}
			client.readAccounts(ledger.Accounts, Target{Cut: cut.Number}, done)
		})
	}
}

// readAccounts reads accounts at target concurrently, and sometimes starts a feed of all of them from there.
func (c *Client) readAccounts(accounts []checker.ByteString, target Target, done func()) {
	if w := &c.cluster.workload; c.random.IntN(16) == 0 {
		feed := &checker.Feed{Kind: checker.FeedChanges, FromCut: target.Cut, Start: accounts[0], End: accounts[len(accounts)-1] + "\x00"}
		if target.Cut == 0 {
			feed.Kind = chooseElement(c.random, []checker.FeedKind{checker.FeedWatch, checker.FeedOrderedWatch})
			feed.FromRevision = &target.AsOf
		}
		w.activeCount++
		c.startRandomFeeds(feed, func() { w.activeCount-- })
	}
	pendingCount := len(accounts)
	for _, account := range accounts {
		c.Scan(ScanOptions{Target: target, Keys: keyspace.NewKeyRange([]byte(account))}, func(*checker.SnapshotRead) {
			if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}
