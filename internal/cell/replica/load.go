package replica

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// A replica samples one key per this many reads, or written versions, so the two samples
	// stand for about equal work. Prime strides do not resonate with the patterns of clients.
	readSampleStride, writeSampleStride = 251, 61
	maxSampleCount                      = 256
	// Only a cell with at least 1/(cellsPerLoop * loops) of the work of its node, and at least
	// 1/minBusyCellCount, is split by load. Smaller ones already spread evenly over loops and
	// nodes, and each further cell costs CPU (journal/splits.md).
	cellsPerLoop     = 4
	minBusyCellCount = 8
	// maxAutomaticSplitCount bounds the splits that the leaders on a node prepare at once.
	maxAutomaticSplitCount = 2
	// maxCellLeaseCount divides leases while they accumulate. Splits by the load of their renewals would
	// come later, and copy far more records (journal/leases.md).
	maxCellLeaseCount = 150_000
)

// DefaultMergeDelay outlasts the pauses of a periodic load, which would otherwise split and merge a cell in turn.
const DefaultMergeDelay = 5 * time.Minute

// SplitPolicy sets when a leader splits or merges its cell. Zero values select the defaults in parentheses.
type SplitPolicy struct {
	// MaxCellBytes (512 MiB) bounds the live table.
	MaxCellBytes int64
	// MinWriteRate (5,000) is the least load of a cell that is split by load, in writes per
	// second. Four reads on the node of the leader count as one write.
	MinWriteRate float64
	// Window (2 s) is the time over which load is measured. A split by load takes five.
	Window time.Duration
	// MergeDelay (DefaultMergeDelay) is the time for which two cells must have been cool before they merge automatically.
	MergeDelay time.Duration
}

func (p SplitPolicy) addDefaults() SplitPolicy {
	return SplitPolicy{
		MaxCellBytes: cmp.Or(p.MaxCellBytes, 512<<20), MinWriteRate: cmp.Or(p.MinWriteRate, 5000),
		Window: cmp.Or(p.Window, 2*time.Second), MergeDelay: cmp.Or(p.MergeDelay, DefaultMergeDelay),
	}
}

// Load describes a replica in its last window.
type Load struct {
	Cell  directory.GroupID
	Range keyspace.Range
	// ReadRate counts the reads that this replica has answered, and WriteRate the versions that
	// it has applied, per second. Both are estimates from samples.
	ReadRate, WriteRate float64
	TableBytes          int64
	// TransientBytes is the other memory of the replica: mostly unflushed history and retry results.
	TransientBytes int64
	// GrowthRate is the change of recordBytes per second. TableBytes grows in large steps.
	GrowthRate  float64
	recordBytes int64
	// lastWriteAt is the end of the last window with a write, or 0. unsampledWriteCount reveals those without a sample.
	lastWriteAt         time.Duration
	unsampledWriteCount int
	// ExpectedBytes is 0, or the size that a new cell at the end of a sequence of ascending keys will reach.
	ExpectedBytes int64
}

// getWork returns the load in writes per second.
func (l *Load) getWork() float64 { return l.WriteRate + l.ReadRate*writeSampleStride/readSampleStride }

type loadState struct {
	// The fields before last belong to the loop.
	unsampledWriteCount int
	windowStart         time.Duration
	splitter            loadSplitter
	sequence            sequenceDetector
	tailUntil           time.Duration
	last                atomic.Pointer[Load]
	isSplitting         atomic.Bool

	// mutex guards window.
	mutex  sync.Mutex
	window loadWindow
}

type loadWindow struct {
	readSampleCount, writeSampleCount int
	// keys is a uniform subset of the samples. It is kept only if random is set.
	keys   [][]byte
	random *rand.Rand
}

// addSample is safe for concurrent use.
func (s *loadState) addSample(key []byte, isWrite bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := &s.window
	if isWrite {
		w.writeSampleCount++
	} else {
		w.readSampleCount++
	}
	if w.random == nil {
		return
	}
	if len(w.keys) < maxSampleCount {
		w.keys = append(w.keys, bytes.Clone(key))
	} else if index := w.random.IntN(w.readSampleCount + w.writeSampleCount); index < maxSampleCount {
		w.keys[index] = append(w.keys[index][:0], key...)
	}
}

// startWindow returns the previous window.
func (s *loadState) startWindow(now time.Duration) (previous loadWindow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.window, s.windowStart = s.window, loadWindow{}, now
	return previous
}

