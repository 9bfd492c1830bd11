package replica

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestLeaderRefusesAfterRevisionFarAheadOfItsClock(t *testing.T) {
	f := newFixture(t)
	for _, operationType := range []cutlinev1.OperationType{
		cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_ADVANCE,
	} {
		for lead, expectsRefusal := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
			operation := &cutlinev1.Operation{Type: operationType, AfterRevision: (f.now + lead).Microseconds()}
			if err := f.replica.checkWrite(operation); (err != nil) != expectsRefusal {
				t.Errorf("%v with lead %v returned %v; expectsRefusal is %t", operationType, lead, err, expectsRefusal)
			}
		}
	}
}
