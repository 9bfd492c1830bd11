package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func newRuleCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "rule", Short: "Set the regions, replicas, retention, key groups and quota of a prefix"}
	command.AddCommand(newRuleSetCommand(options), newRuleListCommand(options), newRuleDeleteCommand(options))
	return command
}

func newRuleSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "set PREFIX [--region R | --voters R,...] [--replicas N] [--mirror R,...] [--retention D] " +
			"[--group-depth N] [--cross-cell] [--quota SIZE]",
		Short: "Create or change the rule of a prefix",
		Long: `Create or change the rule of a prefix.

An omitted flag keeps its value. An empty or zero value, which a new rule starts with,
inherits from the rule with the next shorter prefix.

With --voters, the keys survive the loss of a region, and each read and write needs a
majority of those regions. Three regions and five replicas give 2+2+1 voters.
--region puts all voters in one region again.`,
		Example: "  cutline rule set tenants/acme/ --region r01 --retention 24h\n" +
			"  cutline rule set policy/ --voters r00,r01,r02 --wait",
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	region := flags.String("region", "", "home region; existing keys move there online")
	voterRegions := flags.StringSlice("voters", nil, "`REGIONS` of 3 or 5 voters; the first one leads")
	replicaCount := flags.Uint32("replicas", 0, "number `N` of voters of each cell: 3 or 5")
	retention := flags.Duration("retention", 0, "how long the history of the keys stays readable")
	groupDepth := flags.Uint32("group-depth", 0, "keys that share their first `N` segments form a key group")
	mirrors := flags.StringSlice("mirror", nil, "`REGIONS` that hold a copy for snapshot reads and for recovery")
	isCrossCell := flags.Bool("cross-cell", false, "permit transactions across cells; this cannot be withdrawn")
	var quotaBytes int64
	flags.Var((*byteSize)(&quotaBytes), "quota", "limit of the live data of the prefix; 0 removes it")
	isWaiting := flags.Bool("wait", false, "return only once the keys have their voters and mirrors")
	command.MarkFlagsOneRequired(
		"region", "voters", "replicas", "mirror", "retention", "group-depth", "cross-cell", "quota")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if flags.Changed("cross-cell") && !*isCrossCell {
			return newUsageError("--cross-cell cannot be withdrawn")
		}
		settings := client.RuleSettings{CrossCell: *isCrossCell}
		if flags.Changed("region") {
			settings.Region = region
		}
		if flags.Changed("voters") {
			settings.VoterRegions = voterRegions
		}
		if flags.Changed("replicas") {
			settings.ReplicaCount = replicaCount
		}
		if flags.Changed("retention") {
			settings.Retention = retention
		}
		if flags.Changed("group-depth") {
			settings.GroupDepth = groupDepth
		}
		if flags.Changed("mirror") {
			settings.Mirrors = mirrors
		}
		if flags.Changed("quota") {
			settings.QuotaBytes = &quotaBytes
		}
		rule, err := store.SetRule(ctx, arguments[0], settings)
		if err == nil && *isWaiting {
			err = options.waitForPlacement(ctx, store, "cells to move", matchCellsOfPrefix(rule.Prefix), func(status *cutlinev1.Status) (int, bool) {
				movingCount := countUnplacedCells(status, rule.Prefix)
				return movingCount, movingCount == 0 && isFirstCellPlaced(status, rule)
			})
		}
		if err != nil {
			return err
		}
		return options.printRules(rule)
	})
	return command
}

// isFirstCellPlaced reports whether the cell with the first key of rule is in its regions. It detects a
// concurrent change of rule.
func isFirstCellPlaced(status *cutlinev1.Status, rule client.Rule) bool {
	for _, cell := range status.Cells {
		if !(keyspace.Range{Start: cell.Start, End: cell.End}).Contains([]byte(rule.Prefix)) {
			continue
		}
		regions := append([]string{cell.Region}, cell.VoterRegions...)
		for _, mirror := range cell.Mirrors {
			regions = append(regions, mirror.Region)
		}
		expectedRegions := slices.Concat([]string{rule.Region}, rule.VoterRegions, rule.Mirrors)
		slices.Sort(expectedRegions)
		slices.Sort(regions)
		return cell.Region == rule.Region && slices.Equal(slices.Compact(regions), slices.Compact(expectedRegions))
	}
	return true
}

// matchCellsOfPrefix returns a predicate for the cells that have keys of prefix.
func matchCellsOfPrefix(prefix string) func(*cutlinev1.CellStatus) bool {
	keys := keyspace.NewPrefixRange([]byte(prefix))
	return func(cell *cutlinev1.CellStatus) bool {
		return keys.Overlaps(keyspace.Range{Start: cell.Start, End: cell.End})
	}
}

// countUnplacedCells counts the cells with keys of prefix that are not where their rules put them, or whose
// leader or mirrors have not confirmed that.
func countUnplacedCells(status *cutlinev1.Status, prefix string) (count int) {
	for _, cell := range status.Cells {
		isUnconfirmed := cell.Leader == "" ||
			slices.ContainsFunc(cell.Mirrors, func(mirror *cutlinev1.MirrorStatus) bool { return mirror.LagMs == nil })
		if (cell.Misplaced || isUnconfirmed) && matchCellsOfPrefix(prefix)(cell) {
			count++
		}
	}
	return count
}

func newRuleListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the rules with their effective settings", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			rules, err := store.ListRules(ctx)
			if err != nil {
				return err
			}
			return options.printRules(rules...)
		}),
	}
}

func newRuleDeleteCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "delete PREFIX", Short: "Delete a rule; its keys follow the next shorter prefix", Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := store.DeleteRule(ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(object{{"prefix", arguments[0]}}, "deleted the rule of "+strconv.Quote(arguments[0]))
		}),
	}
}

func formatQuota(rule client.Rule) string {
	switch {
	case rule.QuotaBytes == 0:
		return "-"
	case rule.UsedBytes == nil:
		return fmt.Sprint(rule.QuotaBytes)
	default:
		return fmt.Sprintf("%d of %d", *rule.UsedBytes, rule.QuotaBytes)
	}
}

func (o *globalOptions) printRules(rules ...client.Rule) error {
	table := [][]string{
		{"PREFIX", "REGION", "REPLICAS", "RETENTION", "GROUP DEPTH", "MIRRORS", "CROSS-CELL", "QUOTA BYTES", "VOTERS"},
	}
	for _, rule := range rules {
		table = append(table, []string{
			cmp.Or(rule.Prefix, "(all keys)"), rule.Region, strconv.Itoa(rule.ReplicaCount), rule.Retention.String(), strconv.Itoa(rule.GroupDepth),
			formatNames(rule.Mirrors...), strconv.FormatBool(rule.CrossCell), formatQuota(rule),
			formatNames(rule.VoterRegions...),
		})
		if !o.isJSON() {
			continue
		}
		err := o.printJSON(object{
			{"prefix", rule.Prefix}, {"region", rule.Region}, {"replica_count", rule.ReplicaCount}, {"retention_ms", rule.Retention.Milliseconds()},
			{"group_depth", rule.GroupDepth}, {"inherited", append([]string{}, rule.Inherited...)},
			{"mirrors", append([]string{}, rule.Mirrors...)}, {"cross_cell", rule.CrossCell},
			{"quota_bytes", rule.QuotaBytes}, {"used_bytes", rule.UsedBytes},
			{"voter_regions", append([]string{}, rule.VoterRegions...)},
		})
		if err != nil {
			return err
		}
	}
	if o.isJSON() {
		return nil
	}
	return o.printResult(nil, formatTable(table))
}
