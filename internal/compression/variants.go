package compression

import (
	"os"
	"strconv"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// variant selects an alternative of journal/compression.md, for measurements only: none, s2-better, zstd-1 or
// zstd-3. Data of a zstd variant is readable only with one.
var variant = os.Getenv("COMPRESSION_VARIANT")

var (
	zstdFastest, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	zstdDefault, _ = zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// GetVariantBlockBytes returns the block size that is being measured, or else defaultBytes.
func GetVariantBlockBytes(defaultBytes int) int {
	if kibibytes, err := strconv.Atoi(os.Getenv("COMPRESSION_BLOCK_KIB")); err == nil {
		return kibibytes << 10
	}
	return defaultBytes
}

func encodeVariant(buffer, block []byte) []byte {
	switch variant {
	case "s2-better":
		return s2.EncodeBetter(buffer, block)
	case "zstd-1":
		return zstdFastest.EncodeAll(block, buffer)
	case "zstd-3":
		return zstdDefault.EncodeAll(block, buffer)
	default:
		return s2.Encode(buffer, block)
	}
}
