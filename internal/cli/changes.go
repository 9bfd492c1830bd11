package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const checkpointInterval = time.Second

// changesCommand holds the flags of changes.
type changesCommand struct {
	options        *globalOptions
	feed           client.ChangesOptions
	bounds         *keyBounds
	archive        *archiveFlag
	checkpointKey  string
	skipsEmptyCuts bool
}

func newChangesCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "changes PREFIX",
		Short: "Print the writes of consecutive cuts, ordered by cut, revision and key",
		Example: "  cutline changes policy/ --from-cut 88412 --to-cut 90000 --output json\n" +
			"  cutline changes vm/ --partition 0/4 --checkpoint exports/vm/0 --output json >>vm-0.jsonl",
		Args: cobra.ExactArgs(1),
	}
	c, flags := &changesCommand{options: options, bounds: addKeyBounds(command)}, command.Flags()
	addCutFlag := func(name, usage string, target **uint64) {
		flags.Func(name, usage, func(text string) error {
			number, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return newUsageError("cut number %q is not a non-negative integer", text)
			}
			*target = &number
			return nil
		})
	}
	addCutFlag("from-cut", "start after cut `A`; 0 starts with the first write (default: the latest cut)", &c.feed.FromCut)
	addCutFlag("to-cut", "end with cut `B` (default: do not end, or the newest cut of an archive)", &c.feed.ToCut)
	flags.BoolVar(&c.skipsEmptyCuts, "skip-empty-cuts", false,
		"in JSON, as in text, mark the end only of cuts that have writes")
	flags.Func("partition", "print only partition `I/N` of the keys, by their hash; I is 0 to N-1", c.setPartition)
	flags.Func("checkpoint", "save the last printed cut in `KEY` each second, and start after it; needs a file as output", func(key string) error {
		c.checkpointKey = key
		return client.ConvertError(cutlinev1.ValidateKey([]byte(key)))
	})
	addAsReportedFlag(command, &c.feed.AsReported)
	addResumeTokenFlag(command, "from-cut", &c.feed.ResumeToken)
	command.MarkFlagsMutuallyExclusive("resume-token", "checkpoint")
	replica := addReplicaFlag(command)
	c.archive = options.addArchiveFlag(command, "replica", "resume-token", "checkpoint")
	command.RunE = c.archive.runWithSource(func(ctx context.Context, store client.SnapshotSource, arguments []string) error {
		if c.archive.isSet() && c.feed.FromCut == nil {
			return newUsageError("--archive needs --from-cut")
		}
		c.feed.Replica = *replica
		keys, err := c.bounds.selectKeys(arguments[0])
		if err != nil {
			return err
		}
		if c.checkpointKey != "" {
			return c.printWithCheckpoint(ctx, store.(*client.Client), keys)
		}
		open := func(ctx context.Context) iter.Seq2[client.ChangeBatch, error] {
			return store.Changes(ctx, keys, c.feed)
		}
		return c.printBatches(ctx, store, open, func(uint64) error { return nil })
	})
	return command
}

func (c *changesCommand) setPartition(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	if cmp.Or(indexErr, countErr) != nil || index >= count || count > cutlinev1.MaxPartitionCount {
		return fmt.Errorf("it must be I/N, with N from 1 to %d and I from 0 to N-1", cutlinev1.MaxPartitionCount)
	}
	c.feed.Partition = client.Partition{Index: uint32(index), Count: uint32(count)}
	return nil
}

// printBatches calls handleFlush after it has written each batch.
func (c *changesCommand) printBatches(
	ctx context.Context, store client.SnapshotSource, open func(context.Context) iter.Seq2[client.ChangeBatch, error],
	handleFlush func(completedCut uint64) error,
) error {
	printer, isFirst := c.options.newChangePrinter(), true
	printer.marksEmptyCuts = c.options.isJSON() && !c.skipsEmptyCuts
	for batch, err := range readAhead(ctx, open) {
		if err != nil {
			return printer.finishFeed(err, ctx.Err() != nil && c.feed.ToCut == nil && !c.archive.isSet())
		}
		if isFirst {
			isFirst = false
			printer.completedCut = batch.CompletedCut
			printer.hasChanges = batch.Incomplete
			printer.clusterField = appendJSONBytes(nil, "cluster_id", store.GetClusterID())
			c.printStart(printer.writer, batch.CompletedCut)
		}
		for index := range batch.Changes {
			printer.completeCuts(batch.Changes[index].Cut - 1)
			printer.printChange(&batch.Changes[index])
		}
		printer.completeCuts(batch.CompletedCut)
		if c.checkpointKey != "" {
			batch.ResumeToken = nil
		}
		if err := printer.flushLines(batch.ResumeToken); err != nil {
			return err
		}
		if err := handleFlush(batch.CompletedCut); err != nil {
			return err
		}
	}
	return nil
}

// printStart tells the reader of an appended file which of the preceding lines will be repeated. If a kill has left a
// partial line there, it is joined with this one instead of with a write.
func (c *changesCommand) printStart(writer io.Writer, completedCut uint64) {
	switch {
	case c.checkpointKey == "":
	case c.options.isJSON():
		fmt.Fprintf(writer, `{"type":"start","cut":%d}`+"\n", completedCut)
	default:
		fmt.Fprintf(writer, "%d\tstart after cut\n", completedCut)
	}
}

func (c *changesCommand) printWithCheckpoint(ctx context.Context, store *client.Client, keys client.Range) error {
	file, err := lockOutputFile(c.options.stdout)
	if err != nil {
		return err
	}
	feed, err := store.OpenCheckpointedFeed(ctx, c.checkpointKey, keys, c.feed)
	if err != nil {
		return err
	}
	// unsavedCut is nil unless a batch was printed after savedAt.
	var unsavedCut *uint64
	savedAt := time.Now()
	saveCheckpoint := func() error {
		completedCut := *unsavedCut
		unsavedCut = nil
		defer func() { savedAt = time.Now() }()
		// The checkpoint must not outlast its lines in a power loss.
		if file != nil {
			if err := file.Sync(); err != nil {
				return err
			}
		}
		// The last one follows an interrupt.
		return feed.SaveCheckpoint(context.WithoutCancel(ctx), completedCut)
	}
	err = c.printBatches(ctx, store, feed.Changes, func(completedCut uint64) error {
		unsavedCut = &completedCut
		if time.Since(savedAt) < checkpointInterval {
			return nil
		}
		return saveCheckpoint()
	})
	if unsavedCut != nil {
		return errors.Join(err, saveCheckpoint())
	}
	return err
}

// lockOutputFile returns output if that is a regular file, and nil for a terminal. The lock lasts until the
// process ends. A consumer that has lost its checkpoint prints until its next save, so without the lock its lines would
// follow the start line of its successor, and count twice.
func lockOutputFile(output io.Writer) (*os.File, error) {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil, nil
	}
	information, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case information.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0:
		return nil, newUsageError("--checkpoint cannot write to a pipe or a socket, whose reader may stop before it has " +
			"processed a saved cut; append the output to a file, or let the reader store its cut and give --from-cut")
	case !information.Mode().IsRegular():
		return nil, nil
	}
	err = filesystem.LockOpenFile(file)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"another command with --checkpoint is writing to the same file")
	}
	return file, err
}
