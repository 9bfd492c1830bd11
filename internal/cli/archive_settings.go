package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newArchiveCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Stream the history of a region to a directory or an S3 bucket"}
	command.AddCommand(newArchiveSetCommand(options), newArchiveDisableCommand(options), &cobra.Command{
		Use: "status", Short: "Show the lag, the newest cut and the gaps of each archive", Args: cobra.NoArgs,
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			return options.printArchives(ctx, store, "")
		}),
	})
	return command
}

func newArchiveSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "set URL --region REGION", Short: "Start or change the archive of a region", Args: cobra.ExactArgs(1),
		Long: `Start or change the archive of a region.

The URL is file:///PATH, which all nodes of the region must share, or s3://BUCKET/PREFIX. It must be
empty, or hold the archive of this region. The nodes use the AWS credentials of their own
environment. They keep their history until it is archived.`,
		Example: "  cutline archive set s3://billing/cutline/r00 --region r00 --retention 2555d",
	}
	flags := command.Flags()
	region := flags.String("region", "", "the `REGION` whose history is archived")
	retention := flags.Duration("retention", 0, "how long the archive keeps history that no pin holds; 0 is forever, as after each change of the URL")
	interval := flags.Duration("interval", 0, "the time between two rounds of uploads; 30s for a new archive")
	command.MarkFlagsOneRequired("region")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		settings := client.ArchiveSettings{URL: arguments[0]}
		if flags.Changed("retention") {
			settings.Retention = retention
		}
		if flags.Changed("interval") {
			settings.Interval = interval
		}
		if err := store.SetArchive(ctx, *region, settings); err != nil {
			return err
		}
		return options.printArchives(ctx, store, *region)
	})
	return command
}

func newArchiveDisableCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "disable --region REGION", Short: "Stop the uploads of a region; its archive stays readable", Args: cobra.NoArgs,
	}
	region := command.Flags().String("region", "", "the `REGION` of the archive")
	command.MarkFlagsOneRequired("region")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		if err := store.DisableArchive(ctx, *region); err != nil {
			return err
		}
		return options.printResult(object{{"region", *region}}, "region "+formatText(*region)+" has stopped archiving")
	})
	return command
}

// printArchives prints the archive of region, or all archives if region is empty.
func (o *globalOptions) printArchives(ctx context.Context, store *client.Client, region string) error {
	archives, err := store.ListArchives(ctx)
	archives = slices.DeleteFunc(archives, func(archive *cutlinev1.ArchiveStatus) bool { return region != "" && archive.Region != region })
	for index := 0; index < len(archives) && err == nil; index++ {
		archive := archives[index]
		lagSeconds, retention := float64(archive.LagMs)/1000, "forever"
		if archive.RetentionMs != 0 {
			retention = fmt.Sprint("for ", time.Duration(archive.RetentionMs)*time.Millisecond)
		}
		text := fmt.Sprintf("%s\t%s\tarchived cut %d\tlag %.1f s\tkept %s\t%d gaps",
			formatText(archive.Region), formatText(archive.Url), archive.ArchivedCut, lagSeconds, retention, len(archive.Gaps))
		if archive.Error != "" {
			text += "\n  error: " + escapeMessage(archive.Error)
		}
		for _, gap := range archive.Gaps {
			text += "\n  gap: " + formatArchiveGap(gap)
		}
		err = o.printResult(object{
			{"region", archive.Region}, {"url", archive.Url}, {"archived_cut", archive.ArchivedCut}, {"lag_s", lagSeconds},
			{"gaps", convertAll(archive.Gaps, convertArchiveGap)}, {"retention_ms", archive.RetentionMs},
			{"interval_ms", archive.IntervalMs}, {"error", archive.Error},
		}, text)
	}
	return err
}

func convertArchiveGap(gap *cutlinev1.ArchiveGap) object {
	return object{
		{"start", string(gap.Start)}, {"end", string(gap.End)}, {"after", gap.After}, {"before", gap.Before}, {"lost", gap.Lost},
		{"after_cut", gap.AfterCut}, {"before_cut", gap.BeforeCut},
	}
}

func formatArchiveGap(gap *cutlinev1.ArchiveGap) string {
	times := fmt.Sprintf("between %s and %s", formatTime(gap.After), formatTime(gap.Before))
	keys := formatRange(client.Between(string(gap.Start), string(gap.End)))
	switch {
	case gap.BeforeCut != 0:
		return fmt.Sprintf("cuts %d to %d, sealed %s", gap.AfterCut+1, gap.BeforeCut-1, times)
	case gap.Lost:
		return fmt.Sprintf("%s %s, lost in a recovery", keys, times)
	default:
		return fmt.Sprintf("%s %s, collected before the upload", keys, times)
	}
}
