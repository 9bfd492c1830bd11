package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

func TestRestoredVersionWithoutAuthorHasOtherWriter(t *testing.T) {
	const selected = 7
	for expected, version := range map[bool]*record.Record{
		true:  {Principal: selected, SourceRevision: 5},
		false: {Principal: selected + 1, SourceRevision: 5, RestoredBy: selected},
	} {
		reader := differenceReader{request: &PageRequest{RangeOptions: RangeOptions{Diff: &DiffOptions{Writers: []uint32{selected}}}}}
		if reader.visitVersion(version); !reader.hasSelectedWriter || reader.hasOtherWriter != expected {
			t.Errorf("version %+v has hasOtherWriter %t; expected %t", version, reader.hasOtherWriter, expected)
		}
	}
}
