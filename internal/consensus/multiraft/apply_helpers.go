package multiraft

import "github.com/muralto/cutline/internal/platform/executor"

// A helper is a client loop that runs small jobs of a parallelApplier, one claim in each of its turns. Unlike the
// worker, it is already running and has a CPU of its own, so it pays off for a smaller backlog
// (journal/tail-causes.md).

// Helpers start from Config.ParallelApplyBytes divided by helperBytesDivisor.
const helperBytesDivisor = 4

// The worker also starts once the jobs that are too large for helpers have minWorkerJobBytes.
const minWorkerJobBytes = 16 << 10

func (a *parallelApplier) addHelper(helper executor.Executor) {
	var signal *executor.Signal
	signal = executor.NewSignal(helper, func() {
		if jobs := a.claimSmallestJobs(); len(jobs) > 0 {
			a.runClaimedJobs(jobs)
			signal.Raise()
		}
	})
	a.helperSignals = append(a.helperSignals, signal)
}

// getMinBacklogBytes returns the size of committed entries from which a helper or the worker starts.
func (a *parallelApplier) getMinBacklogBytes(config *Config) int {
	if len(a.helperSignals) > 0 {
		return config.ParallelApplyBytes / helperBytesDivisor
	}
	return config.ParallelApplyBytes
}

// wakeRunners follows the publication of the jobs for backlogBytes of entries.
func (a *parallelApplier) wakeRunners(backlogBytes int, config *Config) {
	for _, signal := range a.helperSignals {
		signal.Raise()
	}
	if backlogBytes >= config.ParallelApplyBytes || a.sumLargeJobBytes() >= minWorkerJobBytes {
		config.ApplyWorkers.Post(a.runTask)
	}
}

// sumLargeJobBytes returns the size of the jobs that no helper claims.
func (a *parallelApplier) sumLargeJobBytes() (byteCount int) {
	for index := 0; index < len(a.jobs) && a.jobs[index].byteCount > maxClaimedBytes; index++ {
		byteCount += a.jobs[index].byteCount
	}
	return byteCount
}

// claimSmallestJobs returns jobs of at most maxClaimedBytes in total, since the clients of a helper wait for them.
func (a *parallelApplier) claimSmallestJobs() []applyJob {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	startIndex := len(a.unclaimed)
	for byteCount := 0; startIndex > 0; startIndex-- {
		job := &a.unclaimed[startIndex-1]
		byteCount += job.byteCount
		if job.batched == nil || byteCount > maxClaimedBytes {
			break
		}
	}
	claimed := a.unclaimed[startIndex:]
	a.unclaimed = a.unclaimed[:startIndex]
	return claimed
}
