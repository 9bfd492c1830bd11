# Model of quorum reads and follower commit

`tests/quorummodel` checks the rules below. It found four counterexamples, and the model includes their repairs. It does not show that the product has them.

## Rules

T is the current term of a replica. Its *acknowledged index* is the highest index of a successful, synced `MsgAppResp` of T. A leader acknowledges to itself.

- **Sample.** The maximum of the acknowledged index and (c1) the last index at the start of the process or the installation of a checkpoint. It is published (c2) before the
  acknowledgement counts. A voter has none unless (c3) that entry has term T, (c4) it is at least the `voteFloor`, (c5) the log has no unapplied change of membership,
  and (c6) the replica is an admitted voter of its applied membership, which is not joint.
- **Route B.** The bound of a read is the highest sample of (c7) a majority of the reader's applied, non-joint voters, which report its (c8) term and (c9) generation after the read has arrived.
- **Route A.** A quorum was seen in T, and the leader has the reader's generation and has committed in T. The bound is its commit index, or (c10) its last index in memory once it has granted follower commit.
- **Answer.** A get is answered once no entry in (applied, bound] touches its key. The reader uses (c11) only own entries of term T, while it is in T, and (c12) a voter's filter of (base, index],
  if base is at most its applied index or its last index of term T.
- **Follower commit,** with three voters. A sync notice has an index that is (c13) acknowledged and (c14) below any unapplied change. The first notice of a leader for a generation, after it has committed in T,
  is the grant, which (c15) a follower needs to send notices. A recipient that is (c16) a follower in T commits through the lower of that index and (c17) its acknowledged index, if (c18) that entry has term T.
- **Relay.** A follower whose log ends in T may send entries with its commit index. (c19) A follower in T handles them like an append of the leader.

## Counterexamples

A leads term 1. `2-` is the empty entry of term 2, and `1a` writes key a in term 1. `go test -v` prints each trace.

1. **One round of admission replies loses a committed write,** also without the rules above (`TestAdmissionNeedsSecondRound`). B acknowledges entry 2, which A has not synced, and returns with an old disk.
   C answers its query with last index 1. C then acknowledges entry 2, and A commits it. A crashes, and answers with last index 1. B is admitted with floor 1, and elects A.
   Repair: B takes its floors from replies to a second query, which it sends after every voter has answered the first. The product has this repair (rule 6 of `multiraft/admission.go`).
2. **A stored notice outlives the disk of its sender** (`TestNoticeMustNotOutliveAdmission`). B syncs entry 2 and notifies C, whose append is delayed. A crashes without the entry. B returns with an old disk,
   and is admitted with floor 1. C receives and syncs the entry, and commits it with the stored notice. Repair: a replica discards stored notices when it answers an admission query.
3. **A filter that spans an earlier term omits its writes** (fault `c12 earlier terms`). The reader holds `1-`, and `1- 1a 2-` is committed. A filter of the entries of term 2 in (1, 3] lacks key a.
   Repair: every entry in the range of a filter has term T.
4. **The voters that the replies name are too few** (`TestAdmissionNeedsJoiningVoter`, `TestAdmissionNeedsOutgoingVoter`). Only D knows that joint consensus is committed. B loses its vote for D, is admitted by A and C,
   and votes for A in the same term. Likewise, a joining voter can lose an acknowledgement to an outgoing leader. Repair, also in the product (rule 7): the replica asks the voters of the named membership and of its next step.
   Both traces are scripted.

## Method

The model has up to six replicas, learners, joint consensus with the barrier and the early exit, delayed apply, checkpoints, crashes, and one return with an old disk. Messages can be lost, delayed and repeated.
Every state is checked: committed entries agree and are on a majority of disks, a term has one leader, a later leader has all committed entries, and no read can miss a write that any replica knew as committed at its arrival.
The last check covers instantaneous reads at all replicas, and in random schedules also one read whose steps interleave with the others.

| Search, with the repairs | Size | Flag |
| --- | --- | --- |
| Exhaustive: 3 voters, 1 term, 1 write, 1 crash | 97,311 states | |
| The same with an old disk instead of the crash | 140,840 states | |
| The same with both | 3,267,595 states | `-long` |
| Random: 8 plans of 3 to 5 voters, up to 7 terms, 6 writes, 3 crashes, 3 delayed messages | 24,000 schedules | |
| The same | 240,000 schedules, 22 million steps | `-schedule-factor 10` |

None found a violation. Elections and changes of membership are searched only randomly. That search is weak for old disks: it missed the first counterexample in 24,000 schedules, and the second in 100,000.

## Deliberate faults

The tests catch a fault for c1 to c15, c17 and c19, with c8 by a script. These faults of `faults_test.go` were not caught in 30,000 schedules each. Their assessments are arguments, not results.

| Dropped condition | Assessment |
| --- | --- |
| c6 or c7 alone, for learners or joint memberships | Each implies the other, given c9. Dropping both for learners is caught. |
| c11, "while it is in T" | Redundant: an entry of term T is in the log of the leader of T. |
| c18 | Redundant: a notice follows a commit in T, which covers all entries of earlier terms. |
| A commit in T before the grant | Redundant while c18 holds. |
| c19, for a candidate in T or a recipient in an earlier term | Redundant: the leader could have sent that append. |
| c16 | Required: an acknowledgement in a later term does not commit an entry of T. |
| The commit index in a relay | Required: the barrier must be synced with it. |

## Omissions

The model omits liveness, several old disks, recovery epochs, splits, the truncation of logs, leader claims as a separate route, and the product's code. An admission reply comes from a replica that has applied all changes
that it knows as committed. The exhaustive search stores 64-bit fingerprints, so a collision could hide a state.
