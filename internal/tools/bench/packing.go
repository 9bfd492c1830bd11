package bench

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// packCounts compresses the bucket counts of a histogram for a result file. Adjacent buckets have similar
// counts, so it deflates their differences.
func packCounts(counts []int64) []byte {
	var differences []byte
	var previous int64
	for _, count := range counts {
		differences = binary.AppendVarint(differences, count-previous)
		previous = count
	}
	// The level is valid, and writes to a bytes.Buffer do not fail.
	var packed bytes.Buffer
	compressor, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = compressor.Write(differences)
	_ = compressor.Close()
	return packed.Bytes()
}

// unpackCounts inverts packCounts for bucketCount buckets, each with at most maxCount samples.
func unpackCounts(packed []byte, bucketCount int, maxCount int64) ([]int64, error) {
	maxBytes := int64(bucketCount*binary.MaxVarintLen64 + 1)
	differences, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxBytes))
	if err != nil {
		return nil, fmt.Errorf("decompress a histogram: %w", err)
	}
	counts := make([]int64, bucketCount)
	var count int64
	for index := range counts {
		difference, size := binary.Varint(differences)
		count += difference
		if size <= 0 || count < 0 || count > maxCount {
			return nil, fmt.Errorf("histogram bucket %d has no count in 0..%d", index, maxCount)
		}
		counts[index] = count
		differences = differences[size:]
	}
	if len(differences) > 0 {
		return nil, errors.New("a histogram has data after its last bucket")
	}
	return counts, nil
}
