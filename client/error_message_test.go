package client

import (
	"errors"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestErrorForLongKeyIsAbbreviated(t *testing.T) {
	err := newAbsentKeyError(string(make([]byte, cutlinev1.MaxKeyBytes)), 1)
	if !errors.Is(err, ErrNotFound) || len(err.Error()) > cutlinev1.MaxErrorMessageBytes {
		t.Errorf("the error %.100q has %d bytes", err, len(err.Error()))
	}
}
