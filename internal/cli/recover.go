package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
)

func newRecoverCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --prefix PREFIX | --root [--accept-data-loss --stopped NODES]",
		Short: "Continue cells or the root that have lost their majority",
		Long: `Continue the cells of a prefix, or the root, that have lost their majority for good.

Each group continues from its most recent copy. If each copy of a cell lacks something that another may
have, the plan lists them, and --source must name one. Without
--accept-data-loss the command prints its plan and changes nothing. With it, --stopped must name each
silent node that can have a replica of those groups. You assert that these nodes are stopped for good,
and not only cut off.
Recover the root before any cell. The command may be repeated after an interruption. The exit code is 4
if --stopped lacks a node or names one that answers, or if no group needs a recovery or has had one.
A survey of unreachable nodes takes seconds, so a --timeout below 20s counts as 20s.

If the root has its majority, --root --stopped without --accept-data-loss confirms that the root has not
been recovered on those nodes. A restarted root then accepts changes again, and nothing is lost.`,
		Example: "  cutline recover --prefix r01/\n  cutline recover --prefix r01/ --accept-data-loss --stopped r01-n0,r01-n1,r01-n2",
		Args:    cobra.ExactArgs(0),
	}
	request, flags := new(cutlinev1.RecoverRequest), command.Flags()
	prefix := flags.String("prefix", "", "recover the cells with keys of `PREFIX`, which may be empty")
	isRoot := flags.Bool("root", false, "recover the root")
	flags.BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "carry out the plan")
	flags.StringSliceVar(&request.StoppedNodes, "stopped", nil, "the names of the `NODES` that are stopped for good")
	flags.BoolVar(&request.AllowEmpty, "allow-empty", false, "let cells without any replica start again without keys")
	flags.BoolVar(&request.ReplaceSource, "replace-source", false,
		"also lose everything since an earlier recovery whose source does not answer")
	flags.StringSliceVar(&request.Sources, "source", nil,
		"the `COPIES` from which the cells in the state needs_source continue, as NODE or NODE:PATH, in order of preference")
	command.MarkFlagsMutuallyExclusive("source", "root")
	command.MarkFlagsOneRequired("prefix", "root")
	command.MarkFlagsMutuallyExclusive("prefix", "root")
	command.MarkFlagsMutuallyExclusive("allow-empty", "root")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		request.Target = &cutlinev1.RecoverRequest_Root{Root: *isRoot}
		if flags.Changed("prefix") {
			request.Target = &cutlinev1.RecoverRequest_Prefix{Prefix: []byte(*prefix)}
		}
		response, err := store.Recover(ctx, request)
		if request.AcceptDataLoss && errors.Is(err, client.ErrConditionFailed) {
			return addCorrectedCommand(ctx, err, store, request, flags)
		}
		if response == nil {
			return err
		}
		if err == nil && len(response.Groups) == 0 {
			return options.printResult(object{{"confirmed", true}}, "The root is confirmed, and nothing was lost.")
		}
		if err := cmp.Or(options.printRecoveries(response), err); err != nil {
			return err
		}
		return options.summarizeRecovery(request, response, flags)
	})
	return command
}

// expandIntervals returns groups, each after one recovered element for each of its earlier intervals.
func expandIntervals(groups []*cutlinev1.GroupRecovery) (expanded []*cutlinev1.GroupRecovery) {
	for _, group := range groups {
		for _, earlier := range group.EarlierIntervals {
			expanded = append(expanded, &cutlinev1.GroupRecovery{
				Id: group.Id, Start: group.Start, End: group.End,
				State:     cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED,
				LostAfter: earlier.LostAfter, LostThrough: earlier.LostThrough,
			})
		}
		expanded = append(expanded, group)
	}
	return expanded
}

