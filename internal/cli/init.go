package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/workload"
)

// readinessTimeout limits the wait for the first leaders and the first cut of a
// new cluster.
const readinessTimeout = 2 * time.Minute

// planFlags are the flags that init and dev share.
type planFlags struct {
	cellCount    int
	retention    time.Duration
	workloadPath string
	keyCount     int64
	isForRestore bool
}

func (f *planFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.cellCount, "cells", 0, fmt.Sprintf("number of cells (default %d per node)", provision.DefaultCellsPerNode))
	flags.DurationVar(&f.retention, "retention", provision.DefaultRetention, "how long each cut stays readable")
	flags.StringVar(&f.workloadPath, "workload", "", "workload `FILE`, or a built-in name such as control-plane, from which to derive placement rules and cell boundaries")
	flags.Int64Var(&f.keyCount, "keys", 0, "overrides key_count of the workload")
	flags.BoolVar(&f.isForRestore, "for-restore", false, "serve no client until the command restore has stored a backup")
}

func (f *planFlags) buildPlan(command *cobra.Command) (provision.Plan, error) {
	plan := provision.Plan{CellCount: f.cellCount, Retention: f.retention, IsForRestore: f.isForRestore, Progress: command.ErrOrStderr()}
	hasKeyCount := command.Flags().Changed("keys")
	switch {
	case f.retention <= 0:
		return plan, newUsageError("--retention is %v; it must be positive", f.retention)
	case f.workloadPath == "" && hasKeyCount:
		return plan, newUsageError("--keys requires --workload")
	case f.workloadPath == "":
		return plan, nil
	}
	spec, err := workload.Load(f.workloadPath)
	if err != nil {
		return plan, newUsageError("%v", err)
	}
	if hasKeyCount {
		spec.KeyCount = f.keyCount
	}
	plan.Workload = spec
	return plan, nil
}

func newInitCommand(options *globalOptions) *cobra.Command {
	var layout planFlags
	var replicaCount int
	command := &cobra.Command{
		Use:   "init --endpoints ALL_NODES",
		Short: "Create a cluster from running, uninitialized servers",
		Long: `Create a cluster from running, uninitialized servers. --endpoints must list all of them.

Without --workload, the prefix REGION/ lives in each region, and all other keys in the first
region by name. An interrupted init is finished by running it again. If the cluster is already
initialized, nothing changes and the exit code is 4.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := layout.buildPlan(command)
			if err != nil {
				return err
			}
			if replicaCount != 3 && replicaCount != 5 {
				return newUsageError("--replicas is %d; it must be 3 or 5", replicaCount)
			}
			plan.ReplicaCount, plan.NodeTimeout, plan.TLS = replicaCount, options.timeout, options.tls
			if err := provision.Initialize(command.Context(), options.endpoints, plan); err != nil {
				if !options.tls.IsSet() && getExitCode(err) == exitRefused {
					return fmt.Errorf("%w (nodes with TLS need --tls-ca, --tls-cert and --tls-key of the client \"admin\")", err)
				}
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), max(readinessTimeout, options.timeout))
			defer cancel()
			if err := provision.WaitUntilReady(ctx, options.endpoints, options.tls); err != nil {
				// The initialization has taken effect, so err must not set the exit code of a refusal.
				return fmt.Errorf("the cluster is initialized but not ready; check that the nodes reach each other's peer addresses: %s", err.Error())
			}
			text := "The cluster is initialized and ready."
			if plan.IsForRestore {
				text = "The cluster is initialized. It serves clients once `cutline restore DIRECTORY` has finished."
			}
			return options.printResult(object{{"endpoints", options.endpoints}}, text)
		},
	}
	layout.addFlags(command)
	command.Flags().IntVar(&replicaCount, "replicas", provision.DefaultReplicaCount, "replicas per cell, in distinct zones: 3 or 5")
	return command
}
