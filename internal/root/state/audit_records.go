package state

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// AuditedChange holds the records of one principal in one entry, which must not be modified.
type AuditedChange struct {
	Principal string
	Records   []*AuditRecord
}

// auditChange records how change has turned before into s.
//
// Records describe the difference between the two states, not the request. A change and its records are therefore one
// entry, and a failure has none. Nor has a repetition, whether it has the same RequestID or is a new request of a
// client that did not learn the outcome.
func (s *State) auditChange(before *State, change *Change, result *Result, hasTime bool) (audited []AuditedChange) {
	if s.Directory.FeatureLevel < directory.FeatureLevelAuditLog {
		return nil
	}
	if change.Splits != nil {
		audited = s.auditSplits(before, *change.Splits, hasTime)
	}
	difference := stateDifference{before: before, after: s}
	difference.describeChange(change, result.Pin)
	if len(difference.records) == 0 {
		return audited
	}
	return append(audited, s.addAuditRecords(before, change.findAuthorID(), difference.records, hasTime))
}

// auditSplits records the requested splits and merges that s has and before lacks. A cell stores each with its author,
// and reports it until the root has it, so neither a crash nor an outage of the root loses a record.
func (s *State) auditSplits(before *State, splits []directory.Split, hasTime bool) (audited []AuditedChange) {
	for _, split := range splits {
		if split.AuthorID == 0 || before.Directory.HasRecordedSplit(split) || !s.Directory.HasRecordedSplit(split) {
			continue
		}
		settings := joinSettings(formatSetting("left_cell", split.Parent), formatSetting("right_cell", split.Child),
			formatSetting("revision", split.Revision))
		record := &AuditRecord{Action: cutlinev1.AuditCellSplit, Target: split.Key, Settings: settings}
		if split.Merge != nil {
			record.Action = cutlinev1.AuditCellMerge
		}
		audited = append(audited, s.addAuditRecords(before, split.AuthorID, []*AuditRecord{record}, hasTime))
	}
	return audited
}

func (s *State) addAuditRecords(before *State, authorID uint32, records []*AuditRecord, hasTime bool) AuditedChange {
	author := auditAuthor{isLimited: policy.HasQuota(&before.Directory.Access, authorID)}
	if authorID != 0 {
		name, _ := s.Directory.Access.GetName(authorID)
		author.name = cmp.Or(name, directory.LostPrincipalName)
	}
	// The lost voters of a recovered root may have used the next numbers.
	s.Audit.LastNumber = max(s.Audit.LastNumber, uint64(s.Directory.Root.GetEpoch())*directory.NumbersPerEpoch)
	if !hasTime && s.Audit.FirstUntimedNumber == 0 {
		s.Audit.FirstUntimedNumber = s.Audit.LastNumber + 1
	}
	if s.keepsAllAuditRecords() {
		s.Audit.appendRecords(author, records, s.Time)
		if author.isLimited {
			s.Audit.chargeRecords(author.name, records, s.Time)
		}
	} else {
		s.Audit.addRecords(author, records, s.Time)
	}
	return AuditedChange{Principal: author.name, Records: records}
}

// findAuthorID returns the principal that requested c, or 0.
func (c *Change) findAuthorID() uint32 {
	switch {
	case c.CreatePin != nil:
		return c.CreatePin.Principal
	case c.Retention != nil && c.Retention.CreateSchedule != nil:
		return c.Retention.CreateSchedule.Schedule.Principal
	case c.Placement != nil:
		return c.Placement.AuthorID
	case c.Access != nil:
		return c.Access.AuthorID
	case c.Namespace != nil:
		return c.Namespace.AuthorID
	case c.ExpectedScope != nil:
		return cmp.Or(c.AuthorID, c.ExpectedScope.DeleterID)
	default:
		return c.AuthorID
	}
}

// stateDifference collects the records of one change. Their text is ASCII, so it is the same in every build.
type stateDifference struct {
	before, after *State
	records       []*AuditRecord
}

func (d *stateDifference) addRecord(action, target, settings, previousSettings string) {
	record := &AuditRecord{Action: action, Settings: settings, PreviousSettings: previousSettings}
	record.Target = append(record.Target, target...)
	d.records = append(d.records, record)
}

