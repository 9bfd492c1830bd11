package peer

import (
	"log/slog"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestRootKnowsRecoveriesFromRegionalPeer(t *testing.T) {
	process := environment.NewNetwork(environment.NewScheduler(1)).AddMachine("first").StartProcess()
	cluster := &directory.Directory{Version: 1, Nodes: []directory.Node{{ID: 1, Region: "a"}, {ID: 2, Region: "a"}, {ID: 3, Region: "b"}}}
	cluster.Root.Voters = []directory.ReplicaID{directory.NewReplicaID(1, 1), directory.NewReplicaID(2, 1), directory.NewReplicaID(3, 1)}
	endpoint := NewEndpoint(Config{
		Self: 1, Network: process.GetNetwork(), Clock: clock.NewCluster(process, 0), Loop: process.NewExecutor("peer", 1),
		Logger: slog.New(slog.DiscardHandler), Starts: AppendStart(nil, 0, 1<<60),
	}, cluster)
	for _, reply := range []struct {
		recoveryVersion    uint64
		knowsAll, expected bool
	}{{0, false, false}, {0, true, true}, {2, true, false}} {
		endpoint.recordRecoveryReply(endpoint.getPeer(2), reply.recoveryVersion, reply.knowsAll, true)
		if endpoint.KnowsRootRecoveries() != reply.expected {
			t.Fatalf("after the reply %+v, KnowsRootRecoveries is %t", reply, !reply.expected)
		}
	}
}
