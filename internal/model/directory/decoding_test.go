package directory

import (
	"errors"
	"testing"

	"github.com/muralto/cutline/internal/platform/codec"
)

func TestDirectoryOfLaterReleaseIsRefused(t *testing.T) {
	for _, encoded := range []string{
		"\x02{}",
		"\x01" + `{"leases":[]}`,
		"\x01" + `{"cells":[{"membership":{"witnesses":[1]}}]}`,
		"\x81" + `{"removed_cells":[2]}`,
		"\x81" + `{"settings":{"rules":[{"quota":1}]}}`,
	} {
		if _, err := DecodeUpdate([]byte(encoded), new(Directory)); !errors.Is(err, codec.ErrNewerFormat) {
			t.Errorf("the error of %q is %v; expected %v", encoded, err, codec.ErrNewerFormat)
		}
	}
}
