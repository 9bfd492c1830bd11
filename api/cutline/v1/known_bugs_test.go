package cutlinev1

import (
	"slices"
	"testing"
)

// TLS does not hide the size of a compressed page.
func TestKnownBugCompressedSizeConfirmsGuessOfValue(t *testing.T) {
	const secret, wrongGuess = "q7Zk2mXv9RbT4wLc8NfH1sYd6GjP3aUe", "Bo5xKi0VnE7tMz2ChW9rDy4SlF6uAg8J"
	measureSize := func(guess string) int {
		return len(marshalValue(t, slices.Concat([]byte("-"+secret+guess), make([]byte, 200_000))))
	}
	if correctSize, wrongSize := measureSize(secret), measureSize(wrongGuess); correctSize >= wrongSize {
		t.Fatalf("the size is %d with the correct guess and %d with a wrong one, so the bug is fixed", correctSize, wrongSize)
	}
}

// 33a7810 accepted this key, so an upgraded cluster or its backup can hold it.
func TestKnownBugReservedKeyOfEarlierReleaseCannotBeWritten(t *testing.T) {
	for key, isValid := range map[string]bool{LeaseKeyPrefix + "zone-a": true, LeaseKeyPrefix + "0123456789abcdef": false} {
		operation := &Operation{Type: OperationType_OPERATION_TYPE_PUT, Key: []byte(key)}
		if failure := operation.Validate(); (failure == nil) != isValid {
			t.Errorf("the validation of a put of %q has the error %v", key, failure)
		}
	}
}
