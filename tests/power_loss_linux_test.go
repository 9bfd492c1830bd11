package tests

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

var testsPowerLoss = flag.Bool("power-loss", false, "run TestAcknowledgedWritesSurvivePowerLoss, which needs root and /dev/fuse")

func TestAcknowledgedWritesSurvivePowerLoss(t *testing.T) {
	if !*testsPowerLoss {
		t.Skip("needs -power-loss")
	}
	disk, directory := mountVolatileDisk(t)
	c := startCluster(t, devcluster.Config{Directory: directory})
	c.recordAndVerify(1, func() {
		for range 3 {
			time.Sleep(2 * time.Second)
			c.killNodes(c.listNames()...)
			t.Logf("reverted %d unsynced writes", disk.revertUnsyncedWrites(t))
			c.restartNodes(c.listNames()...)
			c.waitUntilReplicated()
		}
	})
}

// volatileDisk forwards file operations to backingDirectory, and can undo the writes that no fsync has followed,
// including direct ones. Changes of names are durable at once.
type volatileDisk struct {
	backingDirectory string
	mutex            sync.Mutex
	undoLogs         map[*volatileNode]*undoLog
}

// undoLog restores file to its last fsync, when it had syncedBytes.
type undoLog struct {
	file        *os.File
	syncedBytes int64
	overwritten []fileExtent
}

type fileExtent struct {
	offset int64
	data   []byte
}

// mountVolatileDisk returns the disk and a path on it.
func mountVolatileDisk(t *testing.T) (*volatileDisk, string) {
	disk := &volatileDisk{backingDirectory: t.TempDir(), undoLogs: map[*volatileNode]*undoLog{}}
	root := &volatileNode{&fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: disk.backingDirectory}}, disk}
	mountPoint := t.TempDir()
	options := fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}
	server, err := fs.Mount(mountPoint, root, &fs.Options{MountOptions: options})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, server.Unmount()) })
	return disk, filepath.Join(mountPoint, "cluster")
}

func (d *volatileDisk) revertUnsyncedWrites(t *testing.T) (writeCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, log := range d.undoLogs {
		for _, extent := range slices.Backward(log.overwritten) {
			_, err := log.file.WriteAt(extent.data, extent.offset)
			requireNoError(t, err)
			writeCount++
		}
		requireNoError(t, errors.Join(log.file.Truncate(log.syncedBytes), log.file.Close()))
	}
	clear(d.undoLogs)
	return writeCount
}

// saveExtent adds the present content of an extent of node to its undoLog. It requires d.mutex.
func (d *volatileDisk) saveExtent(node *volatileNode, offset int64, sizeBytes int) (err error) {
	log := d.undoLogs[node]
	if log == nil {
		log = new(undoLog)
		if log.file, err = os.OpenFile(filepath.Join(d.backingDirectory, node.Path(nil)), os.O_RDWR, 0); err != nil {
			return err
		}
		d.undoLogs[node] = log
		if log.syncedBytes, err = log.file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	data, err := io.ReadAll(io.NewSectionReader(log.file, offset, int64(sizeBytes)))
	log.overwritten = append(log.overwritten, fileExtent{offset, data})
	return err
}

// volatileNode is a file or a directory of a volatileDisk.
type volatileNode struct {
	*fs.LoopbackNode
	disk *volatileDisk
}

func (n *volatileNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &volatileNode{child.(*fs.LoopbackNode), n.disk}
}

// Open omits O_DIRECT, because the buffers of FUSE requests are not aligned.
func (n *volatileNode) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.LoopbackNode.Open(ctx, flags&^syscall.O_DIRECT)
}

func (n *volatileNode) Write(ctx context.Context, file fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	// The files directly in the cluster's directory, such as the logs, belong to the test.
	if filepath.Dir(n.Path(nil)) != "cluster" {
		if err := n.disk.saveExtent(n, offset, len(data)); err != nil {
			return 0, fs.ToErrno(err)
		}
	}
	return file.(fs.FileWriter).Write(ctx, data, offset)
}

func (n *volatileNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	log := n.disk.undoLogs[n]
	if log == nil {
		return fs.OK
	}
	delete(n.disk.undoLogs, n)
	return fs.ToErrno(log.file.Close())
}
