//go:build !linux

package devcluster

// FindFirstCPU returns 0, because only Linux pins nodes.
func FindFirstCPU() int { return 0 }
