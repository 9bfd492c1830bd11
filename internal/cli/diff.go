package cli

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

func newDiffCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "diff PREFIX",
		Short: "List the keys that differ between two snapshots; the second is by default the latest cut",
		Example: "  cutline diff policy/ --from-cut 88412 --to-cut 90210\n" +
			"  cutline diff quota/ --from-pin january --to-pin february --output json",
		Args: cobra.ExactArgs(1),
	}
	from := addPrefixedSnapshotFlags(command, "from-", "compare from")
	to := addPrefixedSnapshotFlags(command, "to-", "compare to")
	command.MarkFlagsOneRequired("from-cut", "from-as-of", "from-pin")
	addAsReportedFlag(command, &to.asReported)
	bounds, replica := addKeyBounds(command), addReplicaFlag(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		keys, err := bounds.selectKeys(arguments[0])
		if err != nil {
			return err
		}
		progress, stopProgress := options.startProgress("comparing: %d keys differ so far")
		defer stopProgress()
		differences := store.Diff(
			ctx, keys, to.selectView(from.snapshot), to.selectView(to.snapshot), client.FromReplica(*replica))
		return printLines(options.stdout, "", differences, func(line []byte, difference client.Difference) []byte {
			progress.Add(1)
			if options.isJSON() {
				return append(appendJSONDifference(append(line, '{'), difference), '}', '\n')
			}
			return appendTextDifference(line, difference)
		})
	})
	return command
}

// getDifferenceType returns the type of the write that has the effect of difference.
func getDifferenceType(difference client.Difference) string {
	if difference.Row == nil {
		return "delete"
	}
	return "put"
}

// appendTextDifference appends the type, the key, the value and the previous value. An absent row has an empty column,
// and an empty value is quoted.
func appendTextDifference(line []byte, difference client.Difference) []byte {
	line = append(append(line, getDifferenceType(difference)...), '\t')
	line = appendText(line, difference.Key)
	for _, row := range []*client.Row{difference.Row, difference.Previous} {
		line = append(line, '\t')
		switch {
		case row == nil:
		case len(row.Value) == 0:
			line = append(line, `""`...)
		default:
			line = appendText(line, viewString(row.Value))
		}
	}
	return append(line, '\n')
}

// differenceMembers names the JSON members of one side of a difference.
type differenceMembers struct{ value, revision, expiresAt, lease string }

// appendJSONDifference appends the members of difference, without braces.
func appendJSONDifference(line []byte, difference client.Difference) []byte {
	line = appendJSONBytes(line, "type", getDifferenceType(difference))
	line = appendJSONBytes(append(line, ','), "key", difference.Key)
	line = differenceMembers{"value", `,"revision":`, `,"expires_at":`, "lease"}.appendRow(line, difference.Row)
	previous := differenceMembers{"previous_value", `,"previous_revision":`, `,"previous_expires_at":`, "previous_lease"}
	return previous.appendRow(line, difference.Previous)
}

func (m differenceMembers) appendRow(line []byte, row *client.Row) []byte {
	if row == nil {
		return line
	}
	line = appendJSONBytes(append(line, ','), m.value, viewString(row.Value))
	line = strconv.AppendInt(append(line, m.revision...), row.Revision, 10)
	if row.ExpiresAt != 0 {
		line = strconv.AppendInt(append(line, m.expiresAt...), row.ExpiresAt, 10)
	}
	if row.Lease != 0 {
		line = appendJSONBytes(append(line, ','), m.lease, row.Lease.String())
	}
	return line
}
