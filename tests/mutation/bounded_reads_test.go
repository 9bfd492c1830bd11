package mutation

import "testing"

const (
	freshnessPath    = "internal/model/freshness/freshness.go"
	boundedReadsPath = "internal/frontend/gateway/bounded_reads.go"
)

var boundedReadMutations = []mutation{
	{
		name: "use_proof_of_any_age", path: freshnessPath, scenario: "TestBoundedReadsOnSuspendedMirror",
		original:    "p[index].StartedAt.GetMaxAge(now) <= maxAge",
		replacement: "maxAge > 0",
	},
	{
		name: "read_before_proof_is_applied", path: boundedReadsPath, scenario: "TestBoundedReadsOnStalledMirror",
		original:    "minRevision = max(minRevision, proof.Revision)",
		replacement: "",
	},
	{
		name: "omit_suspend_from_proof_age", path: freshnessPath, scenario: "TestBoundedReadsOnSuspendedMirror",
		original:    "now.WallTime-i.WallTime",
		replacement: "0",
	},
	{
		name: "read_replica_below_min_revision", path: boundedReadsPath, scenario: "TestBoundedReadsOnStalledMirror",
		original:    "minRevision := c.operation.MinRevision",
		replacement: "minRevision := int64(0)",
	},
	{
		name: "read_voters_below_min_revision", path: boundedReadsPath, scenario: "TestBoundedReadsOnStalledMirror",
		original:    "case result.Revision < c.copied.minRevision:",
		replacement: "case result.Revision < 0:",
	},
}

func TestBoundedReadMutations(t *testing.T) {
	runScriptedMutations(t, []mutation{
		{
			name: "age_proof_by_wall_clock", path: freshnessPath, scenario: "TestBoundedReadsAfterWallClockStepsBack",
			original:    "max(now.Elapsed-i.Elapsed, time.Duration(max(now.WallTime-i.WallTime, now.ClusterTime-i.ClusterTime))*time.Microsecond)",
			replacement: "max(0, time.Duration(now.WallTime-i.WallTime)*time.Microsecond)",
		},
		{
			name: "date_proof_by_its_result", path: "internal/frontend/gateway/freshness_probes.go",
			scenario:    "TestBoundedReadsOnSuspendedMirror",
			original:    "StartedAt: p.startedAt,",
			replacement: "StartedAt: p.gateway.getInstant(),", needsViolation: true,
		},
		{
			name: "read_before_recovered_split", path: "internal/cell/replica/bounded_reads.go",
			scenario:    "TestBoundedReadsBeforeRecoveryRepeatsSplit",
			original:    "len(r.cell.ListLostIntervals()) == 0",
			replacement: "r.id != 0",
			secondGuard: &mutation{
				path:        "internal/cell/replica/read_evaluation.go",
				original:    "err := target.checkRecoveredKeys(); err != nil",
				replacement: "err := target.checkRecoveredKeys(); err != nil && target.hasLostMerge()",
			},
		},
		{
			name: "list_recovered_keys", path: "internal/cell/replica/read_evaluation.go",
			scenario:    "TestCellWithLostMergeListsNoOutdatedRowDuringItsRecovery",
			original:    "err := target.checkRecoveredKeys(); err != nil",
			replacement: "err := target.checkRecoveredKeys(); err != nil && target.hasLostMerge()",
		},
	}, func(string) string { return simulationPackage })
}
