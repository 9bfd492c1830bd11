package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// lostRegionLead exceeds the duration of a recovery.
const lostRegionLead = 20 * time.Second

func newIntervalEndOptions() scenarioOptions {
	options := newClockOptions(3)
	options.HasRecoveries = true
	return options
}

// restartAhead restarts nodes of region r02 with wall clocks that are lostRegionLead ahead. They must be cut off.
func (s *scenario) restartAhead(nodes ...*Node) {
	s.invariants.expectedLead = lostRegionLead
	s.restartWithClockStep(0, lostRegionLead, nodes...)
}

// destroyNodes returns the last revision that lostNodes have shown to a client. A put would miss its deadline in a
// region that is ahead, so that is the revision of a get.
func (s *scenario) destroyNodes(lostNodes []*Node) int64 {
	s.partitionNodes(lostNodes...)
	s.Scheduler.RunFor(10 * time.Second)
	read := s.requireAcknowledged(s.getKey(formatKey(s.cell, "key"), lostNodes...))
	for _, victim := range lostNodes {
		victim.Destroy()
	}
	s.Network.Heal()
	// The survivors reconnect.
	s.Scheduler.RunFor(2 * time.Second)
	return read.Revision
}

func (s *scenario) recoverCell(gateways ...*Node) *cutlinev1.GroupRecovery {
	return findRecovery(s.RecoverGroups(newPrefixRecovery("r02"), gateways...), s.cell.ID)
}

// The region gets its lead while it reaches neither the root nor any other region, so only the log of the third voter
// shows it.
func TestLostIntervalCoversLeadThatOnlyLogShows(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.StopLoad()
		region := s.ListRegionNodes(2)
		source := excludeNodes(region, s.ListReplicaNodes(rootID)...)[0]
		s.partitionNodes(region...)
		s.restartAhead(region...)
		s.Scheduler.RunFor(failoverTimeout)
		s.blockLinks([]*Node{source}, excludeNodes(region, source))
		s.Scheduler.RunFor(3 * time.Second)
		revision := s.destroyNodes(excludeNodes(region, source))
		recovered := s.recoverCell(s.ListRegionNodes(1)...)
		s.require(recovered.LostThrough >= revision, "the interval {%v} omits revision %d", recovered, revision)
		s.Scheduler.RunFor(lostRegionLead)
		s.requireLostInterval(source, Target{AsOf: revision}, s.cell.Range)
	})
}

// The survivors are suspended while the lost regions keep writing at the right time.
func TestRecoveryWaitsWhileSurvivorsAreBehindTheirWallClocks(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		survivors := s.ListRegionNodes(1)
		lostNodes := excludeNodes(s.Nodes, survivors...)
		s.partitionNodes(lostNodes...)
		for _, survivor := range survivors {
			survivor.GetProcess().Pause()
		}
		const suspendDuration = time.Minute
		s.Scheduler.RunFor(suspendDuration)
		for _, survivor := range survivors {
			survivor.GetProcess().StepElapsed(-suspendDuration)
			survivor.GetProcess().Resume()
		}
		revision := s.destroyNodes(lostNodes)
		s.RecoverGroups(newRootRecovery(), survivors...)
		response, err := s.requestRecovery(newPrefixRecovery("r02"), survivors...)
		s.require(err != nil && strings.Contains(err.Error(), "1m0s behind"), "the recovery returned {%v} and error %v", response, err)

		survivors[0].AcceptedTime = s.GetTrueTime()
		restartNodes(survivors[0])
		recovered := s.recoverCell(survivors...)
		s.require(recovered.LostThrough >= revision, "the interval {%v} omits revision %d", recovered, revision)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "new"), survivors...)
	})
}

// The survivors are in the same state for every lead that the lost voters get after their last contact.
func TestKnownBugLostIntervalOmitsStepThatNoSurvivorHasSeen(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.StopLoad()
		lostNodes := s.ListRegionNodes(2)[1:]
		s.partitionNodes(lostNodes...)
		s.restartAhead(lostNodes...)
		revision := s.destroyNodes(lostNodes)
		recovered := s.recoverCell(s.ListRegionNodes(1)...)
		s.require(recovered.LostThrough < revision, "the interval {%v} has revision %d, so the known bug is fixed", recovered, revision)
	})
}

