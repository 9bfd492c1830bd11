package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

var periodNames = map[client.PinPeriod]string{client.Hourly: "hour", client.Daily: "day", client.Monthly: "month"}

func newScheduleCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "schedule", Short: "Pin the start of every hour, day or month"}
	command.AddCommand(newScheduleCreateCommand(options), newScheduleListCommand(options),
		newDeleteByNameCommand(options, "schedule", "Delete a schedule; its pins of past times stay until they expire", (*client.Client).DeletePinSchedule))
	return command
}

func newScheduleCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME --every hour|day|month --ttl DURATION",
		Short:   "Create a schedule, whose pins are named NAME@TIME",
		Example: "  cutline pin schedule create close --every month --time-zone Europe/Berlin --prefix usage/ --ttl 8760h",
		Args:    cobra.ExactArgs(1),
	}
	var schedule client.PinSchedule
	flags, prefix := command.Flags(), addPinPrefixFlag(command)
	flags.Func("every", "the `PERIOD`: hour, day or month", func(text string) error {
		for period, name := range periodNames {
			if name == text {
				schedule.Period = period
				return nil
			}
		}
		return errors.New("it must be hour, day or month")
	})
	flags.DurationVar(&schedule.TTL, "ttl", 0, "how long each pin lasts after its time")
	flags.StringVar(&schedule.TimeZone, "time-zone", "", "IANA `NAME` of the time zone in which periods start (default UTC)")
	command.MarkFlagsOneRequired("every")
	command.MarkFlagsOneRequired("ttl")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		schedule.Name, schedule.Keys = arguments[0], client.Prefix(*prefix)
		created, err := store.CreatePinSchedule(ctx, schedule)
		if err != nil {
			return err
		}
		return options.printSchedules(created)
	})
	return command
}

func newScheduleListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the schedules", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			schedules, err := store.ListPinSchedules(ctx)
			if err != nil {
				return err
			}
			return options.printSchedules(schedules...)
		}),
	}
}

func (o *globalOptions) printSchedules(schedules ...client.PinSchedule) error {
	for _, schedule := range schedules {
		period, zone := periodNames[schedule.Period], cmp.Or(schedule.TimeZone, "UTC")
		fields := object{
			{"name", schedule.Name}, {"every", period}, {"time_zone", zone}, {"ttl_ms", schedule.TTL.Milliseconds()},
			{"start", schedule.Keys.Start}, {"end", schedule.Keys.End}, {"next_time", schedule.NextTime},
		}
		text := fmt.Sprintf("%s\tevery %s in %s\t%s\tkept for %v\tnext at %s",
			formatText(schedule.Name), period, formatText(zone), formatRange(schedule.Keys), schedule.TTL, formatTime(schedule.NextTime))
		if err := o.printResult(fields, text); err != nil {
			return err
		}
	}
	return nil
}
