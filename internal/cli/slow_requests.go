package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newSlowRequestsCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "slow-requests",
		Short:   "List the slowest recorded operations above the recent p99, with their time in each stage",
		Example: "  cutline slow-requests --since 15m --min-duration 500ms",
		Args:    cobra.ExactArgs(0),
	}
	selected := addOperationFlags(command)
	request := &cutlinev1.ListSlowRequestsRequest{Filter: &selected.filter}
	addPastTimeFlag(command, "since", "only operations that ended at or after", &request.Since)
	minDuration := command.Flags().Duration("min-duration", 0, "only operations that took at least `DURATION`")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		if *minDuration < 0 {
			return newUsageError("--min-duration is %v; it must not be negative", *minDuration)
		}
		request.Limit = selected.limit
		request.MinDurationUs = minDuration.Microseconds()
		response, err := store.ListSlowRequests(ctx, request)
		if err != nil {
			return err
		}
		headings := []string{"FINISHED", "DURATION", "STAGES", "RESULT", "NODES", "PRINCIPAL", "OPERATION", "CELL", "KEY"}
		table := append([][]string{headings}, convertAll(response.Requests, listSlowRequestColumns)...)
		return options.printTracedRows(convertAll(response.Requests, describeSlowRequest), table, response.UnreachableNodes)
	})
	return command
}

func describeSlowRequest(slow *cutlinev1.SlowRequest) object {
	stages := convertAll(slow.Stages, func(stage *cutlinev1.StageDuration) field {
		return field{stage.Stage, convertToMilliseconds(stage.DurationUs)}
	})
	return object{
		{"finished_at", slow.FinishedAt}, {"duration_ms", convertToMilliseconds(slow.DurationUs)},
		{"stages_ms", object(stages)}, {"result", formatResultCode(slow.ErrorCode)}, {"retry_count", slow.RetryCount},
		{"node", slow.Node}, {"forwarded_from", slow.ForwardedFrom}, {"forwarded_to", slow.ForwardedTo},
		{"principal", slow.Principal}, {"operation", slow.Operation}, {"cell", slow.CellId},
		{"key", string(slow.Key)}, {"key_truncated", slow.KeyTruncated},
	}
}

func listSlowRequestColumns(slow *cutlinev1.SlowRequest) []string {
	stages := convertAll(slow.Stages, func(stage *cutlinev1.StageDuration) string {
		return fmt.Sprintf("%s=%.1fms", stage.Stage, convertToMilliseconds(stage.DurationUs))
	})
	nodes := []string{slow.ForwardedFrom, "[" + slow.Node + "]", slow.ForwardedTo}
	nodes = slices.DeleteFunc(nodes, func(name string) bool { return name == "" })
	return appendTracedKey([]string{
		formatTime(slow.FinishedAt), fmt.Sprintf("%.1fms", convertToMilliseconds(slow.DurationUs)),
		strings.Join(stages, ","), formatResultCode(slow.ErrorCode), strings.Join(nodes, ">"),
		cmp.Or(slow.Principal, "-"), slow.Operation, fmt.Sprint(slow.CellId),
	}, string(slow.Key), slow.KeyTruncated)
}

func convertToMilliseconds(microseconds int64) float64 { return float64(microseconds) / 1000 }

func formatResultCode(code cutlinev1.ErrorCode) string {
	if code == cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return "ok"
	}
	return strings.ToLower(strings.TrimPrefix(code.String(), "ERROR_CODE_"))
}
