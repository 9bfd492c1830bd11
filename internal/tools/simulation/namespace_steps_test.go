package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// namespaceScenario sends single requests to one namespace, and none of the further steps that the etcd API would.
type namespaceScenario struct {
	*scenario
	target namespace.Target
	// lastCellRevision is that of the last result.
	lastCellRevision int64
}

func newNamespaceScenario(s *scenario, quotaBytes int64) *namespaceScenario {
	return &namespaceScenario{scenario: s, target: s.createOpenNamespace(s.Nodes[0], quotaBytes)}
}

// createOpenNamespace creates a namespace in the region of creator.
func (s *scenario) createOpenNamespace(creator *Node, quotaBytes int64) namespace.Target {
	s.waitForHealth()
	created, err := creator.running.NewNamespace()
	s.requireSuccess(err)
	created.Name, created.State, created.QuotaBytes = "acme", directory.NamespaceOpen, quotaBytes
	var current *directory.Directory
	change := state.NamespaceChange{Create: &created, HomeRegion: creator.Identity.Region}
	creator.running.ChangeNamespace(change, 10*time.Second, func(changed *directory.Directory, _ error) { current = changed })
	s.WaitUntil(10*time.Second, "the namespace exists", func() bool { return current != nil })
	return namespace.NewTarget(current.FindNamespace(created.Name))
}

func (s *namespaceScenario) executeRequest(request *namespace.Request) *namespace.Response {
	result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
		startUnrecorded(s.Nodes[0], request.BuildOperation(&s.target), 20*time.Second, done)
	})
	s.lastCellRevision = result.Revision
	response, err := namespace.DecodeResponse(result)
	s.requireSuccess(err)
	s.require(response.Status == namespace.StatusOK, "request %+v has status %d", request, response.Status)
	return response
}

func (s *namespaceScenario) executeWrite(operation *pb.RequestOp) *namespace.Response {
	return s.executeRequest(&namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{operation}}})
}

func (s *namespaceScenario) putValue(key string, valueBytes int, lease int64) (revision int64) {
	put := &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes), Lease: lease}
	return s.executeWrite(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}).Revision
}

func (s *namespaceScenario) describeAfter(delay time.Duration) *namespace.Response {
	s.Scheduler.RunFor(delay)
	return s.executeRequest(&namespace.Request{Kind: namespace.KindDescribe})
}

// startDeletion returns after the first step of a deletion of keyCount keys, with its revision in the cell.
func (s *namespaceScenario) startDeletion(keyCount int) int64 {
	for index := range keyCount {
		s.putValue(fmt.Sprint(index), 1, 0)
	}
	s.target.StepKeyCount = 1
	deletion := &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	response := s.executeWrite(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}})
	s.require(response.IsPending, "the deletion has taken one step")
	return s.lastCellRevision
}

func TestLeaderCompletesDeletionOfNamespaceKeys(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(base *scenario) {
		s := newNamespaceScenario(base, 1<<20)
		s.startDeletion(5)
		leader, _ := s.getRoles(s.FindCell(s.target.Prefix).ID)
		restartNodes(leader)
		s.waitForHealth()
		described := s.describeAfter(5 * time.Second)
		s.require(!described.IsPending && described.LiveBytes == 0, "the namespace has the state %+v", described)
	})
}

func TestLeaderFreesCompactedHistoryOfIdleNamespace(t *testing.T) {
	const valueBytes = 10_000
	runSeeds(t, scenarioOptions{seedCount: 2}, func(base *scenario) {
		s := newNamespaceScenario(base, 1<<20)
		var revision int64
		for range 10 {
			revision = s.putValue("key", valueBytes, 0)
		}
		s.executeRequest(&namespace.Request{Kind: namespace.KindCompact, Revision: revision})
		described := s.describeAfter(20 * time.Second)
		s.require(described.HistoryBytes < 2*valueBytes, "the history has %d bytes", described.HistoryBytes)
	})
}

func TestLeaderBoundsHistoryOfExpiredNamespaceKeys(t *testing.T) {
	const quotaBytes = 50_000
	runSeeds(t, scenarioOptions{seedCount: 2}, func(base *scenario) {
		s := newNamespaceScenario(base, quotaBytes)
		for id := int64(1); id <= 8; id++ {
			s.executeRequest(&namespace.Request{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{{ID: id, TTL: 2}}})
			s.putValue(fmt.Sprint(id), quotaBytes/4, id)
			s.Scheduler.RunFor(2 * time.Second)
		}
		described := s.describeAfter(20 * time.Second)
		s.require(described.HistoryBytes <= quotaBytes, "the history has %d bytes", described.HistoryBytes)
	})
}

