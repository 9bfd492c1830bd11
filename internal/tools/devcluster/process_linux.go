package devcluster

import (
	"os/exec"
	"syscall"
)

// startChild starts command so that it is killed when the calling thread exits.
// After waitForExit, command.ProcessState holds the result.
func startChild(command *exec.Cmd) (waitForExit func(), err error) {
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	return func() { _ = command.Wait() }, command.Start()
}
