package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The runs have splits, merges, moves between regions, transactions across cells, and faults of nodes and of the stores.
func TestArchivesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/20); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomVariant(t, seed, nil, func(config *Config) { config.HasArchives = true })
		})
	}
}

func (s *scenario) failStore(err error) {
	s.GetStore(formatArchiveURL(0)).SetFaults(func(memorystore.Operation, string) memorystore.Fault { return memorystore.Fault{Err: err} })
}

func (s *scenario) listObjects(prefix string) []objectstore.Object {
	objects, err := s.GetStore(formatArchiveURL(0)).List(context.Background(), prefix, "", 1<<20)
	s.requireSuccess(err)
	return objects
}

func (s *scenario) requireArchived(target Target, expected checker.Outcome) {
	_, err := s.ScanArchives(target, keyspace.Range{})
	s.require(checker.ClassifyError(err) == expected, "a scan of the archives at %+v returns %v; expected %s", target, err, expected)
}

func TestHistoryIsKeptUntilItIsArchived(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		startedAt := s.GetTrueTime()
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		s.failStore(objectstore.ErrFull)
		s.Scheduler.RunFor(4 * s.config.Retention)
		status := s.ListArchives()[0]
		s.require(status.LagMs > 30_000 && strings.Contains(status.Error, "the store is full"), "the status is %v", status)
		s.failStore(nil)
		s.CheckArchives(startedAt, firstCut)

		s.Scheduler.RunFor(3 * time.Second)
		for _, target := range []Target{{Cut: firstCut}, {AsOf: startedAt + (2 * s.config.Retention).Microseconds()}} {
			read := s.scanKeys(target, s.cell.Range)
			s.require(strings.Contains(read.Error, "--archive"), "a scan of the cluster at %+v ends as %s: %s", target, read.Outcome, read.Error)
		}
	})
}

func TestDiskPressureLeavesReportedGapAndNewBase(t *testing.T) {
	config := Config{Budgets: node.Budgets{DiskReserveBytes: 64 << 20, MayShrinkRetention: true}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		s.failStore(objectstore.ErrUnavailable)
		lostAt := s.GetTrueTime() + time.Minute.Microseconds()
		s.Nodes[1].SetDiskCapacity(config.Budgets.DiskReserveBytes * 3 / 2)
		s.Scheduler.RunFor(2 * time.Minute)
		s.failStore(nil)
		lastCut, archives := s.WaitForArchives()
		for _, isOfCuts := range []bool{false, true} {
			s.require(slices.ContainsFunc(archives[0].Gaps, func(gap *cutlinev1.ArchiveGap) bool {
				return gap.After < lostAt && lostAt < gap.Before && (gap.BeforeCut != 0) == isOfCuts
			}), "the status at %d is %v", lostAt, archives[0])
		}
		s.requireArchived(Target{Cut: firstCut}, checker.OutcomeOK)
		s.requireArchived(Target{AsOf: lostAt}, checker.OutcomeExpired)
		s.requireArchived(Target{Cut: lastCut}, checker.OutcomeOK)
	})
}

func TestArchiveRetentionKeepsOnlyPinnedAndRecentObjects(t *testing.T) {
	const retention = 10 * time.Second
	runScenario(t, scenarioOptions{Config: Config{CellsPerRegion: 2}, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		s.StopLoad()
		s.StartArchives(retention)
		writeFor := func(duration time.Duration) (lastCut uint64) {
			for deadline := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < deadline; s.Scheduler.RunFor(300 * time.Millisecond) {
				s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
			}
			lastCut, _ = s.WaitForArchives()
			return lastCut
		}
		pinned := Target{Cut: writeFor(3 * time.Second)}
		s.requireSuccess(s.createPin("close", pinned, s.Nodes...))
		unpinned := Target{Cut: writeFor(15 * time.Second)}
		writeFor(2 * retention)
		objectCount := len(s.listObjects(""))
		writeFor(3 * retention)
		s.require(len(s.listObjects("")) < objectCount*5/4, "the archive has grown from %d to %d objects", objectCount, len(s.listObjects("")))
		s.requireArchived(pinned, checker.OutcomeOK)
		s.requireArchived(unpinned, checker.OutcomeExpired)
		for age := 3 * time.Second; age < retention; age += 250 * time.Millisecond {
			s.requireArchived(Target{AsOf: s.GetTrueTime() - age.Microseconds()}, checker.OutcomeOK)
		}

		record := s.History.Pins[len(s.History.Pins)-1]
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("unpin", s.Nodes...).DeletePin(record, done) }))
		writeFor(3 * time.Second)
		s.requireArchived(pinned, checker.OutcomeExpired)
	})
}

