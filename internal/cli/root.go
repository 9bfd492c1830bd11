// Package cli implements the commands of the cutline binary.
//
// Results go to standard output, and progress and errors to standard error. A command
// returns an error, and RunCommand derives the exit code from it. Keys, values and
// names from the cluster are escaped, so they never reach a terminal as control
// sequences.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/logqueue"
)

// Exit codes. Scripts depend on them.
const (
	exitSuccess         = 0
	exitFailure         = 1
	exitInvalid         = 2
	exitNotFound        = 3
	exitConditionFailed = 4
	exitRefused         = 5
	exitOutcomeUnknown  = 6
	exitExpired         = 7
)

const (
	defaultEndpoint   = "127.0.0.1:7400"
	endpointsVariable = "CUTLINE_ENDPOINTS"
	clusterIDVariable = "CUTLINE_CLUSTER_ID"
)

var commandConstructors = []func(*globalOptions) *cobra.Command{
	newPutCommand,
	newGetCommand,
	newDeleteCommand,
	newIncrementCommand,
	newTxnCommand,
	newListCommand,
	newScanCommand,
	newDiffCommand,
	newRevertCommand,
	newChangesCommand,
	newWatchCommand,
	newHistoryCommand,
	newCutCommand,
	newPinCommand,
	newBackupCommand,
	newRestoreCommand,
	newArchiveCommand,
	newVersionCommand,
	newImportCommand,
	newVerifyCommand,
	newStatusCommand,
	newTopCommand,
	newSlowRequestsCommand,
	newAuditCommand,
	newLeaseCommand,
	newNamespaceCommand,
	newRuleCommand,
	newNodeCommand,
	newUpgradeCommand,
	newCellCommand,
	newRecoverCommand,
	newInspectCommand,
	newGrantCommand,
	newLimitCommand,
	newCertsCommand,
	newCheckCommand,
	newBenchCommand,
	newServerCommand,
	newProxyCommand,
	newInitCommand,
	newDevCommand,
}

// globalOptions holds the flags of all commands. They are valid once RunE starts.
type globalOptions struct {
	// endpoints comes from --endpoints, CUTLINE_ENDPOINTS or the default.
	endpoints []string
	clusterID string
	timeout   time.Duration
	output    string
	// tls comes from --tls-ca, --tls-cert and --tls-key, or from their variables.
	tls client.TLSFiles

	stdout, stderr io.Writer
	// logQueue is nil until startLogQueue, and then equals stderr.
	logQueue *logqueue.Writer
	// hasProcessLog is set if logQueue writes to the standard error of the process.
	hasProcessLog bool
	// hasStarted is set once the command line is parsed; earlier errors are usage errors.
	hasStarted bool
}

// RunCommand runs the command that arguments select, and returns its exit code.
func RunCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	options := &globalOptions{stdout: stdout, stderr: stderr}
	defer options.drainLogQueue()
	root := newRootCommand(options)
	root.SetArgs(append([]string{}, arguments...)) // With nil, cobra would read os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(options.stderr, "cutline: %s\n", escapeMessage(strings.TrimSpace(err.Error())))
	if !options.hasStarted {
		fmt.Fprintf(options.stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitInvalid
	}
	return getExitCode(err)
}

func newRootCommand(options *globalOptions) *cobra.Command {
	root := &cobra.Command{
		Use:           "cutline",
		Short:         "Cutline is a sharded, linearizable metadata store with global snapshots",
		Version:       describeVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringSliceVar(&options.endpoints, "endpoints", nil,
		"client addresses of nodes, as `HOST:PORT,...` (default $"+endpointsVariable+" or "+defaultEndpoint+")")
	flags.StringVar(&options.clusterID, "cluster-id", "",
		"use or join only the cluster with this `ID` (default $"+clusterIDVariable+"); required outside loopback, unless the certificate names it")
	flags.DurationVar(&options.timeout, "timeout", cutlinev1.DefaultTimeout, "limit of a request, or of the time without progress")
	flags.StringVarP(&options.output, "output", "o", "text", "output format: text or json; for list and scan also csv")
	options.addTLSFlags(flags)
	flags.VisitAll(extendDurationFlag)
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand(options))
	}
	for _, command := range root.Commands() {
		options.wrapCommand(command)
	}
	registerCompletions(root)
	return root
}

// wrapCommand makes command and its subcommands accept every duration of parseDuration, and validate
// the global options and the paths first. A command that only groups others fails without a valid subcommand.
func (o *globalOptions) wrapCommand(command *cobra.Command) {
	var names []string
	for _, subcommand := range command.Commands() {
		o.wrapCommand(subcommand)
		names = append(names, subcommand.Name())
	}
	command.Flags().VisitAll(extendDurationFlag)
	command.PersistentFlags().VisitAll(extendDurationFlag)
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if run == nil {
			return newUsageError("%q needs one of the subcommands %s", command.CommandPath(), strings.Join(names, ", "))
		}
		if err := o.resolveFlags(command); err != nil {
			return err
		}
		if err := checkPaths(command, arguments); err != nil {
			return err
		}
		o.hasStarted = true
		return run(command, arguments)
	}
}

func (o *globalOptions) resolveFlags(command *cobra.Command) error {
	if !command.Flags().Changed("endpoints") {
		o.endpoints = strings.Split(cmp.Or(os.Getenv(endpointsVariable), defaultEndpoint), ",")
	}
	for index, endpoint := range o.endpoints {
		o.endpoints[index] = strings.TrimSpace(endpoint)
	}
	if !command.Flags().Changed("cluster-id") {
		o.clusterID = os.Getenv(clusterIDVariable)
	}
	o.resolveTLSFlags(command.Flags())
	if o.timeout <= 0 {
		return newUsageError("--timeout is %v; it must be positive", o.timeout)
	}
	if _, acceptsCSV := command.Annotations[csvAnnotation]; o.output != "text" && o.output != "json" && (o.output != "csv" || !acceptsCSV) {
		return newUsageError("--output is %q; it must be text or json, or csv for list and scan", o.output)
	}
	return nil
}

// newClient returns a client for the endpoints and the timeout. The caller closes it.
func (o *globalOptions) newClient() (*client.Client, error) {
	return client.New(client.Config{Endpoints: o.endpoints, ClusterID: o.clusterID, Timeout: o.timeout, TLS: o.tls})
}

// runWithClient returns a RunE function that calls run with a new client.
func (o *globalOptions) runWithClient(
	run func(ctx context.Context, store *client.Client, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		store, err := o.newClient()
		if err != nil {
			return err
		}
		return cmp.Or(run(command.Context(), store, arguments), store.Close())
	}
}

// newUsageError returns an error whose exit code is exitInvalid.
func newUsageError(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

// getExitCode maps the cutlinev1.Error in the chain of err to an exit code.
func getExitCode(err error) int {
	switch code := cutlinev1.FindError(err).GetCode(); {
	case code == cutlinev1.ErrorCode_ERROR_CODE_INVALID:
		return exitInvalid
	case code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND:
		return exitNotFound
	case code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED:
		return exitConditionFailed
	case code.IsRefusal():
		return exitRefused
	case code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return exitOutcomeUnknown
	case code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED:
		return exitExpired
	default:
		return exitFailure
	}
}
