package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
)

func TestInteractiveScanChargesNoValuesToBackgroundRate(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		const valueBytes = 64 << 10
		key := formatKey(s.cell, "counted")
		write := s.requireAcknowledged(s.putRandomValue(key, valueBytes, s.Nodes...))
		for _, source := range s.Nodes {
			request := &cutlinev1.ScanRequest{
				Range: &cutlinev1.KeyRange{Prefix: []byte(key)}, Replica: source.Identity.Name,
				Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: write.Revision}},
			}
			page := Await(s.Cluster, func(done func(*replica.Page)) {
				s.Nodes[0].running.Gateway.OpenScan(request, true, func(scan *gateway.Scan, err error) {
					s.requireSuccess(err)
					scan.MarkInteractive()
					scan.ReadNext(func(page *replica.Page, err error) {
						s.requireSuccess(err)
						done(page)
					})
				})
			})
			s.require(page.RowCount == 1 && page.CostBytes < 100, "%s counted %d rows at a cost of %d bytes",
				source.Identity.Name, page.RowCount, page.CostBytes)
		}
	})
}
