package server

import (
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/experiment"
)

func init() {
	if p := experiment.GetInt("PROCS", 0); p > 0 {
		runtime.GOMAXPROCS(p)
	}
}

func startWorker(name string) {
	if nice := experiment.GetInt("NICE", 0); nice > 0 && (name == "flush" || name == "merge" || name == "read") {
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice)
	}
}
