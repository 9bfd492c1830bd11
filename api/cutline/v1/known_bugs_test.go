package cutlinev1

import "testing"

// 33a7810 accepted this key, so an upgraded cluster or its backup can hold it.
func TestKnownBugReservedKeyOfEarlierReleaseCannotBeWritten(t *testing.T) {
	for key, isValid := range map[string]bool{LeaseKeyPrefix + "zone-a": true, LeaseKeyPrefix + "0123456789abcdef": false} {
		operation := &Operation{Type: OperationType_OPERATION_TYPE_PUT, Key: []byte(key)}
		if failure := operation.Validate(); (failure == nil) != isValid {
			t.Errorf("the validation of a put of %q has the error %v", key, failure)
		}
	}
}
