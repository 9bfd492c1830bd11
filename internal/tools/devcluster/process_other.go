//go:build !linux

package devcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
)

// startChild starts command, and a watchdog that kills it when this process exits:
// the watchdog's input then ends without a line. After waitForExit,
// command.ProcessState holds the result.
func startChild(command *exec.Cmd) (waitForExit func(), err error) {
	if err := command.Start(); err != nil {
		return nil, err
	}
	watchdog := exec.Command("/bin/sh", "-c", `read -r line || kill -KILL "$0"`, strconv.Itoa(command.Process.Pid))
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, errors.Join(err, command.Process.Kill(), command.Wait())
	}
	return func() {
		_ = command.Wait()
		fmt.Fprintln(input)
		_ = watchdog.Wait()
	}, nil
}