// restartMeasurement forgets the load of the keys that a split has given away.
func (s *loadState) restartMeasurement(now time.Duration) {
	s.startWindow(now)
	s.splitter = loadSplitter{}
	s.sequence = sequenceDetector{}
	s.tailUntil = 0
}

// ListLoads returns the load of each replica that has completed a window, by cell ID.
func (m *Manager) ListLoads() (loads []Load) {
	for _, hosted := range m.registry.Load().sorted {
		if last := hosted.load.last.Load(); last != nil {
			loads = append(loads, *last)
		}
	}
	return loads
}

// measureLoad ends the window if that is due, and starts a split if the cell needs one.
func (r *replica) measureLoad(now time.Duration) {
	s, policy := &r.load, &r.config.Splits
	seconds := (now - s.windowStart).Seconds()
	if seconds < policy.Window.Seconds() {
		return
	}
	window := s.startWindow(now)
	load := &Load{
		Cell: r.id, Range: r.cell.GetRange(), TableBytes: r.cell.GetTableBytes(),
		ReadRate: float64(window.readSampleCount*readSampleStride) / seconds, WriteRate: float64(window.writeSampleCount*writeSampleStride) / seconds,
	}
	load.TransientBytes = max(0, r.cell.GetMemoryBytes()-load.TableBytes) + int64(r.history.GetUnflushedBytes())
	load.TransientBytes += r.history.GetVersionIndexBytes()
	load.ExpectedBytes = r.getExpectedBytes(load, now)
	load.recordBytes, load.unsampledWriteCount = r.cell.GetRecordBytes(), s.unsampledWriteCount
	if previous := s.last.Load(); previous != nil && previous.Range.Equal(load.Range) {
		load.GrowthRate = float64(load.recordBytes-previous.recordBytes) / seconds
		load.lastWriteAt = previous.lastWriteAt
		if load.WriteRate > 0 || load.unsampledWriteCount != previous.unsampledWriteCount {
			load.lastWriteAt = now
		}
	}
	s.last.Store(load)
	if load.getWork() >= policy.MinWriteRate/coolRateDivisor {
		r.merge.coolSince.Store(int64(now))
	}
	var key []byte
	if r.group.IsLeader() && r.isDominant(load) {
		key = s.splitter.AddWindow(window.keys, load.Range, r.cell.GetKeyGroups())
		s.mutex.Lock()
		s.window.random = rand.New(rand.NewPCG(r.random.Uint64(), 0))
		s.mutex.Unlock()
	} else {
		s.splitter = loadSplitter{}
	}
	if key == nil && r.group.IsLeader() {
		key = r.findSequenceSplitKey(load)
	}
	isLarge := load.TableBytes > policy.MaxCellBytes || r.cell.CountLeases() > maxCellLeaseCount
	if key == nil && !isLarge || !r.canSplitAutomatically() {
		return
	}
	if key == nil {
		key = r.cell.FindMiddleKey()
	}
	if key != nil {
		r.config.Logger.Info("starting a split", "cell", r.id, "table_bytes", load.TableBytes, "writes_per_s", int(load.WriteRate), "reads_per_s", int(load.ReadRate))
		r.split.requestedKey = key
		r.split.isAutomatic = true
		r.split.authorID = 0
		s.isSplitting.Store(true)
	}
}

// isDominant reports whether load is so large a part of the node's that a split can spread it.
func (r *replica) isDominant(load *Load) bool {
	if load.getWork() < r.config.Splits.MinWriteRate {
		return false
	}
	nodeWork := 0.0
	for _, other := range r.manager.ListLoads() {
		nodeWork += other.getWork()
	}
	return load.getWork()*float64(max(minBusyCellCount, cellsPerLoop*r.config.LoopCount)) >= nodeWork
}

func (r *replica) canSplitAutomatically() bool {
	// The copy of the child needs memory, and the table is too large until it is purged.
	if !r.group.IsLeader() || r.split.requestedKey != nil || r.split.isPurging || r.config.CheckGrowth != nil && r.config.CheckGrowth() != nil {
		return false
	}
	splitCount := 0
	for _, hosted := range r.manager.registry.Load().sorted {
		if hosted.load.isSplitting.Load() {
			splitCount++
		}
	}
	return splitCount < maxAutomaticSplitCount && r.group.CanSplit()
}
