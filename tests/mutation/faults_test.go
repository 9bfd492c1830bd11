package mutation

// A mutation replaces the only occurrence of original in the file at path, which is
// relative to the repository root.
type mutation struct {
	name, path, original, replacement string
	// scenario, if set, is a test that must catch the fault, besides the random simulation.
	scenario string
	// needsViolation makes runScriptedMutations accept only one of safetyChecks as a failure.
	needsViolation bool
	// secondGuard, if set, is a further edit that runScriptedMutations makes, because either guard prevents the fault.
	secondGuard *mutation
}

var mutations = []mutation{
	{
		name: "acknowledge_before_fsync", path: "internal/consensus/multiraft/ready.go", scenario: "TestHistoryAfterPowerLossWithQueuedWrites",
		original:    "g.addPendingWrite(output.Responses, nil)",
		replacement: "g.addPendingWrite(nil, nil); g.deliverResponses(output.Responses)",
	},
	{
		name: "request_votes_before_fsync", path: "internal/consensus/raftnode/node.go",
		scenario:    "TestRestartedCandidateLeadsNoTermTwice",
		original:    "return m.Type == raftpb.MsgVote",
		replacement: "return m == nil",
	},
	{
		name: "get_newer_row_at_snapshot", path: "internal/cell/replica/snapshot_gets.go",
		scenario:    "TestGetsAtACutSeeReplacedAndDeletedKeys",
		original:    "isLive && version.Revision <= request.Position",
		replacement: "isLive",
	},
	{
		name: "miss_deleted_row_at_snapshot", path: "internal/cell/replica/snapshot_gets.go",
		original:    "result == history.LookupUnchanged && !isLive",
		replacement: "!isLive",
	},
	{
		name: "answer_with_next_cached_cut", path: "internal/root/cut_cache.go",
		original:    "return window.cuts[index].Cut",
		replacement: "return window.getLast().Cut",
	},
	{
		name: "repeat_namespace_write", path: "internal/cell/namespaces.go",
		original:    "return c.results.addOutcomeWithPayload(&write.request,",
		replacement: "return c.results.addOutcomeWithPayload(&RequestKey{Deadline: write.request.Deadline},",
	},
	{
		name: "read_later_namespace_version", path: "internal/cell/namespace/versions.go",
		original:    "if !replaced.position.isBefore(snapshot) {",
		replacement: "if replaced.position.Revision == 0 {",
	},
	{
		name: "count_later_namespace_keys", path: "internal/cell/namespace/counts.go",
		original:    "if !isLastChange || isOnlyUpdated {",
		replacement: "if !isLastChange || isOnlyUpdated || eventCount > 0 {",
	},
	{
		name: "skip_wal_fsync", path: "internal/storage/wal/writer.go",
		original:    "err := w.directFile.SyncData(); err != nil",
		replacement: "err := error(nil); err != nil",
	},
	{
		name: "report_uncommitted_position", path: "internal/cell/replica/manager.go",
		original:    "position := hosted.position.Load()",
		replacement: "position := max(hosted.position.Load(), hosted.writes.lastEntryTime)",
	},
	{
		name: "skip_read_confirmation", path: "internal/consensus/multiraft/reads.go", scenario: "TestHistoryOfReadsOnResumedLeader",
		original:    " || read.round > t.quorumRound {",
		replacement: " || !t.isLeader && read.round > t.quorumRound {",
	},
	{
		name: "read_before_read_index_is_applied", path: "internal/consensus/multiraft/pending_reads.go",
		original:    " && tracker.isApplied(read.index, c)",
		replacement: "",
	},
	{
		name: "take_read_index_of_earlier_probe", path: "internal/consensus/multiraft/confirmer.go",
		original:    "read.round = c.prober.nextRound",
		replacement: "read.round = c.prober.firstRound",
	},
	{
		name: "accept_claim_of_deposed_leader", path: "internal/consensus/multiraft/term_polls.go",
		scenario:    "TestHistoryOfForwardedReadsOnDeposedLeader",
		original:    " || sample.term != claim.Term",
		replacement: "",
	},
	{
		name: "count_removed_voter_for_claim", path: "internal/consensus/multiraft/term_polls.go",
		scenario:    "TestHistoryOfForwardedReadsWithRemovedVoter",
		original:    "sample.generation == claim.Generation && ",
		replacement: "",
	},
	{
		name: "retry_with_new_request_id", path: "client/call.go",
		original:    "operation.Type.IsWrite() && !operation.HasRequestID",
		replacement: "operation.Type.IsWrite()",
	},
	{
		name: "report_lost_write_as_refused", path: "client/overload.go",
		original:    "pending.endAttempt(false)",
		replacement: "pending.endAttempt(true)",
	},
	{
		name: "drop_retry_results_at_apply", path: "internal/cell/cell.go",
		original:    "c.results.addOutcome(&write.request, outcome)",
		replacement: "",
	},
	{
		name: "drop_retry_results_from_checkpoints", path: "internal/cell/state.go",
		original:    ", results: c.results.captureLogs()",
		replacement: "",
	},
	{
		name: "renew_without_new_deadline", path: "internal/cell/leases.go",
		original:    "c.restartTTL(stored.row.Expiry.Lease, &stored, arguments.RemainingTTL, observer)",
		replacement: "",
	},
	{
		name: "accept_write_after_lease_release", path: "internal/leasing/state.go",
		original:    "> liveRevision",
		replacement: "< 0",
	},
	{
		name: "free_lock_before_fencing", path: "internal/frontend/leases/release.go",
		original:    "if ended.IsFence {",
		replacement: "if false {",
	},
	{
		name: "take_lock_with_open_fence", path: "internal/leasing/fences.go",
		original:    "id == 0 || current.state == fenceClosed ||",
		replacement: "true ||",
	},
	{
		name: "accept_token_of_earlier_tenure", path: "internal/leasing/fences.go",
		original:    "token.Revision < current.startRevision || ",
		replacement: "",
	},
	{
		name: "keep_verification_after_invalidation", path: "internal/frontend/leases/fences.go",
		original:    ", stored.InvalidationRevision),",
		replacement: "),",
	},
	{
		name: "close_fence_without_announcement", path: "internal/frontend/leases/fences.go",
		original:    "; stored.IsFence {",
		replacement: "; false {",
	},
	{
		name: "commit_part_of_transaction", path: "internal/cell/txn.go",
		original:    "t.writes.sortVersions() {",
		replacement: "t.writes.sortVersions()[len(t.writes.versions)/4:] {",
	},
	{
		name: "commit_failed_transaction", path: "internal/cell/txn.go",
		original:    "result = failure",
		replacement: "result = failure; t.commitWrites(observer)",
	},
	{
		name: "repeat_retried_transaction", path: "internal/cell/cell.go",
		original:    "; isRetry {",
		replacement: "; isRetry && !outcome.code.hasPayload() {",
	},
	{
		name: "repeat_retried_rows", path: "internal/cell/cell.go",
		original:    "c.results.addOutcome(&write.request, outcome)",
		replacement: "if outcome.code != codeRowsWritten { c.results.addOutcome(&write.request, outcome) }",
	},
	{
		name: "store_rows_of_next_cell", path: "internal/cell/write_rows.go",
		original:    " && c.keys.EndsAfter(rows.Row.Key)",
		replacement: "",
	},
	{
		name: "overwrite_kept_row", path: "internal/cell/write_rows.go",
		original:    "entry.Exists() && write.flags&hasIfRevision != 0",
		replacement: "false",
	},
	{
		name: "split_inside_key_group", path: "internal/cell/split.go",
		original:    "case c.keyGroups.IsInsideGroup(key):",
		replacement: "case false:",
	},
	{
		name: "ignore_witnesses", path: "internal/network/peer/witness.go", scenario: "TestHistoryAfterLossOfMajorityWrites",
		original:    "if !e.coversStamp(seen) {",
		replacement: "if false {",
	},
	{
		name: "treat_restored_copy_as_restart", path: "internal/node/disk.go", scenario: "TestHistoryAfterLossOfMajorityWrites",
		original:    `d.isRestored = markerIdentity != d.identity.MarkerIdentity || d.copyTag != ""`,
		replacement: "_ = markerIdentity",
	},
	{
		name: "accept_result_of_earlier_get", path: "internal/frontend/gateway/link.go",
		scenario:    "TestHistoryOfForwardedGetsWithDuplicateResults",
		original:    "index := id - l.firstID",
		replacement: "index := max(id, l.firstID) - l.firstID",
	},
	{
		name: "report_unknown_outcome_as_refused", path: "internal/frontend/gateway/call.go",
		original:    "c.isOutcomeUnknown && err != nil",
		replacement: "false && err != nil",
	},
	{
		name: "serve_snapshot_before_apply", path: "internal/cell/replica/pages.go",
		original:    "if request.Position > r.position.Load() {",
		replacement: "if false {",
	},
	{
		name: "collect_pinned_history", path: "internal/storage/history/collection.go", scenario: "TestHistoryOfPinAfterCollection",
		original:    "append([]int64{span.Floor}, span.Pinned...)",
		replacement: "[]int64{span.Floor}",
	},
	{
		name: "skip_clock_clamping", path: "internal/platform/clock/cluster.go",
		original:    "c.offset.Store(adjusted - ",
		replacement: "c.offset.Store(own.ClusterTime - ",
	},
	{
		name: "ignore_after_revision", path: "internal/cell/cell.go",
		original:    "c.revision = max(c.revision, write.afterRevision+1)",
		replacement: "",
	},
	{
		name: "drop_retry_results_at_split", path: "internal/cell/divider.go",
		original:    "remainingCost -= resultCost + d.child.results.copyResult(&log, index)",
		replacement: "remainingCost -= resultCost",
	},
	{
		name: "omit_writes_from_prepared_child", path: "internal/cell/replica/replica.go",
		original:    "r.split.prepared.HandleVersion(version)",
		replacement: "",
	},
	{
		name: "read_keys_of_child_from_parent", path: "internal/cell/read.go",
		original:    "if c.isFrozen || !c.keys.Contains(operation.Key) {",
		replacement: "if c.isFrozen {",
	},
	{
		name: "scan_keys_of_child_from_parent", path: "internal/cell/replica/pages.go",
		original:    "request.Range = requested.Intersect(owned)",
		replacement: "",
	},
	{
		name: "report_position_for_range_before_split", path: "internal/root/state/layout.go",
		original:    " && report.Generation == slot.generation",
		replacement: "",
	},
	{
		name: "checkpoint_parent_before_child", path: "internal/consensus/multiraft/truncation.go", scenario: "TestKeysOfUnsavedChildSurviveDiskLoss",
		original:    " || g.splits.hasUnsavedChildren()",
		replacement: "",
	},
	{
		name: "install_parent_before_child", path: "internal/consensus/multiraft/split.go", scenario: "TestKeysOfUnsavedChildSurviveDiskLoss",
		original:    "if len(unsaved) == 0 {",
		replacement: "if true {",
	},
	{
		name: "reset_child_on_replay", path: "internal/consensus/multiraft/split.go", scenario: "TestReplayedSplitKeepsRaftStateOfChild",
		original:    "case child.base.Index == 0 ||",
		replacement: "case child.machine == nil && child.storeNumber == 0 ||",
	},
	{
		name: "feed_skips_sealed_segments", path: "internal/storage/history/recent.go",
		original:    " || h.hasInactiveVersionAfter(query.After) {",
		replacement: " {",
	},
	{
		name: "feed_repeats_polled_changes", path: "internal/frontend/feed/tail.go",
		original:    "c.tail == t && change.Revision > c.position {",
		replacement: "c.tail == t {",
	},
	{
		name: "feed_ignores_ownership", path: "internal/cell/replica/changes.go",
		original:    "c.Range.IsEmpty() || !owned.Intersect(c.Range).Equal(c.Range)",
		replacement: "owned.IsEmpty()",
	},
	{
		name: "local_feed_ignores_ownership", path: "internal/cell/replica/applied_changes.go",
		original:    " || !r.cell.GetRange().Intersect(query.Range).Equal(query.Range) || !r.getServedRange().Includes(query.Range) {",
		replacement: " {",
	},
	{
		name: "feed_ends_cut_before_its_writes", path: "internal/frontend/feed/changes.go",
		original:    "if frontier != math.MaxInt64 || f.state.hasBacklog {",
		replacement: "if f.state.hasBacklog {",
	},
	{
		name: "feed_resumes_after_undelivered_changes", path: "internal/frontend/feed/subscription.go",
		original:    "rangePosition{c.keys.Start, c.delivered})",
		replacement: "rangePosition{c.keys.Start, c.position})",
	},
	{
		name: "watch_progress_overtakes_changes", path: "internal/frontend/feed/subscription.go",
		original:    "delivered = min(delivered, c.delivered)",
		replacement: "delivered = min(delivered, c.position)",
	},
	{
		name: "move_ignores_zones", path: "internal/control/placement/region_model.go",
		original:    "other.Zone == n.Zone {",
		replacement: "false {",
	},
	{
		name: "move_skips_joint_consensus", path: "internal/model/directory/membership_change.go",
		original:    "if m.IsJoint() || hasSameElements(m.Voters, m.NextVoters) {",
		replacement: "if m.IsChanging() {",
	},
	{
		name: "move_forgets_removed_replicas", path: "internal/consensus/multiraft/absent_replicas.go",
		scenario:    "TestHistoryWithLateMessagesToRemovedVoter",
		original:    "case known.HasRemoved(recipient):",
		replacement: "case known.HasRemoved(recipient) && received.kind == kindMembershipNotice:",
	},
	{
		name: "leak_replaced_files", path: "internal/storage/checkpoint/store.go",
		original:    "s.fs.Remove(s.getFilePath(number))",
		replacement: "error(nil)",
	},
	{
		name: "leak_memory_of_closed_replica", path: "internal/cell/replica/memory_account.go",
		original:    "if !r.isClosed.Load() {",
		replacement: "if r.cell != nil {",
	},
}
