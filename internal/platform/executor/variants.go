package executor

import (
	"os"
	"strconv"
	"strings"
)

// GetVariant returns the value of name in CUTLINE_LOOPS, a list such as "consensus=2,pin=1". It selects the
// alternatives that journal/loops.md compares.
func GetVariant(name string, defaultValue int) int {
	for setting := range strings.SplitSeq(os.Getenv("CUTLINE_LOOPS"), ",") {
		if value, err := strconv.Atoi(strings.TrimPrefix(setting, name+"=")); err == nil {
			return value
		}
	}
	return defaultValue
}
