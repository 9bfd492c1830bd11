package replica

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
)

func (f *fixture) checkWriteUsage(expectedEntryCount, expectedCreditCount int) {
	f.t.Helper()
	entryCount := 0
	for _, entry := range f.entries {
		if !cell.IsAdvanceEntry(entry) {
			entryCount++
		}
	}
	usage := f.replica.writes.usage
	hasBytes := usage.byteCount != 0
	if entryCount != expectedEntryCount || usage.attemptCount != expectedCreditCount || hasBytes != (expectedCreditCount > 0) {
		f.t.Fatalf("%d entries have writes, and the usage is %+v; expected %d entries and %d credits",
			entryCount, usage, expectedEntryCount, expectedCreditCount)
	}
}

// startOverdueWrite returns an increment whose first attempt has timed out.
func (f *fixture) startOverdueWrite() *cutlinev1.Operation {
	increment := f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, "counter", "")
	first := f.submitOperations(increment)
	f.advanceTime(proposalTimeout)
	f.checkCodes(outcomeUnknown, first...)
	f.checkWriteUsage(1, 1)
	return increment
}

func TestRetriesWaitForTheEntryOfAnOverdueWrite(t *testing.T) {
	f := newFixture(t)
	increment := f.startOverdueWrite()
	expiring := f.submitOperations(increment)
	f.advanceTime(proposalTimeout)
	f.checkCodes(outcomeUnknown, expiring...)

	retries := f.submitOperations(increment, increment)
	f.checkCodes(outcomeUnknown, retries[0])
	f.checkWriteUsage(1, 1)
	f.applyEntries()
	f.checkCodes(succeeded, retries[1])
	if counter := retries[1].result.Counter; counter != 1 {
		t.Errorf("the retry returned counter %d, expected 1", counter)
	}
	f.checkWriteUsage(0, 0)
}

func TestLeadershipChangeReleasesOverdueWrites(t *testing.T) {
	f := newFixture(t)
	increment := f.startOverdueWrite()
	retry := f.submitOperations(increment)
	f.entries = nil
	f.replica.HandleLeadershipChange()
	f.runPostedTasks()
	f.checkCodes(outcomeUnknown, retry...)
	f.checkWriteUsage(0, 0)
	if counter := f.commitWrite(increment).Counter; counter != 1 {
		t.Errorf("a retry in the new term returned counter %d, expected 1", counter)
	}
}
