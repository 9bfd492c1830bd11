package gateway

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// serveClockSurvey answers peer.MethodSurveyClock. A node of v0.3 derives the revision of each etcd response from
// the clocks and the highest revisions of all nodes, and would omit the writes of one that does not answer.
func (g *Gateway) serveClockSurvey(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
	clusterTime := g.GetClusterTime()
	// A former leader has stored its last revision before it steps down, so the leaders are read first.
	leaders := g.config.Replicas.ListPossibleLeaders()
	response := codec.AppendInt(codec.AppendInt(nil, clusterTime), g.config.Replicas.GetHighestRevision())
	response = codec.AppendUint(response, uint64(len(leaders)))
	for _, leader := range leaders {
		response = codec.AppendUint(response, uint64(leader))
	}
	respond(response, nil)
}
