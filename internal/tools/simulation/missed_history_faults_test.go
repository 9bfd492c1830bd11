package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// outageLoad writes the keys of four prefixes, of which only the first has a long window, and pins some of them.
type outageLoad struct {
	*scenario
	snapshots []ScanOptions
}

const outagePrefixCount = 4

func (l *outageLoad) formatPrefix(index int) string { return formatKey(l.cell, fmt.Sprint(index, "/")) }

func (l *outageLoad) chooseKey() string {
	return fmt.Sprint(l.formatPrefix(l.random.IntN(outagePrefixCount)), l.random.IntN(8))
}

// writeKeys runs for about duration, and records snapshots that must stay readable.
func (l *outageLoad) writeKeys(duration time.Duration, gateways ...*Node) {
	for end := l.Scheduler.GetTime() + duration; l.Scheduler.GetTime() < end; l.Scheduler.RunFor(100 * time.Millisecond) {
		if l.random.IntN(5) == 0 {
			l.deleteKey(l.chooseKey(), gateways...)
		}
		write := l.putRandomValue(l.chooseKey(), 2<<10, gateways...)
		if write.Outcome != checker.OutcomeOK || l.random.IntN(30) != 0 {
			continue
		}
		index := l.random.IntN(outagePrefixCount + 1)
		snapshot := ScanOptions{Target: Target{AsOf: write.Revision}, Keys: getScenarioRange(l.cell)}
		if index < outagePrefixCount {
			snapshot.Keys = keyspace.NewPrefixRange([]byte(l.formatPrefix(index)))
		}
		if index == 0 || l.pinSnapshot(snapshot, gateways) == nil {
			l.snapshots = append(l.snapshots, snapshot)
		}
	}
}

func (l *outageLoad) pinSnapshot(snapshot ScanOptions, gateways []*Node) error {
	return Await(l.Cluster, func(done func(error)) {
		name, client := fmt.Sprint("outage-", snapshot.AsOf), l.NewClient("scenario", gateways...)
		client.CreateLimitedPin(name, snapshot.Target, snapshot.Keys, func(_ *checker.Pin, err error) { done(err) })
	})
}

// listCheckpointDirectories returns the checkpoint directories of owner that have a manifest.
func listCheckpointDirectories(owner *Node) (paths []string) {
	for _, file := range listFiles(owner, "/groups/") {
		if !strings.HasSuffix(file.Path, ".data") {
			paths = append(paths, path.Dir(file.Path))
		}
	}
	return paths
}

// interruptCopy injects one fault at about the time at which a copy of receiver links its files and becomes complete.
func (l *outageLoad) interruptCopy(receiver *Node) {
	earlierPaths := listCheckpointDirectories(receiver)
	fileCount, addedFileCount := len(listFiles(receiver, "/groups/")), 1+l.random.IntN(60)
	l.Scheduler.RunUntil(2*time.Second, func() bool {
		isNew := func(listed string) bool { return !slices.Contains(earlierPaths, listed) }
		return len(listFiles(receiver, "/groups/")) >= fileCount+addedFileCount || slices.ContainsFunc(listCheckpointDirectories(receiver), isNew)
	})
	l.Scheduler.RunFor(chooseDuration(l.random, 0, 2*time.Millisecond))
	switch l.random.IntN(4) {
	case 0:
		restartNodes(receiver)
	case 1:
		receiver.Kill()
		receiver.Start()
	case 2:
		// The next attempt may have another source.
		restartNodes(receiver, chooseElement(l.random, excludeNodes(l.Nodes, receiver)))
	default:
		receiver.Machine.GetDisk().InjectFault(environment.Fault{
			Operations: environment.OperationRead, PathSubstring: "/groups/", FailureCount: 1,
		})
	}
}

func (l *outageLoad) requireSnapshots(members ...*Node) {
	for _, snapshot := range l.snapshots {
		for _, member := range members {
			l.retryUntilSuccess(fmt.Sprintf("a scan at %+v on %s", snapshot.Target, member.Identity.Name), func() (checker.Outcome, string) {
				read := l.scanReplica(snapshot.Target, snapshot.Keys, member)
				l.require(read.Outcome != checker.OutcomeExpired, "%s has lost %v at %+v: %s",
					member.Identity.Name, snapshot.Keys, snapshot.Target, read.Error)
				return read.Outcome, read.Error
			})
		}
	}
}

