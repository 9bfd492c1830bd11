package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/node"
)

// `cutline verify` repeats a digest that fails with this reason.
func TestScanOfUnlistedReplicaHasItsReason(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 4}}, func(s *scenario) {
		outsider := excludeNodes(s.Nodes, s.ListReplicaNodes(s.cell.ID)...)[0]
		for _, name := range []string{outsider.Identity.Name, "not-joined"} {
			_, err := awaitRequest(s, outsider, func(running *node.Node, respond func(*gateway.Scan, error)) {
				running.Gateway.OpenScan(&cutlinev1.ScanRequest{Replica: name}, true, respond)
			})
			s.require(cutlinev1.FindError(err).GetReason() == cutlinev1.ErrorReason_ERROR_REASON_NO_SUCH_REPLICA,
				"the digest of replica %q ended with %v", name, err)
		}
	})
}
