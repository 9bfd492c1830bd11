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

func (c *plannedCell) runJobs(retention *cut.Retention) {
	// The live table adds about 80 bytes to each of 375,000 rows.
	const overheadBytes = 30e6
	for {
		p := &planner{
			layout: &c.files, config: &Config{MinBaseIntervalBytes: 4 << 20}, keys: c.keys,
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

// planMainJob returns the size of the history in each second, and the bytes that merges write, for the 100 replicas of
// one server at the peak of control-plane.json. The retention is 2 minutes, and no file is compressed.
func planMainJob(pinned ...int64) (sizes []int64, mergedBytes int64) {
	sizes = make([]int64, 900)
	random := rand.New(rand.NewPCG(1, 1))
	for _, class := range []struct{ cellCount, rowBytes, bytesPerSecond int64 }{
		{25, 150e6, 930e3}, {40, 42e6, 57e3}, {25, 125e6, 27e3}, {10, 14e6, 130e3},
	} {
		for range class.cellCount {
			cell := plannedCell{rowBytes: class.rowBytes, bytesPerSecond: class.bytesPerSecond, random: random}
			cell.keys.Start = fmt.Append(nil, random.Uint64())
			for elapsed := range int64(loadSeconds) {
				cell.writeBytes(cell.rowBytes/loadSeconds, (elapsed+1)*second)
			}
			for elapsed := range sizes {
				now := int64(loadSeconds+elapsed+1) * second
				cell.writeBytes(cell.bytesPerSecond, now)
				cell.runJobs(newRetention(max(0, now-120*second), pinned...))
				sizes[elapsed] += sumUncompressedSizes(cell.files.bases) + sumUncompressedSizes(cell.files.deltas)
			}
			mergedBytes += cell.mergedBytes
		}
	}
	return sizes, mergedBytes
}

const loadSeconds = 60

func TestDiskUseOfMainJob(t *testing.T) {
	for _, test := range []struct {
		name     string
		pinned   []int64
		maxBytes int64
	}{
		{"without a pin", nil, 18e9},
		{"with a pin after the first minute", []int64{(loadSeconds + 60) * second}, 24e9},
	} {
		sizes, mergedBytes := planMainJob(test.pinned...)
		var gigabytes []string
		for minute := range slices.Chunk(sizes, 60) {
			gigabytes = append(gigabytes, fmt.Sprintf("%.1f", float64(slices.Max(minute))/1e9))
		}
		t.Logf("%s: the peaks by minute are %v GB, and merges write %.1f GB", test.name, gigabytes, float64(mergedBytes)/1e9)
		if peak := slices.Max(sizes); peak > test.maxBytes {
			t.Errorf("%s: the peak is %d bytes, expected at most %d", test.name, peak, test.maxBytes)
		}
	}
}
