package environment

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// SectorBytes is the unit in which a Disk persists data atomically.
const SectorBytes = 512

// sector is immutable once a sectorTable holds it.
type sector [SectorBytes]byte

var zeroSector sector

// sectorTable is sparse: nil elements, and those after its end, are all zero.
type sectorTable []*sector

func (t sectorTable) getSector(index int64) *sector {
	if index >= int64(len(t)) || t[index] == nil {
		return &zeroSector
	}
	return t[index]
}

func (t *sectorTable) setSector(index int64, value *sector) {
	if missingCount := int(index) + 1 - len(*t); missingCount > 0 {
		if *value == zeroSector {
			return
		}
		*t = append(*t, make(sectorTable, missingCount)...)
	}
	(*t)[index] = value
}

// content is the state of a file or directory, in the page cache or on the medium.
type content struct {
	sectors sectorTable
	size    int64
	// allocatedBytes is a multiple of SectorBytes, and at least size.
	allocatedBytes int64
	// entries is nil unless this is a directory.
	entries map[string]*inode
}

func (c *content) cloneContent() content {
	return content{slices.Clone(c.sectors), c.size, c.allocatedBytes, maps.Clone(c.entries)}
}

// resizeContent sets the size, and discards the data and allocation after it.
func (c *content) resizeContent(size int64) {
	c.size, c.allocatedBytes = size, roundUpToSector(size)
	c.sectors = c.sectors[:min(int64(len(c.sectors)), c.allocatedBytes/SectorBytes)]
	if usedBytes := size % SectorBytes; usedBytes > 0 {
		last := *c.sectors.getSector(size / SectorBytes)
		clear(last[usedBytes:])
		c.sectors.setSector(size/SectorBytes, &last)
	}
}

func roundUpToSector(size int64) int64 { return (size + SectorBytes - 1) / SectorBytes * SectorBytes }

// sectorWrite is a version of a sector that has not been synced.
type sectorWrite struct {
	index int64
	value *sector
}

// inode is a file or a directory.
type inode struct {
	identity        identity
	linkCount       int
	cached, durable content
	unsyncedWrites  []sectorWrite
}

// identity stands for an inode number and a birth time.
type identity struct{ diskSeed, number uint64 }

func (n *inode) isDirectory() bool { return n.cached.entries != nil }

func (n *inode) listNames() []string { return slices.Sorted(maps.Keys(n.cached.entries)) }

func (n *inode) readBytes(buffer []byte, offset int64) int {
	size := int(max(0, min(int64(len(buffer)), n.cached.size-offset)))
	for rest := buffer[:size]; len(rest) > 0; {
		copied := copy(rest, n.cached.sectors.getSector(offset / SectorBytes)[offset%SectorBytes:])
		rest, offset = rest[copied:], offset+int64(copied)
	}
	return size
}

// writeBytes stores data in the page cache. The caller has allocated the space.
func (n *inode) writeBytes(data []byte, offset int64) {
	end := offset + int64(len(data))
	values := make([]sector, roundUpToSector(end)/SectorBytes-offset/SectorBytes)
	for valueIndex := range values {
		index, value := offset/SectorBytes, &values[valueIndex]
		if offset%SectorBytes > 0 || len(data) < SectorBytes {
			*value = *n.cached.sectors.getSector(index)
		}
		copied := copy(value[offset%SectorBytes:], data)
		data, offset = data[copied:], offset+int64(copied)
		n.cached.sectors.setSector(index, value)
		n.unsyncedWrites = append(n.unsyncedWrites, sectorWrite{index, value})
	}
	n.cached.size = max(n.cached.size, end)
}

func (n *inode) syncData() {
	for _, write := range n.unsyncedWrites {
		n.durable.sectors.setSector(write.index, write.value)
	}
	n.durable.size, n.durable.allocatedBytes = n.cached.size, n.cached.allocatedBytes
	n.markClean()
}

func (n *inode) markClean() {
	clear(n.unsyncedWrites)
	n.unsyncedWrites = n.unsyncedWrites[:0]
}

// losePower persists each unsynced sector write, and separately the unsynced growth,
// with survivalProbability. It then discards the page cache.
func (n *inode) losePower(random *rand.Rand, survivalProbability float64) {
	for _, write := range n.unsyncedWrites {
		if random.Float64() < survivalProbability {
			n.durable.sectors.setSector(write.index, write.value)
		}
	}
	if n.cached.size > n.durable.size {
		size, allocatedBytes := n.durable.size, n.durable.allocatedBytes
		if random.Float64() < survivalProbability {
			size = n.cached.size
		} else if random.Float64() < survivalProbability {
			size = max(size, random.Int64N(n.cached.size)/SectorBytes*SectorBytes)
		}
		n.durable.resizeContent(size)
		n.durable.allocatedBytes = max(n.durable.allocatedBytes, allocatedBytes)
	}
	n.cached = n.durable.cloneContent()
	n.markClean()
}

// flipBit inverts one bit in every version of its sector.
func (n *inode) flipBit(bitIndex int64) {
	index := bitIndex / 8 / SectorBytes
	flip := func(original *sector) *sector {
		flipped := *original
		flipped[bitIndex/8%SectorBytes] ^= 1 << (bitIndex % 8)
		return &flipped
	}
	n.cached.sectors.setSector(index, flip(n.cached.sectors.getSector(index)))
	if bitIndex/8 < n.durable.size {
		n.durable.sectors.setSector(index, flip(n.durable.sectors.getSector(index)))
	}
	for writeIndex, write := range n.unsyncedWrites {
		if write.index == index {
			n.unsyncedWrites[writeIndex].value = flip(write.value)
		}
	}
}

// cloneTree returns a synced copy of the cached state of n and its descendants.
// copies preserves hard links.
func (n *inode) cloneTree(getIdentity func(identity) identity, copies map[*inode]*inode) *inode {
	if existing := copies[n]; existing != nil {
		return existing
	}
	copied := &inode{identity: getIdentity(n.identity), cached: n.cached.cloneContent()}
	copies[n] = copied
	for _, name := range n.listNames() {
		copied.cached.entries[name] = n.cached.entries[name].cloneTree(getIdentity, copies)
	}
	copied.durable = copied.cached.cloneContent()
	return copied
}

// walkTree visits n and then its descendants, in the order of their names. visit
// may replace the entries of the inode that it is given.
func (n *inode) walkTree(path string, visit func(path string, node *inode)) {
	visit(path, n)
	for _, name := range n.listNames() {
		n.cached.entries[name].walkTree(path+"/"+name, visit)
	}
}
