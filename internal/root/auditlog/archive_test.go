package auditlog

import (
	"testing"

	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

func TestFileIsDroppedOnlyAfterRetentionOfItsLastRecord(t *testing.T) {
	const lastTime = 1000
	listed := []checkpoint.File{{Description: encodeSummary(state.AuditSummary{FirstTime: 1, LastTime: lastTime})}}
	expiry := lastTime + state.AuditRetention.Microseconds()
	for now, expectedCount := range map[int64]int{expiry: 1, expiry + 1: 0} {
		if files, err := New(nil).StartFlush(now).WriteFiles(listed); err != nil || len(files) != expectedCount {
			t.Errorf("at %d, the checkpoint has %d files and the error %v; expected %d files", now, len(files), err, expectedCount)
		}
	}
}
