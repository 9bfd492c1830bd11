package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"strconv"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func newWatchCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "watch PREFIX",
		Short:   "Print the writes to a prefix as they commit, without the root",
		Example: "  cutline watch policy/ --from-revision 1893456000000000 --output json",
		Args:    cobra.ExactArgs(1),
	}
	var watch client.WatchOptions
	command.Flags().Func("from-revision", "print the writes after `TIME`: a revision or an RFC 3339 time (default: now)", func(text string) (err error) {
		if watch.FromRevision = new(int64); text != "0" {
			*watch.FromRevision, err = parseTime(text)
		}
		return err
	})
	command.Flags().BoolVar(&watch.Ordered, "ordered", false, "order all writes by revision and key; an unreachable cell then delays the whole range")
	addResumeTokenFlag(command, "from-revision", &watch.ResumeToken)
	replica := addReplicaFlag(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		watch.Replica = *replica
		printer, laggingCount := options.newChangePrinter(), 0
		for update, err := range store.Watch(ctx, client.Prefix(arguments[0]), watch) {
			if err != nil {
				return printer.finishFeed(err, ctx.Err() != nil)
			}
			for index := range update.Changes {
				printer.printChange(&update.Changes[index])
			}
			if options.isJSON() {
				printer.printProgress(&update)
			} else if len(update.Lagging) != laggingCount {
				laggingCount = len(update.Lagging)
				progress := "the watch is complete through " + formatTime(update.Revision)
				if update.Revision == 0 {
					progress = "no revision of the watch is complete yet"
				}
				fmt.Fprintf(options.stderr, "%d ranges are lagging; %s\n", laggingCount, progress)
			}
			if err := printer.flushLines(update.ResumeToken); err != nil {
				return err
			}
		}
		return nil
	})
	return command
}

func newHistoryCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "history KEY", Short: "Print the retained versions of a key, oldest first", Args: cobra.ExactArgs(1)}
	replica := addReplicaFlag(command)
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		printer, versionCount := options.newChangePrinter(), 0
		for change, err := range store.History(ctx, arguments[0], client.FromReplica(*replica)) {
			if err != nil {
				return cmp.Or(err, printer.flushLines(nil))
			}
			printer.printChange(&change)
			versionCount++
		}
		if versionCount == 0 {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q has no retained version", arguments[0])
		}
		return printer.flushLines(nil)
	})
	return command
}

