package bulk

import (
	"maps"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestPrincipalIDsOfRecoveredClustersAreMappedByName(t *testing.T) {
	source := &Settings{Principals: []string{"admin", "alice", "alice"}, PrincipalIDs: []uint32{1, 1<<20 | 2, 7}}
	target := &cutlinev1.ListAccessResponse{Principals: source.Principals, PrincipalIds: []uint32{1, 2<<20 | 2, 3}}
	actual, err := mapPrincipalIDs(source, target)
	expected := map[uint32]uint32{1: 1, 1<<20 | 2: 2<<20 | 2, 7: 2<<20 | 2}
	if err != nil || !maps.Equal(actual, expected) {
		t.Fatalf("mapPrincipalIDs returned %v and error %v; expected %v", actual, err, expected)
	}
}
