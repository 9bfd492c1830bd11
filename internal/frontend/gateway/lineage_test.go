package gateway

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestLineageHasOneForkForEachOfLastRecoveries(t *testing.T) {
	var forks directory.Lineage
	for id := range directory.ForkID(maxReportedForkCount + 1) {
		forks = append(forks,
			directory.Fork{ID: id, Keys: keyspace.Range{Start: []byte("x")}, LostAfter: 2},
			directory.Fork{ID: id, Keys: keyspace.Range{Start: []byte("a"), End: []byte("b")}, LostAfter: 1})
	}
	combined := combineForks(forks)
	if first := combined[0]; len(combined) != maxReportedForkCount || first.Id != 1 || string(first.Start) != "a" || len(first.End) > 0 || first.LostAfter != 1 {
		t.Fatalf("the first of %d forks is {%v}; expected recovery 1, from the key \"a\" on and after revision 1", len(combined), first)
	}
}
