package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

func newAuditedState() *State {
	cluster := newDirectory(1)
	cluster.FeatureLevel = directory.FeatureLevelAuditLog
	cluster.Rules = []directory.Rule{{Region: "r", ReplicaCount: 1}}
	return New(cluster)
}

func newGrantChange(grantee, prefix string, level cutlinev1.AccessLevel) Change {
	grants := []*cutlinev1.Grant{{Principal: grantee, Prefix: []byte(prefix), Level: level}}
	request := &cutlinev1.UpdateAccessRequest{Grants: grants}
	return Change{Access: &AccessChange{AuthorID: directory.AdminPrincipalID, Request: request}}
}

// listAuditLines reads all pages of request.
func listAuditLines(log *AuditLog, request *cutlinev1.ListAuditRecordsRequest, now int64) (lines []string) {
	for hasMore := true; hasMore; {
		page := log.ListRecords(request, now)
		hasMore = page.HasMore
		for _, r := range page.Records {
			request.AfterNumber = r.Number
			lines = append(lines, fmt.Sprintf("%s|%s|%s|%s|%s", r.Principal, r.Action, r.Target, r.Settings, r.PreviousSettings))
		}
	}
	return lines
}

func TestAuditLogHasOneRecordForEachEffect(t *testing.T) {
	const admin = directory.AdminPrincipalID
	tenant := directory.GetPrincipalID(0)
	newRuleChange := func(authorID uint32, update policy.RuleUpdate) Change {
		update.Prefix = []byte("t/")
		return Change{Placement: &PlacementChange{AuthorID: authorID, UpdateRule: &update}}
	}
	limits := &cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "tenant", Rate: 5}}}
	joined := directory.Node{DiskID: "second", Name: "n1", Region: "r", Zone: "z", PeerAddress: "n1:1"}
	joined.FeatureLevel = directory.FeatureLevelAuditLog
	root := newAuditedState()
	for index, change := range []Change{
		newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN),
		newRuleChange(admin, policy.RuleUpdate{RetentionMs: new(uint64(60_000))}),
		newRuleChange(tenant, policy.RuleUpdate{GroupDepth: new(uint32(1))}),
		newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_NONE),
		newRuleChange(tenant, policy.RuleUpdate{IsDelete: true}),
		{Access: &AccessChange{AuthorID: admin, Request: limits}},
		{CreatePin: &PinRequest{Name: "scan", AsOf: 1e6, IsTemporary: true, TTL: time.Minute}},
		{CreatePin: &PinRequest{Name: "close", AsOf: 1e6, Principal: admin}},
		{DeletePin: new("close"), AuthorID: admin},
		{Join: &joined},
	} {
		// The second attempt has the ID of the first, and the third a new one.
		for _, attempt := range []uint64{0, 0, 1} {
			change.ID = RequestID{uint64(index), attempt}
			snapshot := *root
			encoded := snapshot.Encode()
			applyChange(t, root, int64(index+1), change)
			assertEqual(t, "the snapshot is unchanged", bytes.Equal(snapshot.Encode(), encoded), true)
		}
	}
	root = reloadState(t, root)
	expected := []string{
		`admin|grant.set|t/|grantee="tenant" level=admin|`,
		`admin|rule.set|t/|retention=1m0s|`,
		`tenant|rule.set|t/|retention=1m0s group_depth=1|retention=1m0s`,
		`admin|grant.delete|t/||grantee="tenant" level=admin`,
		`admin|limit.set|tenant|rate=5|`,
		`admin|pin.create|close|as_of=1970-01-01T00:00:01Z|`,
		`admin|pin.delete|close||as_of=1970-01-01T00:00:01Z`,
		`|node.retire|n1|id=1 region="r" zone="z" peer_address="n1:1"|`,
		`|node.join|n1|id=2 region="r" zone="z" peer_address="n1:1"|`,
	}
	for request, matches := range map[*cutlinev1.ListAuditRecordsRequest][]string{
		{Limit: 2}:                   expected,
		{Principal: "tenant"}:        expected[2:3],
		{Action: "pin"}:              expected[5:7],
		{Action: "grant.delete"}:     expected[3:4],
		{TargetPrefix: []byte("t/")}: expected[:4],
		{Since: 2, Until: 4}:         expected[1:3],
	} {
		assertEqual(t, fmt.Sprintf("the result of {%v}", request), listAuditLines(&root.Audit, request, root.Time), matches)
	}
}

