package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newAuditCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Print who changed rules, grants, pins, nodes and other settings, oldest first",
		Example: "  cutline audit --action rule --target policy/ --since 720h",
		Args:    cobra.ExactArgs(0),
	}
	var request cutlinev1.ListAuditRecordsRequest
	flags := command.Flags()
	addPastTimeFlag(command, "since", "only changes at or after", &request.Since)
	addPastTimeFlag(command, "until", "only changes before", &request.Until)
	flags.StringVar(&request.Principal, "principal", "", "only changes by the principal `NAME`")
	flags.StringVar(&request.Action, "action", "", "only one `ACTION`, such as rule.set, or one kind, such as grant")
	target := flags.String("target", "", "only changes whose prefix or name starts with `PREFIX`")
	flags.Uint64Var(&request.AfterNumber, "after", 0, "only records after the one with `NUMBER`")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		request.TargetPrefix = []byte(*target)
		printedGaps := make(map[uint64]bool)
		for page, err := range store.ListAuditRecords(ctx, &request) {
			for _, gap := range page.GetGaps() {
				if err == nil && !printedGaps[gap.LastNumber] {
					printedGaps[gap.LastNumber] = true
					err = options.printAuditGap(gap)
				}
			}
			for _, record := range page.GetRecords() {
				if err == nil {
					err = options.printAuditRecord(record)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return command
}

// addPastTimeFlag adds a flag that sets target to Unix microseconds. usage is the start of its description.
func addPastTimeFlag(command *cobra.Command, name, usage string, target *int64) {
	usage += " `TIME`: an RFC 3339 time, a revision, or an age such as 15m"
	command.Flags().Func(name, usage, func(text string) (err error) {
		if age, err := parseDuration(text); err == nil && age > 0 {
			*target = max(1, time.Now().Add(-age).UnixMicro())
			return nil
		}
		if *target, err = parseTime(text); err != nil {
			return fmt.Errorf("%w; an age such as 15m or 30d is also accepted", err)
		}
		return nil
	})
}

func (o *globalOptions) printAuditRecord(record *cutlinev1.AuditRecord) error {
	fields := object{
		{"number", record.Number}, {"time", record.Time}, {"principal", record.Principal}, {"action", record.Action},
		{"target", string(record.Target)}, {"settings", record.Settings}, {"previous_settings", record.PreviousSettings},
	}
	text := fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s", record.Number, formatTime(record.Time),
		formatText(cmp.Or(record.Principal, "-")), formatText(record.Action),
		cmp.Or(formatText(string(record.Target)), `""`), formatText(cmp.Or(record.Settings, "-")))
	if record.PreviousSettings != "" {
		text += "\twas: " + formatText(record.PreviousSettings)
	}
	return o.printResult(fields, text)
}

// printAuditGap uses standard output, so that an archived log shows what it lacks.
func (o *globalOptions) printAuditGap(gap *cutlinev1.AuditGap) error {
	fields := object{
		{"type", "gap"}, {"principal", gap.Principal}, {"kind", gap.Kind}, {"record_count", gap.RecordCount},
		{"last_number", gap.LastNumber}, {"last_time", gap.LastTime},
	}
	cause := fmt.Sprintf("%d records through number %d exceeded the size limit", gap.RecordCount, gap.LastNumber)
	if gap.RecordCount == 0 {
		cause = fmt.Sprintf("the file of the records through number %d is damaged", gap.LastNumber)
	}
	return o.printResult(fields, fmt.Sprintf("gap\t%s\t%s\t%s\t%s",
		formatTime(gap.LastTime), formatText(cmp.Or(gap.Principal, "-")), formatText(cmp.Or(gap.Kind, "-")), cause))
}
