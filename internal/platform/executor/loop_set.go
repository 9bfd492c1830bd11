package executor

// Names of the loops of a LoopSet. A loop with both roles has the first.
const (
	ConsensusLoopName = "raft"
	ClientLoopName    = "client"
)

// The limits of a LoopSet. The peer protocol reserves a channel for each loop.
const (
	MaxConsensusLoopCount = 16
	MaxClientLoopCount    = 32
)

// A node with at most smallNodeCoreCount cores has a loop on each.
const smallNodeCoreCount = 4

// LoopSet holds the loops that carry the requests of one node. A loop may have both roles.
type LoopSet struct {
	// Consensus loops run the Raft groups.
	Consensus []Loop
	// Client loops serve client connections, reads and forwarded requests.
	Client []Loop
}

// NewLoopSet creates the loops for coreCount cores: a consensus loop for every four and a client
// loop for every two. Up to four cores, each core without a consensus loop gets a client loop, since it would
// otherwise be idle half of the time (journal/equal-loops.md). One core gets a single loop.
func NewLoopSet(factory Factory, coreCount int) LoopSet {
	var loops LoopSet
	for range min(max(1, coreCount/4), MaxConsensusLoopCount) {
		loops.Consensus = append(loops.Consensus, factory.NewLoop(ConsensusLoopName))
	}
	clientLoopCount := max(coreCount/2, min(coreCount, smallNodeCoreCount)-1)
	for range min(clientLoopCount, MaxClientLoopCount) {
		loops.Client = append(loops.Client, factory.NewLoop(ClientLoopName))
	}
	if len(loops.Client) == 0 {
		loops.Client = loops.Consensus
	}
	return loops
}