// It shows each wrong answer for a lost revision above the interval.
func TestKnownBugLostRevisionAboveIntervalGetsSecondMeaning(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.StopLoad()
		lostNodes, gateways := s.ListRegionNodes(2)[1:], s.ListRegionNodes(1)
		s.partitionNodes(lostNodes...)
		s.restartAhead(lostNodes...)
		s.Scheduler.RunFor(2 * failoverTimeout)
		// The node sets the deadline of a put that has none.
		put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatKey(s.cell, "lost"))
		lost := Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(lostNodes[0], put, time.Second, done) })
		s.require(lost.Error == nil, "the put has failed: %v", lost.Error)
		listKeysAsOfLostPut := func(gateway *Node) (keys []checker.ByteString) {
			for _, row := range s.scanThrough(gateway, Target{AsOf: lost.Revision}, getScenarioRange(s.cell)).Rows {
				keys = append(keys, row.Key)
			}
			return keys
		}
		before := listKeysAsOfLostPut(lostNodes[0])
		for _, victim := range lostNodes {
			victim.Destroy()
		}
		s.Network.Heal()
		s.AddNode(2, lostNodes[0].Identity.Zone)
		s.Scheduler.RunFor(2 * time.Second)
		s.expectUnreportedLoss(string(put.Key), lost.Revision)
		s.recoverCell(gateways...)

		later := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "later"), gateways...)
		s.require(later.Revision < lost.Revision, "revision %d follows %d, so the bug is fixed", later.Revision, lost.Revision)
		s.Scheduler.RunFor(time.Duration(lost.Revision-s.GetTrueTime())*time.Microsecond + time.Second)
		after := listKeysAsOfLostPut(gateways[0])
		s.require(len(before) == 1 && slices.Equal(after, []checker.ByteString{later.Key}),
			"the snapshot had the keys %q, and has %q; expected the lost put, and then the later one", before, after)
		s.waitForContainingCut(&checker.Operation{Key: checker.ByteString(put.Key), Revision: lost.Revision}, gateways...)
	})
}

// The revisions of the cell continue 43 s ahead after a day of silence, which must not end a TTL early.
func TestDriftMarginDelaysWritesAndShortensNoTTL(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		const silence, margin, ttl = 24 * time.Hour, 44 * time.Second, 24*time.Hour + time.Minute
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		lostNodes, key := s.ListRegionNodes(2), formatLeasedKey(s.cell, "expiring")
		survivors := excludeNodes(s.Nodes, lostNodes...)
		store, expiry := s.newLeaseStore(survivors...), s.Scheduler.GetTime()+ttl
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		s.Scheduler.RunFor(2 * time.Second)
		cutPower(lostNodes)
		s.invariants.expectedLead = margin
		s.restartWithClockStep(silence, 0, survivors...)
		recovered := s.recoverCell(survivors...)
		lead := time.Duration(recovered.LostThrough-s.GetTrueTime()) * time.Microsecond
		s.require(margin-10*time.Second < lead && lead < margin, "the interval ends %v ahead; expected almost %v", lead, margin)
		s.waitForPut(margin, formatKey(s.cell, "new"), survivors...)
		s.require(s.Scheduler.GetTime() < expiry-time.Second, "the recovery has outlasted the TTL of %v", ttl)
		s.Scheduler.RunFor(expiry - time.Second - s.Scheduler.GetTime())
		s.requireSuccess(store.GetKey(key))
	})
}

// recoverFromRestartedSource stops the only replica that will survive while its region is ahead, and starts it after
// 13 s and extraDowntime. It returns the end of the interval, the last revision of the lost voters, and the time of
// their region at the call of recover.
func (s *scenario) recoverFromRestartedSource(extraDowntime time.Duration) (lostThrough, revision, lostTime int64) {
	s.StopLoad()
	region := s.ListRegionNodes(2)
	source := excludeNodes(region, s.ListReplicaNodes(rootID)...)[0]
	s.partitionNodes(region...)
	s.restartAhead(region...)
	s.Scheduler.RunFor(failoverTimeout)
	source.Kill()
	s.Scheduler.RunFor(3*time.Second + extraDowntime)
	revision = s.destroyNodes(excludeNodes(region, source))
	source.Start()
	s.Scheduler.RunFor(2 * time.Second)
	lostTime = s.GetTrueTime() + lostRegionLead.Microseconds()
	return s.recoverCell(s.ListRegionNodes(1)...).LostThrough, revision, lostTime
}

func TestLostIntervalCoversStepThatOnlyRestartedSourceHasSeen(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		lostThrough, revision, _ := s.recoverFromRestartedSource(0)
		s.require(lostThrough >= revision, "the interval ends at %d, and omits revision %d", lostThrough, revision)
	})
}

// The cluster time has passed the log of the source, so only its wall clock shows the lead.
func TestLostIntervalCoversStepBelowDowntimeOfSource(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		lostThrough, revision, lostTime := s.recoverFromRestartedSource(lostRegionLead)
		// The lost voters have answered a get, and the recovery must also cover their time since then.
		s.require(lostThrough >= max(revision, lostTime), "the interval ends at %d, and omits revision %d or time %d", lostThrough, revision, lostTime)
	})
}

func TestWrongClockOfRestartedSourceDelaysNoWrite(t *testing.T) {
	runSeeds(t, newIntervalEndOptions(), func(s *scenario) {
		s.StopLoad()
		region, gateways := s.ListRegionNodes(2), s.ListRegionNodes(1)
		source := excludeNodes(region, s.ListReplicaNodes(rootID)...)[0]
		source.Kill()
		lostNodes := excludeNodes(region, source)
		for _, victim := range lostNodes {
			victim.Destroy()
		}
		source.Machine.StepClock(24 * time.Hour)
		s.Scheduler.RunFor(lostRegionLead)
		source.Start()
		s.Scheduler.RunFor(2 * time.Second)
		recovered := s.recoverCell(gateways...)
		s.require(recovered.LostThrough <= s.GetTrueTime()+time.Second.Microseconds(), "the interval {%v} ends in the future", recovered)
	})
}
