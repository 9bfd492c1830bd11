package simulation

import (
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// keptPrefix is a prefix inside a cell whose history a rule or pins keep for longer than that
// of its neighbors.
type keptPrefix struct {
	prefix string
	// window is nil without a rule. After a failed change the rule is unknown, and stays untouched.
	window      *checker.Window
	isRuleFinal bool
	pins        []*checker.Pin
	targets     []Target
}

func (k *keptPrefix) getKeys() keyspace.Range { return keyspace.NewPrefixRange([]byte(k.prefix)) }

// retentionLoad is the state of the clients of StartRetentionLoad.
type retentionLoad struct {
	// prefixes has one element for each prefix of the load's keys that was chosen.
	prefixes []*keptPrefix
	pinCount int
}

// StartRetentionLoad adds a client that sets, lengthens, shortens and deletes retention rules,
// and creates limited and future pins, on prefixes of the keys of StartLoad, and two clients
// that read what those keep.
func (c *Cluster) StartRetentionLoad() {
	load, changer := new(retentionLoad), c.NewClient("retention", c.Nodes...)
	c.workload.runClient(changer, func(done func()) {
		load.changeRetention(changer, func() { c.Scheduler.Schedule(chooseDuration(changer.random, 0, 300*time.Millisecond), done) })
	})
	for index := range 2 {
		reader := c.NewClient(fmt.Sprint("retention-reader-", index), c.Nodes...)
		c.workload.runClient(reader, func(done func()) { load.readKeptPrefix(reader, done) })
	}
}

// choosePrefix returns a prefix of the current keys of some cell, or often an earlier choice.
func (l *retentionLoad) choosePrefix(c *Client) *keptPrefix {
	if len(l.prefixes) > 0 && c.random.IntN(3) == 0 {
		return chooseElement(c.random, l.prefixes)
	}
	// These prefixes do not nest, so each rule decides the retention of all its keys.
	prefix := fmt.Sprintf("%s%05d/%s", GetKeyPrefix(chooseElement(c.random, c.cluster.Initial.Cells)), c.cluster.Scheduler.GetTime()/keyGroupLifetime,
		chooseElement(c.random, []string{"counter", "register-"}))
	for _, kept := range l.prefixes {
		if kept.prefix == prefix {
			return kept
		}
	}
	l.prefixes = append(l.prefixes, &keptPrefix{prefix: prefix})
	return l.prefixes[len(l.prefixes)-1]
}

func (l *retentionLoad) changeRetention(c *Client, done func()) {
	kept, cluster := l.choosePrefix(c), c.cluster
	switch percentile := c.random.IntN(100); {
	case percentile < 45 && !kept.isRuleFinal:
		// No window is shorter than the default, which other clients rely on.
		retention := cluster.config.Retention * chooseElement(c.random, []time.Duration{0, 1, 2, 4, 4, 20, 20, 20})
		c.SetRetention(kept.prefix, retention, kept.window, func(window *checker.Window, err error) {
			kept.window, kept.isRuleFinal = window, err != nil
			done()
		})
	case percentile < 60:
		target := Target{AsOf: cluster.GetTrueTime() + chooseDuration(c.random, -cluster.config.Retention, 3*time.Second).Microseconds()}
		if len(kept.targets) > 0 && c.random.IntN(2) == 0 {
			target = chooseElement(c.random, kept.targets)
		}
		l.pinCount++
		c.CreateLimitedPin(fmt.Sprint("limited-", l.pinCount), target, kept.getKeys(), func(record *checker.Pin, err error) {
			if err == nil {
				target.Pin = record.Name
				kept.pins, kept.targets = append(kept.pins, record), append(kept.targets, target)
			}
			done()
		})
	case percentile < 65 && len(kept.pins) > 0:
		c.DeletePin(chooseElement(c.random, kept.pins), func(error) { done() })
	default:
		c.GetCut(&cutlinev1.GetCutRequest{}, func(cut *checker.CutObservation) {
			if cut.Outcome == checker.OutcomeOK {
				kept.targets = append(kept.targets, Target{Cut: cut.Number}, Target{AsOf: cut.SealedAt})
			}
			done()
		})
	}
}

// readKeptPrefix sometimes reads the whole cell, which must be exact unless it has expired.
func (l *retentionLoad) readKeptPrefix(c *Client, done func()) {
	if len(l.prefixes) == 0 {
		done()
		return
	}
	kept := chooseElement(c.random, l.prefixes)
	if len(kept.targets) == 0 {
		done()
		return
	}
	cell := c.cluster.FindCell([]byte(kept.prefix))
	options := ScanOptions{Target: chooseElement(c.random, kept.targets), Keys: kept.getKeys()}
	if c.random.IntN(8) == 0 {
		options.Keys, options.Pin = cell.Range, ""
	} else if c.random.IntN(2) == 0 {
		options.Replica = chooseElement(c.random, c.cluster.ListReplicaNodes(cell.ID)).Identity.Name
	}
	c.Scan(options, func(*checker.SnapshotRead) { done() })
}

// SetRetention sets the retention of prefix, or deletes its rule if retention is 0. previous
// is the record of the rule so far, or nil; done receives the new one, or nil.
func (c *Client) SetRetention(prefix string, retention time.Duration, previous *checker.Window, done func(*checker.Window, error)) {
	cluster := c.cluster
	if previous != nil {
		previous.LiveUntil = cluster.GetTimestamp()
	}
	Request(chooseElement(c.random, c.nodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		if retention == 0 {
			running.DeleteRule([]byte(prefix), attemptTimeout, func(_ *cutlinev1.DeleteRuleResponse, err error) { respond(nil, err) })
			return
		}
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), RetentionMs: new(uint64(retention.Milliseconds()))}, attemptTimeout, respond)
	}, func(_ *cutlinev1.Rule, err error) {
		if previous == nil && checker.ClassifyError(err) == checker.OutcomeNotFound {
			err = nil
		}
		if err != nil || retention == 0 {
			done(nil, err)
			return
		}
		keys, now := keyspace.NewPrefixRange([]byte(prefix)), cluster.GetTimestamp()
		window := &checker.Window{Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End), Retention: retention, KeptFrom: now}
		if previous != nil {
			window.KeptFrom = max(previous.KeptFrom, now-checker.Timestamp(previous.Retention/2))
		}
		cluster.History.Windows = append(cluster.History.Windows, window)
		done(window, nil)
	})
}
