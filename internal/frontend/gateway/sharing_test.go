package gateway

import (
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
)

func TestLoopSharesItsProcessorWhileSubmissionsDominate(t *testing.T) {
	executors := new(executor.Goroutines)
	defer executors.Stop()
	loop := executors.NewLoop("client").(*executor.EventLoop)
	var policy sharingPolicy
	for _, submissionCount := range []int{1, 9, 4, 6, 0} {
		for range maxSubmissionLead {
			for range 10 {
				policy.recordCall()
			}
			for range submissionCount {
				policy.recordSubmission()
			}
			policy.updateLoop(loop)
		}
		if loop.IsSharing() != (submissionCount > 5) {
			t.Fatalf("IsSharing is %t while %d of 10 calls are submissions", loop.IsSharing(), submissionCount)
		}
	}
}
