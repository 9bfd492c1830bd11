package cli

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

var bytesPerUnit = map[string]int64{
	"": 1, "b": 1,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

// byteSize is a flag that holds a number of bytes, written with an optional unit.
type byteSize int64

// Set, String and Type implement pflag.Value.
func (s *byteSize) Set(text string) error {
	unit := strings.TrimLeft(text, "0123456789")
	count, err := strconv.ParseInt(strings.TrimSuffix(text, unit), 10, 64)
	multiplier, isKnown := bytesPerUnit[strings.ToLower(unit)]
	if err != nil || !isKnown || count > math.MaxInt64/multiplier {
		return errors.New("it must be an integer below 2^63 bytes with an optional unit, such as 512MiB or 2GB")
	}
	*s = byteSize(count * multiplier)
	return nil
}

func (s *byteSize) String() string { return strconv.FormatInt(int64(*s), 10) }
func (s *byteSize) Type() string   { return "size" }
