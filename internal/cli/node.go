package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	placementPollInterval = 500 * time.Millisecond
	// minProgressTimeout allows for a balancer that takes over, and for a move that is cancelled and repeated.
	minProgressTimeout = 30 * time.Second
)

func newNodeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Remove a node, or check that it is ready or can stop"}
	command.AddCommand(newDecommissionCommand(options), newConfirmStoppedCommand(options), newCheckStopCommand(options), newProbeCommand(options))
	return command
}

func newDecommissionCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "decommission NAME",
		Short: "Move all replicas off a node, and remove it from the cluster",
		Long: `Move all replicas off a node, and remove it from the cluster.

The node may be down; revocations then need "node confirm-stopped" afterwards.
A running one exits when it has been removed. Interrupting this command
does not stop the decommissioning; running it again waits again. The exit code is 4 if a rule
would be left without enough zones, or without a node in a mirror region.`,
		Args: cobra.ExactArgs(1),
	}
	isCancel := command.Flags().Bool("cancel", false, "let the node hold replicas again")
	isNoWait := command.Flags().Bool("no-wait", false, "return once the decommissioning has started")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) (err error) {
		name, state := arguments[0], "active"
		if *isCancel {
			err = store.CancelDecommission(ctx, name)
		} else if state, err = "decommissioning", store.DecommissionNode(ctx, name); err == nil && !*isNoWait {
			state, err = "decommissioned", options.waitForRemoval(ctx, store, name)
		}
		if err != nil {
			return err
		}
		return options.printResult(object{{"name", name}, {"state", state}}, fmt.Sprintf("node %s is %s", formatText(name), state))
	})
	return command
}

func newConfirmStoppedCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-stopped NAME",
		Short: "State that a node which has left the cluster no longer runs",
		Long: `State that a node which has left the cluster no longer runs.

A node that was decommissioned while it was unreachable, or replaced by a new directory, may still
run and honor its old grants. Revocations exit 6 until you confirm that it has stopped. The command
has no effect on a node that has taken the name. The exit code is 4 if no node of the name has left.`,
		Args: cobra.ExactArgs(1),
	}
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		name := arguments[0]
		if err := store.ConfirmNodeStopped(ctx, name); err != nil {
			return err
		}
		return options.printResult(object{{"name", name}, {"state", "stopped"}}, fmt.Sprintf("former node %s is stopped", formatText(name)))
	})
	return command
}

func (o *globalOptions) waitForRemoval(ctx context.Context, store *client.Client, name string) error {
	isAwaited := func(cell *cutlinev1.CellStatus) bool { return hasReplicaOn(cell, name) }
	return o.waitForPlacement(ctx, store, "replicas on node "+formatText(name), isAwaited, func(status *cutlinev1.Status) (int, bool) {
		index := slices.IndexFunc(status.Nodes, func(node *cutlinev1.NodeStatus) bool { return node.Name == name })
		if index < 0 {
			return 0, true
		}
		return int(status.Nodes[index].ReplicaCount), false
	})
}

// waitForPlacement polls the status until measure reports the end. It fails if the remaining
// count of subject takes no new value while the copies of the awaited cells do not advance.
func (o *globalOptions) waitForPlacement(
	ctx context.Context, store *client.Client, subject string, isAwaited func(*cutlinev1.CellStatus) bool,
	measure func(*cutlinev1.Status) (remainingCount int, isDone bool),
) error {
	timeout, previousCount, progressAt := max(o.timeout, minProgressTimeout), -1, time.Now()
	copies, seenCounts := copyProgress{isAwaited: isAwaited, highestBytes: make(map[copyKey]uint64)}, make(map[int]bool)
	for {
		// A failure is not a refusal of the change, so it must not set the exit code.
		status, err := store.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("the change goes on in the background, but its progress is unknown: %s", err.Error())
		}
		remainingCount, isDone := measure(status)
		if isDone {
			return nil
		}
		if remainingCount != previousCount {
			fmt.Fprintf(o.stderr, "%s: %d\n", subject, remainingCount)
			previousCount = remainingCount
		}
		if copies.observeStatus(status) || !seenCounts[remainingCount] {
			seenCounts[remainingCount], progressAt = true, time.Now()
		} else if time.Since(progressAt) > timeout {
			return fmt.Errorf("no progress for %v (%s: %d); the change goes on in the background\n%s", timeout, subject, remainingCount, strings.Join(status.Warnings, "\n"))
		}
		time.Sleep(placementPollInterval)
	}
}

func newCheckStopCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop NAME...",
		Short: "Check that every cell and the root keep a majority without these nodes",
		Long: `Check that every cell and the root keep a majority that is up and caught up if all the named
nodes stop now. The exit code is 4 if not. The check reserves nothing, so run one at a time.`,
		Example: "  cutline node safe-to-stop n1 --wait 5m && systemctl restart cutline",
		Args:    cobra.MinimumNArgs(1),
	}
	wait := command.Flags().Duration("wait", 0, "repeat the check for up to this long until it passes")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, names []string) error {
		response, err := store.CheckStop(ctx, names...)
		for deadline := time.Now().Add(*wait); err == nil && !response.Safe && time.Now().Before(deadline); {
			time.Sleep(placementPollInterval)
			response, err = store.CheckStop(ctx, names...)
		}
		if err != nil {
			return err
		}
		text := "safe to stop"
		if !response.Safe {
			text = "not safe to stop:\n" + strings.Join(convertAll(response.Problems, formatText), "\n")
		}
		err = options.printResult(object{{"safe", response.Safe}, {"problem_count", response.ProblemCount}, {"problems", append([]string{}, response.Problems...)}}, text)
		if err == nil && !response.Safe {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "%d groups would have no majority", response.ProblemCount)
		}
		return err
	})
	return command
}
