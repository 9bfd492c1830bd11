package environment

import "time"

// The workers that write to a disk take turns in requests of diskRequestBytes.
const diskRequestBytes = 256 << 10

// DiskSpeed describes the time that the disk of a Machine takes. In the zero value, the default,
// it takes none. Reads come from the page cache, and cost only CPU time.
//
// A task cannot block, so the time of its writes and syncs delays the next task of its executor.
// That gives the right throughput. The first write to an idle disk is too fast.
type DiskSpeed struct {
	// SyncLatency is the time of each sync. Syncs of different workers overlap.
	SyncLatency time.Duration
	// BytesPerSecond is shared by all writes. 0 is unlimited.
	BytesPerSecond int64
}

// SetDiskSpeed applies speed to the later tasks of the present and future processes of m.
func (m *Machine) SetDiskSpeed(speed DiskSpeed) {
	m.syncLatency = speed.SyncLatency
	m.diskWrites.bytesPerSecond = speed.BytesPerSecond
}

// transferCounts holds totals since the creation of a Disk.
type transferCounts struct{ readBytes, writtenBytes, syncCount int64 }

func (d *Disk) getTransferCounts() transferCounts {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.transferCounts
}

func (m *Machine) hasSlowDisk() bool { return m.syncLatency > 0 || m.diskWrites.bytesPerSecond > 0 }

// waitForDisk calls done once the disk of m has performed the writes and then the syncs of pending.
func (m *Machine) waitForDisk(pending transferCounts, done func()) {
	scheduler := m.network.scheduler
	switch {
	case pending.writtenBytes > 0:
		sizeBytes := min(pending.writtenBytes, diskRequestBytes)
		pending.writtenBytes -= sizeBytes
		writtenAt := m.diskWrites.addTransfer(scheduler.now, sizeBytes)
		scheduler.Schedule(writtenAt-scheduler.now, func() { m.waitForDisk(pending, done) })
	case pending.syncCount > 0:
		scheduler.Schedule(time.Duration(pending.syncCount)*m.syncLatency, done)
	default:
		done()
	}
}
