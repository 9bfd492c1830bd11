package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// plannedCell runs the planner on files without content, so that they can have their real sizes.
type plannedCell struct {
	// rowBytes is the size of a base. All writes replace rows.
	rowBytes, bytesPerSecond int64

	keys           keyspace.Range
	random         *rand.Rand
	files          layout
	unflushedBytes int64
	mergedBytes    int64
}

func (c *plannedCell) addFile(content description, size int64) {
	content.indexChecksum = c.random.Uint64()
	files := &c.files.deltas
	if content.isBase {
		files = &c.files.bases
	}
	*files = append(*files, &tableFile{description: content, size: size})
	slices.SortFunc(*files, func(a, b *tableFile) int { return cmp.Compare(a.revision, b.revision) })
}

// writeBytes flushes after 16 MiB or a minute, as a replica does.
func (c *plannedCell) writeBytes(size, revision int64) {
	c.unflushedBytes += size
	if c.unflushedBytes >= 16<<20 || revision-c.files.headRevision >= 60*second {
		c.addFile(description{afterRevision: c.files.headRevision, revision: revision}, c.unflushedBytes)
		c.files.headRevision = revision
		c.unflushedBytes = 0
	}
}

func (c *plannedCell) runJobs(config *Config, retention *cut.Retention) {
	// The live table adds about 80 bytes to each of 375,000 rows.
	const overheadBytes = 30e6
	for {
		p := &planner{
			layout: &c.files, config: config, keys: c.keys,
			spans: retention.ListSpans(c.keys), highestFloor: retention.GetFloor(c.keys), liveBytes: c.rowBytes + overheadBytes,
		}
		p.head, _ = c.files.findHeadChain()
		next := p.planJob()
		if next == nil {
			return
		}
		isObsolete := func(file *tableFile) bool { return slices.Contains(next.obsolete, file) }
		c.files.bases = slices.DeleteFunc(c.files.bases, isObsolete)
		c.files.deltas = slices.DeleteFunc(c.files.deltas, isObsolete)
		if len(next.inputs) > 0 {
			size := sumUncompressedSizes(next.obsolete)
			if next.output.isBase {
				size = c.rowBytes
			}
			c.addFile(next.output, size)
			c.mergedBytes += size
		}
	}
}

const (
	loadSeconds  = 60
	reserveBytes = 2 << 30
)

// planMainJob returns the size of the history in each second, and the bytes that merges write, for the 100 replicas of
// one server at the peak of control-plane.json. The retention is 2 minutes, no file is compressed, and no write is
// refused.
func planMainJob(diskBytes int64, pinned []int64) (sizes []int64, mergedBytes int64) {
	random := rand.New(rand.NewPCG(1, 1))
	var cells []*plannedCell
	for _, class := range []struct{ cellCount, rowBytes, bytesPerSecond int64 }{
		{25, 150e6, 930e3}, {40, 42e6, 57e3}, {25, 125e6, 27e3}, {10, 14e6, 130e3},
	} {
		for range class.cellCount {
			cell := &plannedCell{rowBytes: class.rowBytes, bytesPerSecond: class.bytesPerSecond, random: random}
			cell.keys.Start = fmt.Append(nil, random.Uint64())
			for elapsed := range int64(loadSeconds) {
				cell.writeBytes(cell.rowBytes/loadSeconds, (elapsed+1)*second)
			}
			cells = append(cells, cell)
		}
	}
	freeBytes := diskBytes
	config := &Config{
		MinBaseIntervalBytes: 4 << 20,
		IsSpaceLow:           func() bool { return freeBytes < reserveBytes },
		GetDiskPressure:      func() float64 { return min(1, max(0, (3-float64(freeBytes)/reserveBytes)/2)) },
	}
	sizes = make([]int64, 900)
	for elapsed := range sizes {
		now := int64(loadSeconds+elapsed+1) * second
		for _, cell := range cells {
			cell.writeBytes(cell.bytesPerSecond, now)
			cell.runJobs(config, newRetention(max(0, now-120*second), pinned...))
			sizes[elapsed] += sumUncompressedSizes(cell.files.bases) + sumUncompressedSizes(cell.files.deltas)
		}
		freeBytes = diskBytes - sizes[elapsed]
	}
	for _, cell := range cells {
		mergedBytes += cell.mergedBytes
	}
	return sizes, mergedBytes
}

func TestDiskUseOfMainJob(t *testing.T) {
	for _, test := range []struct {
		pinSeconds          []int64
		diskBytes, maxBytes int64
	}{
		{nil, 100e9, 18e9},
		{[]int64{60}, 100e9, 24e9},
		{[]int64{60}, 24.3e9, 24.3e9 - reserveBytes},
		{[]int64{88, 187}, 24.3e9, 24e9},
	} {
		var pinned []int64
		for _, seconds := range test.pinSeconds {
			pinned = append(pinned, (loadSeconds+seconds)*second)
		}
		sizes, mergedBytes := planMainJob(test.diskBytes, pinned)
		var gigabytes []string
		for minute := range slices.Chunk(sizes, 60) {
			gigabytes = append(gigabytes, fmt.Sprintf("%.1f", float64(slices.Max(minute))/1e9))
		}
		name := fmt.Sprintf("pins at %v s on a disk of %.1f GB", test.pinSeconds, float64(test.diskBytes)/1e9)
		t.Logf("%s: the peaks by minute are %v GB, and merges write %.1f GB", name, gigabytes, float64(mergedBytes)/1e9)
		if peak := slices.Max(sizes); peak > test.maxBytes {
			t.Errorf("%s: the peak is %d bytes, expected at most %d", name, peak, test.maxBytes)
		}
	}
}

// With a base for each rewrite of the rows, merges write as much as flushes, and the history has 5 times the rows.
func TestBasesOfBusyCellCostHalfOfItsDeltas(t *testing.T) {
	const secondCount = 20_000
	cell := &plannedCell{rowBytes: 150e6, bytesPerSecond: 2.2e6, random: rand.New(rand.NewPCG(1, 1))}
	config := &Config{MinBaseIntervalBytes: 4 << 20}
	var meanBytes int64
	for elapsed := range int64(secondCount) {
		cell.writeBytes(cell.bytesPerSecond, (elapsed+1)*second)
		cell.runJobs(config, newRetention(max(0, elapsed-120)*second))
		meanBytes += (sumUncompressedSizes(cell.files.bases) + sumUncompressedSizes(cell.files.deltas)) / secondCount
	}
	if maxBytes := cell.bytesPerSecond * secondCount * 55 / 100; cell.mergedBytes > maxBytes {
		t.Errorf("merges write %d bytes, expected at most %d", cell.mergedBytes, maxBytes)
	}
	if maxBytes := 5 * cell.rowBytes; meanBytes > maxBytes {
		t.Errorf("the history has a mean of %d bytes, expected at most %d", meanBytes, maxBytes)
	}
}
