package memorylimit

import (
	"errors"
	"io/fs"
	"math"
	"syscall"
	"testing"
	"testing/fstest"
)

func TestMemoryLimitIsLowestOfGroupAndAncestors(t *testing.T) {
	const serviceMembership = "0::/system.slice/cutline.service\n"
	for name, test := range map[string]struct {
		memberships   string
		limits        map[string]string
		expectedBytes int64
	}{
		"no control groups": {"", nil, math.MaxInt64},
		"no limit":          {serviceMembership, map[string]string{"system.slice/cutline.service/memory.max": "max"}, math.MaxInt64},
		"container":         {"0::/\n", map[string]string{"memory.max": "1000"}, 1000},
		"service":           {serviceMembership, map[string]string{"system.slice/cutline.service/memory.max": "2000", "system.slice/memory.max": "max"}, 2000},
		"slice":             {serviceMembership, map[string]string{"system.slice/cutline.service/memory.max": "2000", "system.slice/memory.max": "1500"}, 1500},
		"high":              {"0::/\n", map[string]string{"memory.max": "1000", "memory.high": "800"}, 800},
		"high of slice":     {serviceMembership, map[string]string{"system.slice/cutline.service/memory.high": "max", "system.slice/memory.high": "1500"}, 1500},
		"shared hierarchy":  {"4:cpu,memory:/a/b\n", map[string]string{"memory/a/memory.limit_in_bytes": "3000", "memory/a/b/memory.soft_limit_in_bytes": "1"}, 3000},
		"version 1":         {"5:cpu,cpuacct:/other\n4:memory:/docker/a\n0::/\n", map[string]string{"memory/memory.limit_in_bytes": "3000", "other/memory.max": "1"}, 3000},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.memberships)}}
		for filePath, limit := range test.limits {
			root["sys/fs/cgroup/"+filePath] = &fstest.MapFile{Data: []byte(limit + "\n")}
		}
		if actual, err := readMemoryLimit(root); actual != test.expectedBytes || err != nil {
			t.Errorf("%s: the limit is %d, with error %v; expected %d", name, actual, err, test.expectedBytes)
		}
	}
}

// exhaustedFS fails to open the limit files, like a process without free descriptors.
type exhaustedFS struct{ files fs.FS }

func (f exhaustedFS) Open(name string) (fs.File, error) {
	if name != "proc/self/cgroup" {
		return nil, syscall.EMFILE
	}
	return f.files.Open(name)
}

func TestUnreadableMemoryLimitIsAnError(t *testing.T) {
	if _, err := readMemoryLimit(exhaustedFS{fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/\n")}}}); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("the error is %v; expected %v", err, syscall.EMFILE)
	}
}
