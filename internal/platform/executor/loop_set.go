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

// Nodes within these numbers of cores have an overflow loop.
const (
	minOverflowCoreCount = 3
	maxOverflowCoreCount = 5
)

// LoopSet holds the loops that carry the requests of one node. A loop may have both roles.
type LoopSet struct {
	// Consensus loops run the Raft groups.
	Consensus []Loop
	// Client loops serve client connections, reads and forwarded requests.
	Client []Loop
	// The last OverflowCount client loops share the core of background work, and get connections only once the others
	// have many (journal/equal-loops.md).
	OverflowCount int
}

// NewLoopSet creates the loops for coreCount cores: a consensus loop for every four and a client
// loop for every two, which leaves a quarter for background work. One core gets a single loop.
func NewLoopSet(factory Factory, coreCount int) LoopSet {
	var loops LoopSet
	for range min(max(1, coreCount/4), MaxConsensusLoopCount) {
		loops.Consensus = append(loops.Consensus, factory.NewLoop(ConsensusLoopName))
	}
	if coreCount >= minOverflowCoreCount && coreCount <= maxOverflowCoreCount {
		loops.OverflowCount = 1
	}
	for range min(coreCount/2+loops.OverflowCount, MaxClientLoopCount) {
		loops.Client = append(loops.Client, factory.NewLoop(ClientLoopName))
	}
	if len(loops.Client) == 0 {
		loops.Client = loops.Consensus
	}
	return loops
}
