package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// operationFlags holds the flags that top and slow-requests share.
type operationFlags struct {
	filter cutlinev1.OperationFilter
	limit  uint32
}

func addOperationFlags(command *cobra.Command) *operationFlags {
	selected, flags := new(operationFlags), command.Flags()
	flags.Func("prefix", "only keys that start with `PREFIX`", func(prefix string) error {
		selected.filter.Prefix = []byte(prefix)
		return nil
	})
	flags.Uint64Var(&selected.filter.CellId, "cell", 0, "only the cell with `ID`")
	flags.StringVar(&selected.filter.Principal, "principal", "", "only operations of the principal `NAME`")
	flags.StringVar(&selected.filter.Node, "node", "", "ask only the node `NAME` (default: all nodes)")
	flags.Uint32Var(&selected.limit, "limit", cutlinev1.DefaultDiagnosticRows, "print at most `N` rows")
	command.PreRunE = func(*cobra.Command, []string) error {
		if selected.limit == 0 || selected.limit > cutlinev1.MaxDiagnosticRows {
			return newUsageError("--limit is %d; it must be 1 to %d", selected.limit, cutlinev1.MaxDiagnosticRows)
		}
		if flags.Changed("cell") && selected.filter.CellId == 0 {
			return newUsageError("--cell is 0; it must be an ID from cutline status")
		}
		return nil
	}
	return selected
}

// loadRow is a key or a principal. fields and columns identify it in JSON and in text.
type loadRow struct {
	fields              object
	columns             []string
	readRate, writeRate float64
}

func newTopCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "top", Short: "Show which keys and principals cause the load"}
	command.AddCommand(
		newTopListCommand(options, "keys", []string{"CELL", "KEY"}, listKeyRows),
		newTopListCommand(options, "principals", []string{"PRINCIPAL"}, listPrincipalRows))
	return command
}

func listKeyRows(response *cutlinev1.GetTopLoadResponse) []loadRow {
	return convertAll(response.Keys, func(load *cutlinev1.KeyLoad) loadRow {
		key, isTruncated := string(load.Key), load.TruncatedKeyHash != 0
		fields := object{{"key", key}, {"key_truncated", isTruncated}, {"cell", load.CellId}}
		columns := appendTracedKey([]string{fmt.Sprint(load.CellId)}, key, isTruncated)
		return loadRow{fields, columns, load.ReadsPerS, load.WritesPerS}
	})
}

func listPrincipalRows(response *cutlinev1.GetTopLoadResponse) []loadRow {
	return convertAll(response.Principals, func(load *cutlinev1.PrincipalLoad) loadRow {
		columns := []string{cmp.Or(load.Principal, "-")}
		return loadRow{object{{"principal", load.Principal}}, columns, load.ReadsPerS, load.WritesPerS}
	})
}

// appendTracedKey appends the last columns of a row of formatTable.
func appendTracedKey(columns []string, key string, isTruncated bool) []string {
	if isTruncated {
		return append(columns, key, "(truncated)")
	}
	return append(columns, key)
}

func newTopListCommand(
	options *globalOptions, name string, headings []string, listRows func(*cutlinev1.GetTopLoadResponse) []loadRow,
) *cobra.Command {
	command := &cobra.Command{
		Use:     name,
		Short:   "List the " + name + " with the most operations in the last 10 s, estimated from samples",
		Example: "  cutline top " + name + " --cell 7",
		Args:    cobra.ExactArgs(0),
	}
	selected := addOperationFlags(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, _ []string) error {
		response, err := store.GetTopLoad(ctx, &cutlinev1.GetTopLoadRequest{Filter: &selected.filter, Limit: selected.limit})
		if err != nil {
			return err
		}
		var objects []object
		table := [][]string{append([]string{"READS/S", "WRITES/S", "SHARE"}, headings...)}
		for _, row := range listRows(response) {
			share := (row.readRate + row.writeRate) / (response.ReadsPerS + response.WritesPerS)
			readRate, writeRate := math.Round(10*row.readRate)/10, math.Round(10*row.writeRate)/10
			objects = append(objects, append(row.fields,
				field{"reads_per_s", readRate}, field{"writes_per_s", writeRate}, field{"share", share}))
			rates := []string{fmt.Sprintf("%.1f", readRate), fmt.Sprintf("%.1f", writeRate), fmt.Sprintf("%.1f%%", 100*share)}
			table = append(table, append(rates, row.columns...))
		}
		return options.printTracedRows(objects, table, response.UnreachableNodes)
	})
	return command
}

// printTracedRows prints objects as JSON, or else table. Standard error tells why rows may be missing.
func (o *globalOptions) printTracedRows(objects []object, table [][]string, unreachableNodes []string) error {
	if len(unreachableNodes) > 0 {
		names := formatText(strings.Join(unreachableNodes, ", "))
		fmt.Fprintf(o.stderr, "These nodes did not answer, so their operations are missing: %s\n", names)
	}
	if len(objects) == 0 {
		fmt.Fprintln(o.stderr, "No recorded operation matches.")
		return nil
	}
	if !o.isJSON() {
		return o.printResult(nil, formatTable(table))
	}
	for _, fields := range objects {
		if err := o.printJSON(fields); err != nil {
			return err
		}
	}
	return nil
}
