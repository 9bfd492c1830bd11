package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// recoveryDuration covers two surveys of silent nodes, the delay between them, and the start of the source.
const recoveryDuration = 9 * time.Second

// newDonorOptions gives the donor history files.
func newDonorOptions() scenarioOptions {
	options := getLightRecoveryOptions()
	options.Tuning.FlushInterval = time.Second
	return options
}

// scheduleDuringRecovery runs injectFault at a random time of a recovery that starts now.
func (p *staleParent) scheduleDuringRecovery(injectFault func()) {
	p.Scheduler.Schedule(chooseDuration(p.random, 0, recoveryDuration), injectFault)
}

func TestDonorGivesKeysToChildDespiteFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(p *staleParent){
		"copied directory": func(p *staleParent) {
			newDisaster(p.scenario).copyDirectory(p.staleMirror)
			p.swapRegions()
		},
		"directory is copied during the command": func(p *staleParent) {
			p.swapRegions()
			p.scheduleDuringRecovery(func() {
				newDisaster(p.scenario).copyDirectory(p.staleMirror)
				p.staleMirror.Start()
			})
		},
		"catches up during the command": func(p *staleParent) {
			p.moveParentToSurvivors()
			// Only the leader of the parent sends entries, and the gateway is another node.
			leader := p.FindLeader(p.cell.ID)
			p.survivors = excludeNodes(p.survivors, leader)
			p.blockLinks([]*Node{leader}, []*Node{p.staleMirror})
			p.swapRegions()
			p.scheduleDuringRecovery(p.Network.Heal)
		},
		"writes of the child fail": func(p *staleParent) {
			p.swapRegions()
			p.staleMirror.InjectDiskFault(environment.Fault{
				Operations: environment.OperationWrite | environment.OperationSync, PathSubstring: formatGroupPath(p.child.ID),
				SkipCount: p.random.IntN(4), FailureCount: 1 + p.random.IntN(4),
			})
		},
		"reads of the donor fail": func(p *staleParent) {
			p.swapRegions()
			p.staleMirror.InjectDiskFault(environment.Fault{
				Operations: environment.OperationRead, PathSubstring: "/groups/",
				SkipCount: p.random.IntN(4), FailureCount: 1 + p.random.IntN(4),
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newDonorOptions(), func(s *scenario) {
				parent := newStaleParent(s)
				injectFault(parent)
				faultEnd := s.Scheduler.GetTime() + recoveryDuration
				s.RecoverGroups(newPrefixRecovery("r02"), parent.survivors...)
				s.Scheduler.RunFor(max(0, faultEnd-s.Scheduler.GetTime()) + failoverTimeout)
				parent.recoverChild("r02")
				parent.requireParent()
			})
		})
	}
}

// The donor has loaded its records, so it finds the corruption only after the root has decided the recovery.
func TestChildOfCorruptDonorStartsEmptyOnlyOnRequest(t *testing.T) {
	runSeeds(t, newDonorOptions(), func(s *scenario) {
		p := newStaleParent(s)
		p.swapRegions()
		p.damageFiles(p.staleMirror, formatGroupPath(p.cell.ID)+`.*\.data$`, flipBits)
		request := newPrefixRecovery("r02")
		p.WaitUntil(RecoveryTimeout, "the child has no source", func() bool {
			response, _ := p.requestRecovery(request, p.survivors...)
			return findRecovery(response, p.child.ID).GetState() == cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE
		})
		read := p.getKey(string(p.childWrite.Key), p.survivors...)
		p.require(read.Outcome == checker.OutcomeRefused, "a get of the child has the outcome %s", read.Outcome)
		request.AllowEmpty = true
		recovered := findRecovery(p.RecoverGroups(request, p.survivors...), p.child.ID)
		p.require(recovered.Empty && recovered.LostAfter == 0, "the child has the recovery {%v}; expected the loss of all revisions", recovered)
		p.waitForPut(RecoveryTimeout, formatKey(p.cell, "child-new"), p.survivors...)
		p.requireParent()
	})
}

