package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
)

func newRecoverCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --prefix PREFIX | --root [--accept-data-loss]",
		Short: "Continue cells or the root that have lost their majority",
		Long: `Continue the cells of a prefix, or the root, that have lost their majority for good.

Each group continues from its surviving replica or mirror with the most recent log. Without
--accept-data-loss the command prints its plan and changes nothing. With it, you assert that the
nodes which do not answer are stopped. Recover the root before any cell. The command may be repeated
after an interruption. The exit code is 4 if every group has a majority, and none was ever recovered.
A survey of unreachable nodes takes seconds, so a --timeout below 20s counts as 20s.`,
		Example: "  cutline recover --prefix r01/\n  cutline recover --prefix r01/ --accept-data-loss",
		Args:    cobra.ExactArgs(0),
	}
	request, flags := new(cutlinev1.RecoverRequest), command.Flags()
	prefix := flags.String("prefix", "", "recover the cells with keys of `PREFIX`, which may be empty")
	isRoot := flags.Bool("root", false, "recover the root")
	flags.BoolVar(&request.AcceptDataLoss, "accept-data-loss", false, "carry out the plan")
	flags.BoolVar(&request.AllowEmpty, "allow-empty", false, "let cells without any replica start again without keys")
	flags.BoolVar(&request.ReplaceSource, "replace-source", false,
		"also lose everything since an earlier recovery whose source does not answer")
	command.MarkFlagsOneRequired("prefix", "root")
	command.MarkFlagsMutuallyExclusive("prefix", "root")
	command.MarkFlagsMutuallyExclusive("allow-empty", "root")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		request.Target = &cutlinev1.RecoverRequest_Root{Root: *isRoot}
		if flags.Changed("prefix") {
			request.Target = &cutlinev1.RecoverRequest_Prefix{Prefix: []byte(*prefix)}
		}
		response, err := store.Recover(ctx, request)
		if response == nil {
			return err
		}
		if err := cmp.Or(options.printRecoveries(expandIntervals(response.Groups)), err); err != nil {
			return err
		}
		return options.summarizeRecovery(request, response)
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

func (o *globalOptions) printRecoveries(groups []*cutlinev1.GroupRecovery) error {
	table := [][]string{{"GROUP", "STATE", "SOURCE", "LOST AFTER", "LOST THROUGH", "RANGE"}}
	for _, group := range groups {
		state := strings.ToLower(strings.TrimPrefix(group.State.String(), "RECOVERY_STATE_"))
		if !o.isJSON() {
			table = append(table, formatRecovery(group, state))
			continue
		}
		err := o.printJSON(object{
			{"id", group.Id}, {"source", group.Source}, {"state", state}, {"empty", group.Empty},
			{"start", string(group.Start)}, {"end", string(group.End)},
			{"lost_after", group.LostAfter}, {"lost_through", group.LostThrough},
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
	request *cutlinev1.RecoverRequest, response *cutlinev1.RecoverResponse,
) error {
	counts := make(map[cutlinev1.RecoveryState]int)
	for _, group := range response.Groups {
		counts[group.State]++
	}
	if plannedCount := counts[cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED]; plannedCount > 0 {
		fmt.Fprintf(o.stderr, "Nothing was changed. %d groups would lose what they committed after LOST AFTER.\n"+
			"Make sure that none of %s still runs with its data, and then add --accept-data-loss.\n",
			plannedCount, formatText(formatNames(response.SilentNodes...)))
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
		"or add --allow-empty and restore their keys from a backup", sourcelessCount)
	if request.GetRoot() {
		err = errors.New("the root has no surviving replica; start one of its nodes, or restore into a new cluster")
	}
	if request.AcceptDataLoss {
		return err
	}
	fmt.Fprintln(o.stderr, err)
	return nil
}
