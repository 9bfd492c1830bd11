package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

func TestListPageAcrossCellsEndsAtPageBytes(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes}}, seedCount: 1}, func(s *scenario) {
		s.splitAt(formatKey(s.cell, "page/b"), s.Nodes...)
		for _, name := range []string{"page/a", "page/b", "page/c", "page/d"} {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, name), cutlinev1.PageBytes*2/3, s.Nodes...))
		}
		list := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Limit: 10,
			Key: []byte(formatKey(s.cell, "page/")), End: []byte(formatKey(s.cell, "page0")),
		}
		page := Await(s.Cluster, func(done func(*cutlinev1.Result)) {
			s.Nodes[0].GetRunning().Gateway.Execute([]*cutlinev1.Operation{list}, func(result *cutlinev1.Result) { done(result.CloneVT()) })
		})
		s.require(len(page.Rows) == 2 && string(page.NextKey) == formatKey(s.cell, "page/c"),
			"the page has %d rows, the next key %q and the error %v; expected 2 rows", len(page.Rows), page.NextKey, page.Error)
	})
}
