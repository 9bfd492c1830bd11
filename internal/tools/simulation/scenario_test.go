package simulation

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/memorylimit"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 0, "number of seeds of each scenario; 0 selects the scenario's own number")

const (
	rootID = directory.RootGroupID
	// failoverTimeout bounds the time until a group with a connected majority serves.
	failoverTimeout = 5 * time.Second
)

func TestMain(m *testing.M) {
	// The heaps are small and short-lived, so this saves a quarter of the CPU time.
	debug.SetGCPercent(400)
	// The heaps of overloaded clusters are large, and would otherwise grow to five times their live size.
	// Many of them at once exceed the lowest limit, and the collector then runs continuously.
	availableBytes, _ := memorylimit.GetAvailableBytes() // A failure leaves the lowest limit.
	debug.SetMemoryLimit(min(max(availableBytes/4, 6<<30), 24<<30))
	m.Run()
}

// scenario is a cluster under load, with assertions that end the test.
type scenario struct {
	*Cluster
	log *bytes.Buffer
	// cell is the last cell of the last region. With several regions, it is remote from the root leader.
	cell directory.Cell
}

// scenarioOptions select the cluster and the load. Unlike in Config, the defaults
// are one region with one cell, whose three nodes also hold the root.
type scenarioOptions struct {
	Config
	seedCount uint64        // (1)
	meanDelay time.Duration // (50 ms)
}

// runScenario calls run for each seed on a cluster under load, and then Finish.
func runScenario(t *testing.T, options scenarioOptions, run func(s *scenario)) {
	runSeeds(t, options, func(s *scenario) {
		run(s)
		s.Finish(0)
	})
}

func runSeeds(t *testing.T, options scenarioOptions, run func(s *scenario)) {
	t.Parallel()
	for seed := uint64(1); seed <= cmp.Or(*scenarioSeedCount, options.seedCount, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatalf("seed %d panicked: %v\n%s", seed, cause, debug.Stack())
				}
			}()
			s, config := &scenario{log: new(bytes.Buffer)}, options.Config
			config.Seed, config.Log = seed, s.log
			if *isLogged {
				config.Log = io.MultiWriter(s.log, os.Stdout)
			}
			config.RegionCount, config.CellsPerRegion = cmp.Or(config.RegionCount, 1), cmp.Or(config.CellsPerRegion, 1)
			config.Tuning.ReportInterval = cmp.Or(config.Tuning.ReportInterval, 25*time.Millisecond)
			s.Cluster = StartCluster(t, config)
			for _, cell := range s.Initial.Cells {
				if cell.Region == formatRegion(config.RegionCount-1) {
					s.cell = cell
				}
			}
			s.StartLoad(cmp.Or(options.meanDelay, 50*time.Millisecond))
			s.Scheduler.RunFor(time.Second + chooseDuration(s.random, 0, 250*time.Millisecond))
			s.waitForFirstWrite(options.meanDelay)
			run(s)
			s.invariants.checkLostIntervals()
		})
	}
}

// waitForFirstWrite waits only for a slow load that has not sent a write which can succeed.
// Until one is acknowledged, the cluster must answer every operation within a second.
func (s *scenario) waitForFirstWrite(meanDelay time.Duration) {
	s.WaitUntil(20*max(0, meanDelay-time.Second/2), "the load has an acknowledged write", func() bool {
		if s.countAcknowledgedWrites(0) > 0 {
			return true
		}
		for _, operation := range s.History.Operations {
			isAnswered := operation.Revision > 0
			isPending := operation.Return == operation.Call && time.Duration(s.GetTimestamp()-operation.Call) < time.Second
			s.require(isAnswered || isPending, "no write is acknowledged, and %s of %q is %s: %s", operation.Kind, operation.Key, operation.Outcome, operation.Error)
		}
		return false
	})
}

func (s *scenario) require(condition bool, format string, arguments ...any) {
	if !condition {
		s.Failf(format, arguments...)
	}
}

// stepUntil is WaitUntil with a check of condition before each event.
func (s *scenario) stepUntil(timeout time.Duration, description string, condition func() bool) {
	s.require(s.Scheduler.RunUntil(timeout, condition), "waited %v until %s", timeout, description)
}

func (s *scenario) waitForHealth() {
	s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
}

// countLogLines returns the number of log lines that contain all of substrings.
func (s *scenario) countLogLines(substrings ...string) (count int) {
	for line := range strings.Lines(s.log.String()) {
		if !slices.ContainsFunc(substrings, func(substring string) bool { return !strings.Contains(line, substring) }) {
			count++
		}
	}
	return count
}