func (o *globalOptions) printRecoveries(response *cutlinev1.RecoverResponse) error {
	groups, pinLoss := expandIntervals(response.Groups), response.PinLoss
	table := [][]string{{"GROUP", "STATE", "SOURCE", "LOST AFTER", "LOST THROUGH", "RANGE"}}
	for index, group := range groups {
		state := strings.ToLower(strings.TrimPrefix(group.State.String(), "RECOVERY_STATE_"))
		if !o.isJSON() {
			table = append(table, formatRecovery(group, state))
			continue
		}
		fields := object{
			{"id", group.Id}, {"source", group.Source}, {"state", state}, {"empty", group.Empty},
			{"start", string(group.Start)}, {"end", string(group.End)},
			{"lost_after", group.LostAfter}, {"lost_through", group.LostThrough},
		}
		if len(group.Checkpoints) > 0 {
			fields = append(fields, object{{"checkpoints", group.Checkpoints}, {"source_checkpoint_count", group.SourceCheckpointCount}}...)
		}
		if group.Refusal != "" {
			fields = append(fields, object{{"refusal", group.Refusal}, {"choices", convertAll(group.Choices, describeChoice)}}...)
		}
		if pinLoss != nil && index == len(groups)-1 {
			fields = append(fields, object{
				{"pins_lost_after", pinLoss.LostAfterTime},
				{"pins", append([]string{}, pinLoss.Pins...)}, {"schedules", append([]string{}, pinLoss.Schedules...)},
			}...)
		}
		if (len(response.Transactions) > 0 || response.HasMoreTransactions) && index == len(groups)-1 {
			fields = append(fields, object{
				{"transactions", convertAll(response.Transactions, describeTransaction)},
				{"has_more_transactions", response.HasMoreTransactions},
			}...)
		}
		if err := o.printJSON(fields); err != nil {
			return err
		}
	}
	if o.isJSON() {
		return nil
	}
	return o.printResult(nil, formatTable(table)+formatCheckpoints(groups)+formatChoices(groups)+formatPinLoss(pinLoss)+formatTransactions(response))
}

// formatCheckpoints returns the paragraph about the fenced and abandoned replicas of groups, if there are any.
func formatCheckpoints(groups []*cutlinev1.GroupRecovery) string {
	table := [][]string{{"GROUP", "IS SOURCE", "CHECKPOINT"}}
	for _, group := range groups {
		for index, path := range group.Checkpoints {
			isSource := index < int(group.SourceCheckpointCount)
			table = append(table, []string{fmt.Sprintf("cell %d", group.Id), fmt.Sprint(isSource), formatText(path)})
		}
	}
	if len(table) == 1 {
		return ""
	}
	return "\n\nFenced or abandoned replicas have keys of these cells; `cutline inspect` prints them:\n" + formatTable(table)
}

func describeChoice(choice *cutlinev1.SourceChoice) object {
	return object{
		{"name", choice.Name}, {"start", string(choice.Start)}, {"end", string(choice.End)}, {"revision", choice.Revision},
		{"has_unknown_recovery", choice.HasUnknownRecovery}, {"lacks_history", choice.LacksHistory},
	}
}

// formatChoices returns a paragraph for each of groups that needs a source from the operator.
func formatChoices(groups []*cutlinev1.GroupRecovery) (text string) {
	for _, group := range groups {
		table := [][]string{{"SOURCE", "REVISION", "UNKNOWN RECOVERY", "LACKS HISTORY", "RANGE"}}
		for _, choice := range group.Choices {
			table = append(table, []string{
				formatText(choice.Name), fmt.Sprintf("%d (%s)", choice.Revision, formatTime(choice.Revision)),
				fmt.Sprint(choice.HasUnknownRecovery), fmt.Sprint(choice.LacksHistory), formatRange(client.Between(string(choice.Start), string(choice.End))),
			})
		}
		if group.Refusal != "" {
			text += fmt.Sprintf("\n\nCell %d needs a choice, because %s:\n%s", group.Id, formatText(group.Refusal), formatTable(table))
		}
	}
	return text
}

func describeTransaction(part *cutlinev1.TransactionInDoubt) object {
	return object{
		{"key", string(part.Key)}, {"home_key", string(part.HomeKey)},
		{"prepared_at", part.PreparedAt}, {"committed_at", part.CommittedAt},
	}
}

// formatTransactions returns the paragraph about the transactions that the recovery may keep only in part.
func formatTransactions(response *cutlinev1.RecoverResponse) (text string) {
	table := [][]string{{"KEY", "HOME KEY", "STATE", "REVISION"}}
	for _, part := range response.Transactions {
		state, revision := "in doubt", part.PreparedAt
		if part.CommittedAt != 0 {
			state, revision = "committed", part.CommittedAt
		}
		key, homeKey := formatText(string(part.Key)), formatText(string(part.HomeKey))
		table = append(table, []string{key, homeKey, state, fmt.Sprintf("%d (%s)", revision, formatTime(revision))})
	}
	if len(response.Transactions) > 0 {
		text = "\n\nThe transactions of these parts may be kept only in part:\n" + formatTable(table)
	}
	if response.HasMoreTransactions {
		text += "\n\nTransactions across cells after LOST AFTER that are not listed may be kept only in part too."
	}
	return text
}

