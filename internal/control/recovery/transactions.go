package recovery

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/twophase"
)

// maxListedIntentBytes bounds the intents in the report of a replica, and in a response. The oldest are kept.
const maxListedIntentBytes = 1 << 20

// intentReport describes a twophase.Intent.
type intentReport struct {
	Key      []byte `json:"key"`
	HomeKey  []byte `json:"home_key"`
	Revision int64  `json:"revision"`
}

// setIntents takes the intents of the replica, in the order of their revisions.
func (r *replicaReport) setIntents(intents []*twophase.Intent) {
	reports := make([]intentReport, len(intents))
	for index, intent := range intents {
		reports[index] = intentReport{Key: intent.Key, HomeKey: intent.HomeKey, Revision: intent.Revision}
	}
	r.Intents = truncateIntents(reports)
	r.HasMoreIntents = len(r.Intents) < len(reports)
}

func truncateIntents(intents []intentReport) []intentReport {
	const overheadBytes = 32
	sizeBytes := 0
	for index, intent := range intents {
		sizeBytes += overheadBytes + len(intent.Key) + len(intent.HomeKey)
		if sizeBytes > maxListedIntentBytes {
			return intents[:index]
		}
	}
	return intents
}

// listDecidedTransactions adds to response each unresolved part whose own cell or whose home is planned. Its verdict
// then comes from what has survived, and the lost epoch may have given another.
func (s *survey) listDecidedTransactions(response *cutlinev1.RecoverResponse) {
	isPlanned := func(key []byte) bool {
		return slices.ContainsFunc(response.Groups, func(group *cutlinev1.GroupRecovery) bool {
			return group.State == statePlanned && keyspace.Range{Start: group.Start, End: group.End}.Contains(key)
		})
	}
	var decided []intentReport
	for _, survivors := range s.replicas {
		newest := slices.MaxFunc(survivors, func(left, right *replicaReport) int {
			return cmp.Compare(left.Position, right.Position)
		})
		response.HasMoreTransactions = response.HasMoreTransactions || newest.HasMoreIntents
		for _, intent := range newest.Intents {
			if isPlanned(intent.Key) || isPlanned(intent.HomeKey) {
				decided = append(decided, intent)
			}
		}
	}
	slices.SortFunc(decided, func(left, right intentReport) int {
		return cmp.Or(cmp.Compare(left.Revision, right.Revision), bytes.Compare(left.Key, right.Key))
	})
	for _, intent := range truncateIntents(decided) {
		listed := &cutlinev1.TransactionInDoubt{Key: intent.Key, HomeKey: intent.HomeKey, PreparedAt: intent.Revision}
		response.Transactions = append(response.Transactions, listed)
	}
	response.HasMoreTransactions = response.HasMoreTransactions || len(response.Transactions) < len(decided)
}

// findVoteDelay returns how long a home may still accept a vote that a cell of planned has given before the survey.
func (s *survey) findVoteDelay(planned *plan) time.Duration {
	declared := s.cluster.ListCrossCellKeys()
	mayHaveVoted := func(group *cutlinev1.GroupRecovery) bool {
		return group.State == statePlanned && declared.Overlaps(keyspace.Range{Start: group.Start, End: group.End})
	}
	if len(planned.cells) > 0 && slices.ContainsFunc(planned.response.Groups, mayHaveVoted) {
		return time.Duration(cell.MaxVoteAge) * time.Microsecond
	}
	return 0
}
