package directory

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/platform/codec"
)

// NodeID identifies one data directory within a cluster. IDs start at 1 and are
// never reused.
type NodeID uint32

// GroupID identifies a Raft group: the root or a cell.
type GroupID uint64

// The root has a fixed group ID, and cells follow it. ID 0 is not a group.
const (
	RootGroupID GroupID = 1
	FirstCellID GroupID = 2
)

// ReplicaID is the Raft ID of a replica. It combines the replica's node with the
// membership generation that added it, so a group never reuses one, and a later
// replica on the same node has a higher ID.
type ReplicaID uint64

// NewReplicaID returns the ID of the replica that generation adds on node.
func NewReplicaID(node NodeID, generation uint32) ReplicaID {
	return ReplicaID(generation)<<32 | ReplicaID(node)
}

// GetNode returns the node that hosts the replica.
func (id ReplicaID) GetNode() NodeID { return NodeID(id) }

// GetGeneration returns the membership generation that added the replica.
func (id ReplicaID) GetGeneration() uint32 { return uint32(id >> 32) }

func (id ReplicaID) String() string { return fmt.Sprintf("%d.%d", id.GetNode(), id.GetGeneration()) }

// Membership is the configuration of a group. Values are immutable.
type Membership struct {
	// Generation is 1 initially, and increases with each change.
	Generation uint32 `json:"generation"`
	// Term is that of the log entry that made the last change, or 0.
	Term uint64 `json:"term,omitempty"`
	// Voters are in the order of preference for leadership.
	Voters   []ReplicaID `json:"voters"`
	Learners []ReplicaID `json:"learners,omitempty"`
	// Outgoing holds the previous voters during joint consensus.
	Outgoing []ReplicaID `json:"outgoing,omitempty"`
	// NextVoters and NextLearners are the target of the change in progress.
	NextVoters   []ReplicaID `json:"next_voters,omitempty"`
	NextLearners []ReplicaID `json:"next_learners,omitempty"`
}

// ListVoters returns the voters, then the other outgoing ones. The caller must not modify the result.
func (m Membership) ListVoters() []ReplicaID {
	if !m.IsJoint() {
		return m.Voters
	}
	return slices.Concat(m.Voters, excludeReplicas(m.Outgoing, m.Voters))
}

// ListReplicas returns the voters, then the learners.
func (m Membership) ListReplicas() []ReplicaID { return slices.Concat(m.ListVoters(), m.Learners) }

// IsVoter reports whether replica is a voter, outgoing or not.
func (m Membership) IsVoter(replica ReplicaID) bool {
	return slices.Contains(m.Voters, replica) || slices.Contains(m.Outgoing, replica)
}

// Contains reports whether replica is a voter or a learner.
func (m Membership) Contains(replica ReplicaID) bool {
	return m.IsVoter(replica) || slices.Contains(m.Learners, replica)
}

// HasNode reports whether node hosts a voter or a learner.
func (m Membership) HasNode(node NodeID) bool {
	isOnNode := func(replica ReplicaID) bool { return replica.GetNode() == node }
	return slices.ContainsFunc(m.Voters, isOnNode) || slices.ContainsFunc(m.Learners, isOnNode) || slices.ContainsFunc(m.Outgoing, isOnNode)
}

// HasQuorum reports whether the replicas that match are a majority of Voters, and of Outgoing.
func (m Membership) HasQuorum(matches func(ReplicaID) bool) bool {
	return isMajority(m.Voters, matches) && (!m.IsJoint() || isMajority(m.Outgoing, matches))
}

func isMajority(voters []ReplicaID, matches func(ReplicaID) bool) bool {
	matchCount := 0
	for _, voter := range voters {
		if matches(voter) {
			matchCount++
		}
	}
	return matchCount > len(voters)/2
}

// AppendTo appends the binary encoding of m to buffer.
func (m Membership) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(m.Generation)), m.Term)
	for _, replicas := range [][]ReplicaID{m.Voters, m.Learners, m.Outgoing, m.NextVoters, m.NextLearners} {
		buffer = codec.AppendUint(buffer, uint64(len(replicas)))
		for _, replica := range replicas {
			buffer = codec.AppendUint(buffer, uint64(replica))
		}
	}
	return buffer
}

// ReadMembership decodes what Membership.AppendTo wrote.
func ReadMembership(reader *codec.Reader) Membership {
	readReplicas := func() (replicas []ReplicaID) {
		for range reader.ReadCount() {
			replicas = append(replicas, ReplicaID(reader.ReadUint()))
		}
		return replicas
	}
	return Membership{
		Generation: uint32(reader.ReadUint()), Term: reader.ReadUint(), Voters: readReplicas(), Learners: readReplicas(),
		Outgoing: readReplicas(), NextVoters: readReplicas(), NextLearners: readReplicas(),
	}
}
