// Package quorummodel is an executable model of quorum reads, follower commit and relayed appends in one Raft group.
// It shares no code with the product. journal/quorum-model.md states the rules, whose conditions c1 to c19 the
// comments cite.
package quorummodel

import (
	"fmt"
	"math/bits"
	"strings"
)

const (
	maxReplicaCount = 6
	maxLogLength    = 19
	maxDelayedCount = 3
)

// entry is term<<4 | kind. A kind above kindWriteB is a change to the membership with ID kind - kindWriteB.
type entry uint8

const (
	kindEmpty uint8 = iota
	// kindWriteA writes the key that all reads ask for, and kindWriteB writes another key.
	kindWriteA
	kindWriteB
)

func (e entry) getTerm() uint8         { return uint8(e) >> 4 }
func (e entry) getKind() uint8         { return uint8(e) & 15 }
func (e entry) isChange() bool         { return e.getKind() > kindWriteB }
func (e entry) getMembershipID() uint8 { return e.getKind() - kindWriteB }
func (e entry) touchesKey() bool       { return e.getKind() == kindWriteA || e.isChange() }

type entryID struct{ term, index uint8 }

func (id entryID) isAtLeast(other entryID) bool {
	return id.term > other.term || id.term == other.term && id.index >= other.index
}

// entryLog holds the entries with indexes 1 to length. The other elements of entries are zero.
type entryLog struct {
	entries [maxLogLength]entry
	length  uint8
}

// getEntry returns 0 for an index outside the log.
func (l *entryLog) getEntry(index uint8) entry {
	if index == 0 || index > l.length {
		return 0
	}
	return l.entries[index-1]
}

func (l *entryLog) getTerm(index uint8) uint8 { return l.getEntry(index).getTerm() }
func (l *entryLog) getID(index uint8) entryID { return entryID{l.getTerm(index), index} }
func (l *entryLog) getLastID() entryID        { return l.getID(l.length) }

func (l *entryLog) getPrefix(length uint8) entryLog {
	prefix := entryLog{length: length}
	copy(prefix.entries[:length], l.entries[:])
	return prefix
}

func (l *entryLog) countCommonEntries(other *entryLog) (count uint8) {
	for limit := min(l.length, other.length); count < limit && l.entries[count] == other.entries[count]; {
		count++
	}
	return count
}

func (l *entryLog) hasPrefix(prefix *entryLog) bool {
	return l.countCommonEntries(prefix) == prefix.length
}

// findChange returns the index of the first change of membership above afterIndex, or length + 1.
func (l *entryLog) findChange(afterIndex uint8) uint8 {
	index := afterIndex + 1
	for index <= l.length && !l.getEntry(index).isChange() {
		index++
	}
	return index
}

// replicaSet has one bit for each replica.
type replicaSet uint8

// parseReplicas converts names such as "ABD".
func parseReplicas(names string) (set replicaSet) {
	for _, name := range names {
		set |= 1 << (name - 'A')
	}
	return set
}

func (s replicaSet) hasReplica(id uint8) bool { return s&(1<<id) != 0 }
func (s replicaSet) countReplicas() int       { return bits.OnesCount8(uint8(s)) }

func (s replicaSet) isMajorityOf(voters replicaSet) bool {
	return (s & voters).countReplicas() > voters.countReplicas()/2
}

func (s replicaSet) String() string {
	var names strings.Builder
	for id := range uint8(maxReplicaCount) {
		if s.hasReplica(id) {
			names.WriteByte('A' + id)
		}
	}
	return names.String()
}

type membership struct {
	generation                 uint8
	voters, outgoing, learners replicaSet
	// successorIDs are the memberships that a leader may propose next. The second one cancels the change.
	successorIDs []uint8
}

func (m *membership) isJoint() bool          { return m.outgoing != 0 }
func (m *membership) getVoters() replicaSet  { return m.voters | m.outgoing }
func (m *membership) getMembers() replicaSet { return m.getVoters() | m.learners }

func (m *membership) hasQuorum(set replicaSet) bool {
	return set.isMajorityOf(m.voters) && (!m.isJoint() || set.isMajorityOf(m.outgoing))
}

// parsePlan converts a plan such as "ABC ABC+D ABD" into memberships, whose indexes are their IDs. Letters after "+"
// are learners. Different voters are reached through joint consensus, and a step that adds learners can be cancelled.
func parsePlan(plan string) (memberships []membership) {
	addSuccessor := func(predecessorID int, next membership) int {
		next.generation = memberships[predecessorID].generation + 1
		memberships[predecessorID].successorIDs = append(memberships[predecessorID].successorIDs, uint8(len(memberships)))
		memberships = append(memberships, next)
		return len(memberships) - 1
	}
	currentID := 0
	for _, step := range strings.Fields(plan) {
		voters, learners, _ := strings.Cut(step, "+")
		next := membership{voters: parseReplicas(voters), learners: parseReplicas(learners)}
		if memberships == nil {
			memberships = append(memberships, next)
			continue
		}
		previousID, previous := currentID, memberships[currentID]
		if next.voters != previous.voters {
			currentID = addSuccessor(currentID, membership{voters: next.voters, outgoing: previous.voters, learners: next.learners})
		}
		currentID = addSuccessor(currentID, next)
		if previousID != 0 && previous.learners != 0 {
			addSuccessor(previousID, membership{voters: previous.voters})
		}
	}
	return memberships
}

