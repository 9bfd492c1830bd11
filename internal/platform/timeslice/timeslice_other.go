//go:build !linux

package timeslice

func shortenSlices() {}

func yieldCore() {}
