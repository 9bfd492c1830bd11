package exp

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
)

func Int(name string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var IsServer = len(os.Args) > 1 && os.Args[1] == "server"
var Mode = Int("X_MODE", 0)
var cpus unix.CPUSet

func init() {
	unix.SchedGetaffinity(0, &cpus)
	if !IsServer {
		Mode = 0
	}
}

var next atomic.Int32

func Bind() {
	runtime.LockOSThread()
	if Mode < 2 {
		return
	}
	var l []int
	for i := range 1024 {
		if cpus.IsSet(i) {
			l = append(l, i)
		}
	}
	var s unix.CPUSet
	s.Set(l[int(next.Add(1)-1)%len(l)])
	unix.SchedSetaffinity(0, &s)
}
