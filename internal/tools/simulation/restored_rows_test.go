package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

func TestRestoredRowThatExpiresInFlightKeepsLiveKey(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "key")
		store.requirePut(key, new(cutlinev1.PutRequest))
		row := &cutlinev1.Row{Key: []byte(key), Revision: 1, Version: 1, ExpiresAt: s.GetTrueTime() + time.Second.Microseconds()}
		delayed := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: row.Key, Value: cutlinev1.AppendRestoredRow(nil, row),
		}
		s.Scheduler.RunFor(3 * time.Second)
		s.requireSuccess(store.GetKey(key))
		_, err := store.executeUnrecorded(delayed)
		s.requireSuccess(err)
		s.Scheduler.RunFor(3 * time.Second)
		s.requireSuccess(store.GetKey(key))
	})
}

// upgradeNodes restarts all nodes with level, and waits until that is enabled.
func (s *scenario) upgradeNodes(level directory.FeatureLevel) {
	for _, member := range s.Nodes {
		restartWithLevel(member, level)
	}
	s.waitForEnabledLevel(s.Nodes, level)
	s.waitForHealth()
}

func TestScanForBackupFailsAtDeadlineThatItCannotMove(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{HasInitialFeatureLevel: true}, seedCount: 1}, func(s *scenario) {
		scanKey := func(name string, ttlMs uint64) error {
			key := []byte(formatLeasedKey(s.cell, name))
			revision, err := s.newLeaseStore(s.Nodes...).PutKey(&cutlinev1.PutRequest{Key: key, TtlMs: ttlMs})
			s.requireSuccess(err)
			request := &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Prefix: key}, Snapshot: Target{AsOf: revision}.getSnapshot()}
			_, err = awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*replica.Page, error)) {
				running.Gateway.OpenScan(request, false, func(scan *gateway.Scan, err error) {
					s.requireSuccess(err)
					scan.UseCurrentDeadlines()
					scan.ReadNext(respond)
				})
			})
			return err
		}
		s.upgradeNodes(directory.FeatureLevelStrictApply - 1)
		s.requireSuccess(scanKey("permanent", 0))
		err := scanKey("temporary", 60_000)
		s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the scan returned %v, expected INVALID", err)
		s.upgradeNodes(directory.FeatureLevelStrictApply)
		s.requireSuccess(scanKey("temporary", 60_000))
	})
}
