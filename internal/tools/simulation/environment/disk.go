package environment

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const defaultCapacityBytes = 1 << 40

// Disk is a medium with a file system and its page cache. It outlives processes,
// each of which uses it through a FileSystem. It is safe for concurrent use.
//
// File data is durable after a sync of the file, and a directory entry after a sync
// of its directory; neither implies the other. Sector writes and renames are atomic.
// Only file data takes space, which is free as soon as a file has no name.
type Disk struct {
	mutex              sync.Mutex
	seed               uint64
	random             *rand.Rand
	root               *inode
	inodeCount         uint64
	unsyncedOperations []directoryOperation
	capacityBytes      int64
	usedBytes          int64
	mounted            *FileSystem
	transferCounts     transferCounts

	dropsAllUnsynced  bool
	faults            []Fault
	modificationCount int
	// crashAt is the modificationCount at which a crash of crashKind occurs, or 0.
	crashAt   int
	crashKind CrashKind
}

// NewDisk returns an empty Disk whose random choices depend only on seed.
func NewDisk(seed uint64) *Disk {
	d := &Disk{seed: seed, random: rand.New(rand.NewPCG(seed, 2)), capacityBytes: defaultCapacityBytes}
	d.root = d.newDirectory()
	return d
}

// Mount returns the view of a new process, after killing the previous one.
func (d *Disk) Mount() *FileSystem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.simulateCrash(CrashKill)
	d.mounted = &FileSystem{disk: d, locked: map[*inode]bool{}}
	return d.mounted
}

// CrashKind is the way in which a process ends.
type CrashKind int32

const (
	// CrashKill keeps the page cache.
	CrashKill CrashKind = iota + 1
	// CrashPowerLoss keeps a random subset of the unsynced sector writes, file growth
	// and directory operations.
	CrashPowerLoss
)

// Crash makes all further operations of the mounted FileSystem fail with ErrCrashed,
// and cancels ArmCrash. Use the methods of Process for the disk of a running Machine.
func (d *Disk) Crash(kind CrashKind) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.simulateCrash(kind)
}

func (d *Disk) simulateCrash(kind CrashKind) {
	if d.mounted != nil {
		d.mounted.crashKind.Store(int32(kind))
		d.mounted, d.crashAt = nil, 0
	}
	if kind != CrashPowerLoss {
		return
	}
	survivalProbability := 0.0
	if !d.dropsAllUnsynced {
		probabilities := [...]float64{0, 0.2, 0.5, 0.5, 0.9, 1}
		survivalProbability = probabilities[d.random.IntN(len(probabilities))]
	}
	for _, operation := range d.unsyncedOperations {
		if d.random.Float64() < survivalProbability && operation.canPersist() {
			operation.persistOperation()
		}
	}
	d.root.walkTree("", func(_ string, node *inode) {
		node.losePower(d.random, survivalProbability)
		node.linkCount = 0
	})
	d.setRoot(d.root)
}

// setRoot installs a synced tree whose link counts are 0.
func (d *Disk) setRoot(root *inode) {
	d.root, d.unsyncedOperations, d.usedBytes = root, nil, 0
	root.walkTree("", func(_ string, node *inode) { d.addLink(node) })
}

// SetDropsAllUnsynced selects whether a power loss keeps nothing that is unsynced,
// instead of a random subset.
func (d *Disk) SetDropsAllUnsynced(dropsAll bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropsAllUnsynced = dropsAll
}

// ArmCrash makes the mounted FileSystem, or else the next one, crash in place of its
// operationCount-th next modifying operation; 1 is the next one, and 0 cancels.
// Reads are not counted, because a crash at one equals a crash at the next write.
func (d *Disk) ArmCrash(operationCount int, kind CrashKind) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashAt, d.crashKind = d.modificationCount+operationCount, kind
}

// GetModificationCount returns the number of modifying operations so far.
func (d *Disk) GetModificationCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.modificationCount
}

// Operation is a set of classes of file operations.
type Operation uint8

const (
	// OperationLookup covers Open, OpenDir, Stat, List, GetDiskUsage and the existing name of Link.
	OperationLookup Operation = 1 << iota
	// OperationRead covers Read and ReadAt.
	OperationRead
	// OperationWrite covers Write, WriteAt and Preallocate. A failed write may store
	// some of its leading sectors.
	OperationWrite
	// OperationSync covers syncs of files and directories. After a failed sync of a
	// file its unsynced sectors stay readable, but never become durable unless they
	// are written again.
	OperationSync
	// OperationMetadata covers the calls that may create, rename or remove a name.
	OperationMetadata

	// OperationModify covers all operations that may change the disk.
	OperationModify = OperationWrite | OperationSync | OperationMetadata
)

// Fault makes matching operations fail.
type Fault struct {
	Operations Operation
	// PathSubstring restricts the fault to paths that contain it. The path of an open
	// file is the one with which it was opened.
	PathSubstring string
	// SkipCount matching operations succeed first.
	SkipCount int
	// FailureCount operations then fail. 0 means all, until ClearFaults.
	FailureCount int
	// Err is wrapped by the errors. nil means syscall.EIO.
	Err error
}

// InjectFault adds fault. It also applies to later processes.
func (d *Disk) InjectFault(fault Fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if fault.Err == nil {
		fault.Err = syscall.EIO
	}
	d.faults = append(d.faults, fault)
}

// HasFaults reports whether an injected fault can still fail an operation.
func (d *Disk) HasFaults() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.faults) > 0
}

// ClearFaults removes all injected faults.
func (d *Disk) ClearFaults() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = nil
}