// Each node falls behind in turn, so later sources have combined files too. The outages outlast the default window, so
// the sources have collected parts of the missed history. The checker verifies the rows of the scans and the feeds.
func TestCopiesOfMissedHistoryKeepSnapshots(t *testing.T) {
	options := scenarioOptions{Config: Config{Retention: 3 * time.Second}, seedCount: 4, meanDelay: time.Second}
	runScenario(t, options, func(s *scenario) {
		load := &outageLoad{scenario: s}
		s.setRetention(load.formatPrefix(0), time.Hour, nil)
		first := s.waitForPut(failoverTimeout, load.formatPrefix(0)+"0", s.Nodes...)
		for _, receiver := range s.Nodes {
			sources := excludeNodes(s.Nodes, receiver)
			load.writeKeys(chooseDuration(s.random, time.Second, 6*time.Second), s.Nodes...)
			startReceiver := s.Heal
			if s.random.IntN(3) == 0 {
				s.partitionNodes(receiver)
			} else {
				startReceiver = cutPower([]*Node{receiver})
			}
			for range 3 {
				load.writeKeys(chooseDuration(s.random, 2*time.Second, 5*time.Second), sources...)
				if s.random.IntN(3) == 0 {
					s.splitAt(load.chooseKey(), sources...)
				}
			}
			startReceiver()
			for range s.random.IntN(4) {
				load.interruptCopy(receiver)
			}
			load.writeKeys(2*time.Second, sources...)
			s.waitForHealth()
			s.require(s.countLogLines("installed a copied checkpoint", "node="+receiver.Identity.Name) > 0, "the receiver has needed no copy")
			load.requireSnapshots(receiver)
		}
		load.requireSnapshots(s.Nodes...)
		keys := keyspace.NewPrefixRange([]byte(load.formatPrefix(0)))
		last := s.waitForPut(failoverTimeout, string(first.Key), s.Nodes...)
		for _, member := range s.Nodes {
			feed := checker.Feed{Kind: checker.FeedWatch, FromRevision: &first.Revision, WithPrevious: true, Replica: member.Identity.Name}
			reader := s.startFeed(feed, keys, member)
			s.waitForDelivery(RecoveryTimeout, last, reader)
			s.stopFeeds(reader)
		}
	})
}

// The majority keeps writing and splitting while the third replica is recovered, and splits at other keys. So each node of
// the majority has files that cover the keys of new children, and hold the writes of a lost interval.
func TestCopiesAfterRecoveryKeepNoLostWrites(t *testing.T) {
	options := newSingleRegionRecoveryOptions()
	options.Retention = time.Hour
	options.NodesPerRegion = 6
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		load, majority := &outageLoad{scenario: s}, s.ListReplicaNodes(s.cell.ID)[:2]
		survivors := excludeNodes(s.Nodes, majority...)
		writeAndSplit := func(gateways ...*Node) {
			for range 2 {
				s.waitForPut(RecoveryTimeout, load.chooseKey(), gateways...)
				for range 20 {
					s.putRandomValue(load.chooseKey(), 2<<10, gateways...)
					s.Scheduler.RunFor(100 * time.Millisecond)
				}
				s.NewClient("splitter", gateways...).SplitCell([]byte(load.chooseKey()), func(error) {})
				s.Scheduler.RunFor(time.Second)
			}
		}
		requireEqualRows := func() {
			s.waitForHealth()
			target := Target{AsOf: s.waitForPut(failoverTimeout, load.chooseKey(), s.Nodes...).Revision}
			for _, cell := range s.ListCells() {
				members := s.ListReplicaNodes(cell.ID)
				expected := s.requireScan(target, cell.Range, members[0]).Rows
				for _, member := range members[1:] {
					rows := s.requireScan(target, cell.Range, member).Rows
					s.require(slices.Equal(rows, expected), "%s has the rows %v, expected %v", member.Identity.Name, rows, expected)
				}
			}
		}
		writeAndSplit(s.Nodes...)
		s.partitionNodes(survivors...)
		writeAndSplit(majority...)
		s.recoverAllGroups(survivors...)
		writeAndSplit(survivors...)
		if s.random.IntN(2) == 0 {
			restartNodes(majority...)
		}
		s.Heal()
		s.waitForHealth()
		for _, cell := range s.ListCells() {
			for _, member := range s.ListReplicaNodes(cell.ID) {
				if member.Identity.Zone == majority[0].Identity.Zone && member != majority[0] {
					s.moveReplica(cell.ID, member, majority[0])
				}
			}
		}
		requireEqualRows()

		receiver := chooseElement(s.random, s.ListReplicaNodes(s.cell.ID))
		startReceiver := cutPower([]*Node{receiver})
		writeAndSplit(excludeNodes(s.Nodes, receiver)...)
		startReceiver()
		load.interruptCopy(receiver)
		requireEqualRows()
	})
}
