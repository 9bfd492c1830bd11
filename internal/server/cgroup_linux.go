package server

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"
)

// readMemoryLimit returns the lowest memory limit of the control group of this process and of
// its ancestors, or math.MaxInt64. root is the root of the file system.
func readMemoryLimit(root fs.FS) int64 {
	limitBytes := int64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Missing without control groups.
	for line := range strings.Lines(string(memberships)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":")
		// Version 2 lists no controllers.
		mountPath, fileName := "sys/fs/cgroup", "memory.max"
		if controllers == "memory" {
			mountPath, fileName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			// Without a limit the file is missing or holds "max". A container may mount only its own group.
			content, _ := fs.ReadFile(root, path.Join(mountPath, group, fileName))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
				limitBytes = min(limitBytes, limit)
			}
			if group == "/" {
				break
			}
		}
	}
	return limitBytes
}
