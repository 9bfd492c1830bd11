package pinning

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// A thread that is created during a release can inherit the old affinity, and be missing from the listing.
// A release therefore ends only after releasePassCount passes in a row have found no confined thread.
const releasePassCount = 2

// otherThreads sets the affinity of all threads of the process but the locked ones of loops and the calling one.
// Its methods must run on one locked thread.
type otherThreads struct {
	loops              []*loopThread
	remainingPassCount int
}

// confineThreads does nothing until all loops are locked, since it could otherwise overwrite the affinity of one.
func (o *otherThreads) confineThreads(spareCPUs []int) {
	if exemptIDs := o.listExemptIDs(); !slices.Contains(exemptIDs, 0) {
		o.remainingPassCount = releasePassCount
		setAffinities(spareCPUs, exemptIDs)
	}
}

// releaseThreads reverses confineThreads. It is called for each sample in which the threads are not confined.
func (o *otherThreads) releaseThreads() {
	if o.remainingPassCount == 0 {
		return
	}
	o.remainingPassCount--
	if !setAffinities(listAllowedCPUs(), o.listExemptIDs()) {
		o.remainingPassCount = releasePassCount
	}
}

func (o *otherThreads) listExemptIDs() []int {
	ids := []int{unix.Gettid()}
	for _, thread := range o.loops {
		ids = append(ids, int(thread.lockedID.Load()))
	}
	return ids
}

// setAffinities restricts all threads but exemptIDs to cpus, and reports whether they all had that affinity already.
func setAffinities(cpus, exemptIDs []int) (wasSet bool) {
	entries, err := os.ReadDir("/proc/self/task")
	wasSet = err == nil
	mask := buildMask(cpus)
	for _, entry := range entries {
		id, err := strconv.Atoi(entry.Name())
		if err != nil || slices.Contains(exemptIDs, id) {
			continue
		}
		var current unix.CPUSet
		if unix.SchedGetaffinity(id, &current) == nil && current != *mask {
			wasSet = false
			_ = unix.SchedSetaffinity(id, mask) // The next pass repeats it, unless the thread has ended.
		}
	}
	return wasSet
}
