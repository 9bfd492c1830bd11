// Command comparison runs the generator of "cutline bench" on etcd, Oxia and
// Dragonboat. comparison/README.md describes the method and the settings.
//
// It is a separate module, so that the product does not depend on these stores. The
// drivers support gets and unconditional puts, and report each store's own per-key
// revisions, so that the generator checks their answers as it does Cutline's.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/cli"
	"github.com/muralto/cutline/internal/tools/bench"
	"github.com/muralto/cutline/internal/tools/workload"
)

// driver runs the generator on one kind of store.
type driver interface {
	addFlags(command *cobra.Command)
	runBench(ctx context.Context, options bench.Options) (*bench.Result, error)
}

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal stops the run gracefully; a second one kills the process.
	context.AfterFunc(ctx, stopSignals)
	if err := newRootCommand(os.Stdout, os.Stderr).ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

func newRootCommand(stdout, stderr io.Writer) *cobra.Command {
	root := &cobra.Command{Use: "comparison", Short: "Run the generator of Cutline on another store", SilenceUsage: true}
	root.SetOut(stdout)
	root.SetErr(stderr)
	for name, store := range map[string]driver{"etcd": new(etcdDriver), "oxia": new(oxiaDriver), "dragonboat": new(dragonboatDriver)} {
		command := cli.NewStoreBenchCommand(name, func(ctx context.Context, options bench.Options) (*bench.Result, error) {
			if err := validateMix(options.Workload); err != nil {
				return nil, err
			}
			return store.runBench(ctx, options)
		}, stdout, stderr)
		store.addFlags(command)
		root.AddCommand(command)
	}
	return root
}

func validateMix(spec *workload.Workload) error {
	for classIndex, class := range spec.Classes {
		for index, weight := range class.Mix {
			if operation := workload.Operation(index); weight > 0 && operation != workload.Get && operation != workload.Put {
				return fmt.Errorf("class %d of the workload has %v operations; the drivers support only get and put", classIndex, operation)
			}
		}
	}
	return nil
}
