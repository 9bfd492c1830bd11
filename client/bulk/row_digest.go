package bulk

import (
	"sync"

	"github.com/zeebo/xxh3"
)

// rowDigest holds the RowCount and the Digest of a Manifest for a set of rows, in any order.
type rowDigest struct {
	rowCount int64
	sum      uint64
}

func (d *rowDigest) addRow(encodedRow []byte) {
	d.rowCount++
	d.sum += xxh3.Hash(encodedRow)
}

// rowDigestTotal sums the digests of the parts of a snapshot. addPart is safe for concurrent use.
type rowDigestTotal struct {
	mutex sync.Mutex
	total rowDigest
}

func (t *rowDigestTotal) addPart(part rowDigest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.total.rowCount += part.rowCount
	t.total.sum += part.sum
}

// checkManifest requires that the parts have the rows which the backup of manifest has read from its cluster.
func (t *rowDigestTotal) checkManifest(manifest *Manifest) error {
	// Format 1 has no digest.
	hasDigest := manifest.FormatVersion != 1 || manifest.Digest != 0
	if t.total.rowCount != manifest.RowCount || hasDigest && t.total.sum != manifest.Digest {
		return newInvalidError("backup %s is damaged: its chain has %d rows with digest %d; expected %d and %d",
			manifest.directory, t.total.rowCount, t.total.sum, manifest.RowCount, manifest.Digest)
	}
	return nil
}