func TestAnotherNodeTakesOverRounds(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		startedAt := s.GetTrueTime()
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		coordinator := s.Nodes[0]
		s.Nodes = slices.Concat(s.Nodes[1:], s.Nodes[:1])
		// The node stays live, but its requests to the store never return.
		coordinator.GetProcess().SetExecutorStalled("store", true)
		s.Scheduler.RunFor(2 * archiveInterval)
		s.WaitForArchives()
		coordinator.GetProcess().SetExecutorStalled("store", false)
		s.Scheduler.RunFor(2 * archiveInterval)
		coordinator.PowerLoss()
		s.WaitForArchives()
		coordinator.Start()

		manifests := s.listObjects(format.ManifestPrefix)
		s.requireSuccess(s.GetStore(formatArchiveURL(0)).Put(context.Background(), manifests[len(manifests)-1].Name, []byte("damaged")))
		lastCut, _ := s.WaitForArchives()
		s.requireArchived(Target{Cut: lastCut}, checker.OutcomeOK)
		s.requireSuccess(s.GetStore(formatArchiveURL(0)).Delete(context.Background(), manifests[len(manifests)-1].Name))
		s.CheckArchives(startedAt, firstCut)
	})
}

func TestNewRegionArchivesHistoryThatOldRegionCouldNot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, meanDelay: time.Second}, func(s *scenario) {
		startedAt := s.GetTrueTime()
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		store := s.GetStore(formatArchiveURL(1))
		store.SetFaults(func(memorystore.Operation, string) memorystore.Fault {
			return memorystore.Fault{Err: objectstore.ErrFull}
		})
		s.Scheduler.RunFor(30 * archiveInterval)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			Request(s.Nodes[0], attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
				running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte("r01"), Region: new("r00")}, serverTimeout, respond)
			}, func(_ *cutlinev1.Rule, err error) { done(err) })
		}))
		s.WaitUntil(RecoveryTimeout, "the cell has moved", func() bool { return s.GetDirectory().FindCellByID(s.cell.ID).Region == "r00" })
		s.Scheduler.RunFor(3 * archiveInterval)
		store.SetFaults(nil)
		s.CheckArchives(startedAt, firstCut)
	})
}

func TestHungUploaderDelaysOneRound(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: time.Second}, func(s *scenario) {
		s.StartArchives(0)
		s.WaitForArchives()
		process := s.ListReplicaNodes(s.cell.ID)[0].GetProcess()
		process.SetExecutorStalled(node.ArchiveExecutor, true)
		s.Scheduler.RunFor(45 * time.Second)
		for range 10 {
			s.Scheduler.RunFor(archiveInterval)
			s.require(s.ListArchives()[0].LagMs < 4000, "the status is %v", s.ListArchives())
		}
		process.SetExecutorStalled(node.ArchiveExecutor, false)
	})
}

func TestArchiveContinuesAfterLostInterval(t *testing.T) {
	config := Config{RegionCount: 3, HasRecoveries: true}
	runSeeds(t, scenarioOptions{Config: config, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		s.StopLoad()
		s.StartArchives(0)
		key, region := formatKey(s.cell, "key"), s.ListRegionNodes(2)
		kept := s.requireAcknowledged(s.putKey(key, region...))
		s.WaitForArchives()
		// The archive gets a write that the source of the recovery lacks.
		source := excludeNodes(region, s.ListReplicaNodes(rootID)...)[0]
		lostNodes := excludeNodes(region, source)
		source.Kill()
		s.Scheduler.RunFor(failoverTimeout)
		s.requireAcknowledged(s.putKey(key, lostNodes...))
		s.WaitForArchives()
		for _, victim := range lostNodes {
			victim.Destroy()
		}
		source.Start()
		s.Scheduler.RunFor(failoverTimeout)
		s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(1)...)
		lastCut, archives := s.WaitForArchives()
		gaps := archives[2].Gaps
		s.require(len(gaps) == 1 && gaps[0].Lost && gaps[0].After >= kept.Revision, "the status is %v", archives[2])
		for _, target := range []Target{{Cut: lastCut}, {AsOf: kept.Revision}, {AsOf: gaps[0].Before}} {
			read, err := s.ScanArchives(target, keyspace.NewKeyRange([]byte(key)))
			s.require(err == nil && len(read.Rows) == 1 && read.Rows[0].Revision == kept.Revision, "the read at %+v is %+v with error %v", target, read, err)
		}
		s.requireArchived(Target{AsOf: gaps[0].Before - 1}, checker.OutcomeExpired)
	})
}

