package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newPinCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "pin", Short: "Keep snapshots readable beyond the retention window"}
	command.AddCommand(newPinCreateCommand(options), newPinListCommand(options), newPinDeleteCommand(options))
	return command
}

func newPinCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME (--cut N | --as-of TIME | --pin NAME)",
		Short:   "Pin a cut or a time",
		Example: "  cutline pin create billing-2030-01 --cut 88412 --ttl 720h",
		Args:    cobra.ExactArgs(1),
	}
	selected := addSnapshotFlags(command)
	command.MarkFlagsOneRequired("cut", "as-of", "pin")
	ttl := command.Flags().Duration("ttl", 0, "remove the pin after this time; 0 keeps it")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		pin, err := store.CreatePin(ctx, arguments[0], selected.snapshot, *ttl)
		if err != nil {
			return err
		}
		return options.printPin(pin)
	})
	return command
}

func newPinListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the pins", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			pins, err := store.ListPins(ctx)
			if err != nil {
				return err
			}
			for _, pin := range pins {
				if err := options.printPin(pin); err != nil {
					return err
				}
			}
			return nil
		}),
	}
}

func newPinDeleteCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: "Delete a pin", Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := store.DeletePin(ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(object{{"name", arguments[0]}}, "deleted pin "+formatText(arguments[0]))
		}),
	}
}

func (o *globalOptions) printPin(pin client.Pin) error {
	fields := object{{"name", pin.Name}, describeSnapshot(pin.Snapshot), {"created_at", pin.CreatedAt}, {"expires_at", pin.ExpiresAt}}
	expiry := "does not expire"
	if pin.ExpiresAt != 0 {
		expiry = "expires " + formatTime(pin.ExpiresAt)
	}
	return o.printResult(fields, fmt.Sprintf("%s\t%v\t%s", formatText(pin.Name), pin.Snapshot, expiry))
}

// describeSnapshot returns the member cut or as_of of a resolved snapshot.
func describeSnapshot(snapshot client.Snapshot) field {
	if revision := snapshot.GetTime(); revision != 0 {
		return field{"as_of", revision}
	}
	return field{"cut", snapshot.GetCut()}
}