// compareSettings adds a record if settings differs from previousSettings. An absent target has empty settings.
func (d *stateDifference) compareSettings(setAction, deleteAction, target, settings, previousSettings string) {
	switch settings {
	case previousSettings:
	case "":
		d.addRecord(deleteAction, target, "", previousSettings)
	default:
		d.addRecord(setAction, target, settings, previousSettings)
	}
}

func (d *stateDifference) compareTarget(setAction, deleteAction, target string, describe func(*State, string) string) {
	d.compareSettings(setAction, deleteAction, target, describe(d.after, target), describe(d.before, target))
}

// describeChange takes the name of a new pin or schedule from createdPin, because the root may have qualified it.
func (d *stateDifference) describeChange(change *Change, createdPin *Pin) {
	before, after := d.before.Directory, d.after.Directory
	switch {
	case change.CreatePin != nil && createdPin != nil:
		d.compareTarget(cutlinev1.AuditPinCreate, cutlinev1.AuditPinDelete, createdPin.Name, describePin)
	case change.DeletePin != nil:
		d.compareTarget(cutlinev1.AuditPinCreate, cutlinev1.AuditPinDelete, *change.DeletePin, describePin)
	case change.Retention != nil:
		d.describeRetentionChange(change.Retention, createdPin)
	case before == after:
	case change.Placement != nil && change.Placement.UpdateRule != nil:
		prefix := string(change.Placement.UpdateRule.Prefix)
		d.compareTarget(cutlinev1.AuditRuleSet, cutlinev1.AuditRuleDelete, prefix, describeRule)
	case change.Placement != nil && change.Placement.KeepBoundary != 0:
		if kept := before.FindCellByID(change.Placement.KeepBoundary); kept != nil && !kept.HasKeptBoundary {
			d.addRecord(cutlinev1.AuditCellSplit, string(kept.Range.Start), formatSetting("right_cell", kept.ID), "automatic=true")
		}
	case change.Access != nil:
		d.compareAccess()
	case change.Namespace != nil:
		d.compareNamespace(cmp.Or(change.Namespace.Create, &directory.Namespace{ID: change.Namespace.StartDeletion}).ID)
		d.compareAccess()
		d.compareImpliedRules()
	case change.Archive != nil:
		d.compareTarget(cutlinev1.AuditArchiveSet, cutlinev1.AuditArchiveDisable, change.Archive.Region, describeArchive)
	case change.Splits != nil:
		d.compareImpliedRules()
	case change.IsCellRecovery():
		d.compareCellEpochs(change.RecoverCells)
	case change.RecoverRoot != nil:
		settings := describeEpoch(after, after.Root) + fmt.Sprint(" last_kept_record=", d.before.Audit.LastNumber)
		d.addRecord(cutlinev1.AuditRecoverRoot, "root", settings, "")
		// The other differences are changes of the lost voters, whose authors are unknown.
		return
	case change.MergeLostChanges != nil:
		d.addRecord(cutlinev1.AuditLostChanges, "root", "", "")
		d.compareAccess()
	case change.Restore != nil && after.Restore != nil:
		d.compareRestore()
	}
	if before != after {
		d.compareNodes()
		if d.comparesAllSettings() {
			d.compareRemainingRules()
		}
	}
	if before.FeatureLevel != after.FeatureLevel {
		const format = "feature_level=%d"
		d.addRecord(cutlinev1.AuditClusterUpgrade, after.ClusterID,
			fmt.Sprintf(format, after.FeatureLevel), fmt.Sprintf(format, before.FeatureLevel))
	}
}

func (d *stateDifference) describeRetentionChange(change *RetentionChange, firstPin *Pin) {
	name := change.DeleteSchedule
	if change.CreateSchedule != nil && firstPin != nil {
		name = firstPin.Schedule
	}
	d.compareTarget(cutlinev1.AuditScheduleCreate, cutlinev1.AuditScheduleDelete, name, describeSchedule)
	if shrinkage := d.after.Shrinkage; shrinkage != nil && shrinkage != d.before.Shrinkage {
		d.addRecord(cutlinev1.AuditRetentionShrink, shrinkage.Node, fmt.Sprint("default_retention=", shrinkage.Window), "")
	}
}

