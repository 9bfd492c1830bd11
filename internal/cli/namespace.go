package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
)

func newNamespaceCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "namespace", Short: "Manage the key spaces of the etcd API"}
	command.AddCommand(newNamespaceCreateCommand(options), newNamespaceListCommand(options),
		newNamespaceDefaultCommand(options))
	return command
}

func newNamespaceCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME [--region R] [--quota SIZE]",
		Short:   "Create a namespace",
		Example: "  cutline namespace create acme --region r01 --quota 8GiB",
		Args:    cobra.ExactArgs(1),
	}
	var settings client.NamespaceSettings
	flags := command.Flags()
	flags.StringVar(&settings.Region, "region", "", "home region (default: that of the node that answers)")
	flags.Var((*byteSize)(&settings.QuotaBytes), "quota", "limit of the keys and their history (default 2GiB)")
	flags.StringVar(&settings.AdoptedPrefix, "adopt", "", "name the rows with this `PREFIX`, which list shows without a name")
	command.MarkFlagsMutuallyExclusive("region", "adopt")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if flags.Changed("quota") && settings.QuotaBytes == 0 {
			return newUsageError("--quota is 0; it must be positive")
		}
		created, err := store.CreateNamespace(ctx, arguments[0], settings)
		if err != nil {
			return err
		}
		return options.printNamespaces(created)
	})
	return command
}

func newNamespaceListCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the namespaces that you may read", Args: cobra.ExactArgs(0),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
			listed, err := store.ListNamespaces(ctx)
			if err != nil {
				return err
			}
			return options.printNamespaces(listed...)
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
	table := [][]string{{"NAME", "REGION", "STATE", "QUOTA", "PREFIX"}}
	for _, namespace := range namespaces {
		table = append(table, []string{
			namespace.Name, namespace.Region, namespace.State.GetName(), strconv.FormatInt(namespace.QuotaBytes, 10),
			string(namespace.Prefix),
		})
		if !o.isJSON() {
			continue
		}
		err := o.printJSON(object{
			{"name", namespace.Name}, {"region", namespace.Region}, {"state", namespace.State.GetName()},
			{"quota_bytes", namespace.QuotaBytes}, {"prefix", string(namespace.Prefix)},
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
