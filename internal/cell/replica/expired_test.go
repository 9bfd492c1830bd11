package replica

import (
	"testing"
	"time"
)

func TestExpiredWriteIsNotProposed(t *testing.T) {
	f := newFixture(t)
	put := f.newPut("key", "value")
	f.advanceTime(11 * time.Second)
	f.checkCodes(outcomeUnknown, f.submitOperations(put)...)
	f.checkWriteUsage(0, 0)
}
