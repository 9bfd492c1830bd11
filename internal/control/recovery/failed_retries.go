package recovery

import (
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// listFailedRequests returns the writes of keys that a surviving node has seen fail above lostAfter, as far as planned
// stays within directory.MaxFailedRetryCount.
func (s *survey) listFailedRequests(planned *plan, keys keyspace.Range, lostAfter int64) (failed []directory.FailedRequest) {
	remainingCount := directory.MaxFailedRetryCount
	for _, earlier := range planned.cells {
		remainingCount -= len(earlier.Recovery.FailedRequests)
	}
	for _, node := range slices.Sorted(maps.Keys(s.reports)) {
		for _, retry := range s.reports[node].FailedRetries {
			if len(failed) < remainingCount && retry.Revision > lostAfter && keys.Contains(retry.Key) {
				failed = append(failed, retry.FailedRequest)
			}
		}
	}
	return failed
}
