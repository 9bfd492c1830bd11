// Package peertest creates endpoints on a simulated network, for the tests of the packages that use them.
package peertest

import (
	"log/slog"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// StartID is that of every endpoint of NewEndpoint.
const StartID = 1

// NewEndpoint adds a machine with one loop for node, and returns its endpoint, which is not started.
func NewEndpoint(
	network *environment.Network, cluster *directory.Directory, node directory.NodeID,
) (*peer.Endpoint, peer.Config) {
	process := network.AddMachine(cluster.GetNode(node).PeerAddress).StartProcess()
	config := peer.Config{
		Self:              node,
		Network:           process.GetNetwork(),
		Clock:             clock.NewCluster(process, 0),
		Loop:              process.NewExecutor("peer", 1),
		Loops:             executor.NewLoopSet(process, 1),
		Logger:            slog.New(slog.DiscardHandler),
		Starts:            []peer.Stamp{{StartID: StartID}},
		GetSyncedSequence: func() uint64 { return 0 },
		IsStalled:         func() bool { return false },
	}
	return peer.NewEndpoint(config, cluster), config
}
