package history

import "github.com/muralto/cutline/internal/model/keyspace"

// MeasureOwnBytes estimates the stored size of keys in the files of v. After a split, these files also hold other
// keys, and their hard links count in other cells. It reads the index of each file that it has not measured for these
// keys, so it must run on a worker.
func (v *View) MeasureOwnBytes(keys keyspace.Range) (sizeBytes int64, _ error) {
	files, err := v.getLayout()
	if err != nil {
		return 0, err
	}
	for _, list := range [][]*tableFile{files.bases, files.deltas} {
		for _, file := range list {
			size := file.ownSize.Load()
			if size == nil || !size.keys.Equal(keys) {
				if size, err = measureRange(v.version, file, keys); err != nil {
					return 0, err
				}
				file.ownSize.Store(size)
			}
			sizeBytes += int64(float64(file.size) * float64(size.ownBytes) / float64(max(1, size.ownBytes+size.foreignBytes)))
		}
	}
	return sizeBytes, nil
}
