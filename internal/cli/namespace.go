package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func newNamespaceCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "namespace", Short: "Manage the key spaces of the etcd API"}
	command.AddCommand(newNamespaceCreateCommand(options), newNamespaceListCommand(options),
		newNamespaceDeleteCommand(options), newNamespaceDefaultCommand(options))
	return command
}

func newNamespaceCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME [--region R] [--quota SIZE] [--from-prefix P | --from-etcd ENDPOINTS]",
		Short: "Create a namespace",
		Long: `Create a namespace.

--from-prefix copies the native keys with a prefix, with their revisions and leases, and then opens the
namespace. The native keys stay. --from-etcd does the same with all keys of a running etcd, whose clients
must be stopped; $ETCDCTL_USER may hold NAME:PASSWORD. Repeat the command to complete an interrupted copy.`,
		Example: "  cutline namespace create acme --region r01 --quota 8GiB\n" +
			"  cutline namespace create default --from-prefix /registry/\n" +
			"  cutline namespace create acme --from-etcd 10.0.0.5:2379",
		Args: cobra.ExactArgs(1),
	}
	var settings client.NamespaceSettings
	flags := command.Flags()
	flags.StringVar(&settings.Region, "region", "", "home region (default: that of --from-prefix, or of the node)")
	flags.Var((*byteSize)(&settings.QuotaBytes), "quota", "limit of the keys and their history (default 2GiB)")
	flags.StringVar(&settings.AdoptedPrefix, "adopt", "", "name the rows with this `PREFIX`, which list shows without a name")
	sourcePrefix := flags.String("from-prefix", "", "convert the native keys with this `PREFIX`, which may be empty")
	var source etcdSourceOptions
	source.addFlags(flags)
	command.MarkFlagsMutuallyExclusive("adopt", "region")
	command.MarkFlagsMutuallyExclusive("adopt", "from-prefix", "from-etcd")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if flags.Changed("quota") && settings.QuotaBytes == 0 {
			return newUsageError("--quota is 0; it must be positive")
		}
		if source.hasFiles() && !flags.Changed("from-etcd") {
			return newUsageError("--etcd-cacert, --etcd-cert and --etcd-key need --from-etcd")
		}
		if flags.Changed("adopt") {
			if err := requireNamespaceRows(ctx, store, settings.AdoptedPrefix); err != nil {
				return err
			}
		}
		var created *client.Namespace
		var err error
		conversion := bulk.ConversionOptions{
			Region: settings.Region, QuotaBytes: settings.QuotaBytes, ReportProgress: options.printProgress,
		}
		switch {
		case flags.Changed("from-prefix"):
			created, err = bulk.ConvertPrefix(ctx, store, arguments[0], *sourcePrefix, conversion)
		case flags.Changed("from-etcd"):
			created, err = source.importNamespace(ctx, store, arguments[0], conversion)
		default:
			created, err = store.CreateNamespace(ctx, arguments[0], settings)
		}
		hasRule := false
		if err == nil && flags.Changed("from-prefix") {
			hasRule, err = options.printConversionNotes(ctx, store, created)
		}
		if err == nil && (created.IsMoving || hasRule) {
			err = options.waitForNamespaceRegion(ctx, store, created)
		}
		if err != nil {
			return err
		}
		return options.printNamespaces(created)
	})
	return command
}

// printConversionNotes names what follows the keys into the prefix of created, and reports whether that has a rule.
func (o *globalOptions) printConversionNotes(ctx context.Context, store *client.Client, created *client.Namespace) (hasRule bool, _ error) {
	fmt.Fprintf(o.stderr, "etcd writes now go to the prefix %q; pin schedules and backups must include it\n", created.Prefix)
	rules, err := store.ListRules(ctx)
	if err != nil {
		// This is not a refusal of the conversion, so it must not set the exit code.
		return false, fmt.Errorf("namespace %q is usable, but its placement is unknown: %s", created.Name, err.Error())
	}
	hasRule = slices.ContainsFunc(rules, func(rule client.Rule) bool { return rule.Prefix == string(created.Prefix) })
	if hasRule {
		fmt.Fprintf(o.stderr, "that prefix has a rule with the settings of the converted keys; see cutline rule list\n")
	}
	return hasRule, nil
}

// requireNamespaceRows keeps a mistyped prefix from becoming an empty store.
func requireNamespaceRows(ctx context.Context, store *client.Client, prefix string) error {
	if _, _, isValid := keyspace.ParseNamespacePrefix([]byte(prefix)); isValid {
		for _, err := range store.List(ctx, client.Prefix(prefix), 1) {
			return err
		}
	}
	return newUsageError("--adopt is %q; it must be a prefix that `cutline namespace list` shows as unnamed", prefix)
}

