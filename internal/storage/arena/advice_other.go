//go:build !linux

package arena

func mapHugeChunk(int) []byte { return nil }

// EnableHugePages has no effect on this system.
func EnableHugePages([]byte) {}

func mapMemory([]byte) {}

func unmapMemory([]byte) {}
