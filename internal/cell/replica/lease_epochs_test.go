package replica

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/twophase"
)

func TestDecideChecksEpochsOfItsLeases(t *testing.T) {
	for name, test := range map[string]struct {
		check       *cutlinev1.LeaseCheck
		isRecovered bool
		expected    cutlinev1.ErrorCode
	}{
		"current check":           {&cutlinev1.LeaseCheck{RecoveryVersion: 2}, false, succeeded},
		"check of earlier epoch":  {&cutlinev1.LeaseCheck{RecoveryVersion: 0}, false, overloaded},
		"lock before the barrier": {&cutlinev1.LeaseCheck{RecoveryVersion: 2, IsLock: true}, true, unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			recovered := directory.Cell{ID: testCellID, Membership: directory.Membership{Generation: directory.Epoch(1).GetFirstGeneration()}}
			f.manager.ObserveRecoveries(&directory.Directory{RecoveryVersion: 2, Cells: []directory.Cell{recovered}})
			if test.isRecovered {
				f.requireSuccess(f.replica.Apply(cell.EncodeLossEntry(f.now.Microseconds() - 1)))
			}
			part := (&cutlinev1.PutRequest{Key: []byte("lock"), Lease: 7}).BuildTxn()
			test.check.Lease, test.check.LiveRevision, test.check.IsKeyed = 7, 1, true
			part.LeaseChecks = []*cutlinev1.LeaseCheck{test.check}
			decide := twophase.Decide{PartIndexes: [twophase.BranchCount][]byte{{0}}}
			decide.Part, _ = part.MarshalVT()
			calls := f.submitOperations(f.newWrite(cutlinev1.OperationDecide, "lock", string(decide.AppendEncoding(nil))))
			f.applyEntries()
			f.checkCodes(test.expected, calls...)
		})
	}
}