// compareImpliedRules finds the region that a new namespace has set, or the group depth that a split has withdrawn.
// Neither removes a rule.
func (d *stateDifference) compareImpliedRules() {
	previousRules := make(map[string]*directory.Rule, len(d.before.Directory.Rules))
	for index := range d.before.Directory.Rules {
		previous := &d.before.Directory.Rules[index]
		previousRules[string(previous.Prefix)] = previous
	}
	for _, rule := range d.after.Directory.Rules {
		previous := previousRules[string(rule.Prefix)]
		if previous == nil || previous.GroupDepth != rule.GroupDepth || previous.Region != rule.Region {
			d.compareTarget(cutlinev1.AuditRuleSet, cutlinev1.AuditRuleDelete, string(rule.Prefix), describeRule)
		}
	}
}

// comparesAllSettings is false for the entries of releases that did not record the authors of grants, or raised rules.
func (d *stateDifference) comparesAllSettings() bool {
	return d.after.Directory.FeatureLevel >= directory.FeatureLevelCorrectedApply
}

// compareRemainingRules finds the changed rules that have no record yet, such as a retention that a wider one has raised.
func (d *stateDifference) compareRemainingRules() {
	before, after := d.before.Directory.Rules, d.after.Directory.Rules
	if reflect.DeepEqual(before, after) {
		return
	}
	rulePairs := map[string][2]*directory.Rule{}
	for side, rules := range [][]directory.Rule{before, after} {
		for index := range rules {
			pair := rulePairs[string(rules[index].Prefix)]
			pair[side] = &rules[index]
			rulePairs[string(rules[index].Prefix)] = pair
		}
	}
	for _, record := range d.records {
		if record.Action == cutlinev1.AuditRuleSet || record.Action == cutlinev1.AuditRuleDelete {
			delete(rulePairs, string(record.Target))
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(rulePairs)) {
		if pair := rulePairs[prefix]; !reflect.DeepEqual(pair[0], pair[1]) {
			d.compareTarget(cutlinev1.AuditRuleSet, cutlinev1.AuditRuleDelete, prefix, describeRule)
		}
	}
}

func (d *stateDifference) compareAccess() {
	before, after := &d.before.Directory.Access, &d.after.Directory.Access
	compareRates := func(principal string, rate, previousRate uint32) {
		d.compareSettings(cutlinev1.AuditLimitSet, cutlinev1.AuditLimitDelete, principal,
			formatSetting("rate", rate), formatSetting("rate", previousRate))
	}
	compareRates(cutlinev1.DefaultLimitPrincipal, after.DefaultRate, before.DefaultRate)
	var absent directory.Principal
	for index := range after.Principals {
		current := &after.Principals[index]
		previous := cmp.Or(before.GetPrincipal(after.GetID(index)), &absent)
		d.compareGrants(current.Name, current.Grants, previous.Grants)
		if current.Rate != previous.Rate {
			compareRates(current.Name, current.Rate, previous.Rate)
		}
		if name, previousName := current.DefaultNamespace.Name, previous.DefaultNamespace.Name; name != previousName {
			d.addRecord(cutlinev1.AuditDefaultNamespace, current.Name,
				quoteSetting("namespace", name), quoteSetting("namespace", previousName))
		}
	}
}

func (d *stateDifference) compareGrants(grantee string, grants, previousGrants []directory.Grant) {
	// A change replaces the array of each principal whose grants it sets.
	if len(grants) == len(previousGrants) && (len(grants) == 0 || &grants[0] == &previousGrants[0]) {
		return
	}
	type grantSettings struct {
		level    directory.AccessLevel
		authorID uint32
	}
	getSettings := func(grant directory.Grant) grantSettings {
		if !d.comparesAllSettings() {
			return grantSettings{level: grant.Level}
		}
		return grantSettings{grant.Level, grant.AuthorID}
	}
	type settingsPair struct{ current, previous grantSettings }
	pairsByPrefix := make(map[string]settingsPair)
	for _, grant := range previousGrants {
		pairsByPrefix[string(grant.Prefix)] = settingsPair{previous: getSettings(grant)}
	}
	for _, grant := range grants {
		pairsByPrefix[string(grant.Prefix)] = settingsPair{getSettings(grant), pairsByPrefix[string(grant.Prefix)].previous}
	}
	maps.DeleteFunc(pairsByPrefix, func(_ string, pair settingsPair) bool { return pair.current == pair.previous })
	describeGrant := func(described, other grantSettings) string {
		if described.level == directory.AccessNone {
			return ""
		}
		var quotaHolder string
		if described.authorID != 0 && other.authorID != 0 && described.authorID != other.authorID {
			quotaHolder, _ = d.after.Directory.Access.GetName(described.authorID)
		}
		return joinSettings(quoteSetting("grantee", grantee), "level="+cutlinev1.AccessLevel(described.level).GetName(),
			formatSetting("from_prefix_admin", described.authorID != 0), quoteSetting("quota_of", quotaHolder))
	}
	for _, prefix := range slices.Sorted(maps.Keys(pairsByPrefix)) {
		pair := pairsByPrefix[prefix]
		d.compareSettings(cutlinev1.AuditGrantSet, cutlinev1.AuditGrantDelete, prefix,
			describeGrant(pair.current, pair.previous), describeGrant(pair.previous, pair.current))
	}
}

func (d *stateDifference) compareNamespace(id uint64) {
	describeNamespace := func(namespace *directory.Namespace) string {
		if namespace == nil || namespace.State == directory.NamespaceDeleting {
			return ""
		}
		return joinSettings(quoteSetting("prefix", string(namespace.GetPrefix())),
			formatSetting("quota_bytes", namespace.QuotaBytes))
	}
	if current := d.after.Directory.FindNamespaceByID(id); current != nil {
		d.compareSettings(cutlinev1.AuditNamespaceCreate, cutlinev1.AuditNamespaceDelete, current.Name,
			describeNamespace(current), describeNamespace(d.before.Directory.FindNamespaceByID(id)))
	}
}

func (d *stateDifference) compareCellEpochs(recoveries []CellRecovery) {
	for _, recovery := range recoveries {
		index, isKnown := d.after.rangeIndexes[recovery.Cell]
		if !isKnown {
			continue
		}
		cell := &d.after.Directory.Cells[index]
		if cell.Membership.GetEpoch() != d.before.Directory.Cells[index].Membership.GetEpoch() {
			settings := joinSettings(describeEpoch(d.after.Directory, cell.Membership), describeKeys(cell.Range))
			d.addRecord(cutlinev1.AuditRecoverCell, fmt.Sprint(cell.ID), settings, "")
		}
	}
}

func (d *stateDifference) compareRestore() {
	before, after := d.before.Directory.Restore, d.after.Directory.Restore
	if before.Attempt != after.Attempt {
		d.addRecord(cutlinev1.AuditRestoreBegin, after.Backup, quoteSetting("attempt", after.Attempt), "")
	}
	if before.CompletedAt != after.CompletedAt {
		d.addRecord(cutlinev1.AuditRestoreFinish, after.Backup, formatSetting("first_cut", after.FirstCut), "")
	}
}

func (d *stateDifference) compareNodes() {
	for index := range d.after.Directory.Nodes {
		node := &d.after.Directory.Nodes[index]
		addNodeRecord := func(action string) {
			settings := joinSettings(formatSetting("id", node.ID), quoteSetting("region", node.Region),
				quoteSetting("zone", node.Zone), describeAddresses(node))
			d.addRecord(action, node.Name, settings, "")
		}
		previous := d.before.Directory.GetNode(node.ID)
		switch {
		case previous == nil:
			addNodeRecord(cutlinev1.AuditNodeJoin)
			continue
		case node.Retired && !previous.Retired:
			addNodeRecord(cutlinev1.AuditNodeRetire)
		case !node.Retired && previous.Retired:
			addNodeRecord(cutlinev1.AuditNodeReinstate)
		case !node.IsStopUnconfirmed && previous.IsStopUnconfirmed:
			addNodeRecord(cutlinev1.AuditNodeConfirmStop)
		case node.Decommissioning && !previous.Decommissioning:
			addNodeRecord(cutlinev1.AuditNodeDecommission)
		case !node.Decommissioning && previous.Decommissioning:
			addNodeRecord(cutlinev1.AuditNodeCancel)
		}
		if node.RevokedAt != previous.RevokedAt {
			addNodeRecord(cutlinev1.AuditNodeRevoke)
		}
		if node.PeerAddress != previous.PeerAddress || node.ClientAddress != previous.ClientAddress {
			d.addRecord(cutlinev1.AuditAddressChange, node.Name, describeAddresses(node), describeAddresses(previous))
		}
	}
}

// describePin treats a temporary pin as absent, because every long scan creates one.
func describePin(s *State, name string) string {
	index, isFound := s.findPinIndex(name)
	if !isFound || s.Pins[index].RenewalTTL != 0 {
		return ""
	}
	pin := &s.Pins[index]
	return joinSettings(formatSetting("cut", pin.CutNumber), formatTimeSetting("as_of", pin.AsOf),
		describeKeys(pin.Keys), formatTimeSetting("expires_at", pin.ExpiresAt))
}

func describeSchedule(s *State, name string) string {
	index, isFound := s.findScheduleIndex(name)
	if !isFound {
		return ""
	}
	schedule := &s.Schedules[index]
	period := strings.ToLower(strings.TrimPrefix(schedule.Period.String(), "PIN_PERIOD_"))
	return joinSettings("period="+period, formatSetting("ttl", schedule.TTL),
		quoteSetting("time_zone", schedule.TimeZone), describeKeys(schedule.Keys))
}

func describeRule(s *State, prefix string) string {
	index := s.Directory.FindRuleIndex([]byte(prefix))
	if index < 0 {
		return ""
	}
	rule := &s.Directory.Rules[index]
	var retentions []string
	for _, setting := range rule.RetentionSettings {
		retentions = append(retentions, fmt.Sprintf("%d:%v", setting.AdminPrefixBytes, setting.Retention))
	}
	return cmp.Or(joinSettings(
		quoteSetting("region", rule.Region),
		quoteSetting("voter_regions", strings.Join(rule.VoterRegions, ",")),
		formatSetting("replicas", rule.ReplicaCount),
		quoteSetting("mirrors", strings.Join(rule.Mirrors, ",")),
		formatSetting("retention", rule.Retention),
		formatSetting("retention_by_grant_length", strings.Join(retentions, ",")),
		formatSetting("group_depth", rule.GroupDepth),
		formatSetting("cross_cell", rule.CrossCell != nil),
		formatSetting("quota_bytes", rule.QuotaBytes),
	), "inherits_all=true")
}

func describeEpoch(cluster *directory.Directory, first directory.Membership) string {
	source := cmp.Or(cluster.GetNode(first.Voters[0].GetNode()), new(directory.Node))
	return joinSettings(formatSetting("epoch", first.GetEpoch()), quoteSetting("source", source.Name))
}

func describeAddresses(node *directory.Node) string {
	return joinSettings(quoteSetting("peer_address", node.PeerAddress), quoteSetting("client_address", node.ClientAddress))
}

func describeKeys(keys keyspace.Range) string {
	return joinSettings(quoteSetting("start", string(keys.Start)), quoteSetting("end", string(keys.End)))
}

// formatSetting returns "" for a zero value, as do quoteSetting and formatTimeSetting.
func formatSetting[Value comparable](name string, value Value) string {
	if value == *new(Value) {
		return ""
	}
	return fmt.Sprintf("%s=%v", name, value)
}

// quoteSetting abbreviates value, so that no record exceeds minLimitedAuditBytes. Without the checksum, a change of the
// omitted part would have no record.
func quoteSetting(name, value string) string {
	const maxValueBytes = 256
	switch {
	case value == "":
		return ""
	case len(value) > maxValueBytes:
		return fmt.Sprintf("%s=%+q...%08x", name, value[:maxValueBytes], crc32.ChecksumIEEE([]byte(value)))
	default:
		return name + "=" + strconv.QuoteToASCII(value)
	}
}

func formatTimeSetting(name string, microseconds int64) string {
	if microseconds == 0 {
		return ""
	}
	return name + "=" + time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano)
}

func joinSettings(settings ...string) string {
	return strings.Join(slices.DeleteFunc(settings, func(setting string) bool { return setting == "" }), " ")
}
