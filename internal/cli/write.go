package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// writeFlags holds the flags that all writes have.
type writeFlags struct {
	ifRevision, afterRevision optionalInteger
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	flags := &writeFlags{}
	command.Flags().Var(&flags.ifRevision, "if-revision", "write only if the key has revision `R`")
	command.Flags().Var(&flags.afterRevision, "after-revision", "give the write a revision above `R`")
	return flags
}

func (f *writeFlags) getOptions() []client.WriteOption {
	return f.afterRevision.appendOption(f.ifRevision.appendOption(nil, client.IfRevision), client.AfterRevision)
}

func (o *globalOptions) printRevision(revision int64) error {
	return o.printResult(object{{"revision", revision}}, "revision "+strconv.FormatInt(revision, 10))
}

func newPutCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Store a value",
		Example: "  cutline put vm/42 host-7 --if-absent\n  cutline put policy/9 --value-file policy.json\n  cutline put -- offset -5",
	}
	flags := addWriteFlags(command)
	expiryOptions := addExpiryFlags(command)
	ifAbsent := command.Flags().Bool("if-absent", false, "write only if the key does not exist")
	valueFile := command.Flags().String("value-file", "", "read the value from `FILE`, or from standard input if it is -")
	command.MarkFlagsMutuallyExclusive("if-revision", "if-absent")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("value-file") {
			return cobra.ExactArgs(1)(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) (err error) {
		var value []byte
		if len(arguments) == 2 {
			value = []byte(arguments[1])
		} else if value, err = readValueFile(*valueFile, command.InOrStdin()); err != nil {
			return err
		}
		writeOptions := append(flags.getOptions(), *expiryOptions...)
		if *ifAbsent {
			writeOptions = append(writeOptions, client.IfAbsent())
		}
		revision, err := store.Put(ctx, arguments[0], value, writeOptions...)
		if err != nil {
			return err
		}
		return options.printRevision(revision)
	})
	return command
}

// readValueFile reads at most MaxValueBytes from path, or from stdin if path is "-".
func readValueFile(path string, stdin io.Reader) ([]byte, error) {
	source := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, newUsageError("--value-file: %v", err)
		}
		defer func() { _ = file.Close() }()
		if info, err := file.Stat(); err == nil && info.Size() > cutlinev1.MaxValueBytes {
			return nil, newUsageError("value in %q has %d bytes; the limit is %d", path, info.Size(), cutlinev1.MaxValueBytes)
		}
		source = file
	}
	value, err := io.ReadAll(io.LimitReader(source, cutlinev1.MaxValueBytes+1))
	if err != nil {
		return nil, newUsageError("--value-file: %v", err)
	}
	if len(value) > cutlinev1.MaxValueBytes {
		return nil, newUsageError("value in %q has at least %d bytes; the limit is %d", path, len(value), cutlinev1.MaxValueBytes)
	}
	return value, nil
}

func newDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "delete (KEY | --prefix PREFIX)", Short: "Delete a key, or all keys with a prefix"}
	flags := addWriteFlags(command)
	prefix := command.Flags().String("prefix", "", "delete the keys with `PREFIX`, in steps; repeat it after an interruption")
	deletesAllKeys := command.Flags().Bool("all-keys", false, "confirm an empty --prefix, which deletes every key")
	command.MarkFlagsMutuallyExclusive("prefix", "if-revision")
	command.MarkFlagsMutuallyExclusive("prefix", "after-revision")
	command.Args = func(command *cobra.Command, arguments []string) error {
		hasPrefix := command.Flags().Changed("prefix")
		switch isEmptyPrefix := hasPrefix && *prefix == ""; {
		case isEmptyPrefix && !*deletesAllKeys:
			return newUsageError("an empty --prefix deletes every key; add --all-keys to confirm that")
		case !isEmptyPrefix && *deletesAllKeys:
			return newUsageError(`--all-keys applies only to --prefix ""`)
		case hasPrefix:
			return cobra.ExactArgs(0)(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		if len(arguments) == 0 {
			return options.deletePrefix(ctx, store, *prefix)
		}
		revision, err := store.Delete(ctx, arguments[0], flags.getOptions()...)
		if err != nil {
			return err
		}
		return options.printRevision(revision)
	})
	return command
}

func (o *globalOptions) deletePrefix(ctx context.Context, store *client.Client, prefix string) error {
	reportedAt := time.Now()
	deletedCount, err := store.DeleteRange(ctx, client.Prefix(prefix), func(deletedCount int64) {
		if time.Since(reportedAt) >= time.Second {
			reportedAt = time.Now()
			fmt.Fprintf(o.stderr, "deleted %d keys so far\n", deletedCount)
		}
	})
	if err != nil {
		return err
	}
	return o.printResult(object{{"deleted_count", deletedCount}}, fmt.Sprintf("deleted %d keys", deletedCount))
}

func newIncrementCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "increment KEY",
		Short:   "Add to a counter; an absent key counts as 0",
		Example: "  cutline increment quota/acme/vms --max 100\n  cutline increment quota/acme/vms --by -1 --min 0",
		Args:    cobra.ExactArgs(1),
	}
	flags := addWriteFlags(command)
	delta := optionalInteger{value: 1}
	var minimum, maximum optionalInteger
	command.Flags().Var(&delta, "by", "add `N`, which may be negative")
	command.Flags().Var(&minimum, "min", "fail if the result is below `N`")
	command.Flags().Var(&maximum, "max", "fail if the result is above `N`")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		writeOptions := maximum.appendOption(minimum.appendOption(flags.getOptions(), client.WithMin), client.WithMax)
		value, revision, err := store.Increment(ctx, arguments[0], delta.value, writeOptions...)
		if err != nil {
			return err
		}
		return options.printResult(object{{"value", value}, {"revision", revision}}, strconv.FormatInt(value, 10))
	})
	return command
}
