# Leadership was transferred to a replica that could not win

**Symptom.** In a cell of five replicas with failed links, the preferred leader could reach the
current leader but no majority. The cell lost its leader a few seconds after electing it, and
elected the same one two terms later.

**Cause.** A follower declared itself ready to lead from its own state alone. After three seconds
of readiness the leader transferred to it. A transfer skips the pre-vote, so the follower raised
the term, which deposed the leader, and then lost the election. Nothing prevented a repetition.
With three replicas this cannot occur: a link to the leader is a link to a majority.

**Fix.** `isReadyToLead` in `internal/consensus/multiraft/election.go` also requires a live majority. That
applies to the transfer before a graceful stop too.

**Test.** `TestDirectedLinkFailures` in `internal/tools/simulation` blocks sets of directed links (all 64
for three replicas, samples for five and for the root). If any replica has two-way links to a
majority whose logs are not ahead of its own, the group must commit, and its term may then rise at most once.
