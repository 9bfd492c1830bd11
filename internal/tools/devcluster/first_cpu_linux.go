package devcluster

import "golang.org/x/sys/unix"

// FindFirstCPU returns the lowest CPU in the affinity mask of this process, or 0 if the mask is unknown.
func FindFirstCPU() int {
	var mask unix.CPUSet
	if unix.SchedGetaffinity(0, &mask) != nil || mask.Count() == 0 {
		return 0
	}
	cpu := 0
	for !mask.IsSet(cpu) {
		cpu++
	}
	return cpu
}
