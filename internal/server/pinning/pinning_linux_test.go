package pinning

import (
	"slices"
	"testing"
)

func TestPinningAffectsOnlyItsThreadUntilRelease(t *testing.T) {
	allowed := listAllowedCPUs()
	checkCPUs := func(description string, actual, expected []int) {
		if len(actual) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("%s may use the CPUs %v; expected %v", description, actual, expected)
		}
	}
	var thread loopThread
	thread.pinToCPU(allowed[0])
	otherCPUs := make(chan []int)
	go func() { otherCPUs <- listAllowedCPUs() }()
	checkCPUs("another goroutine", <-otherCPUs, allowed)
	checkCPUs("the pinned goroutine", listAllowedCPUs(), allowed[:1])
	thread.releaseToCPUs(allowed)
	checkCPUs("the released goroutine", listAllowedCPUs(), allowed)
}
