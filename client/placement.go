package client

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Rule holds the effective settings of the keys with Prefix.
type Rule struct {
	Prefix       string
	Region       string
	ReplicaCount int
	// VoterRegions holds the region of each voter, starting with Region. It is empty if all voters are in Region.
	VoterRegions []string
	Retention    time.Duration
	// GroupDepth is the number of `/`-separated segments that the keys of a key group share, or 0.
	GroupDepth int
	// Mirrors are the regions that hold a non-voting replica of each cell.
	Mirrors []string
	// CrossCell is set if the keys may take part in transactions across cells.
	CrossCell bool
	// QuotaBytes limits the live data of the prefix, unless it is 0. It is never inherited.
	QuotaBytes int64
	// UsedBytes counts against QuotaBytes. Only ListRules sets it, and leaves it nil while it is unknown.
	UsedBytes *int64
	// Inherited names the settings that come from a shorter prefix or from the cluster:
	// "region", "replica_count", "retention_ms", "group_depth" or, if they are set, "mirrors" and "cross_cell".
	Inherited []string
}

// RuleSettings is a change of a rule. A nil field keeps its value. A zero value, which
// every field of a new rule starts with, inherits from the next shorter prefix.
type RuleSettings struct {
	// Region puts all voters in one region, and so clears VoterRegions unless that is set too.
	Region *string
	// VoterRegions names the regions of 3 or 5 voters, of which no region may have a majority. The first region leads.
	// With 3 regions and 5 replicas, the first two regions get two voters each.
	VoterRegions *[]string
	// ReplicaCount is the number of voters of each cell: 3 or 5.
	ReplicaCount *uint32
	Retention    *time.Duration
	GroupDepth   *uint32
	Mirrors      *[]string
	// CrossCell declares the prefix for transactions across cells. That cannot be withdrawn, so false changes nothing.
	CrossCell bool
	// QuotaBytes is 0 for no quota. A change needs the admin grant on all keys.
	QuotaBytes *int64
	// ChangeID may be nil; see NewChangeID. It excludes CrossCell.
	ChangeID *cutlinev1.ChangeId
}

func convertRule(message *cutlinev1.Rule) Rule {
	return Rule{
		Prefix: string(message.Prefix), Region: message.Region, ReplicaCount: int(message.ReplicaCount),
		Retention: time.Duration(message.RetentionMs) * time.Millisecond, GroupDepth: int(message.GroupDepth), Inherited: message.Inherited,
		Mirrors: message.Mirrors, CrossCell: message.CrossCell, VoterRegions: message.VoterRegions,
		QuotaBytes: message.QuotaBytes, UsedBytes: message.UsedBytes,
	}
}

// SetRule creates or changes the rule of prefix. Cells get their new voters in the
// background. After ErrOutcomeUnknown, ListRules shows whether the rule has changed.
func (c *Client) SetRule(ctx context.Context, prefix string, settings RuleSettings) (Rule, error) {
	request := &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), Region: settings.Region, GroupDepth: settings.GroupDepth}
	request.CrossCell = settings.CrossCell
	request.QuotaBytes = settings.QuotaBytes
	request.ChangeId = settings.ChangeID
	if retention := settings.Retention; retention != nil {
		if *retention != 0 && *retention < time.Millisecond {
			return Rule{}, newInvalidError("retention is %v; it must be at least 1ms, or 0 to inherit", *retention)
		}
		milliseconds := uint64(retention.Milliseconds())
		request.RetentionMs = &milliseconds
	}
	request.ReplicaCount = settings.ReplicaCount
	if settings.VoterRegions != nil {
		request.VoterRegions = &cutlinev1.RegionList{Regions: *settings.VoterRegions}
	}
	if settings.Mirrors != nil {
		request.Mirrors = &cutlinev1.RegionList{Regions: *settings.Mirrors}
	}
	message, err := callChange[cutlinev1.Rule](ctx, c, cutlinev1.Placement_SetRule_FullMethodName, request)
	if err != nil {
		return Rule{}, err
	}
	storeMaximum(&c.directoryVersion, int64(message.DirectoryVersion))
	return convertRule(message), nil
}

