package cli

import (
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// sizePattern matches a number, the prefix of a unit and the "i" of a binary prefix. It has no comma, which could
// separate either thousands or decimals.
var sizePattern = regexp.MustCompile(`^(\d*\.?\d+(?:e\+?\d\d?)?)\s*(?:([kmgtp])(i?))?b?$`)

// parseSize returns the whole bytes of a size such as 8G, 16Gi or 1.5GiB. As in Kubernetes, G is 10^9 and Gi is 2^30.
func parseSize(text string) (int64, error) {
	errInvalid := errors.New("it must be a size below 2^63 bytes, such as 512MiB, 8G or 1.5Gi")
	match := sizePattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if match == nil {
		return 0, errInvalid
	}
	number, prefix, isBinary := match[1], match[2], match[3] != ""
	size, isValid := new(big.Rat).SetString(number)
	if !isValid || prefix == "" && !size.IsInt() {
		return 0, errInvalid
	}
	if prefix != "" {
		base := big.NewRat(1000, 1)
		if isBinary {
			base.SetInt64(1024)
		}
		for range strings.Index("kmgtp", prefix) + 1 {
			size.Mul(size, base)
		}
	}
	// 0 selects a default or removes a limit, so no other size may be rounded to it.
	byteCount := new(big.Int).Quo(size.Num(), size.Denom())
	if !byteCount.IsInt64() || byteCount.Sign() != size.Sign() {
		return 0, errInvalid
	}
	return byteCount.Int64(), nil
}

// byteSize is a flag that holds a result of parseSize.
type byteSize int64

// Set, String and Type implement pflag.Value.
func (s *byteSize) Set(text string) error {
	byteCount, err := parseSize(text)
	if err == nil {
		*s = byteSize(byteCount)
	}
	return err
}

func (s *byteSize) String() string { return strconv.FormatInt(int64(*s), 10) }
func (s *byteSize) Type() string   { return "size" }
