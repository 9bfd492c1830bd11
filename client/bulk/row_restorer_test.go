package bulk

import (
	"errors"
	"math"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRowThatTheClusterRefusesMakesTheRestoreInexact(t *testing.T) {
	for _, row := range []*cutlinev1.Row{
		{Key: []byte("key"), Version: math.MaxUint64},
	} {
		restorer := rowRestorer{deviations: new(deviationList), startedAt: time.Now()}
		if restorer.prepareRow(row) {
			operation := cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS, Key: row.Key, Value: cutlinev1.AppendRestoredRow(nil, row),
			}
			if err := operation.Validate(); err != nil {
				t.Errorf("the row of key %q would abort its batch: %v", row.Key, err)
			}
		}
		if err := restorer.deviations.buildError(); !errors.Is(err, ErrInexactRestore) {
			t.Errorf("the error after key %q is %v; expected ErrInexactRestore", row.Key, err)
		}
	}
}
