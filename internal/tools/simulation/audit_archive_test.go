package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// grantServices sets one grant for each of serviceCount principals.
func (s *scenario) grantServices(serviceCount int) {
	const batchSize = 4000
	for first := 0; first < serviceCount; first += batchSize {
		request := new(cutlinev1.UpdateAccessRequest)
		for index := first; index < first+batchSize; index++ {
			request.Grants = append(request.Grants, &cutlinev1.Grant{
				Principal: fmt.Sprint("service-", index), Prefix: fmt.Appendf(nil, "services/%05d/", index),
				Level: cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE,
			})
		}
		_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.UpdateAccessResponse, error)) {
			running.UpdateAccess(directory.AdminPrincipalID, request, 10*time.Second, respond)
		})
		s.requireSuccess(err)
	}
}

// requireServiceRecords requires each record of grantServices once, in order.
func (s *scenario) requireServiceRecords(phase string, serviceCount int, gateways ...*Node) {
	request, recordCount := &cutlinev1.ListAuditRecordsRequest{Action: "grant"}, 0
	for hasMore, pageCount := true, 0; hasMore; pageCount++ {
		type response = cutlinev1.ListAuditRecordsResponse
		page, err := awaitRequest(s, gateways[pageCount%len(gateways)], func(running *node.Node, respond func(*response, error)) {
			running.ListAuditRecords(request, 5*time.Second, respond)
		})
		s.requireSuccess(err)
		s.require(len(page.Gaps) == 0, "%s, the log has the gaps %v", phase, page.Gaps)
		for _, record := range page.Records {
			s.require(string(record.Target) == fmt.Sprintf("services/%05d/", recordCount), "%s, record %d is {%v}", phase, recordCount, record)
			request.AfterNumber = record.Number
			recordCount++
		}
		hasMore = page.HasMore
	}
	s.require(recordCount == serviceCount, "%s, the log has %d records; expected %d", phase, recordCount, serviceCount)
}

func TestAuditLogKeepsGrantsOfLargeFleet(t *testing.T) {
	const serviceCount = 40_000
	options := newSingleRegionRecoveryOptions()
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.grantServices(serviceCount)
		s.requireServiceRecords("at first", serviceCount, s.Nodes...)

		// Each replica has another corrupt file, so none can copy the checkpoint of a peer as it is.
		s.Scheduler.RunFor(2 * time.Second)
		replicas := s.ListReplicaNodes(rootID)
		start := cutPower(s.Nodes)
		for index, victim := range replicas {
			files := slices.DeleteFunc(listFiles(victim, ""), func(file environment.FileEntry) bool {
				return !strings.Contains(file.Path, "/groups/1-") || !strings.HasSuffix(file.Path, ".data") || file.Size < 256<<10
			})
			s.require(len(files) > len(replicas), "%s has only %d files of the audit log", victim.Identity.Name, len(files))
			s.requireSuccess(flipBits(victim.Machine.GetDisk(), files[index]))
		}
		start()
		s.Scheduler.RunFor(RecoveryTimeout)
		for _, victim := range replicas {
			isRepaired := s.countInstalledCheckpoints(victim, rootID) > 0 && !victim.GetRunning().Host.GetGroup(rootID).IsAwaitingRepair()
			s.require(isRepaired, "%s has not repaired its audit log", victim.Identity.Name)
		}
		s.requireServiceRecords("after a repair", serviceCount, s.Nodes...)

		leader, followers := s.getRoles(rootID)
		leader.Destroy()
		followers[1].Destroy()
		s.Scheduler.RunFor(10 * time.Second)
		for _, request := range []*cutlinev1.RecoverRequest{newRootRecovery(), newPrefixRecovery("")} {
			request.AcceptDataLoss = true
			request.StoppedNodes = []string{leader.Identity.Name, followers[1].Identity.Name}
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				finish := func(_ *cutlinev1.RecoverResponse, err error) { done(err) }
				followers[0].GetRunning().RecoverAs(directory.AdminPrincipalID, request, recoverTimeout, finish)
			}))
			s.Scheduler.RunFor(10 * time.Second)
		}
		s.requireServiceRecords("after a recovery of the root", serviceCount, followers[0])
	})
}