// ListRules returns all rules by prefix.
func (c *Client) ListRules(ctx context.Context) ([]Rule, error) {
	response, err := callUnary[cutlinev1.ListRulesResponse](ctx, c, cutlinev1.Placement_ListRules_FullMethodName, &cutlinev1.ListRulesRequest{})
	if err != nil {
		return nil, err
	}
	rules := make([]Rule, len(response.Rules))
	for index, message := range response.Rules {
		rules[index] = convertRule(message)
	}
	return rules, nil
}

// DeleteRule removes the rule of prefix, or returns ErrNotFound. Its keys then follow
// the rule with the next shorter prefix.
func (c *Client) DeleteRule(ctx context.Context, prefix string) error {
	request := &cutlinev1.DeleteRuleRequest{Prefix: []byte(prefix)}
	_, err := callChange[cutlinev1.DeleteRuleResponse](ctx, c, cutlinev1.Placement_DeleteRule_FullMethodName, request)
	return err
}

// SplitCell makes key the first key of a cell, and returns the ID of that. It succeeds if key
// already is one, so it is repeated after a node failure until the timeout. A key inside a key group is ErrInvalid.
func (c *Client) SplitCell(ctx context.Context, key string) (cellID uint64, _ error) {
	response, err := callIdempotentChange[cutlinev1.SplitCellResponse](ctx, c, cutlinev1.Placement_SplitCell_FullMethodName, &cutlinev1.SplitCellRequest{Key: []byte(key)})
	if err != nil {
		return 0, err
	}
	return response.CellId, nil
}

// MergeCell merges the cell that starts at key into its predecessor, and returns the ID of that. It succeeds if no cell
// starts at key, so it is repeated after a node failure until the timeout. A boundary that the rules need is
// ErrInvalid. A cell with more than 8 MiB of rows and retained versions is ErrConditionFailed.
func (c *Client) MergeCell(ctx context.Context, key string) (cellID uint64, _ error) {
	const method = cutlinev1.Placement_MergeCell_FullMethodName
	request := &cutlinev1.MergeCellRequest{Key: []byte(key)}
	response, err := callIdempotentChange[cutlinev1.MergeCellResponse](ctx, c, method, request)
	if err != nil {
		return 0, err
	}
	return response.CellId, nil
}

// Settings holds the rules and the pin schedules of a cluster.
type Settings struct {
	Rules        []Rule
	PinSchedules []PinSchedule
	// Namespaces is set only by FetchBackupSettings.
	Namespaces []*Namespace
	// IsConfirmed is set if a majority of the root has answered. Otherwise recent changes may be missing.
	IsConfirmed bool
	// LacksPinSchedules is set if no root replica has answered.
	LacksPinSchedules bool
}

// GetSettings is ListRules and ListPinSchedules for a cluster whose root may be unavailable.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	response, err := callUnary[cutlinev1.GetSettingsResponse](
		ctx, c, cutlinev1.Bulk_GetSettings_FullMethodName, &cutlinev1.GetSettingsRequest{KnowsAllSettings: true})
	if err != nil {
		return Settings{}, err
	}
	return convertSettings(response), nil
}

func convertSettings(response *cutlinev1.GetSettingsResponse) Settings {
	settings := Settings{IsConfirmed: response.Confirmed, LacksPinSchedules: response.Schedules == nil}
	for _, message := range response.Rules.GetRules() {
		settings.Rules = append(settings.Rules, convertRule(message))
	}
	for _, message := range response.Schedules.GetSchedules() {
		settings.PinSchedules = append(settings.PinSchedules, convertSchedule(message))
	}
	return settings
}