// readAhead runs the sequence of open on another goroutine, so that receiving overlaps with printing.
func readAhead[Element any](ctx context.Context, open func(context.Context) iter.Seq2[Element, error]) iter.Seq2[Element, error] {
	return func(yield func(Element, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var finalErr error
		elements, isAbandoned := make(chan Element, 2), make(chan struct{})
		defer close(isAbandoned)
		go func() {
			defer close(elements)
			for element, err := range open(ctx) {
				if finalErr = err; err != nil {
					return
				}
				select {
				case elements <- element:
				case <-isAbandoned:
					return
				}
			}
		}()
		for element := range elements {
			if !yield(element, nil) {
				return
			}
		}
		if finalErr != nil {
			yield(*new(Element), finalErr)
		}
	}
}

// Tokens are in the standard Base64 of protobuf's JSON mapping, so they work with any gRPC tool.
func addResumeTokenFlag(command *cobra.Command, excludedFlag string, token *[]byte) {
	command.Flags().Func("resume-token", "continue an earlier command with the same prefix at `TOKEN`", func(text string) (err error) {
		if *token, err = base64.StdEncoding.DecodeString(text); err != nil || text == "" {
			return newUsageError("it must be a token that an earlier command has printed")
		}
		return nil
	})
	command.MarkFlagsMutuallyExclusive("resume-token", excludedFlag)
}

// changePrinter prints the lines of changes, watch and history. Its writer keeps the first error until flush.
type changePrinter struct {
	options *globalOptions
	writer  *bufio.Writer
	// completedCut is that of the last marker. hasChanges is set if a change has followed it.
	completedCut               uint64
	hasChanges, marksEmptyCuts bool
	resumeToken                []byte
	// clusterField is the JSON field of a marker that names the cluster. Each new cluster numbers its cuts from 1.
	clusterField []byte
}

func (o *globalOptions) newChangePrinter() *changePrinter {
	return &changePrinter{options: o, writer: bufio.NewWriterSize(o.stdout, rowBufferBytes)}
}

func (p *changePrinter) printChange(change *client.Change) {
	changeType := "put"
	if change.Deleted {
		changeType = "delete"
	}
	line := p.writer.AvailableBuffer()
	if p.options.isJSON() {
		line = appendJSONRow(line, change.Row)
		line = append(append(append(line[:len(line)-len("}\n")], `,"type":"`...), changeType...), `",`...)
		if line = appendJSONBytes(line, "principal", change.Principal); change.Cut != 0 {
			line = strconv.AppendUint(append(line, `,"cut":`...), change.Cut, 10)
		}
		if change.RestoredBy != "" {
			line = appendJSONBytes(append(line, ','), "restored_by", change.RestoredBy)
		}
		if change.Expired {
			line = append(line, `,"expired":true`...)
		}
		if change.IsCollectedDelete() {
			line = append(line, `,"collected":true`...)
		}
		line = append(line, '}', '\n')
	} else {
		if change.IsCollectedDelete() {
			changeType = "absent"
		}
		if change.Expired {
			changeType = "expire"
		}
		if change.Cut != 0 {
			line = append(strconv.AppendUint(line, change.Cut, 10), '\t')
		}
		line = append(append(append(strconv.AppendInt(line, change.Revision, 10), '\t'), changeType...), '\t')
		line = appendText(line, cmp.Or(change.Principal, "-"))
		if change.RestoredBy != "" {
			line = append(appendText(append(line, " (restored by "...), change.RestoredBy), ')')
		}
		line = appendTextRow(append(line, '\t'), change.Row)
	}
	_, _ = p.writer.Write(line)
	p.hasChanges = true
}

// completeCuts prints the markers through cut.
func (p *changePrinter) completeCuts(cut uint64) {
	for ; p.completedCut < cut && (p.hasChanges || p.marksEmptyCuts); p.hasChanges = false {
		p.completedCut++
		if p.options.isJSON() {
			fmt.Fprintf(p.writer, `{"type":"end_of_cut","cut":%d,%s}`+"\n", p.completedCut, p.clusterField)
		} else {
			fmt.Fprintf(p.writer, "%d\tend of cut\n", p.completedCut)
		}
	}
	p.completedCut = max(p.completedCut, cut)
}

func (p *changePrinter) printProgress(update *client.WatchUpdate) {
	line, _ := object{
		{"type", "progress"}, {"revision", update.Revision}, {"resume_token", update.ResumeToken},
		{"incomplete", update.Incomplete},
		{"lagging", convertAll(update.Lagging, func(part client.RangePosition) object {
			return object{{"start", part.Start}, {"end", part.End}, {"position", part.Position}}
		})},
	}.MarshalJSON() // These types have no failing path.
	_, _ = p.writer.Write(append(line, '\n'))
}

func (p *changePrinter) flushLines(resumeToken []byte) error {
	p.resumeToken = resumeToken
	return p.writer.Flush()
}

// finishFeed returns the result of a feed that err has ended. An interrupt is the normal end of an endless feed.
func (p *changePrinter) finishFeed(err error, isInterrupted bool) error {
	if p.resumeToken != nil && getExitCode(err) != exitExpired {
		fmt.Fprintf(p.options.stderr, "Continue with --resume-token %s\n", base64.StdEncoding.EncodeToString(p.resumeToken))
	}
	if isInterrupted {
		return nil
	}
	return err
}
