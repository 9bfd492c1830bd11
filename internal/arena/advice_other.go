//go:build !linux

package arena

func enableHugePages([]byte) {}

func mapMemory([]byte) {}

func unmapMemory([]byte) {}
