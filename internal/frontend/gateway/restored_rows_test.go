package gateway

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestRestoredRowNeedsKnownPrincipal(t *testing.T) {
	for principal, expectedAttemptCount := range map[uint32]int{0: 1, directory.AdminPrincipalID: 1, 1000: 0} {
		f := newFixture(t)
		f.answer = func(int) *cutlinev1.Result { return &cutlinev1.Result{Revision: 1} }
		rows := cutlinev1.AppendRestoredRow(nil, &cutlinev1.Row{Key: []byte("a")})
		rows = cutlinev1.AppendRestoredRow(rows, &cutlinev1.Row{Key: []byte("b"), Principal: principal})
		f.startOperation(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: []byte("a"), Value: rows,
		}, f.recordResult)
		f.awaitResults(t, 1)
		isRefused := f.results[0].Error.GetCode() == unavailable
		if len(f.attempts) != expectedAttemptCount || isRefused != (expectedAttemptCount == 0) {
			t.Errorf("principal %d: %d attempts and result %v; expected %d attempts",
				principal, len(f.attempts), f.results[0], expectedAttemptCount)
		}
	}
}