// waitForNamespaceRegion waits until the cell of created is in its region, which then serves it without the others.
func (o *globalOptions) waitForNamespaceRegion(ctx context.Context, store *client.Client, created *client.Namespace) error {
	err := o.waitForPlacement(ctx, store, "cells to move", matchCellsOfPrefix(string(created.Prefix)), func(status *cutlinev1.Status) (int, bool) {
		movingCount := countUnplacedCells(status, string(created.Prefix))
		isInRegion := func(cell *cutlinev1.CellStatus) bool {
			return cell.Region == created.Region && keyspace.Range{Start: cell.Start, End: cell.End}.Contains(created.Prefix)
		}
		return movingCount, movingCount == 0 && slices.ContainsFunc(status.Cells, isInRegion)
	})
	if err != nil {
		return fmt.Errorf("namespace %q is usable, but not yet in region %q with all its replicas: %w", created.Name, created.Region, err)
	}
	return nil
}

func newNamespaceListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the namespaces that you may read", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			listed, err := store.ListNamespaces(ctx)
			if err != nil {
				return err
			}
			for _, namespace := range listed {
				if namespace.IsMoving {
					fmt.Fprintf(options.stderr, "the cell of namespace %q is not in %q, the region of its rule; see cutline status\n",
						namespace.Name, namespace.Region)
				}
			}
			return options.printNamespaces(listed...)
		}),
	}
}

func newNamespaceDeleteCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: "Delete a namespace with all its keys and grants", Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if err := store.DeleteNamespace(ctx, arguments[0]); err != nil {
				return err
			}
			return options.printResult(object{{"name", arguments[0]}}, "deleted the namespace "+arguments[0])
		}),
	}
}

func newNamespaceDefaultCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "default", Short: "Select the namespace of the etcd calls of a principal that name none"}
	describeSelection := func(selection *cutlinev1.DefaultNamespace) object {
		return object{{"principal", selection.Principal}, {"namespace", selection.Namespace}}
	}
	describeSelections := func(listed *cutlinev1.ListAccessResponse) []object {
		return convertAll(listed.DefaultNamespaces, describeSelection)
	}
	setDefault := func(ctx context.Context, store *client.Client, principal, name string) error {
		pendingNodes, err := store.SetDefaultNamespace(ctx, principal, name)
		if err != nil {
			return err
		}
		selection := &cutlinev1.DefaultNamespace{Principal: principal, Namespace: cmp.Or(name, directory.DefaultNamespaceName)}
		text := fmt.Sprintf("the default namespace of %s is %s", principal, selection.Namespace)
		return options.printAccessChange(describeSelection(selection), text, pendingNodes)
	}
	command.AddCommand(&cobra.Command{
		Use: "set PRINCIPAL NAME", Short: "Set the default namespace of a principal, which also needs a grant",
		Args: cobra.ExactArgs(2),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			if _, err := store.GetNamespace(ctx, arguments[1]); err != nil {
				return err
			}
			return setDefault(ctx, store, arguments[0], arguments[1])
		}),
	}, &cobra.Command{
		Use: "delete PRINCIPAL", Short: "Give a principal the namespace 'default' again", Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			return setDefault(ctx, store, arguments[0], "")
		}),
	}, newAccessListCommand(options, "default namespaces", []string{"PRINCIPAL", "NAMESPACE"}, describeSelections))
	return command
}

func (o *globalOptions) printNamespaces(namespaces ...*client.Namespace) error {
	table := [][]string{{"NAME", "REGION", "STATE", "REVISION", "BYTES", "QUOTA", "PREFIX"}}
	for _, namespace := range namespaces {
		fields := object{
			{"name", namespace.Name}, {"region", namespace.Region}, {"state", namespace.State.GetName()},
			{"quota_bytes", namespace.QuotaBytes}, {"prefix", string(namespace.Prefix)},
		}
		revision, size := "-", "-"
		if usage := namespace.Usage; usage != nil {
			fields = append(fields, field{"revision", usage.Revision}, field{"size_bytes", usage.SizeBytes})
			revision, size = fmt.Sprint(usage.Revision), fmt.Sprint(usage.SizeBytes)
		}
		table = append(table, []string{
			cmp.Or(namespace.Name, "-"), namespace.Region, namespace.State.GetName(), revision, size,
			fmt.Sprint(namespace.QuotaBytes), string(namespace.Prefix),
		})
		if !o.isJSON() {
			continue
		}
		if err := o.printJSON(fields); err != nil {
			return err
		}
	}
	if o.isJSON() {
		return nil
	}
	return o.printResult(nil, formatTable(table))
}
