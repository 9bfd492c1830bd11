//go:build !linux

package arena

func enableHugePages([]byte) {}

func unmapMemory([]byte) {}
