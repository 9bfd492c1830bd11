package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newRevertCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "revert PREFIX",
		Short: "Return the keys with a prefix to their state in a snapshot, with conditional writes",
		Long: "Revert undoes the changes between the snapshot of --to-* and that of --from-*, which is by default now.\n" +
			"It leaves a key that has been written since the latter as it is, reports it as a conflict, and exits 4.",
		Example: "  cutline revert policy/ --to-cut 88412 --dry-run\n" +
			"  cutline revert policy/ --to-cut 88412 --principal migration   # keeps the writes of others\n" +
			"  cutline revert policy/ --to-cut 88412 --from-cut 88950        # keeps the writes after cut 88950",
		Args: cobra.ExactArgs(1),
	}
	to := addPrefixedSnapshotFlags(command, "to-", "return to")
	from := addPrefixedSnapshotFlags(command, "from-", "undo only the changes through")
	command.MarkFlagsOneRequired("to-cut", "to-as-of", "to-pin")
	bounds := addKeyBounds(command)
	var job client.Revert
	command.Flags().Func("principal", "select the keys that principal `NAME` has written", func(name string) error {
		job.Principal = name
		if name == "" {
			return errors.New("the name must not be empty")
		}
		return nil
	})
	command.Flags().BoolVar(&job.IsDryRun, "dry-run", false, "print the outcomes, and write nothing")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		keys, err := bounds.selectKeys(arguments[0])
		if err != nil {
			return err
		}
		job.Keys = keys
		job.From = from.snapshot
		job.To = to.snapshot
		return options.runRevert(ctx, store, &job)
	})
	return command
}

func (o *globalOptions) runRevert(ctx context.Context, store *client.Client, job *client.Revert) error {
	hasDefaultFrom := job.From == client.LatestCut()
	if err := store.ResolveRevert(ctx, job); err != nil {
		return err
	}
	if hasDefaultFrom && !job.IsDryRun {
		// This precedes the first write, so that it is known even if the process is killed.
		fmt.Fprintf(o.stderr, "to resume after an interruption, add --from-as-of %d\n", job.From.GetTime())
	}
	var totals revertTotals
	var line []byte
	writer := bufio.NewWriterSize(o.stdout, rowBufferBytes)
	progress, stopProgress := o.startProgress("reverting: %d keys so far")
	err := store.Revert(ctx, job, func(entry client.RevertEntry) error {
		progress.Add(1)
		totals.addOutcome(entry.Outcome)
		line = o.appendRevertEntry(line[:0], entry)
		_, err := writer.Write(line)
		return err
	})
	stopProgress()
	err = cmp.Or(err, writer.Flush())
	if errors.Is(err, client.ErrOutcomeUnknown) {
		start := base64.StdEncoding.EncodeToString([]byte(job.Keys.Start))
		fmt.Fprintf(o.stderr, "%s; to skip those, resume with --start-base64 %q\n", totals.formatSummary(false), start)
	}
	if err != nil {
		return err
	}
	if totals.conflictCount > 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "%s", totals.formatSummary(job.IsDryRun))
	}
	fmt.Fprintln(o.stderr, totals.formatSummary(job.IsDryRun))
	return nil
}

type revertTotals struct{ revertedCount, unchangedCount, conflictCount int }

func (t *revertTotals) addOutcome(outcome client.RevertOutcome) {
	switch {
	case outcome.IsConflict():
		t.conflictCount++
	case outcome == cutlinev1.RevertOutcome_REVERT_OUTCOME_REVERTED:
		t.revertedCount++
	default:
		t.unchangedCount++
	}
}

func (t *revertTotals) formatSummary(isDryRun bool) string {
	action := "reverted"
	if isDryRun {
		action = "dry run: would revert"
	}
	return fmt.Sprintf("%s %d keys; %d need no write, and %d are conflicts",
		action, t.revertedCount, t.unchangedCount, t.conflictCount)
}

// appendRevertEntry appends the outcome, the reason of a conflict, and the line of diff.
func (o *globalOptions) appendRevertEntry(line []byte, entry client.RevertEntry) []byte {
	name := strings.ToLower(strings.TrimPrefix(entry.Outcome.String(), "REVERT_OUTCOME_"))
	if !o.isJSON() {
		if entry.Outcome.IsConflict() {
			line = append(line, "conflict:"...)
		}
		return appendTextDifference(append(append(line, name...), '\t'), entry.Difference)
	}
	if entry.Outcome.IsConflict() {
		line = appendJSONBytes(append(line, `{"outcome":"conflict",`...), "reason", name)
	} else {
		line = appendJSONBytes(append(line, '{'), "outcome", name)
	}
	line = appendJSONDifference(append(line, ','), entry.Difference)
	if entry.Revision != 0 {
		line = strconv.AppendInt(append(line, `,"write_revision":`...), entry.Revision, 10)
	}
	return append(line, '}', '\n')
}
