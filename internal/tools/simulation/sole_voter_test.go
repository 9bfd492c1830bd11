package simulation

import (
	"testing"
	"time"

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
