package mutation

// snapshotMutations divide a transaction across cells in some snapshot or feed.
var snapshotMutations = []mutation{
	{
		name: "read_declared_keys_as_reported", path: "internal/root/state/layout.go",
		original:    "s.Directory.ListCrossCellKeys()",
		replacement: "nil",
	},
	{
		name: "read_straggler_as_reported", path: "internal/model/cut/horizon.go",
		original: "return declared[next], c.Horizon",
		replacement: "return declared[next].Intersect(c.Positions.GetRange(c.Positions.findIndex(key))), " +
			"min(c.Horizon, c.Positions.GetPosition(key))",
	},
	{
		name: "lower_horizon", path: "internal/model/cut/horizon.go",
		original:    "max(next.Horizon, next.findLowestAwaitedPosition())",
		replacement: "next.findLowestAwaitedPosition()",
	},
	{
		name: "keep_horizon_at_declaration", path: "internal/model/cut/horizon.go",
		original:    "next.Horizon = max(next.Horizon, position)",
		replacement: "_ = position",
	},
	{
		name: "declare_inside_dissolved_group", path: "internal/node/cross_cell.go",
		scenario:    "TestDeclarationDividesNoTransactionOfDissolvedGroup",
		original:    "current.KeyGroupsVersion == 0",
		replacement: "true",
	},
	{
		name: "read_page_across_intent", path: "internal/cell/replica/pages.go",
		original:    "target.limitToResolvedKeys(&request)",
		replacement: "error(nil)",
	},
	{
		name: "read_changes_across_intent", path: "internal/cell/replica/changes.go",
		original:    "r.cell.GetResolvedRevision(c.Range)",
		replacement: "r.cell.GetRevision()",
	},
	{
		name: "read_applied_changes_across_intent", path: "internal/cell/replica/applied_changes.go",
		original:    "r.cell.GetResolvedRevision(query.Range)",
		replacement: "r.cell.GetRevision()",
	},
	{
		name: "end_chain_at_position", path: "internal/storage/history/chain.go",
		original:    "resolvedRevision < position && reachedRevision < l.headRevision",
		replacement: "resolvedRevision < 0",
	},
	{
		name: "omit_late_versions_from_delta", path: "internal/storage/history/late_versions.go",
		original:    "delta.includeVersionsAbove(late.revision - 1)",
		replacement: "_ = late",
	},
	{
		name: "omit_late_versions_from_changes", path: "internal/storage/history/changes.go",
		original:    "v.addLateVersions(files, query, &page)",
		replacement: "error(nil)",
	},
}