func (s *scenario) countInstalledCheckpoints(receiver *Node, group directory.GroupID) int {
	return s.countLogLines("installed a copied checkpoint", fmt.Sprintf("node=%s group=%d ", receiver.Identity.Name, group))
}

func isAcknowledgedWrite(operation *checker.Operation) bool {
	return operation.Outcome == checker.OutcomeOK && operation.Kind != checker.KindGet && operation.Kind != checker.KindList
}

// countAcknowledgedWrites counts the successful writes that were sent at or after since.
func (s *scenario) countAcknowledgedWrites(since checker.Timestamp) (count int) {
	for _, operation := range s.History.Operations {
		if operation.Call >= since && isAcknowledgedWrite(operation) {
			count++
		}
	}
	return count
}

func (s *scenario) getCommittedCount(group directory.GroupID) int {
	return len(s.invariants.groups[group].entries)
}

func excludeNodes(nodes []*Node, excluded ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *Node) bool { return slices.Contains(excluded, candidate) })
}

func isLeader(candidate *Node, group directory.GroupID) bool {
	replica := candidate.GetGroup(group)
	return replica != nil && replica.IsLeader()
}

// waitForLeader returns the one of candidates that leads group within timeout.
func (s *scenario) waitForLeader(timeout time.Duration, group directory.GroupID, candidates ...*Node) *Node {
	index := -1
	s.WaitUntil(timeout, fmt.Sprintf("group %d has a leader among %d candidates", group, len(candidates)), func() bool {
		index = slices.IndexFunc(candidates, func(candidate *Node) bool { return isLeader(candidate, group) })
		return index >= 0
	})
	return candidates[index]
}

// getRoles returns the leader of group and its other replicas.
func (s *scenario) getRoles(group directory.GroupID) (leader *Node, followers []*Node) {
	members := s.ListReplicaNodes(group)
	leader = s.waitForLeader(failoverTimeout, group, members...)
	return leader, excludeNodes(members, leader)
}

// partitionNodes blocks all links between side and the other nodes.
func (s *scenario) partitionNodes(side ...*Node) { s.blockLinks(side, excludeNodes(s.Nodes, side...)) }

func (s *scenario) blockLinks(left, right []*Node) {
	for _, from := range left {
		for _, to := range right {
			s.Network.SetBlocked(from.Machine, to.Machine, true)
			s.Network.SetBlocked(to.Machine, from.Machine, true)
		}
	}
}

// duplicateMessages makes every link repeat half of its messages up to maxDelay
// later, and hold back a tenth as long.
func (s *scenario) duplicateMessages(maxDelay time.Duration) {
	for _, from := range s.Nodes {
		for _, to := range s.Nodes {
			link := s.Network.GetLink(from.Machine, to.Machine)
			link.DuplicateProbability, link.ReorderProbability, link.ReorderDelay = 0.5, 0.1, maxDelay
			s.Network.SetLink(from.Machine, to.Machine, link)
		}
	}
}

// formatKey returns a key of cell that the load does not write.
func formatKey(cell directory.Cell, name any) string {
	return fmt.Sprintf("%s-%v", GetKeyPrefix(cell), name)
}

// getScenarioRange returns the range of the keys of formatKey.
func getScenarioRange(cell directory.Cell) keyspace.Range {
	return keyspace.NewPrefixRange([]byte(formatKey(cell, "")))
}

func (s *scenario) executeOperation(operation *cutlinev1.Operation, gateways ...*Node) *checker.Operation {
	return Await(s.Cluster, func(done func(*checker.Operation)) { s.NewClient("scenario", gateways...).Execute(operation, done) })
}

func (s *scenario) putKey(key string, gateways ...*Node) *checker.Operation {
	return Await(s.Cluster, func(done func(*checker.Operation)) { s.NewClient("scenario", gateways...).Put(key, done) })
}

// putRandomValue writes an incompressible value of size bytes.
func (s *scenario) putRandomValue(key string, size int, gateways ...*Node) *checker.Operation {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(s.random.Uint32())
	}
	return s.executeOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: value}, gateways...)
}

func (s *scenario) deleteKey(key string, gateways ...*Node) *checker.Operation {
	return s.executeOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)}, gateways...)
}

func (s *scenario) getKey(key string, gateways ...*Node) *checker.Operation {
	return Await(s.Cluster, func(done func(*checker.Operation)) { s.NewClient("scenario", gateways...).Get(key, done) })
}

func (s *scenario) requireAcknowledged(record *checker.Operation) *checker.Operation {
	s.require(record.Outcome == checker.OutcomeOK, "%s of %q ended as %s: %s", record.Kind, record.Key, record.Outcome, record.Error)
	return record
}