// formatPinLoss returns the paragraph that follows the recovery of the root. loss may be nil.
func formatPinLoss(loss *cutlinev1.PinLoss) string {
	if loss == nil {
		return ""
	}
	start := "the cut LOST AFTER"
	if loss.LostAfterTime != 0 {
		start = formatTime(loss.LostAfterTime)
	}
	text := "\n\nEvery creation and deletion of a pin or schedule after " + start + " may be lost."
	if len(loss.Pins)+len(loss.Schedules) == 0 {
		return text + " No surviving node knows of one."
	}
	table := [][]string{{"MAY BE LOST", "NAME"}}
	for _, name := range loss.Pins {
		table = append(table, []string{"pin", name})
	}
	for _, name := range loss.Schedules {
		table = append(table, []string{"schedule", name})
	}
	return text + " The surviving nodes know of these:\n" + formatTable(table)
}

func formatRecovery(group *cutlinev1.GroupRecovery, state string) []string {
	name, keys := fmt.Sprintf("cell %d", group.Id), formatRange(client.Between(string(group.Start), string(group.End)))
	formatBound := func(revision int64) string { return fmt.Sprintf("%d (%s)", revision, formatTime(revision)) }
	if directory.GroupID(group.Id) == directory.RootGroupID {
		name, keys = "root", "-"
		formatBound = func(number int64) string { return fmt.Sprintf("cut %d", number) }
	}
	row := []string{name, state, formatNames(group.Source)}
	if group.Empty {
		row[len(row)-1] += " (empty)"
	}
	for _, bound := range []int64{group.LostAfter, group.LostThrough} {
		if bound == 0 {
			row = append(row, "-")
		} else {
			row = append(row, formatBound(bound))
		}
	}
	return append(row, keys)
}

// summarizeRecovery tells the operator what remains to do. It fails if an accepted recovery has left groups out.
func (o *globalOptions) summarizeRecovery(
	request *cutlinev1.RecoverRequest, response *cutlinev1.RecoverResponse, flags *pflag.FlagSet,
) error {
	counts := make(map[cutlinev1.RecoveryState]int)
	for _, group := range response.Groups {
		counts[group.State]++
	}
	if plannedCount := counts[cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED]; plannedCount > 0 {
		fmt.Fprintf(o.stderr, "Nothing was changed. %d groups would lose what they committed after LOST AFTER.\n%s\n",
			plannedCount, formatAcceptance(response, flags))
	}
	if refusedCount := counts[cutlinev1.RecoveryState_RECOVERY_STATE_NEEDS_SOURCE]; refusedCount > 0 {
		fmt.Fprintf(o.stderr, "No cell is recovered until --source names a copy of each of the %d cells that need a choice.\n", refusedCount)
	}
	if len(response.SilentSources) > 0 && !request.AcceptDataLoss {
		fmt.Fprintf(o.stderr, "Everything since an earlier recovery is only on %s. Start those nodes, "+
			"or add --replace-source to lose that too.\n", formatText(formatNames(response.SilentSources...)))
	}
	if request.AcceptDataLoss && !request.GetRoot() && counts[cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED] > 0 {
		fmt.Fprintln(o.stderr, "A recovered cell accepts writes once a second zone of its region has a copy; "+
			"`cutline status` names those that still wait.")
	}
	sourcelessCount := counts[cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE]
	if sourcelessCount == 0 {
		return nil
	}
	err := fmt.Errorf("%d cells have no surviving replica; start one of their nodes, "+
		"or add --allow-empty and restore their keys from a backup, until which their etcd namespaces refuse calls", sourcelessCount)
	if request.GetRoot() {
		err = errors.New("the root has no surviving replica; start one of its nodes, or restore into a new cluster")
	}
	if request.AcceptDataLoss {
		return err
	}
	fmt.Fprintln(o.stderr, err)
	return nil
}
