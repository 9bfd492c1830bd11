package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	shareReserveBytes = 4 << 20
	shareFreeBytes    = 16 << 20
	shareValueBytes   = 64 << 10
)

func newDiskShareOptions() scenarioOptions {
	config := Config{Retention: time.Hour, Budgets: node.Budgets{DiskReserveBytes: shareReserveBytes}}
	return scenarioOptions{Config: config, seedCount: 1}
}

func TestOverwritesOfPrefixLeaveDiskSpaceToOthers(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runSeeds(t, newDiskShareOptions(), func(s *scenario) {
				s.StopLoad()
				prefix := s.startLimitedPrefix(0)
				s.setQuota(prefix, 2*shareValueBytes)
				leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
				limited := map[string]*Node{"leader": leader, "follower": followers[0]}[role]
				limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes)
				acceptedBytes := 0
				for range 2 * shareFreeBytes / shareValueBytes {
					if s.putRandomValue(prefix+"key", shareValueBytes, leader).Outcome == checker.OutcomeOK {
						acceptedBytes += shareValueBytes
					}
					s.Scheduler.RunFor(50 * time.Millisecond)
				}
				freeBytes := limited.GetRunning().GetUsage().DiskFreeBytes - shareReserveBytes
				s.require(freeBytes > shareFreeBytes/4 && acceptedBytes > shareFreeBytes/4,
					"overwrites of %d bytes leave %d of %d bytes; expected about half each", acceptedBytes, freeBytes, shareFreeBytes)
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "other"), shareValueBytes, leader))
				deletion := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(prefix + "key")}
				s.require(len(s.executeBatch(leader, deletion)) == 1, "the prefix refuses a delete")

				s.setQuota(prefix, shareFreeBytes)
				s.Scheduler.RunFor(3 * time.Second)
				s.requireAcknowledged(s.putRandomValue(prefix+"key", shareValueBytes, leader))
			})
		})
	}
}

func TestFilesFromBeforeSplitDoNotCountAgainstPrefix(t *testing.T) {
	runSeeds(t, newDiskShareOptions(), func(s *scenario) {
		s.StopLoad()
		for index := range 2 * shareFreeBytes / shareValueBytes {
			// These keys lie on both sides of the prefix.
			key := formatKey(s.cell, fmt.Sprintf("%c%d", "az"[index%2], index))
			s.requireAcknowledged(s.putRandomValue(key, shareValueBytes, s.Nodes...))
			s.Scheduler.RunFor(20 * time.Millisecond)
		}
		prefix := s.startLimitedPrefix(0)
		s.setQuota(prefix, 2*shareValueBytes)
		for _, limited := range s.Nodes {
			limited.SetDiskCapacity(shareReserveBytes + shareFreeBytes/2)
		}
		s.Scheduler.RunFor(time.Second)
		s.requireAcknowledged(s.putRandomValue(prefix+"key", shareValueBytes, s.Nodes...))
	})
}
