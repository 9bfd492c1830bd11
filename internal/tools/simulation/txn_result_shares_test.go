package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestTxnResultsOfOnePrincipalLeaveMemoryToOthers(t *testing.T) {
	runSeeds(t, newResultFloodOptions(), func(s *scenario) {
		s.StopLoad()
		leader, _ := s.getRoles(s.cell.ID)
		prefix := formatKey(s.cell, "large/")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("scenario", leader).SetGroupDepth(prefix, 1, done)
		}))
		s.requireAcknowledged(s.putRandomValue(prefix+"large", 200_000, leader))
		s.requireAcknowledged(s.putRandomValue(prefix+"small", 1000, leader))
		countSuccesses := func(principalIndex int, key string, batchSize int) int {
			operations := []client.Op{client.OpGet(prefix + key), client.OpIncrement(prefix+"count", 1)}
			built, err := client.Txn{Then: operations}.BuildOperation()
			s.requireSuccess(err)
			built.Principal = directory.GetPrincipalID(principalIndex)
			return len(s.executeBatch(leader, slices.Repeat([]*cutlinev1.Operation{built}, batchSize)...))
		}
		fillShare := func() (resultCount int) {
			for countSuccesses(0, "large", 1) > 0 {
			}
			for successCount := 1; successCount > 0; resultCount += successCount {
				successCount = countSuccesses(0, "small", 64)
			}
			return resultCount
		}
		requireOthersServed := func(phase string) {
			for _, key := range []string{"small", "large"} {
				s.require(countSuccesses(1, key, 1) == 1, "%s, the %s transaction of another principal is refused", phase, key)
			}
		}
		firstCount := fillShare()
		requireOthersServed("after the flood")
		s.splitAt(formatKey(s.cell, "z"), leader)
		fillShare()
		requireOthersServed("after a split has copied the results")

		s.Scheduler.RunFor(cutlinev1.DefaultTimeout + 3*time.Second)
		secondCount := fillShare()
		s.require(secondCount > firstCount*9/10, "the share holds %d results after their expiry; expected %d", secondCount, firstCount)
	})
}