func TestSetArchiveRefusesUnusableStores(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: time.Second}, func(s *scenario) {
		ctx := context.Background()
		s.requireSuccess(s.GetStore("s3://other").Put(ctx, format.IdentityName, []byte(`{"format_version":1,"cluster_id":"other","region":"r00"}`)))
		s.requireSuccess(s.GetStore("file:///etc").Put(ctx, "passwd", nil))
		s.GetStore("s3://read-only").SetFaults(func(operation memorystore.Operation, _ string) memorystore.Fault {
			return map[memorystore.Operation]memorystore.Fault{memorystore.OperationPut: {Err: objectstore.ErrAccessDenied}}[operation]
		})
		for _, refused := range [][2]string{
			{"s3://other", "of cluster other"}, {"file:///etc", "not empty"}, {"file:///data/archive", "within the data directory"},
			{"s3://read-only", "access is denied"}, {"s3://user:secret@bucket", "has credentials"}, {"", "has no archive"},
		} {
			err := s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00", Url: refused[0]})
			s.require(err != nil && strings.Contains(err.Error(), refused[1]) && !strings.Contains(err.Error(), "secret"), "%q gives %v", refused[0], err)
		}
		s.require(len(s.ListArchives()) == 0, "the archives are %v", s.ListArchives())

		s.StartArchives(0)
		s.WaitForArchives()
		s.requireSuccess(s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00"}))
		s.Scheduler.RunFor(3 * archiveInterval)
		objectCount := len(s.listObjects(""))
		s.Scheduler.RunFor(3 * archiveInterval)
		s.require(len(s.listObjects("")) == objectCount && len(s.ListArchives()) == 0, "the uploads continue")
		s.require(len(s.ListAuditRecords(cutlinev1.AuditArchiveDisable, s.Nodes...)) == 1, "the audit log lacks the change")
	})
}

func TestArchiveWaitsForFinalizedUpgrade(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{FeatureLevel: directory.FeatureLevelArchive - 1}, meanDelay: time.Second}, func(s *scenario) {
		err := s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00", Url: formatArchiveURL(0)})
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the request returns %v", err)
	})
}

func TestArchiveRetentionIsNotAppliedToAnotherURL(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: time.Second}, func(s *scenario) {
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		s.requireSuccess(s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00", Url: "s3://trial", RetentionMs: new(uint64(1000))}))
		s.Scheduler.RunFor(5 * archiveInterval)
		s.requireSuccess(s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00", Url: formatArchiveURL(0)}))
		s.Scheduler.RunFor(5 * archiveInterval)
		s.requireArchived(Target{Cut: firstCut}, checker.OutcomeOK)
	})
}

// The directory is unmounted during each write of an object, so that write reaches the disk below the mount point.
func TestWriteToUnmountedDirectoryReleasesNoHistory(t *testing.T) {
	const url = "file:///mnt/archive"
	for _, prefix := range []string{format.ManifestPrefix, format.DataPrefix} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
				s.requireSuccess(s.SetArchive(&cutlinev1.SetArchiveRequest{Region: "r00", Url: url, IntervalMs: new(uint64(1000))}))
				s.WaitForArchives()
				isUnmounted := false
				s.GetStore(url).SetFaults(func(operation memorystore.Operation, name string) (fault memorystore.Fault) {
					if isUnmounted && name == format.IdentityName {
						fault.Err = objectstore.ErrNotFound
					}
					isUnmounted = operation == memorystore.OperationPut && strings.HasPrefix(name, prefix)
					return fault
				})
				s.Scheduler.RunFor(10 * time.Second)
				status := s.ListArchives()[0]
				s.require(status.LagMs > 8000 && strings.Contains(status.Error, "after the write of "+prefix), "the status is %v", status)
			})
		})
	}
}

// The keys of a cell also have different floors if it has merged and moved since the last upload of its old region.
func TestFirstUploadStartsAtFloorOfEachKey(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: time.Second}, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "key")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			Request(s.Nodes[0], attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
				running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(key), RetentionMs: new(uint64(3_600_000))}, serverTimeout, respond)
			}, func(_ *cutlinev1.Rule, err error) { done(err) })
		}))
		written := s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.Scheduler.RunFor(3 * s.config.Retention)
		s.StartArchives(0)
		s.WaitForArchives()
		read, err := s.ScanArchives(Target{AsOf: written.Revision}, keyspace.NewKeyRange([]byte(key)))
		s.require(err == nil && len(read.Rows) == 1 && read.Rows[0].Revision == written.Revision, "the read is %+v with error %v", read, err)
	})
}
