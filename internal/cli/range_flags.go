package cli

import (
	"context"
	"iter"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

// keyBounds holds the values of --start and --end.
type keyBounds client.Range

func addKeyBounds(command *cobra.Command) *keyBounds {
	bounds := new(keyBounds)
	addKeyFlags(command, "start", "start at `KEY`", &bounds.Start)
	addKeyFlags(command, "end", "stop before `KEY`; empty is unbounded", &bounds.End)
	return bounds
}

// selectKeys returns the keys with prefix that lie within b.
func (b *keyBounds) selectKeys(prefix string) (client.Range, error) {
	if b.End != "" && b.Start > b.End {
		return client.Range{}, newUsageError("--start %q is above --end %q", b.Start, b.End)
	}
	return narrowRange(client.Prefix(prefix), client.Range(*b)), nil
}

// narrowRange returns the intersection of keys and bounds. A node requires a grant for the start of even an empty
// range, so an empty result starts within keys, unless keys.Start is "", which as an end means unbounded.
func narrowRange(keys, bounds client.Range) client.Range {
	narrowed := keys.Intersect(bounds)
	if keys.Start != "" && !keys.Contains(narrowed.Start) {
		return client.Between(keys.Start, keys.Start)
	}
	return narrowed
}

// pageFlags holds the flags that list and scan share.
type pageFlags struct {
	bounds                         *keyBounds
	afterKey                       string
	limit                          optionalInteger
	isReverse, isKeysOnly, isCount bool
}

// rowFlagNames are the flags that apply only if rows are printed.
var rowFlagNames = []string{"limit", "reverse", "keys-only"}

func addPageFlags(command *cobra.Command) *pageFlags {
	page := &pageFlags{bounds: addKeyBounds(command)}
	flags := command.Flags()
	addKeyFlags(command, "after", "continue after `KEY`, the last one of the previous page", &page.afterKey)
	flags.Var(&page.limit, "limit", "print at most `N` rows; 0 prints all")
	flags.BoolVar(&page.isReverse, "reverse", false, "use descending key order; --start is still the lower bound")
	flags.BoolVar(&page.isKeysOnly, "keys-only", false, "neither transfer nor print the values")
	flags.BoolVar(&page.isCount, "count", false, "print the number of rows instead")
	for _, name := range rowFlagNames {
		command.MarkFlagsMutuallyExclusive("count", name)
	}
	return page
}

// selectKeys validates the flags, and returns the keys with prefix that they select.
func (f *pageFlags) selectKeys(prefix string) (client.Range, error) {
	if f.limit.value < 0 {
		return client.Range{}, newUsageError("--limit is %d; it must not be negative", f.limit.value)
	}
	var unread client.Range
	if f.isReverse {
		unread.End = f.afterKey
	} else if f.afterKey != "" {
		unread.Start = f.afterKey + "\x00"
	}
	keys, err := f.bounds.selectKeys(prefix)
	return narrowRange(keys, unread), err
}

// appendOptions omits the limit, which List takes as an argument.
func (f *pageFlags) appendOptions(options ...client.ReadOption) []client.ReadOption {
	if f.isReverse {
		options = append(options, client.Reverse())
	}
	if f.isKeysOnly {
		options = append(options, client.KeysOnly())
	}
	return options
}

// printRows prints one line per row. extendJSON may be nil, or adds members to the object at the end of its line.
func (o *globalOptions) printRows(
	rows iter.Seq2[client.Row, error], isKeysOnly bool, extendJSON func(line []byte) []byte,
) error {
	appendRow, header := appendTextRow, ""
	switch {
	case o.isJSON():
		appendRow = func(line []byte, row client.Row) []byte {
			line = appendJSONMembers(line, row, !isKeysOnly)
			if extendJSON != nil {
				line = extendJSON(line)
			}
			return append(line, '}', '\n')
		}
	case o.output == "csv" && isKeysOnly:
		appendRow, header = appendCSVKey, csvKeyHeader
	case o.output == "csv":
		appendRow, header = appendCSVRow, csvHeader
	case isKeysOnly:
		appendRow = func(line []byte, row client.Row) []byte { return append(appendText(line, row.Key), '\n') }
	}
	return printLines(o.stdout, header, rows, appendRow)
}

func (o *globalOptions) printCount(
	ctx context.Context, store client.SnapshotSource, keys client.Range, options ...client.ReadOption,
) error {
	progress, stopProgress := o.startProgress("counting: %d rows")
	rowCount, err := store.CountRows(ctx, keys, progress.Store, options...)
	stopProgress()
	if err != nil {
		return err
	}
	text := strconv.FormatInt(rowCount, 10)
	if o.output == "csv" {
		text = "row_count\n" + text
	}
	return o.printResult(object{{"row_count", rowCount}}, text)
}