func TestRecoveredRootWithDamagedAuditFileGetsVoters(t *testing.T) {
	testRootRecoveryWithDamagedAuditFile(t, func(source *Node, file environment.FileEntry) error {
		return flipBits(source.Machine.GetDisk(), file)
	})
}

func testRootRecoveryWithDamagedAuditFile(t *testing.T, damageFile func(source *Node, file environment.FileEntry) error) {
	const serviceCount = 24_000
	options := newSingleRegionRecoveryOptions()
	options.NodesPerRegion = 6
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.grantServices(serviceCount)
		s.Scheduler.RunFor(2 * time.Second)
		leader, followers := s.getRoles(rootID)
		source := followers[0]
		files := listAuditFiles(source)
		leader.Destroy()
		followers[1].Destroy()
		s.requireSuccess(damageFile(source, files[1]))
		s.Scheduler.RunFor(10 * time.Second)
		request := newRootRecovery()
		request.AcceptDataLoss = true
		request.StoppedNodes = []string{leader.Identity.Name, followers[1].Identity.Name}
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			finish := func(_ *cutlinev1.RecoverResponse, err error) { done(err) }
			source.GetRunning().RecoverAs(directory.AdminPrincipalID, request, recoverTimeout, finish)
		}))
		s.WaitUntil(RecoveryTimeout, "the root has three voters and is repaired", func() bool {
			root := source.GetGroup(rootID)
			return len(root.GetMembership().Voters) == 3 && !root.GetMembership().IsChanging() && !root.IsAwaitingRepair()
		})

		// The records before and after the file remain, and its gap ends with the last missing record.
		var numbers []uint64
		var gaps []*cutlinev1.AuditGap
		for query, hasMore := (&cutlinev1.ListAuditRecordsRequest{Action: "grant"}), true; hasMore; {
			page, err := awaitRequest(s, source, func(running *node.Node, respond func(*cutlinev1.ListAuditRecordsResponse, error)) {
				running.ListAuditRecords(query, 5*time.Second, respond)
			})
			s.requireSuccess(err)
			if len(numbers) == 0 {
				gaps = page.Gaps
			}
			for _, record := range page.Records {
				numbers = append(numbers, record.Number)
				query.AfterNumber = record.Number
			}
			hasMore = page.HasMore
		}
		s.require(len(gaps) == 1, "the log has the gaps %v; expected one", gaps)
		index, isListed := slices.BinarySearch(numbers, gaps[0].LastNumber+1)
		s.require(isListed && index > 0, "the gap %v is not between two of the %d records", gaps[0], len(numbers))
		missingCount := int(gaps[0].LastNumber - numbers[index-1])
		s.require(len(numbers)+missingCount == serviceCount && missingCount <= serviceCount/3,
			"the log has %d records and a gap of %d; expected %d in all", len(numbers), missingCount, serviceCount)
	})
}

func TestRootIsRecoveredAfterRestartWithTruncatedAuditFile(t *testing.T) {
	testRootRecoveryWithDamagedAuditFile(t, func(source *Node, file environment.FileEntry) error {
		defer cutPower([]*Node{source})()
		return truncateFile(source.Machine.GetDisk(), file)
	})
}

func TestRootIsRecoveredAfterRestartWithMissingAuditFile(t *testing.T) {
	testRootRecoveryWithDamagedAuditFile(t, func(source *Node, file environment.FileEntry) error {
		defer cutPower([]*Node{source})()
		return source.Machine.GetDisk().Mount().Remove(file.Path)
	})
}

// listAuditFiles distinguishes them from the other files of the root by their size.
func listAuditFiles(member *Node) []environment.FileEntry {
	return slices.DeleteFunc(listFiles(member, ""), func(file environment.FileEntry) bool {
		return !strings.Contains(file.Path, "/groups/1-") || !strings.HasSuffix(file.Path, ".data") || file.Size < 256<<10
	})
}
