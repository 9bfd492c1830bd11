package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/checker"
)

func TestSoleVoterServesCurrentSnapshotsAndPausesTTLs(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		const ttl, soleVoterTime = 8 * time.Second, 15 * time.Second
		survivor, key := s.Nodes[2], formatLeasedKey(s.cell, "key")
		store := s.newLeaseStore(survivor)
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		s.Scheduler.RunFor(100 * time.Millisecond)
		startedAt := s.Scheduler.GetTime()
		cutPower(s.Nodes[:2])
		s.recoverAllGroups(survivor)
		s.Scheduler.RunFor(soleVoterTime)

		_, err := awaitRequest(s, survivor, func(running *node.Node, respond func(*cutlinev1.Cut, error)) {
			running.Root.GetCut(&cutlinev1.GetCutRequest{RequireCurrent: true, Ranges: new(cutlinev1.KeyRange)}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		read := s.scanThrough(survivor, Target{AsOf: s.GetTrueTime()}, s.cell.Range)
		s.require(read.Outcome == checker.OutcomeOK, "a scan of the present ended as %s: %s", read.Outcome, read.Error)

		outage := s.Scheduler.GetTime() - startedAt
		replaceDisks(s.Nodes[0])
		// The TTL has run for up to maxEntryInterval before the log shows the outage.
		s.requireExpiry(store, key, startedAt+outage-time.Second, ttl, failoverTimeout)
	})
}

func TestSoleVoterServesNamespace(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivor := s.Nodes[2]
		created, err := survivor.GetRunning().NewNamespace()
		s.requireSuccess(err)
		created.Name, created.State = "acme", directory.NamespaceOpen
		cluster, err := awaitRequest(s, survivor, func(running *node.Node, respond func(*directory.Directory, error)) {
			running.ChangeNamespace(state.NamespaceChange{Create: &created, HomeRegion: "r00"}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		cutPower(s.Nodes[:2])
		s.recoverAllGroups(survivor)
		target := namespace.NewTarget(cluster.FindNamespace(created.Name))
		operation := (&namespace.Request{Kind: namespace.KindDescribe}).BuildOperation(&target)
		client := s.NewClient("etcd", survivor)
		client.prepareOperation(operation)
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { client.startAttempt(operation, 1, done) })
		s.require(result.Error == nil, "the read has failed: %v", result.Error)
		response, err := namespace.DecodeResponse(result)
		s.require(err == nil && response.Status == namespace.StatusOK, "the response is %+v with error %v; expected StatusOK", response, err)
	})
}

// requireRefusal requires that the cell of the namespace does not execute request.
func (s *namespaceScenario) requireRefusal(request *namespace.Request) {
	result := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
		startUnrecorded(s.Nodes[0], request.BuildOperation(&s.target), time.Second, done)
	})
	s.require(result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "request %+v has the result {%v}", request, result)
}

func TestSoleVoterCompletesEtcdDeletion(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(base *scenario) {
		// A step of the recovery or of the leader deletes 2,000 keys.
		const keyCount, batchSize = 5000, 100
		base.StopLoad()
		s, survivor := newNamespaceScenario(base, 1<<30), base.Nodes[0]
		s.executeRequest(&namespace.Request{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{{ID: 1, TTL: 3000}}})
		s.putValue("other", 1, 0)
		write := &namespace.Request{Kind: namespace.KindTxn, Txn: new(pb.TxnRequest)}
		for start := 0; start < keyCount; start += batchSize {
			write.Txn.Success = nil
			for index := range batchSize {
				put := &pb.PutRequest{Key: fmt.Append(nil, start+index), Lease: 1}
				write.Txn.Success = append(write.Txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
			}
			s.executeRequest(write)
		}
		s.Scheduler.RunFor(time.Second)
		s.target.StepKeyCount = 1
		s.executeRequest(&namespace.Request{Kind: namespace.KindRevokeLease, Leases: []namespace.Lease{{ID: 1}}})
		id := s.FindCell(s.target.Prefix).ID
		// Without its majority, the cell commits no further step.
		s.stepUntil(time.Second, "the survivor has applied the first step", func() bool {
			request := (&namespace.Request{Kind: namespace.KindDescribe}).BuildOperation(&s.target)
			encoded := survivor.running.Replicas.ReadAppliedNamespace(id, s.target.Prefix, request.Value)
			response, err := namespace.DecodeResponse(&cutlinev1.Result{Row: &cutlinev1.Row{Value: encoded}})
			return err == nil && response.IsPending
		})
		startLostNodes := cutPower(s.Nodes[1:])
		s.recoverAllGroups(survivor)
		s.Scheduler.RunFor(2 * failoverTimeout)
		actualCount := s.countSnapshotKeys(survivor, &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: s.GetTrueTime()}})
		s.require(actualCount == 1, "a snapshot has %d keys; expected 1", actualCount)

		// Each of two concurrent etcd calls may request the reopening.
		for range 2 {
			s.executeRequest(&namespace.Request{Kind: namespace.KindPurge})
		}
		requireOneKey := func() {
			read := s.executeRequest(&namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{newRangeOperation(0)}}})
			rows := read.Results[0].Page.DecodeRows()
			s.require(!read.IsPending && len(rows) == 1 && string(rows[0].Key) == "other", "the namespace has %d keys", len(rows))
		}
		requireOneKey()
		for _, request := range []*namespace.Request{
			write, {Kind: namespace.KindDestroy}, {Kind: namespace.KindCompact},
			{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{{ID: 2, TTL: 10}}},
		} {
			s.requireRefusal(request)
		}
		startLostNodes()
		s.waitForHealth()
		requireOneKey()
	})
}

func TestSoleVoterKeepsRestoredLeasesSuspended(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(base *scenario) {
		base.StopLoad()
		s := newNamespaceScenario(base, 1<<20)
		s.target.SuspendsLeases = true
		lease := namespace.Lease{ID: 1, TTL: 60, Deadline: s.GetTrueTime() + time.Minute.Microseconds()}
		s.executeRequest(&namespace.Request{Kind: namespace.KindLoad, Leases: []namespace.Lease{lease}})
		s.executeRequest(&namespace.Request{Kind: namespace.KindFinishLoad})
		s.target.SuspendsLeases = false
		s.Scheduler.RunFor(time.Second)
		startLostNodes := cutPower(s.Nodes[1:])
		s.recoverAllGroups(s.Nodes[0])
		s.requireRefusal(&namespace.Request{Kind: namespace.KindPurge})
		startLostNodes()
		s.waitForHealth()
		s.executeRequest(&namespace.Request{Kind: namespace.KindPurge})
	})
}