// image is the state that one sync makes durable.
type image struct {
	log entryLog
	// vote is a replica ID + 1, or 0. commit is the commit index at the last change of log, term or vote.
	term, vote, commit uint8
	// accepted is the highest index of a successful MsgAppResp of term. A restart forgets it.
	accepted uint8
}

type role uint8

const (
	roleFollower role = iota
	roleCandidate
	roleLeader
)

type replica struct {
	// image is the state in memory. syncing is that of the sync in progress, and has term 0 if there is none.
	image
	syncing, disk image

	role                                    role
	commitIndex, appliedIndex, membershipID uint8
	// startIndex is the last index at the start of the process, or at the installation of a checkpoint (c1).
	startIndex uint8
	voteFloor  entryID
	// isAwaitingAdmission is set from the return with an old disk until the admission.
	isAwaitingAdmission bool
	hasExitedEarly      bool
	termState
}

// termState is the volatile state that a new term resets.
type termState struct {
	votes        replicaSet
	matchIndexes [maxReplicaCount]uint8
	barrierIndex uint8
	// grantedGenerations has a bit for each generation for which the leader has sent, or the follower received, the grant.
	grantedGenerations uint8
	// noticeIndex is the highest index of a received sync notice, which a later sync may commit.
	noticeIndex uint8
	// publishedIndex replaces the acknowledged index in samples under faultLateSample.
	publishedIndex uint8
}

func (r *replica) getAcknowledgedIndex() uint8 {
	if r.disk.term != r.term {
		return 0
	}
	return r.disk.accepted
}

func (r *replica) isSynced() bool           { return r.image == r.disk && r.syncing.term == 0 }
func (r *replica) hasCommittedInTerm() bool { return r.log.getTerm(r.commitIndex) == r.term }

// message carries a whole prefix of the log, which stands for log matching and its retries.
type message struct {
	log                     entryLog
	kind                    actionKind
	sender, recipient, term uint8
	// index is the commit index of an append or a relay, and the index of an acknowledgement or a notice.
	index uint8
	// grantedGenerations is set in the notice of a leader.
	grantedGenerations uint8
}

// restoration is the one return with an old disk that a schedule may have.
type restoration struct {
	// copiedDisk is the old disk of the replica with ID copiedID.
	copiedDisk image
	copiedID   uint8
	hasStarted bool
	// earlierReplied has the replicas that have answered a query before the current round.
	earlierReplied replicaSet
	// The remaining fields merge the replies to the admission query.
	replied                   replicaSet
	highestTerm, membershipID uint8
	bestEntry                 entryID
}

// state consists only of bytes, so it has no padding and the search can hash its memory.
type state struct {
	replicas [maxReplicaCount]replica
	delayed  [maxDelayedCount]message
	// committed is the longest prefix that any replica has known as committed, first in committedTerm.
	committed              entryLog
	committedTerm          uint8
	read                   read
	restoration            restoration
	writeCount, crashCount uint8
	violation              violation
}

type violation uint8

const (
	violationNone violation = iota
	violationDivergence
	violationTwoLeaders
	violationIncompleteLeader
	violationUndurableCommit
	violationStaleRead
)

func (v violation) String() string {
	return [...]string{
		"none", "different committed entries at one index", "two leaders in one term",
		"leader without a committed entry", "committed entry on a minority of disks", "stale read",
	}[v]
}

// formatLog prints an entry as its term and a (write of the read key), b (other write), - (empty) or {membership}.
func (m *model) formatLog(log *entryLog) string {
	var texts []string
	for _, e := range log.entries[:log.length] {
		if e.isChange() {
			texts = append(texts, fmt.Sprintf("%d{%s}", e.getTerm(), m.formatMembership(e.getMembershipID())))
		} else {
			texts = append(texts, fmt.Sprintf("%d%c", e.getTerm(), "-ab"[e.getKind()]))
		}
	}
	return "[" + strings.Join(texts, " ") + "]"
}

func (m *model) formatMembership(id uint8) string {
	current := &m.memberships[id]
	text := current.voters.String()
	if current.isJoint() {
		text = current.outgoing.String() + "&" + text
	}
	if current.learners != 0 {
		text += "+" + current.learners.String()
	}
	return text
}