// countSnapshotKeys returns the number of etcd keys in snapshot, on the replica of member.
func (s *namespaceScenario) countSnapshotKeys(member *Node, snapshot *cutlinev1.Snapshot) int {
	keys := keyspace.NewPrefixRange([]byte(string(s.target.Prefix) + namespace.KeySection))
	request := &cutlinev1.ScanRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Snapshot: snapshot, Replica: member.Identity.Name,
	}
	scan := Await(s.Cluster, func(done func(*gateway.Scan)) {
		member.running.Gateway.OpenScan(request, false, func(scan *gateway.Scan, err error) {
			s.requireSuccess(err)
			done(scan)
		})
	})
	for keyCount := 0; ; {
		page := Await(s.Cluster, func(done func(*replica.Page)) {
			scan.ReadNext(func(page *replica.Page, err error) {
				s.requireSuccess(err)
				done(page)
			})
		})
		if keyCount += len(page.Rows); len(page.NextKey) == 0 {
			return keyCount
		}
	}
}

// A namespace is one key group, so a snapshot must have all of its deletion or none.
func TestSnapshotsHoldAllOfEtcdDeletion(t *testing.T) {
	const keyCount = 5
	faults := map[string]func(*namespaceScenario){
		"none":    func(*namespaceScenario) {},
		"restart": func(s *namespaceScenario) { restartNodes(s.Nodes...) },
		"split":   func(s *namespaceScenario) { s.splitAt(string(s.target.Prefix), s.Nodes...) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, scenarioOptions{seedCount: 2}, func(base *scenario) {
				// Without a record, the leader continues the deletion only once its intent is a second old.
				s := &namespaceScenario{scenario: base, target: namespace.Target{
					Prefix: keyspace.BuildNamespacePrefix("r00", 1), QuotaBytes: 1 << 20, CreatedAt: base.GetTrueTime(),
				}}
				s.waitForHealth()
				revision := s.startDeletion(keyCount)
				s.executeRequest(&namespace.Request{Kind: namespace.KindPurge})
				s.Scheduler.RunFor(300 * time.Millisecond)
				during := s.getLatestCut(s.Nodes...)
				injectFault(s)
				for _, member := range s.Nodes {
					s.WaitUntil(failoverTimeout, "the node runs", func() bool { return member.running != nil })
					for _, read := range []struct {
						snapshot      *cutlinev1.Snapshot
						expectedCount int
					}{
						{&cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: during.Number}}, 0},
						{&cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}}, 0},
						{&cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision - 1}}, keyCount},
					} {
						actualCount := s.countSnapshotKeys(member, read.snapshot)
						s.require(actualCount == read.expectedCount, "{%v} has %d keys; expected %d", read.snapshot, actualCount, read.expectedCount)
					}
				}
			})
		})
	}
}

// A client would wait without end for a deletion that is reported as running.
func TestOnlyProgressingEtcdDeletionIsReportedAsRunning(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(base *scenario) {
		s := newNamespaceScenario(base, 1<<20)
		revision := s.startDeletion(5)
		leader, followers := s.getRoles(s.FindCell(s.target.Prefix).ID)
		stopNodes(followers...)
		request := &cutlinev1.ScanRequest{
			Range:    &cutlinev1.KeyRange{Start: s.target.Prefix, End: keyspace.NewPrefixRange(s.target.Prefix).End},
			Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}}, TimeoutMs: 1000,
		}
		for _, expected := range []bool{true, false} {
			err := Await(s.Cluster, func(done func(error)) {
				leader.running.Gateway.OpenScan(request, false, func(scan *gateway.Scan, err error) {
					s.requireSuccess(err)
					scan.ReadNext(func(_ *replica.Page, err error) { done(err) })
				})
			})
			s.require(err != nil && cutlinev1.FindError(err).IsEtcdDeletionRunning() == expected, "the scan ended with %+v", err)
			s.Scheduler.RunFor(5 * time.Second)
		}
	})
}

func TestExpiryOfEtcdLeaseCopiesValuesOnlyWithDiskSpace(t *testing.T) {
	const reserveBytes, valueBytes = 2 << 20, 100_000
	options := scenarioOptions{seedCount: 2}
	options.Budgets.DiskReserveBytes = reserveBytes
	runSeeds(t, options, func(base *scenario) {
		s := newNamespaceScenario(base, 1<<30)
		for _, isFull := range []bool{false, true} {
			s.executeRequest(&namespace.Request{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{{ID: 1, TTL: 2}}})
			s.putValue("key", valueBytes, 1)
			if isFull {
				s.setFreeDiskBytes(reserveBytes / 2)
			}
			initial, final := s.describeAfter(0), s.describeAfter(4*time.Second)
			hasCopy := final.HistoryBytes-initial.HistoryBytes >= valueBytes
			s.require(final.LiveBytes == 0 && hasCopy != isFull, "the expiry has changed the state from %+v to %+v", initial, final)
		}
	})
}
