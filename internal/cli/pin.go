package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newPinCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "pin", Short: "Keep snapshots readable beyond the retention window"}
	command.AddCommand(newPinCreateCommand(options), newPinListCommand(options), newPinDeleteCommand(options), newScheduleCommand(options))
	return command
}

func addPinPrefixFlag(command *cobra.Command) *string {
	return command.Flags().String("prefix", "", "keep only the keys with `PREFIX`")
}

func newPinCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME (--cut N | --as-of TIME | --pin NAME)",
		Short: "Pin a cut, or a time in the past or the future",
		Example: "  cutline pin create audit --cut 88412 --prefix policy/\n" +
			"  cutline pin create billing-2030-01 --as-of 2030-02-01T00:00:00Z --ttl 720h",
		Args: cobra.ExactArgs(1),
	}
	selected, prefix := addSnapshotFlags(command), addPinPrefixFlag(command)
	command.MarkFlagsOneRequired("cut", "as-of", "pin")
	ttl := command.Flags().Duration("ttl", 0, "remove the pin this long from now, or from its time if that is later; 0 keeps it")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		pin, err := store.CreatePin(ctx, arguments[0], selected.snapshot, *ttl, client.PinKeys(client.Prefix(*prefix)))
		if err != nil {
			return err
		}
		fields, text := describePin(pin)
		return options.printResult(fields, text)
	})
	return command
}

func newPinListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the pins, with the disk space that each keeps on all replicas", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			pins, unreachableNodes, err := store.MeasurePins(ctx)
			if err != nil {
				return err
			}
			if len(unreachableNodes) > 0 {
				fmt.Fprintf(options.stderr, "the sizes omit the nodes that did not answer: %s\n", formatText(strings.Join(unreachableNodes, ", ")))
			}
			for _, pin := range pins {
				fields, text := describePin(pin)
				if err := options.printResult(append(fields, field{"disk_bytes", pin.DiskBytes}), fmt.Sprintf("%s\t%d bytes", text, pin.DiskBytes)); err != nil {
					return err
				}
			}
			return nil
		}),
	}
}

func newPinDeleteCommand(options *globalOptions) *cobra.Command {
	return newDeleteByNameCommand(options, "pin", "Delete a pin", (*client.Client).DeletePin)
}

func newDeleteByNameCommand(options *globalOptions, kind, summary string, remove func(*client.Client, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: summary, Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := remove(store, ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(object{{"name", arguments[0]}}, "deleted "+kind+" "+formatText(arguments[0]))
		}),
	}
}

// describePin returns the JSON and the text form of pin. Both omit what a plain pin of all keys lacks.
func describePin(pin client.Pin) (object, string) {
	fields := object{{"name", pin.Name}, describeSnapshot(pin.Snapshot), {"created_at", pin.CreatedAt}, {"expires_at", pin.ExpiresAt}}
	if pin.Keys != (client.Range{}) {
		fields = append(fields, field{"start", pin.Keys.Start}, field{"end", pin.Keys.End})
	}
	if pin.Schedule != "" {
		fields = append(fields, field{"schedule", pin.Schedule})
	}
	snapshot, expiry := pin.Snapshot.String(), "does not expire"
	if revision := pin.Snapshot.GetTime(); revision != 0 {
		snapshot = "as of " + formatTime(revision)
	}
	if pin.ExpiresAt != 0 {
		expiry = "expires " + formatTime(pin.ExpiresAt)
	}
	if pin.IsTemporary {
		fields, expiry = append(fields, field{"temporary", true}), expiry+" unless renewed"
	}
	return fields, strings.Join([]string{formatText(pin.Name), snapshot, formatRange(pin.Keys), expiry}, "\t")
}

// describeSnapshot returns the member cut or as_of of a resolved snapshot.
func describeSnapshot(snapshot client.Snapshot) field {
	if revision := snapshot.GetTime(); revision != 0 {
		return field{"as_of", revision}
	}
	return field{"cut", snapshot.GetCut()}
}
