package filesystem

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These constants and the three structs below are defined by linux/io_uring.h.
const (
	ringOperationWrite = 23 // IORING_OP_WRITE
	ringEnterGetEvents = 1  // IORING_ENTER_GETEVENTS
	// ringRequiredFeature, IORING_FEAT_LINKED_FILE, identifies Linux 5.17 or later. Such a kernel has
	// ringOperationWrite, and maps both queues together.
	ringRequiredFeature   = 1 << 12
	ringSubmissionsOffset = 0x10000000 // IORING_OFF_SQES
)

// ringParameters is struct io_uring_params. Its offsets refer to the mapping of the queues.
type ringParameters struct {
	_                    uint32
	completionCount      uint32
	_                    [3]uint32
	features             uint32
	_                    [5]uint32
	submissionTailOffset uint32
	_                    [8]uint32
	completionHeadOffset uint32
	completionTailOffset uint32
	_                    [3]uint32
	completionsOffset    uint32
	_                    [4]uint32
}

// ringSubmission is struct io_uring_sqe.
type ringSubmission struct {
	operation  uint8
	descriptor int32
	offset     int64
	address    uint64
	size       uint32
	writeFlags uint32
	_          [4]uint64
}

// ringCompletion is struct io_uring_cqe.
type ringCompletion struct {
	_      uint64
	result int32
	_      uint32
}

// Ring performs one durable write at a time through io_uring, so that no thread of the process waits
// for the disk. It is not safe for concurrent use.
type Ring struct {
	descriptor          int
	parameters          ringParameters
	queues, submissions []byte
	// file and data describe the write in flight, and keep the collector from freeing what the kernel
	// uses. Both are nil while there is none.
	file *directFile
	data []byte
}

// NewRing fails if the kernel is too old or denies io_uring, as container runtimes often do.
func NewRing() (*Ring, error) {
	r := new(Ring)
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r.descriptor = int(descriptor)
	if err := r.mapQueues(); err != nil {
		return nil, errors.Join(fmt.Errorf("map the queues of io_uring: %w", err), r.Close())
	}
	return r, nil
}

func (r *Ring) mapQueues() (err error) {
	if r.parameters.features&ringRequiredFeature == 0 {
		return fmt.Errorf("%w before Linux 5.17", errors.ErrUnsupported)
	}
	const protection = unix.PROT_READ | unix.PROT_WRITE
	r.queues, err = unix.Mmap(r.descriptor, 0, os.Getpagesize(), protection, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	r.submissions, err = unix.Mmap(r.descriptor, ringSubmissionsOffset, os.Getpagesize(), protection, unix.MAP_SHARED)
	return err
}

// GetDescriptor returns a descriptor that is readable while TakeResult has a result.
func (r *Ring) GetDescriptor() int { return r.descriptor }

func (r *Ring) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// StartWrite starts to write data, which must not change until TakeResult reports the end. It returns
// false, and writes nothing, if file does not bypass the page cache or the kernel refuses the request.
func (r *Ring) StartWrite(file File, data []byte, offset int64) bool {
	if r.file != nil {
		panic(fmt.Sprintf("write at offset %d while a write to %s is in flight", offset, r.file.Name()))
	}
	direct, isDirect := file.(*directFile)
	if !isDirect || direct.isCached {
		return false
	}
	*(*ringSubmission)(unsafe.Pointer(&r.submissions[0])) = ringSubmission{
		operation:  ringOperationWrite,
		descriptor: int32(direct.descriptor),
		offset:     offset,
		address:    uint64(uintptr(unsafe.Pointer(&data[0]))),
		size:       uint32(len(data)),
		writeFlags: unix.RWF_DSYNC,
	}
	tail := r.getCounter(r.parameters.submissionTailOffset)
	previousTail := tail.Load()
	tail.Store(previousTail + 1)
	submittedCount, _, _ := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), 1, 0, 0, 0, 0)
	if submittedCount != 1 {
		tail.Store(previousTail)
		return false
	}
	r.file = direct
	r.data = data
	return true
}

// TakeResult reports whether the write has ended. If it has and err is nil, the data is durable.
func (r *Ring) TakeResult() (hasEnded bool, err error) {
	head := r.getCounter(r.parameters.completionHeadOffset)
	if head.Load() == r.getCounter(r.parameters.completionTailOffset).Load() {
		return false, nil
	}
	first := (*ringCompletion)(unsafe.Pointer(&r.queues[r.parameters.completionsOffset]))
	result := unsafe.Slice(first, r.parameters.completionCount)[head.Load()%r.parameters.completionCount].result
	head.Add(1)
	if result < 0 {
		err = &fs.PathError{Op: "write", Path: r.file.Name(), Err: unix.Errno(-result)}
	} else if int(result) != len(r.data) {
		err = &fs.PathError{Op: "write", Path: r.file.Name(), Err: io.ErrShortWrite}
	}
	r.file = nil
	r.data = nil
	return true, err
}

// Close waits for the write in flight, if any, and discards its result.
func (r *Ring) Close() (err error) {
	if r.file != nil {
		err = runSystemCall("io_uring_enter", r.file.Name(), r.waitForCompletion)
	}
	for _, mapping := range [][]byte{r.queues, r.submissions} {
		if mapping != nil {
			err = errors.Join(err, unix.Munmap(mapping))
		}
	}
	return errors.Join(err, unix.Close(r.descriptor))
}

func (r *Ring) waitForCompletion() error {
	_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), 0, 1, ringEnterGetEvents, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
