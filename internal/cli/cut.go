package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

type cutFetcher func(ctx context.Context, store *client.Client, arguments []string) (client.Cut, error)

func newCutCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "cut", Short: "Look up global cuts"}
	addSubcommand := func(use, short string, argumentCount int, fetchCut cutFetcher) {
		command.AddCommand(&cobra.Command{
			Use: use, Short: short, Args: cobra.ExactArgs(argumentCount),
			RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
				found, err := fetchCut(ctx, store, arguments)
				if err != nil {
					return err
				}
				return options.printCut(found)
			}),
		})
	}
	addSubcommand("latest", "Show the latest cut", 0, fetchLatestCut)
	addSubcommand("show N", "Show cut N with the position of each range", 1, fetchNumberedCut)
	addSubcommand("find TIME", "Wait for the first cut that is complete through an RFC 3339 time", 1, fetchCompleteCut)
	addSubcommand("wait KEY REVISION", "Wait for the first cut that contains a write", 2, fetchContainingCut)
	return command
}

func fetchLatestCut(ctx context.Context, store *client.Client, _ []string) (client.Cut, error) {
	return store.GetLatestCut(ctx)
}

func fetchNumberedCut(ctx context.Context, store *client.Client, arguments []string) (client.Cut, error) {
	number, err := parseCutNumber(arguments[0])
	if err != nil {
		return client.Cut{}, err
	}
	return store.GetCut(ctx, number)
}

func fetchCompleteCut(ctx context.Context, store *client.Client, arguments []string) (client.Cut, error) {
	microseconds, err := parseTime(arguments[0])
	if err != nil {
		return client.Cut{}, err
	}
	return store.FindCut(ctx, microseconds)
}

func fetchContainingCut(ctx context.Context, store *client.Client, arguments []string) (client.Cut, error) {
	revision, err := strconv.ParseInt(arguments[1], 10, 64)
	if err != nil || revision <= 0 {
		return client.Cut{}, newUsageError("revision %q is not a positive integer", arguments[1])
	}
	return store.WaitForCut(ctx, arguments[0], revision)
}

func (o *globalOptions) printCut(printed client.Cut) error {
	convertPosition := func(position client.RangePosition) object {
		return object{{"start", position.Start}, {"end", position.End}, {"position", position.Position}}
	}
	convertLagging := func(position client.RangePosition) object {
		return append(convertPosition(position), field{"age_ms", printed.GetAge(position).Milliseconds()}, field{"nodes", position.Nodes})
	}
	fields := object{
		{"cut", printed.Number}, {"watermark", printed.Watermark}, {"sealed_at", printed.SealedAt},
		{"lagging", convertAll(printed.Lagging, convertLagging)},
	}
	if len(printed.Ranges) > 0 {
		fields = append(fields, field{"ranges", convertAll(printed.Ranges, convertPosition)})
		fields = append(fields, field{"snapshot_ranges", convertAll(printed.SnapshotRanges, convertPosition)})
	}
	hasSnapshotRanges := !slices.EqualFunc(printed.Ranges, printed.SnapshotRanges, func(left, right client.RangePosition) bool {
		return left.Range == right.Range && left.Position == right.Position
	})

	formatRevision := func(revision int64) string { return fmt.Sprintf("%d (%s)", revision, formatTime(revision)) }
	rows := [][]string{
		{"cut", strconv.FormatUint(printed.Number, 10)},
		{"watermark", formatRevision(printed.Watermark)},
		{"sealed at", formatRevision(printed.SealedAt)},
	}
	if printed.Horizon != 0 {
		fields = append(fields, field{"horizon", printed.Horizon})
		rows = append(rows, []string{"horizon", formatRevision(printed.Horizon)})
	}
	for _, position := range printed.Lagging {
		cause := fmt.Sprintf("%v behind, on %s", printed.GetAge(position).Round(time.Millisecond), strings.Join(position.Nodes, ", "))
		rows = append(rows, []string{"lagging", formatRevision(position.Position), formatRange(position.Range), cause})
	}
	for _, position := range printed.Ranges {
		rows = append(rows, []string{"position", formatRevision(position.Position), formatRange(position.Range)})
	}
	for _, position := range printed.SnapshotRanges {
		if hasSnapshotRanges {
			rows = append(rows, []string{"snapshot", formatRevision(position.Position), formatRange(position.Range)})
		}
	}
	return o.printResult(fields, formatTable(rows))
}
