package gateway

import "github.com/muralto/cutline/internal/platform/executor"

// maxSubmissionLead is the number of calls after which a change of their mix takes effect.
const maxSubmissionLead = 256

// sharingLoop is implemented by *executor.EventLoop.
type sharingLoop interface{ SetSharing(isSharing bool) }

// sharingPolicy makes a loop share its Go processor while most of its calls are submissions. The result of such
// a call wakes a goroutine on that processor. If the loop then blocked its thread, the goroutine would wait until
// another thread steals it (journal/client-window.md).
type sharingPolicy struct {
	// submissionLead is the number of recent submissions less that of the other calls.
	submissionLead int
	isSharing      bool
}

func (p *sharingPolicy) recordCall() { p.submissionLead-- }

// recordSubmission states that a recorded call is a submission.
func (p *sharingPolicy) recordSubmission() { p.submissionLead += 2 }

// updateLoop runs once in each turn with calls.
func (p *sharingPolicy) updateLoop(loop executor.Loop) {
	p.submissionLead = min(max(p.submissionLead, -maxSubmissionLead), maxSubmissionLead)
	isSharing := p.submissionLead > 0
	if isSharing == p.isSharing {
		return
	}
	p.isSharing = isSharing
	if shared, canShare := loop.(sharingLoop); canShare {
		shared.SetSharing(isSharing)
	}
}
