package replica

import (
	"strings"
	"testing"
	"time"
)

func TestOverloadPostponesEachFlushOnce(t *testing.T) {
	f := newFixture(t)
	flushBytes := f.replica.getFlushBytes()
	getPendingBytes := func() int { return max(f.replica.flush.appliedBytes, f.replica.history.GetUnflushedBytes()) }
	// measureFlush returns the sizes before and after the write that makes a flush due.
	measureFlush := func(isOverloaded bool) (previousBytes, pendingBytes int) {
		f.writeCheckpoint()
		flushBytes = f.replica.getFlushBytes()
		for !f.replica.NeedsCheckpoint() {
			if isOverloaded {
				f.manager.RecordOverload(f.now)
			}
			previousBytes = getPendingBytes()
			// The stored results of smaller writes would outgrow FlushBytes, and change the period during a measurement.
			f.commitWrite(f.newPut("key", strings.Repeat("value", 100)))
		}
		return previousBytes, getPendingBytes()
	}
	f.replica.config.FlushBytes, f.replica.config.FlushInterval = 100_000, time.Hour
	for range 3 {
		if previousBytes, pendingBytes := measureFlush(true); pendingBytes <= flushBytes || previousBytes > 2*flushBytes {
			t.Fatalf("a flush of %d bytes is due at %d bytes under overload", flushBytes, pendingBytes)
		}
	}
	f.now += overloadDuration
	if previousBytes, _ := measureFlush(false); previousBytes > flushBytes {
		t.Fatalf("a flush of %d bytes is not due at %d bytes after the overload", flushBytes, previousBytes)
	}
}
