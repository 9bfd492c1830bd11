package apimodel

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// The directory of a cluster that 33a7810 created has no CreatedAt, so a read before its creation returns no rows.
func TestKnownBugClusterOfFirstReleaseAcceptsTimeBeforeItsCreation(t *testing.T) {
	asOf := time.Date(2001, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	if failure := CheckExistedAt(new(directory.Directory), "as_of", asOf); failure != nil {
		t.Fatalf("the check has the error %v, so the bug is fixed", failure)
	}
}
