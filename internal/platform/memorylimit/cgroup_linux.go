package memorylimit

import (
	"errors"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// readMemoryLimit returns the lowest memory limit of the control group of this process and of
// its ancestors, or math.MaxInt64. root is the root of the file system.
//
// Above memory.max, or memory.limit_in_bytes of version 1, the kernel kills the process. Above memory.high it throttles
// the process. memory.soft_limit_in_bytes of version 1 only directs reclaim while the whole machine lacks memory.
func readMemoryLimit(root fs.FS) (limitBytes int64, err error) {
	// A missing file sets no limit. Any other failure, such as a lack of descriptors, must not look like a raised limit.
	readFile := func(elements ...string) string {
		content, readErr := fs.ReadFile(root, path.Join(elements...))
		if !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, fs.ErrPermission) {
			err = errors.Join(err, readErr)
		}
		return string(content)
	}
	limitBytes = math.MaxInt64
	for line := range strings.Lines(readFile("proc/self/cgroup")) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":")
		// Version 2 lists no controllers.
		mountPath, fileNames := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			mountPath, fileNames = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if controllers != "" {
			continue
		}
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			for _, fileName := range fileNames {
				// Without a limit the file is missing or holds "max". A container may mount only its own group.
				if limit, parseErr := strconv.ParseInt(strings.TrimSpace(readFile(mountPath, group, fileName)), 10, 64); parseErr == nil {
					limitBytes = min(limitBytes, limit)
				}
			}
			if group == "/" {
				break
			}
		}
	}
	return limitBytes, err
}
