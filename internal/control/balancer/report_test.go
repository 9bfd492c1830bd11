package balancer

import (
	"testing"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
	"github.com/muralto/cutline/internal/tools/simulation/peertest"
)

func TestReturningNodeGivesNoReportToRelease03(t *testing.T) {
	cluster := &directory.Directory{FeatureLevel: directory.MinPeerFeatureLevel, Nodes: []directory.Node{
		{ID: 1, PeerAddress: "returning", FeatureLevel: directory.SupportedFeatureLevel},
		{ID: 2, PeerAddress: "earlier", FeatureLevel: directory.MinPeerFeatureLevel},
		{ID: 3, PeerAddress: "upgraded", FeatureLevel: directory.FeatureLevelAuditLog},
	}}
	endpoint, _ := peertest.NewEndpoint(environment.NewNetwork(environment.NewScheduler(1)), cluster, 1)
	endpoint.SetReturnPenalty(flow.MaxPenalty)
	service := Service{self: 1, config: Config{Endpoint: endpoint, GetDirectory: func() *directory.Directory { return cluster }}}
	var refusal error
	service.serveReport(2, nil, func(_ []byte, err error) { refusal = err })
	if refusal == nil {
		t.Error("a node of release 0.3 got a report, and would count the returning node")
	}
	if ignoresReturningNodes(cluster, 3) {
		t.Error("an upgraded node would get no report")
	}
}