// applyFaults counts an operation and returns the error with which it must fail.
func (d *Disk) applyFaults(operation Operation, path string) error {
	if operation&OperationModify != 0 {
		if d.modificationCount++; d.modificationCount == d.crashAt {
			d.simulateCrash(d.crashKind)
			return ErrCrashed
		}
	}
	for index := range d.faults {
		fault := &d.faults[index]
		if fault.Operations&operation == 0 || !strings.Contains(path, fault.PathSubstring) {
			continue
		}
		if fault.SkipCount > 0 {
			fault.SkipCount--
			continue
		}
		err := fault.Err
		if fault.FailureCount--; fault.FailureCount == 0 {
			d.faults = slices.Delete(d.faults, index, index+1)
		}
		return err
	}
	return nil
}

// SetCapacity sets the space beyond which allocations fail with syscall.ENOSPC. It
// may be below the space in use. A negative value restores the default of 1 TiB.
func (d *Disk) SetCapacity(capacityBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.capacityBytes = capacityBytes; capacityBytes < 0 {
		d.capacityBytes = defaultCapacityBytes
	}
}

// GetUsedBytes returns the allocated space.
func (d *Disk) GetUsedBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBytes
}

func (d *Disk) getAvailableBytes() int64 {
	return max(0, d.capacityBytes-d.usedBytes) / SectorBytes * SectorBytes
}

// allocateSpace reserves the space of node up to offset end, which is available.
func (d *Disk) allocateSpace(node *inode, end int64) {
	growth := max(0, roundUpToSector(end)-node.cached.allocatedBytes)
	node.cached.allocatedBytes += growth
	if node.linkCount > 0 {
		d.usedBytes += growth
	}
}

// FileEntry describes a regular file.
type FileEntry struct {
	// Path is absolute. Relative paths are resolved from the root.
	Path string
	Size int64
}

// ListFiles returns all regular files, in a deterministic order.
func (d *Disk) ListFiles() []FileEntry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var files []FileEntry
	d.root.walkTree("", func(path string, node *inode) {
		if !node.isDirectory() {
			files = append(files, FileEntry{path, node.cached.size})
		}
	})
	return files
}

// accessInode calls access with the inode at path, regardless of faults and crashes.
func (d *Disk) accessInode(action, path string, access func(node *inode) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node, err := d.findInode(path)
	if err == nil {
		err = access(node)
	}
	return wrapError(action, path, err)
}

func wrapError(action, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: action, Path: path, Err: err}
}

// GetFileIdentity returns a value that stands for the inode number and birth time of
// the file or directory at path. It survives renames and RestoreBlocks only.
func (d *Disk) GetFileIdentity(path string) (result string, err error) {
	err = d.accessInode("identify", path, func(node *inode) error {
		result = fmt.Sprintf("%x-%d", node.identity.diskSeed, node.identity.number)
		return nil
	})
	return result, err
}

// FlipBit inverts the bit with bitIndex in the file at path, on the medium and in
// the page cache.
func (d *Disk) FlipBit(path string, bitIndex int64) error {
	return d.accessInode("flip bit in", path, func(node *inode) error {
		if bitIndex < 0 || bitIndex/8 >= node.cached.size {
			return fmt.Errorf("bitIndex %d is outside its %d bytes", bitIndex, node.cached.size)
		}
		node.flipBit(bitIndex)
		return nil
	})
}

// FlipRandomBit is FlipBit for a random bit that is not in the zero sectors at the
// end of a preallocated file.
func (d *Disk) FlipRandomBit(path string) error {
	return d.accessInode("flip bit in", path, func(node *inode) error {
		writtenBytes := min(node.cached.size, int64(len(node.cached.sectors))*SectorBytes)
		if writtenBytes == 0 {
			return fmt.Errorf("no data in its %d bytes", node.cached.size)
		}
		node.flipBit(d.random.Int64N(8 * writtenBytes))
		return nil
	})
}

// TruncateFile syncs the file at path and shortens it to size.
func (d *Disk) TruncateFile(path string, size int64) error {
	return d.accessInode("truncate", path, func(node *inode) error {
		if size < 0 || size > node.cached.size {
			return fmt.Errorf("size %d is outside its %d bytes", size, node.cached.size)
		}
		node.syncData()
		d.usedBytes -= node.cached.allocatedBytes - roundUpToSector(size)
		node.cached.resizeContent(size)
		node.durable.resizeContent(size)
		return nil
	})
}

// Wipe kills the mounted FileSystem and removes all files.
func (d *Disk) Wipe() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.simulateCrash(CrashKill)
	d.setRoot(d.newDirectory())
}

// Snapshot is an immutable image of a Disk. It can be restored to any Disk.
type Snapshot struct{ root *inode }

func keepIdentity(original identity) identity { return original }

// TakeSnapshot returns the current files, including their unsynced changes.
func (d *Disk) TakeSnapshot() *Snapshot {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Snapshot{d.root.cloneTree(keepIdentity, map[*inode]*inode{})}
}

// RestoreFiles kills the mounted FileSystem and replaces all files with durable
// copies of those in snapshot, which have new identities.
func (d *Disk) RestoreFiles(snapshot *Snapshot) {
	d.restoreTree(snapshot, func(identity) identity { return d.newIdentity() })
}

// RestoreBlocks is RestoreFiles at the level of the medium: identities are kept.
func (d *Disk) RestoreBlocks(snapshot *Snapshot) { d.restoreTree(snapshot, keepIdentity) }

func (d *Disk) restoreTree(snapshot *Snapshot, getIdentity func(identity) identity) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.simulateCrash(CrashKill)
	d.setRoot(snapshot.root.cloneTree(getIdentity, map[*inode]*inode{}))
}
