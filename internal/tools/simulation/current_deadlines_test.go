package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/node"
)

func TestIsolatedFollowerMovesDeadlinesOnlyOnRequest(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		expiringKey, permanentKey := formatLeasedKey(s.cell, "expiring"), formatKey(s.cell, "permanent")
		s.newLeaseStore(leader).requirePut(expiringKey, &cutlinev1.PutRequest{TtlMs: 20_000})
		revision := s.requireAcknowledged(s.putKey(permanentKey, leader)).Revision
		readDeadline := func(entry *Node, key string, estimatesOutage bool) (int64, error) {
			request := &cutlinev1.ScanRequest{
				Range: &cutlinev1.KeyRange{Prefix: []byte(key)}, TimeoutMs: 1500,
				Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: revision}},
			}
			page, err := awaitRequest(s, entry, func(running *node.Node, respond func(*replica.Page, error)) {
				running.Gateway.OpenScan(request, false, func(scan *gateway.Scan, err error) {
					s.requireSuccess(err)
					scan.UseCurrentDeadlines(estimatesOutage)
					scan.ReadNext(respond)
				})
			})
			if err != nil {
				return 0, err
			}
			return page.Rows[0].ExpiresAt, nil
		}
		s.Scheduler.RunFor(3 * time.Second)
		follower := followers[0]
		expected, err := readDeadline(follower, expiringKey, false)
		s.require(err == nil && expected != 0, "the follower has the deadline %d, and the error %v", expected, err)

		s.partitionNodes(follower)
		s.Scheduler.RunFor(5 * time.Second)
		deadline, err := readDeadline(follower, expiringKey, false)
		s.require(err != nil, "the isolated follower has the deadline %d; the leader has %d", deadline, expected)
		_, err = readDeadline(follower, permanentKey, false)
		s.requireSuccess(err)
		deadline, err = readDeadline(follower, expiringKey, true)
		s.require(err == nil && deadline > expected, "the estimate is %d, with the error %v; expected above %d", deadline, err, expected)
		s.Network.Heal()
		s.Scheduler.RunFor(20 * time.Second)
	})
}
