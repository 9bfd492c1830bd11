package server

import (
	"math"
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
		"version 1":         {"5:cpu,cpuacct:/other\n4:memory:/docker/a\n0::/\n", map[string]string{"memory/memory.limit_in_bytes": "3000", "other/memory.max": "1"}, 3000},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.memberships)}}
		for filePath, limit := range test.limits {
			root["sys/fs/cgroup/"+filePath] = &fstest.MapFile{Data: []byte(limit + "\n")}
		}
		if actual := readMemoryLimit(root); actual != test.expectedBytes {
			t.Errorf("%s: the limit is %d; expected %d", name, actual, test.expectedBytes)
		}
	}
}
