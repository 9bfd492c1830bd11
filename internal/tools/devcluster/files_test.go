package devcluster

import (
	"syscall"
	"testing"
)

func TestInheritedDescriptorDoesNotKeepDirectoryLock(t *testing.T) {
	clusterDirectory := t.TempDir()
	lock, err := lockDirectory(clusterDirectory)
	checkNoError(t, err)
	inherited, err := syscall.Dup(int(lock.Fd()))
	checkNoError(t, err)
	defer func() { _ = syscall.Close(inherited) }()
	checkNoError(t, unlockDirectory(lock))
	lock, err = lockDirectory(clusterDirectory)
	checkNoError(t, err)
	checkNoError(t, unlockDirectory(lock))
}
