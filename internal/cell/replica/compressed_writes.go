package replica

import (
	"slices"

	"github.com/muralto/cutline/internal/cell"
)

// compressRowBatches returns the form in which entry, which holds the commands of attempts, is proposed. It
// may overwrite entry. Entries without a row batch stay as they are, because their latency matters more.
func (r *replica) compressRowBatches(entry []byte, attempts []Attempt) []byte {
	hasRowBatch := slices.ContainsFunc(attempts, func(attempt Attempt) bool {
		return attempt.Operation.Type.IsRowWrite()
	})
	if hasRowBatch && !r.manager.config.UsesTLS {
		return cell.CompressEntry(entry)
	}
	return entry
}
