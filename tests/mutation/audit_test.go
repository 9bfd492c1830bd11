package mutation

import "testing"

func TestAuditMutations(t *testing.T) {
	const logPath, recordsPath = "internal/root/state/audit_log.go", "internal/root/state/audit_records.go"
	runScriptedMutations(t, []mutation{
		{
			name: "displace_audit_records_of_others", path: logPath,
			scenario:    "TestPrincipalDisplacesOnlyItsOwnAuditRecords",
			original:    "own := l.findSeriesOf(author.name)",
			replacement: "own := l.Series",
		},
		{
			name: "flood_displaces_earlier_audit_records", path: logPath,
			scenario:    "TestFloodKeepsEarlierAndLatestAuditRecords",
			original:    "days[index].sizeBytes >= busiest.sizeBytes",
			replacement: "busiest.sizeBytes == 0",
		},
		{
			name: "audit_below_feature_level", path: recordsPath, scenario: "TestAuditLogStartsWithItsFeatureLevel",
			original:    "s.Directory.FeatureLevel < directory.FeatureLevelAuditLog",
			replacement: "false",
		},
		{
			name: "audit_repeated_change", path: recordsPath, scenario: "TestAuditLogHasOneRecordForEachEffect",
			original:    "case previousSettings:",
			replacement: "",
		},
	}, func(string) string { return "./internal/root/state" })
}
