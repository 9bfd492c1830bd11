package peer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Node 2 is the root replica and the remote witness of node 1, and is down. Node 3 is no witness of node 1.
func TestVerificationAsksOtherNodesWhileWitnessIsSilent(t *testing.T) {
	earlierStarts := AppendStart(nil, 0, 1<<60)
	for name, test := range map[string]struct {
		seenSequence, recoveryVersion uint64
		isVerified                    bool
	}{
		"intact":    {seenSequence: 10, isVerified: true},
		"rollback":  {seenSequence: 11},
		"recovered": {seenSequence: 10, recoveryVersion: 2},
	} {
		scheduler := environment.NewScheduler(1)
		network := environment.NewNetwork(scheduler)
		network.AddMachine("witness")
		newEndpoint := func(id directory.NodeID, address string, starts []Stamp, witnessed []Witnessed) *Endpoint {
			cluster := &directory.Directory{Version: 1, Nodes: []directory.Node{
				{ID: 1, Region: "a", PeerAddress: "started"}, {ID: 2, Region: "b", PeerAddress: "witness"}, {ID: 3, Region: "b", PeerAddress: "other"},
			}}
			cluster.Root.Voters = []directory.ReplicaID{directory.NewReplicaID(2, 1)}
			process := network.AddMachine(address).StartProcess()
			return NewEndpoint(Config{
				Self: id, Network: process.GetNetwork(), Clock: clock.NewCluster(process, 0), Loop: process.NewExecutor("peer", 1),
				Logger: slog.New(slog.DiscardHandler), Starts: starts, Witnessed: witnessed, GetSyncedSequence: func() uint64 { return 10 },
				IsStalled: func() bool { return false }, OnRollback: func(error) {},
			}, cluster)
		}
		seen := Witnessed{Node: 1, Stamp: Stamp{StartID: earlierStarts[0].StartID, Sequence: test.seenSequence}}
		other := newEndpoint(3, "other", AppendStart(nil, 0, 2<<60), []Witnessed{seen})
		other.SetRecoverySource(func() uint64 { return test.recoveryVersion })
		other.Start()
		scheduler.RunFor(2 * verificationTimeout)

		started := newEndpoint(1, "started", AppendStart(earlierStarts, 10, 3<<60), nil)
		started.Start()
		scheduler.RunFor(verificationTimeout + 200*time.Millisecond)
		if started.IsDiskVerified() != test.isVerified {
			t.Errorf("%s: IsDiskVerified is %t; expected %t", name, !test.isVerified, test.isVerified)
		}
	}
}
