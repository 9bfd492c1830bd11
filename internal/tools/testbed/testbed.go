//go:build linux

// Package testbed emulates separate machines on one Linux machine, for processes that need no support for it.
//
// A Host is a network namespace, and a Network delays and drops the IP packets between hosts. A Disk is a block
// device in memory with its own file system. A Limit caps the CPU time or the disk bandwidth of one process.
// The package changes only the namespaces, devices and control groups that it has created. It needs root.
package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// isolatedVariable is set in the environment of the process that Isolate has started.
const isolatedVariable = "TESTBED_ISOLATED"

// CheckRequirements returns an error that names what this process lacks to use the package.
func CheckRequirements() error {
	if userID := os.Geteuid(); userID != 0 {
		return fmt.Errorf("root is required to create network namespaces, loop devices and control groups, but the user ID is %d", userID)
	}
	var problems []error
	for _, program := range []string{"ip", "mkfs.ext4", "nsenter", "taskset", "unshare"} {
		if _, err := exec.LookPath(program); err != nil {
			problems = append(problems, fmt.Errorf("install iproute2, e2fsprogs and util-linux: %w", err))
		}
	}
	for _, device := range []string{tunControlPath, loopControlPath} {
		if _, err := os.Stat(device); err != nil {
			problems = append(problems, fmt.Errorf("the kernel must support TUN and loop devices: %w", err))
		}
	}
	if len(problems) > 0 {
		return errors.Join(problems...)
	}
	return runCommand("", "unshare", "--net", "--mount", "true")
}

// Isolate executes this program again in new network and mount namespaces, where Isolate returns nil.
// The kernel removes the interfaces and mounts of those namespaces even if the process is killed.
func Isolate() error {
	if os.Getenv(isolatedVariable) != "" {
		return nil
	}
	executable, executableErr := os.Executable()
	unshare, unshareErr := exec.LookPath("unshare")
	if err := errors.Join(executableErr, unshareErr); err != nil {
		return err
	}
	arguments := append([]string{unshare, "--net", "--mount", executable}, os.Args[1:]...)
	return syscall.Exec(unshare, arguments, append(os.Environ(), isolatedVariable+"=1"))
}

func runCommand(input string, arguments ...string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %q: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

// retryWhileBusy repeats remove while it fails with EBUSY. The kernel releases a loop device or a control group
// shortly after its last user has gone.
func retryWhileBusy(remove func() error) error {
	const timeout, retryInterval = 10 * time.Second, 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if err := remove(); !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}
