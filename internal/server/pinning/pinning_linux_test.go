package pinning

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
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

func TestSharingOverflowLoopDoesNotPreventPinning(t *testing.T) {
	executors := new(executor.Goroutines)
	defer executors.Stop()
	primary := executors.NewLoop("primary").(*executor.EventLoop)
	overflow := executors.NewLoop("overflow").(*executor.EventLoop)
	loops := executor.LoopSet{Client: []executor.Loop{primary, overflow}, OverflowCount: 1}
	overflow.SetSharing(true)
	for _, isSharing := range []bool{false, true} {
		primary.SetSharing(isSharing)
		if actual := hasSharingLoop(loops); actual != isSharing {
			t.Errorf("hasSharingLoop is %t while IsSharing of the primary loop is %t", actual, isSharing)
		}
	}
}