// The donor has missed the revocation of the former holder of a lock, and the acquisition by its successor.
func TestLeasesAndLocksOfDerivedChild(t *testing.T) {
	runSeeds(t, newDonorOptions(), func(s *scenario) {
		store := s.newRegionalLeaseStore(1)
		formatChildKey := func(name string) string { return formatKey(s.cell, "child-"+name) }
		putFencedKey := func(id int64) error {
			_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(formatChildKey("fenced")), FenceLease: id})
			return err
		}
		lock, leasedKey, expiringKey := formatChildKey("lock"), formatChildKey("leased"), formatChildKey("expiring")
		formerID, lostID, keptID := store.requireLease(time.Hour), store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(lock, formerID))
		s.requireSuccess(putFencedKey(formerID))
		store.requirePut(leasedKey, &cutlinev1.PutRequest{Lease: keptID})
		const ttl = 90 * time.Second
		expiry := s.Scheduler.GetTime() + ttl
		store.requirePut(expiringKey, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})

		p := newStaleParent(s)
		s.requireSuccess(store.RevokeLease(formerID))
		s.requireSuccess(store.acquireToken(lock, lostID))
		s.requireSuccess(putFencedKey(lostID))
		p.swapRegions()
		p.recoverChild("r02")
		successorID := store.requireLease(time.Hour)
		s.WaitUntil(RecoveryTimeout, "the lock is acquired", func() bool { return store.acquireToken(lock, successorID) == nil })
		s.require(store.tokens[successorID].Revision > store.tokens[lostID].Revision, "the tokens are %v", store.tokens)
		s.requireSuccess(putFencedKey(successorID))
		for _, id := range []int64{formerID, lostID} {
			err := putFencedKey(id)
			s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the put with the fence %x has the error %v", id, err)
		}

		s.require(s.Scheduler.GetTime() < expiry-time.Second, "the recovery has outlasted the TTL of %v", ttl)
		s.Scheduler.RunFor(expiry - time.Second - s.Scheduler.GetTime())
		s.requireSuccess(store.GetKey(expiringKey))
		s.WaitUntil(2*RecoveryTimeout, "the key with a TTL expires", func() bool { return store.isAbsent(expiringKey) })
		s.requireSuccess(store.GetKey(leasedKey))
		s.requireSuccess(store.RevokeLease(keptID))
		s.require(store.isAbsent(leasedKey), "the key remains after the revocation of its lease")
	})
}

// The namespace of the load continues from a donor, and the checker requires one state for each of its revisions.
func TestNamespaceOfDerivedChild(t *testing.T) {
	runSeeds(t, newDonorOptions(), func(s *scenario) {
		lostNodes := s.ListRegionNodes(2)
		operator := s.NewClient("operator", lostNodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion(keyspace.NamespaceRoot, "r02", done) }))
		s.MirrorPrefix(keyspace.NamespaceRoot, "r00", "r01")
		s.StartNamespaceLoad()
		s.Scheduler.RunFor(5 * time.Second)
		startStaleNodes := cutPower(s.ListRegionNodes(0))
		childPrefix := string(keyspace.BuildNamespaceRegionPrefix("r00"))
		s.WaitUntil(RecoveryTimeout, "the rule is set", func() bool {
			return Await(s.Cluster, func(done func(error)) { operator.SetMirrors(childPrefix, []string{"r00"}, done) }) == nil
		})
		s.Scheduler.RunFor(10 * time.Second)
		startLostNodes := cutPower(lostNodes)
		startStaleNodes()
		request := newPrefixRecovery("")
		request.AllowEmpty = true
		s.RecoverGroups(request, s.ListRegionNodes(1)...)
		s.require(len(s.invariants.derivedLogs) > 0, "no cell has had a donor")
		recoveredAt := s.GetTimestamp()
		s.WaitUntil(RecoveryTimeout, "the namespace has accepted a write", func() bool {
			return slices.ContainsFunc(s.History.NamespaceCalls, func(call *checker.NamespaceCall) bool {
				return call.Call > recoveredAt && call.HasChanged
			})
		})
		startLostNodes()
		s.Scheduler.RunFor(10 * time.Second)
		s.Finish(0)
	})
}