// waitForPut repeats a put until it is acknowledged, for at most timeout.
func (s *scenario) waitForPut(timeout time.Duration, key string, gateways ...*Node) (write *checker.Operation) {
	s.WaitUntil(timeout, "a put of "+key+" is acknowledged", func() bool {
		write = s.putKey(key, gateways...)
		return write.Outcome == checker.OutcomeOK
	})
	return write
}

// requireValue requires that a get returns the value of write.
func (s *scenario) requireValue(write *checker.Operation, gateways ...*Node) {
	read := s.requireAcknowledged(s.getKey(string(write.Key), gateways...))
	s.require(len(read.Rows) == 1 && read.Rows[0].Revision == write.Revision, "get of %q returned %v; expected revision %d", write.Key, read.Rows, write.Revision)
}

func (s *scenario) waitForCut(request *cutlinev1.GetCutRequest, gateways ...*Node) (cut *checker.CutObservation) {
	s.WaitUntil(2*failoverTimeout, fmt.Sprintf("the cut for {%v} is returned", request), func() bool {
		cut = Await(s.Cluster, func(done func(*checker.CutObservation)) { s.NewClient("scenario", gateways...).GetCut(request, done) })
		return cut.Outcome == checker.OutcomeOK
	})
	return cut
}

func (s *scenario) getLatestCut(gateways ...*Node) *checker.CutObservation {
	return s.waitForCut(&cutlinev1.GetCutRequest{}, gateways...)
}

// waitForContainingCut returns the first cut that contains write.
func (s *scenario) waitForContainingCut(write *checker.Operation, gateways ...*Node) *checker.CutObservation {
	reference := &cutlinev1.WriteReference{Key: []byte(write.Key), Revision: write.Revision}
	return s.waitForCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: reference}}, gateways...)
}

// findPosition returns the position of the first key of cell in ranges, or -1.
func findPosition(ranges []checker.RangePosition, cell directory.Cell) int64 {
	start := checker.ByteString(cell.Range.Start)
	for _, part := range ranges {
		if part.Start <= start && (part.End == "" || start < part.End) {
			return part.Position
		}
	}
	return -1
}

// scanReplica scans keys at target on the replica of member.
func (s *scenario) scanReplica(target Target, keys keyspace.Range, member *Node) *checker.SnapshotRead {
	return Await(s.Cluster, func(done func(*checker.SnapshotRead)) {
		s.NewClient("scenario", member).Scan(ScanOptions{Target: target, Keys: keys, Replica: member.Identity.Name}, done)
	})
}

// requireScan is scanReplica for a scan that must succeed.
func (s *scenario) requireScan(target Target, keys keyspace.Range, member *Node) *checker.SnapshotRead {
	read := s.scanReplica(target, keys, member)
	s.require(read.Outcome == checker.OutcomeOK, "scan at %+v on %s ended as %s: %s", target, member.Identity.Name, read.Outcome, read.Error)
	return read
}

func (s *scenario) createPin(name string, target Target, gateways ...*Node) error {
	return Await(s.Cluster, func(done func(error)) {
		s.NewClient("scenario", gateways...).CreatePin(name, target, func(_ *checker.Pin, err error) { done(err) })
	})
}

func (s *scenario) getPinError(name string, gateway *Node) error {
	_, err := awaitRequest(s, gateway, func(running *node.Node, respond func(*cutlinev1.Pin, error)) {
		running.Root.GetPin(name, attemptTimeout, respond)
	})
	return err
}

// awaitRequest returns the response to a request that is not recorded in the History.
func awaitRequest[Response any](s *scenario, target *Node, send func(*node.Node, func(Response, error))) (response Response, err error) {
	response = Await(s.Cluster, func(done func(Response)) {
		Request(target, 2*attemptTimeout, send, func(received Response, receivedErr error) {
			err = receivedErr
			done(received)
		})
	})
	return response, err
}

// listFiles returns the files of owner that are not empty and whose paths contain substring.
func listFiles(owner *Node, substring string) []environment.FileEntry {
	return slices.DeleteFunc(owner.Machine.GetDisk().ListFiles(), func(file environment.FileEntry) bool {
		return file.Size == 0 || !strings.Contains(file.Path, substring)
	})
}

func sumFileBytes(owner *Node, substring string) (size int64) {
	for _, file := range listFiles(owner, substring) {
		size += file.Size
	}
	return size
}

// formatGroupPath returns the substring of the paths of the checkpoint files of group.
func formatGroupPath(group directory.GroupID) string { return fmt.Sprintf("/groups/%d-", group) }

// restartNodes cuts the power of all of nodes at once, and starts them.
func restartNodes(nodes ...*Node) { cutPower(nodes)() }
