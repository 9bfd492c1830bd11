package cli

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

// boundFlags holds the values of --max-staleness and --min-revision.
type boundFlags struct {
	options []client.ReadOption
	// completeRevision is set by the read.
	completeRevision int64
}

// addBoundFlags adds both flags. Neither can be combined with one of excludedFlags.
func addBoundFlags(command *cobra.Command, excludedFlags ...string) *boundFlags {
	bounds := &boundFlags{}
	const stalenessUsage = "let a replica or mirror in this region answer if it is at most `DURATION` behind"
	command.Flags().Func("max-staleness", stalenessUsage, func(text string) error {
		maxStaleness, err := parseDuration(text)
		if err != nil || maxStaleness < time.Millisecond {
			return errors.New("it must be a duration of at least 1ms, such as 500ms or 2s")
		}
		bounds.options = append(bounds.options, client.MaxStaleness(maxStaleness))
		return nil
	})
	const revisionUsage = "let a replica or mirror in this region answer if it has every write through `REVISION`"
	command.Flags().Func("min-revision", revisionUsage, func(text string) error {
		minRevision, err := strconv.ParseInt(text, 10, 64)
		if err != nil || minRevision < 0 {
			return errors.New("it must be a decimal revision that is not negative")
		}
		if minRevision > 0 {
			bounds.options = append(bounds.options, client.MinRevision(minRevision))
		}
		return nil
	})
	for _, excluded := range excludedFlags {
		command.MarkFlagsMutuallyExclusive("max-staleness", excluded)
		command.MarkFlagsMutuallyExclusive("min-revision", excluded)
	}
	return bounds
}

func (f *boundFlags) listOptions() []client.ReadOption {
	if len(f.options) == 0 {
		return nil
	}
	return append(slices.Clip(f.options), client.ReportPageRevision(&f.completeRevision))
}

// appendCompleteRevision adds that member to the open JSON object of a row, if the read has bounds.
func (f *boundFlags) appendCompleteRevision(line []byte) []byte {
	if len(f.options) == 0 {
		return line
	}
	return strconv.AppendInt(append(line, `,"complete_revision":`...), f.completeRevision, 10)
}
