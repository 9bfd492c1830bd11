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

// auditedRoot is a State with the segments that it has sealed.
type auditedRoot struct {
	*State
	t        *testing.T
	segments []*AuditLog
}

func newAuditedRoot(t *testing.T, level directory.FeatureLevel) *auditedRoot {
	root := &auditedRoot{State: newAuditedState(), t: t}
	root.Directory.FeatureLevel = level
	root.commitChange(1, newGrantChange("tenant", "t/", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN))
	return root
}

func (r *auditedRoot) commitChange(now int64, change Change) cutlinev1.ErrorCode {
	change.ID, change.PinChangeCount = RequestID{r.Index}, r.PinChangeCount
	outcome := applyEntry(r.t, r.State, EncodeChangeEntry(now, &change))
	if outcome.AuditSegment != nil {
		segment, err := DecodeAuditSegment(outcome.AuditSegment.EncodeSegment())
		assertEqual(r.t, "the decoding error", err, nil)
		r.segments = append(r.segments, segment)
	}
	return outcome.Result.Error.GetCode()
}

func (r *auditedRoot) listLines(targetPrefix string) (lines []string) {
	request := &cutlinev1.ListAuditRecordsRequest{TargetPrefix: []byte(targetPrefix)}
	for _, log := range append(r.segments, &r.Audit) {
		lines = append(lines, listAuditLines(log, request, r.Time)...)
	}
	return lines
}

// newFloodChange sets 100 grants with long prefixes, as the tenant of newAuditedRoot.
func newFloodChange(level cutlinev1.AccessLevel) Change {
	request := new(cutlinev1.UpdateAccessRequest)
	for index := range 100 {
		prefix := fmt.Appendf(nil, "t/flood/%d/%s", index, strings.Repeat("p", 800))
		request.Grants = append(request.Grants, &cutlinev1.Grant{Principal: "team", Prefix: prefix, Level: level})
	}
	return Change{Access: &AccessChange{AuthorID: directory.GetPrincipalID(0), Request: request}}
}

func newTenantGrantChange(prefix string, level cutlinev1.AccessLevel) Change {
	change := newGrantChange("team", prefix, level)
	change.Access.AuthorID = directory.GetPrincipalID(0)
	return change
}

// floodLog sets and deletes grants until it has added maxRecordCount records or is refused, and returns their count.
func (r *auditedRoot) floodLog(now int64, maxRecordCount int) (recordCount int) {
	for recordCount < maxRecordCount && r.commitChange(now, newFloodChange(cutlinev1.AccessLevel_ACCESS_LEVEL_READ)) == codeOK {
		assertEqual(r.t, "the result of a deletion", r.commitChange(now, newFloodChange(cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)), codeOK)
		recordCount += 200
	}
	return recordCount
}

// The entries of release 0.4 must replay with the gaps that they had.
func TestFloodDisplacesAuditRecordOnlyInEarlierRelease(t *testing.T) {
	for level, expectedCount := range map[directory.FeatureLevel]int{
		directory.FeatureLevelAuditLog: 0, directory.FeatureLevelCorrectedApply: 1,
	} {
		root := newAuditedRoot(t, level)
		recordCount := root.floodLog(1, 2000)
		root.commitChange(1, newTenantGrantChange("t/hidden", cutlinev1.AccessLevel_ACCESS_LEVEL_READ))
		recordCount += root.floodLog(1, 2000)
		assertEqual(t, fmt.Sprint("the hidden records at level ", level), len(root.listLines("t/hidden")), expectedCount)
		assertEqual(t, "the flood is complete", len(root.listLines("t/flood")) == recordCount, expectedCount == 1)

		root.Directory.FeatureLevel = directory.FeatureLevelCorrectedApply
		root.floodLog(1, 2000)
		gaps := reloadState(t, root.State).Audit.ListRecords(new(cutlinev1.ListAuditRecordsRequest), 1).Gaps
		assertEqual(t, "the gap count after an upgrade", len(gaps), 1-expectedCount)
		assertEqual(t, "the state is within its bound", sumAuditBytes(root.Audit.Series) < auditSegmentBytes, true)
	}
}

func TestAuditBudgetRefusesOnlyAdditions(t *testing.T) {
	const noSpace = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
	tenant := directory.GetPrincipalID(0)
	root := newAuditedRoot(t, directory.FeatureLevelCorrectedApply)
	newRuleChange := func(update policy.RuleUpdate) Change {
		update.Prefix = []byte("t/rule/")
		return Change{Placement: &PlacementChange{AuthorID: tenant, UpdateRule: &update}}
	}
	root.commitChange(1, newTenantGrantChange("t/kept", cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE))
	root.commitChange(1, newRuleChange(policy.RuleUpdate{GroupDepth: new(uint32(1))}))
	snapshot := *root.State
	encoded := snapshot.Encode()
	const maxRecordCount = 100_000
	burstCount := root.floodLog(1, maxRecordCount)
	assertEqual(t, "the snapshot is unchanged", bytes.Equal(snapshot.Encode(), encoded), true)
	assertEqual(t, "the burst is about 16 MiB", burstCount > 33_000 && burstCount < 37_000, true)
	assertEqual(t, "the record count of the flood", len(root.listLines("t/flood")), burstCount)

	root.State = reloadState(t, root.State)
	for index, step := range []struct {
		change   Change
		expected cutlinev1.ErrorCode
	}{
		{newTenantGrantChange("t/new", cutlinev1.AccessLevel_ACCESS_LEVEL_READ), noSpace},
		{newTenantGrantChange("t/kept", cutlinev1.AccessLevel_ACCESS_LEVEL_ADMIN), noSpace},
		{newRuleChange(policy.RuleUpdate{GroupDepth: new(uint32(2))}), noSpace},
		{Change{CreatePin: &PinRequest{Name: "pin", AsOf: 1e6, Principal: tenant}}, noSpace},
		{newRuleChange(policy.RuleUpdate{IsDelete: true}), codeOK},
		{newTenantGrantChange("t/kept", cutlinev1.AccessLevel_ACCESS_LEVEL_READ), codeOK},
		{newTenantGrantChange("t/kept", cutlinev1.AccessLevel_ACCESS_LEVEL_READ), codeOK},
		{newTenantGrantChange("t/kept", cutlinev1.AccessLevel_ACCESS_LEVEL_NONE), codeOK},
		{newGrantChange("team", "t/new", cutlinev1.AccessLevel_ACCESS_LEVEL_READ), codeOK},
	} {
		assertEqual(t, fmt.Sprint("the result of step ", index), root.commitChange(1, step.change), step.expected)
	}
	assertEqual(t, "the record count of the revoked grant", len(root.listLines("t/kept")), 3)

	dailyCount := root.floodLog((24 * time.Hour).Microseconds(), maxRecordCount)
	assertEqual(t, "a day adds a quarter of the burst", dailyCount > burstCount/5 && dailyCount < burstCount/3, true)
}
