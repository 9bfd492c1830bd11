package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// copyDisks copies the data directories of nodes while they are paused.
func copyDisks(nodes ...*Node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	time.Sleep(50 * time.Millisecond)
	for _, node := range nodes {
		requireSuccess(exec.Command("cp", "-a", "--sparse=always", node.dataDirectory, node.dataDirectory+".copy").Run())
	}
	signalNodes(syscall.SIGCONT, nodes...)
}

// resetDisk removes the data directory of a stopped node, and restores its copy if useCopy is set.
func resetDisk(node *Node, useCopy bool) {
	node.hasReplacedDisk = true
	node.hasStoppedPredecessors.Store(true)
	requireSuccess(os.RemoveAll(node.dataDirectory))
	if useCopy {
		requireSuccess(os.Rename(node.dataDirectory+".copy", node.dataDirectory))
	}
}

func (i *Injector) replaceDisk(useCopy bool) {
	node := i.chooseReplicas()[0]
	if useCopy {
		copyDisks(node)
		i.sleepBetween(100, 2500)
	}
	i.recorder.logEvent("  replace the disk of %s", node.name)
	stopNodes(syscall.SIGKILL, node)
	resetDisk(node, useCopy)
	i.startNodes(node)
	time.Sleep(2 * time.Second)
}

// revertDiskInPlace keeps the marker file of the node, so only its witnesses can detect the rollback.
func (i *Injector) revertDiskInPlace() {
	node := i.chooseReplicas()[0]
	copyDisks(node)
	i.sleepBetween(1500, 2500)
	i.recorder.logEvent("  revert the disk of %s in place", node.name)
	stopNodes(syscall.SIGKILL, node)
	copies, err := filepath.Glob(node.dataDirectory + ".copy/data-*")
	requireSuccess(err)
	for _, source := range copies {
		target := filepath.Join(node.dataDirectory, filepath.Base(source))
		requireSuccess(os.RemoveAll(target))
		requireSuccess(os.Rename(source, target))
	}
	requireSuccess(os.RemoveAll(node.dataDirectory + ".copy"))
	i.startNodes(node)
	time.Sleep(2 * time.Second)
}

// offerStaleMajority lets two replicas acknowledge writes without the third, and then runs only
// the third and one that has lost these writes. That majority must not serve.
func (i *Injector) offerStaleMajority(useCopy bool) {
	replicas := i.chooseReplicas()
	middle := len(replicas) / 2
	intact, damaged, stale := replicas[:middle], replicas[middle], replicas[middle+1:]
	i.recorder.logEvent("  intact %v, damaged %s, stale %v", listNames(intact), damaged.name, listNames(stale))
	stopNodes(syscall.SIGKILL, stale...)
	if useCopy {
		copyDisks(damaged)
	}
	i.sleepBetween(1000, 2000)
	stopNodes(syscall.SIGKILL, replicas[:middle+1]...)
	resetDisk(damaged, useCopy)
	i.startNodes(replicas[middle:]...)
	time.Sleep(4 * time.Second)
	i.startNodes(intact...)
	time.Sleep(time.Second)
}

// corruptDisk flips one bit in the first 4 KiB of up to three files of a stopped node.
func (i *Injector) corruptDisk() {
	node := i.chooseReplicas()[0]
	stopNodes(syscall.SIGKILL, node)
	subdirectory := chooseElement(i.random, []string{"/groups/", "/groups/", "/wal/"})
	var paths []string
	requireSuccess(filepath.WalkDir(node.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.Contains(path, subdirectory) {
			paths = append(paths, path)
		}
		return err
	}))
	for _, index := range i.random.Perm(len(paths))[:min(3, len(paths))] {
		file, err := os.OpenFile(paths[index], os.O_RDWR, 0)
		requireSuccess(err)
		content := make([]byte, 4096)
		if length, _ := file.Read(content); length > 0 {
			offset := i.random.IntN(length)
			i.recorder.logEvent("  flip a bit at offset %d of %s", offset, strings.TrimPrefix(paths[index], i.directory))
			_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
			requireSuccess(err)
		}
		requireSuccess(file.Close())
	}
	i.startNodes(node)
	time.Sleep(2 * time.Second)
}

// combineDiskFault loses or reverts one disk during splits and moves, and kills another node meanwhile.
func (i *Injector) combineDiskFault() {
	node, useCopy := chooseElement(i.random, i.nodes), i.random.IntN(3) > 0
	if useCopy {
		copyDisks(node)
	}
	i.splitCells(4)
	i.moveShard()
	i.sleepBetween(0, 2500)
	i.splitCells(2)
	i.sleepBetween(0, 100)
	other := chooseElement(i.random, i.listRegionNodes(node.region))
	i.recorder.logEvent("  replace the disk of %s (useCopy=%t), and kill %s", node.name, useCopy, other.name)
	stopNodes(syscall.SIGKILL, node, other)
	resetDisk(node, useCopy)
	i.startNodes(node)
	i.sleepBetween(0, 2000)
	i.startNodes(other)
	time.Sleep(2 * time.Second)
}

func (i *Injector) rollBackCluster() {
	copyDisks(i.nodes...)
	time.Sleep(3 * time.Second)
	stopNodes(syscall.SIGKILL, i.nodes...)
	for _, node := range i.nodes {
		resetDisk(node, true)
	}
}

// delayDiskCalls delays some writes, fsyncs and renames of node with strace, until the returned process ends.
func (i *Injector) delayDiskCalls(node *Node) *exec.Cmd {
	const calls = "pwrite64,fsync,fdatasync,renameat,unlinkat"
	delay := chooseElement(i.random, []int{20, 100, 400, 900, 2500})
	injection := fmt.Sprintf("inject=%s:%s=%dms:when=1+%d", calls,
		chooseElement(i.random, []string{"delay_enter", "delay_enter", "delay_exit"}), delay, 1+i.random.IntN(6))
	i.recorder.logEvent("  %s: %s", node.name, injection)
	command := createCommand(context.Background(), "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace="+calls, "-e",
		injection, "-p", fmt.Sprint(node.process.Pid))
	requireSuccess(command.Start())
	return command
}

// slowDownDisks kills nodes while their disk writes are pending, during splits and partitions.
func (i *Injector) slowDownDisks() {
	nodes := i.chooseReplicas()
	for range 4 {
		i.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
		slowNodes := nodes[:1+i.random.IntN(len(nodes))]
		var tracers []*exec.Cmd
		for _, node := range slowNodes {
			tracers = append(tracers, i.delayDiskCalls(node))
		}
		i.sleepBetween(100, 600)
		i.splitCells(2)
		if i.random.IntN(2) == 0 {
			i.isolateNodes(chooseElement(i.random, nodes).name)
		}
		i.sleepBetween(200, 1800)
		for _, node := range slowNodes {
			node.isExitExpected.Store(true)
		}
		signalNodes(syscall.SIGKILL, slowNodes...)
		for _, tracer := range tracers {
			_ = tracer.Process.Kill()
			_ = tracer.Wait()
		}
		stopNodes(syscall.SIGKILL, slowNodes...)
		i.isolateNodes()
		i.startNodes(slowNodes...)
		i.sleepBetween(200, 1200)
	}
}