func TestAuditLogStartsWithItsFeatureLevel(t *testing.T) {
	root := newAuditedState()
	root.Directory.FeatureLevel = directory.FeatureLevelExtendedState
	applyChange(t, root, 1, newGrantChange("early", "", cutlinev1.AccessLevel_ACCESS_LEVEL_READ))
	// Earlier releases refuse a state with an unknown field.
	assertEqual(t, "the state has the field audit", bytes.Contains(root.Encode(), []byte(`"audit"`)), false)
	applyChange(t, root, 2, Change{FeatureLevel: &FeatureLevelUpdate{Node: 1, Level: directory.FeatureLevelAuditLog}})
	expected := fmt.Sprintf("|cluster.upgrade|test|feature_level=%d|feature_level=8", directory.FeatureLevelAuditLog)
	assertEqual(t, "the log", listAuditLines(&root.Audit, new(cutlinev1.ListAuditRecordsRequest), 2), []string{expected})
}

// addLargeRecords adds count records of 4 KiB each.
func addLargeRecords(log *AuditLog, author auditAuthor, action string, count int, now int64) {
	target := make([]byte, 4<<10-auditRecordOverheadBytes)
	for range count {
		log.addRecords(author, []*AuditRecord{{Action: action, Target: target}}, now)
	}
}

func TestPrincipalDisplacesOnlyItsOwnAuditRecords(t *testing.T) {
	var log AuditLog
	addLargeRecords(&log, auditAuthor{name: "admin"}, cutlinev1.AuditRuleSet, 1000, 1)
	quiet := auditAuthor{name: "quiet", isLimited: true}
	addLargeRecords(&log, quiet, cutlinev1.AuditRuleSet, 100, 1)
	const busyCount = 20
	for index := range busyCount {
		busy := auditAuthor{name: fmt.Sprint("busy", index), isLimited: true}
		log.addRecords(busy, []*AuditRecord{{Action: cutlinev1.AuditRuleSet}}, 2)
		addLargeRecords(&log, busy, cutlinev1.AuditPinCreate, 500, 3)
	}
	getPage := func(principal, action string) *cutlinev1.ListAuditRecordsResponse {
		return log.ListRecords(&cutlinev1.ListAuditRecordsRequest{Principal: principal, Action: action}, 3)
	}
	adminLines := listAuditLines(&log, &cutlinev1.ListAuditRecordsRequest{Principal: "admin"}, 3)
	assertEqual(t, "the record count of admin", len(adminLines), 1000)
	assertEqual(t, "the record count of quiet", len(getPage("quiet", "").Records), 100)
	for _, name := range []string{"busy0", "busy19"} {
		assertEqual(t, "the rule count of "+name, len(getPage(name, "rule").Records), 1)
		pins := getPage(name, "pin")
		assertEqual(t, "the kept and dropped pins of "+name, len(pins.Records)+int(pins.Gaps[0].RecordCount), 500)
	}
	const maxBytes = maxAdminAuditBytes + maxLimitedAuditTotalBytes + busyCount*minLimitedAuditBytes
	assertEqual(t, "the log is within its bound", sumAuditBytes(log.Series) <= maxBytes, true)

	addLargeRecords(&log, quiet, cutlinev1.AuditRuleSet, 1, 3)
	assertEqual(t, "the record count of quiet in a full log", len(getPage("quiet", "").Records), 100)

	expiry := 4 + AuditRetention.Microseconds()
	assertEqual(t, "the expired log", log.ListRecords(new(cutlinev1.ListAuditRecordsRequest), expiry).SizeVT(), 0)
	addLargeRecords(&log, quiet, cutlinev1.AuditRuleSet, 1, expiry)
	assertEqual(t, "the size after the expiry", sumAuditBytes(log.Series), 4<<10)
}

