package workload

import (
	"fmt"
	"testing"
)

func TestAppendHexMatchesSprintf(t *testing.T) {
	for seed := range uint64(1000) {
		value := mixBits(seed)
		for _, digitCount := range []int{tenantBytes, idBytes} {
			expected := "/" + fmt.Sprintf("%016x", value)[16-digitCount:]
			if actual := appendHex([]byte("/"), value, digitCount); string(actual) != expected {
				t.Fatalf("%d digits of %#x give %q; expected %q", digitCount, value, actual, expected)
			}
		}
	}
}
