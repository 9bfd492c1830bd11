package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newGrantCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "grant", Short: "Give principals access to prefixes and namespaces"}
	describeGrants := func(listed *cutlinev1.ListAccessResponse) []object { return convertAll(listed.Grants, describeGrant) }
	command.AddCommand(
		newGrantSetCommand(options),
		newGrantDeleteCommand(options),
		newAccessListCommand(options, "grants", []string{"PRINCIPAL", "PREFIX", "LEVEL"}, describeGrants),
	)
	return command
}

func newGrantSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "set PRINCIPAL PREFIX|--namespace NAME read|write|admin",
		Short: "Create or replace a grant; each level includes the lower ones",
		Example: "  cutline grant set dns-service dns/ write\n  cutline grant set auditor '' read\n" +
			"  cutline grant set acme-apiserver --namespace acme write",
	}
	selectPrefix := addGrantTarget(command, 3)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		levelName := arguments[len(arguments)-1]
		for level := client.LevelRead; level <= client.LevelAdmin; level++ {
			if level.GetName() != levelName {
				continue
			}
			prefix, err := selectPrefix(ctx, store, arguments)
			if err != nil {
				return err
			}
			return options.updateGrant(ctx, store, arguments[0], prefix, level)
		}
		return newUsageError("the level is %q; it must be read, write or admin", levelName)
	})
	return command
}

func newGrantDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "delete PRINCIPAL PREFIX|--namespace NAME", Short: "Delete the grant with exactly this prefix"}
	selectPrefix := addGrantTarget(command, 2)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		prefix, err := selectPrefix(ctx, store, arguments)
		if err != nil {
			return err
		}
		return options.updateGrant(ctx, store, arguments[0], prefix, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
	})
	return command
}

type prefixSelector func(ctx context.Context, store *client.Client, arguments []string) (prefix string, _ error)

// addGrantTarget lets --namespace replace the prefix, which is the second of the argumentCount arguments of command.
func addGrantTarget(command *cobra.Command, argumentCount int) prefixSelector {
	name := command.Flags().String("namespace", "", "use the prefix of the etcd namespace with this `NAME`")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("namespace") {
			return cobra.ExactArgs(argumentCount-1)(command, arguments)
		}
		return cobra.ExactArgs(argumentCount)(command, arguments)
	}
	return func(ctx context.Context, store *client.Client, arguments []string) (string, error) {
		if !command.Flags().Changed("namespace") {
			return arguments[1], nil
		}
		namespace, err := store.GetNamespace(ctx, *name)
		return string(namespace.GetPrefix()), err
	}
}

func newLimitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "limit", Short: "Limit the request rate of principals"}
	command.AddCommand(&cobra.Command{
		Use: "set PRINCIPAL RATE", Short: "Limit the operations, or KiB, per second on each node; the principal '*' is the default", Args: cobra.ExactArgs(2),
		Example: "  cutline limit set dns-service 5000\n  cutline limit set '*' 20000",
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			rate, err := strconv.ParseUint(arguments[1], 10, 32)
			if err != nil || rate == 0 {
				return newUsageError("the rate is %q; it must be an integer from 1 to 4294967295", arguments[1])
			}
			return options.updateLimit(ctx, store, arguments[0], uint32(rate))
		}),
	}, &cobra.Command{
		Use: "delete PRINCIPAL", Short: "Delete a limit", Args: cobra.ExactArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			return options.updateLimit(ctx, store, arguments[0], 0)
		}),
	}, newAccessListCommand(options, "limits", []string{"PRINCIPAL", "RATE"}, func(listed *cutlinev1.ListAccessResponse) []object {
		return convertAll(listed.Limits, describeLimit)
	}))
	return command
}

func describeGrant(grant *cutlinev1.Grant) object {
	return object{{"principal", grant.Principal}, {"prefix", string(grant.Prefix)}, {"level", grant.Level.GetName()}}
}

func describeLimit(limit *cutlinev1.RateLimit) object {
	return object{{"principal", limit.Principal}, {"rate", limit.Rate}}
}

func newAccessListCommand(options *globalOptions, noun string, header []string, describe func(*cutlinev1.ListAccessResponse) []object) *cobra.Command {
	return &cobra.Command{
		Use: "list [PRINCIPAL]", Short: "List your own " + noun + ", and those that you may change", Args: cobra.MaximumNArgs(1),
		RunE: options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			listed, err := store.ListAccess(ctx, strings.Join(arguments, ""))
			if err != nil {
				return err
			}
			options.warnIfNotEnforced()
			table := [][]string{header}
			for _, row := range describe(listed) {
				if options.isJSON() {
					if err := options.printJSON(row); err != nil {
						return err
					}
				}
				table = append(table, convertAll(row, func(member field) string {
					if member.value == "" {
						return "(all keys)"
					}
					return fmt.Sprint(member.value)
				}))
			}
			if options.isJSON() {
				return nil
			}
			return options.printResult(nil, formatTable(table))
		}),
	}
}

func (o *globalOptions) updateGrant(ctx context.Context, store *client.Client, principal, prefix string, level cutlinev1.AccessLevel) error {
	pendingNodes, err := store.SetGrant(ctx, principal, prefix, level)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("granted %s on the prefix %q to %s", level.GetName(), prefix, principal)
	if level == cutlinev1.AccessLevel_ACCESS_LEVEL_NONE {
		text = fmt.Sprintf("deleted the grant of %s on the prefix %q", principal, prefix)
	}
	return o.printAccessChange(describeGrant(&cutlinev1.Grant{Principal: principal, Prefix: []byte(prefix), Level: level}), text, pendingNodes)
}

func (o *globalOptions) updateLimit(ctx context.Context, store *client.Client, principal string, rate uint32) error {
	pendingNodes, err := store.SetRateLimit(ctx, principal, rate)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("limited %s to %d per second on each node", principal, rate)
	if rate == 0 {
		text = "deleted the limit of " + principal
	}
	return o.printAccessChange(describeLimit(&cutlinev1.RateLimit{Principal: principal, Rate: rate}), text, pendingNodes)
}

func (o *globalOptions) printAccessChange(fields object, text string, pendingNodes []string) error {
	o.warnIfNotEnforced()
	if len(pendingNodes) > 0 {
		fmt.Fprintf(o.stderr, "These nodes enforce the previous rules until they reach the root: %s\n", formatText(strings.Join(pendingNodes, ", ")))
	}
	return o.printResult(append(fields, field{"pending_nodes", append([]string{}, pendingNodes...)}), text)
}

// warnIfNotEnforced follows a request that has succeeded.
func (o *globalOptions) warnIfNotEnforced() {
	if !o.tls.IsSet() {
		fmt.Fprintln(o.stderr, "The cluster runs without TLS, so it enforces no grant and no limit.")
	}
}