func TestFloodKeepsEarlierAndLatestAuditRecords(t *testing.T) {
	var log AuditLog
	tenant, day := auditAuthor{name: "tenant", isLimited: true}, (24 * time.Hour).Microseconds()
	addGrant := func(now int64) {
		log.addRecords(tenant, []*AuditRecord{{Action: cutlinev1.AuditGrantSet, Target: []byte("kept")}}, now)
	}
	const dayCount, floodCount = 5, 1000
	for now := day; now <= dayCount*day; now += day {
		addGrant(now)
		addLargeRecords(&log, tenant, cutlinev1.AuditGrantSet, floodCount, now)
		batch := make([]*AuditRecord, floodCount)
		for index := range batch {
			batch[index] = &AuditRecord{Action: cutlinev1.AuditGrantSet, Target: make([]byte, 4000)}
		}
		snapshot := log
		encoded := encodeJSON(snapshot)
		log.addRecords(tenant, batch, now)
		assertEqual(t, "the snapshot is unchanged", bytes.Equal(encodeJSON(snapshot), encoded), true)
		assertEqual(t, "the log is within its bound", sumAuditBytes(log.Series) <= maxLimitedAuditBytes, true)
	}
	now := dayCount * day
	addGrant(now)
	page := log.ListRecords(&cutlinev1.ListAuditRecordsRequest{TargetPrefix: []byte("kept")}, now)
	assertEqual(t, "the kept grant count", len(page.Records), dayCount+1)
	keptCount := len(listAuditLines(&log, new(cutlinev1.ListAuditRecordsRequest), now))
	assertEqual(t, "the kept and dropped records", uint64(keptCount)+page.Gaps[0].RecordCount, log.LastNumber)
}

func TestAuditLogHasChangeOfAbbreviatedSetting(t *testing.T) {
	var regions []string
	for index := range 30 {
		regions = append(regions, fmt.Sprint("europe-west", index))
	}
	difference := stateDifference{before: newAuditedState(), after: newAuditedState()}
	difference.before.Directory.Rules[0].Mirrors = regions
	difference.after.Directory.Rules[0].Mirrors = regions[:len(regions)-1]
	difference.describeChange(&Change{Placement: &PlacementChange{UpdateRule: new(policy.RuleUpdate)}}, nil)
	assertEqual(t, "the record count", len(difference.records), 1)
}

func BenchmarkFullAuditLog(b *testing.B) {
	root := newAuditedState()
	addRecords := func(author auditAuthor, count int) {
		records := make([]*AuditRecord, count)
		for index := range records {
			records[index] = &AuditRecord{Action: "grant.set", Target: []byte("vm/t1/"), Settings: strings.Repeat("s", 30)}
		}
		root.Audit.addRecords(author, records, 1.8e15)
	}
	for index := range 9 {
		addRecords(auditAuthor{name: fmt.Sprint(index), isLimited: index > 0}, 30_000)
	}
	for name, run := range map[string]func(){
		"add":    func() { addRecords(auditAuthor{name: "0"}, 1) },
		"page":   func() { root.Audit.ListRecords(new(cutlinev1.ListAuditRecordsRequest), 1) },
		"encode": func() { root.Encode() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(len(root.Encode())), "state-bytes")
		})
	}
}

// The entries of release 0.4 must replay with the records that they had.
func TestAuditLogHasRaisedRetentionAndAuthorOfGrant(t *testing.T) {
	const admin = directory.AdminPrincipalID
	tenant := directory.GetPrincipalID(0)
	newRetentionChange := func(authorID uint32, prefix string, retention time.Duration) Change {
		update := &policy.RuleUpdate{Prefix: []byte(prefix), RetentionMs: new(uint64(retention.Milliseconds()))}
		return Change{Placement: &PlacementChange{AuthorID: authorID, UpdateRule: update}}
	}
	for level, expected := range map[directory.FeatureLevel][]string{
		directory.FeatureLevelAuditLog: {`admin|rule.set|t|retention=720h0m0s|`},
		directory.FeatureLevelCorrectedApply: {
			`admin|rule.set|t|retention=720h0m0s|`,
			`admin|rule.set|t/cache/|retention=720h0m0s retention_by_grant_length=2:720h0m0s|` +
				`retention=2h0m0s retention_by_grant_length=2:2h0m0s`,
			`admin|grant.set|t/team/|grantee="team" level=admin|grantee="team" level=admin from_prefix_admin=true`,
		},
	} {
		root := newAuditedState()
		root.Directory.FeatureLevel = level
		delegation := newGrantChange("team", "t/team/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN)
		delegation.Access.AuthorID = tenant
		for _, change := range []Change{
			newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN),
			newRetentionChange(tenant, "t/cache/", 2*time.Hour),
			delegation,
			newRetentionChange(admin, "t", 720*time.Hour),
			newGrantChange("team", "t/team/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN),
		} {
			assertEqual(t, "the result", applyNewChange(t, root, 1, change), codeOK)
		}
		lines := listAuditLines(&root.Audit, &cutlinev1.ListAuditRecordsRequest{AfterNumber: 3}, 1)
		assertEqual(t, fmt.Sprint("the records at level ", level), lines, expected)
	}
}
