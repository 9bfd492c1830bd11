package cli

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/muralto/cutline/client"
)

// optionalInteger is a decimal flag that tells an absent value from 0.
type optionalInteger struct {
	value int64
	isSet bool
}

// Set, String and Type implement pflag.Value.
func (f *optionalInteger) Set(text string) (err error) {
	if f.value, err = strconv.ParseInt(text, 10, 64); err != nil {
		return errors.New("it must be a decimal 64-bit integer")
	}
	f.isSet = true
	return nil
}

func (f *optionalInteger) String() string { return strconv.FormatInt(f.value, 10) }
func (f *optionalInteger) Type() string   { return "int" }

// appendOption appends newOption(value) to options if the flag is set.
func (f *optionalInteger) appendOption(options []client.WriteOption, newOption func(int64) client.WriteOption) []client.WriteOption {
	if !f.isSet {
		return options
	}
	return append(options, newOption(f.value))
}

// snapshotFlags holds the value of --cut, --as-of or --pin.
type snapshotFlags struct {
	// snapshot is the latest cut unless isSet.
	snapshot client.Snapshot
	isSet    bool
	pinName  string
	// asReported applies only through selectView.
	asReported bool
}

func addSnapshotFlags(command *cobra.Command) *snapshotFlags {
	return addPrefixedSnapshotFlags(command, "", "use")
}

// addPrefixedSnapshotFlags starts the name of each flag with prefix, and its usage with action.
func addPrefixedSnapshotFlags(command *cobra.Command, prefix, action string) *snapshotFlags {
	selected := &snapshotFlags{}
	flags := command.Flags()
	flags.Func(prefix+"cut", action+" the snapshot of cut `N`", func(text string) error {
		number, err := parseCutNumber(text)
		selected.snapshot, selected.isSet = client.AtCut(number), true
		return err
	})
	timeUsage := action + " the snapshot as of `TIME`: a revision or an RFC 3339 time"
	flags.Func(prefix+"as-of", timeUsage, func(text string) error {
		revision, err := parseTime(text)
		selected.snapshot, selected.isSet = client.AsOf(revision), true
		return err
	})
	flags.Func(prefix+"pin", action+" the snapshot that pin `NAME` holds", func(name string) error {
		if name == "" {
			return errors.New("the pin name must not be empty")
		}
		selected.snapshot, selected.isSet, selected.pinName = client.AtPin(name), true, name
		return nil
	})
	command.MarkFlagsMutuallyExclusive(prefix+"cut", prefix+"as-of", prefix+"pin")
	return selected
}

// addAsReportedFlag adds --as-reported, which sets target.
func addAsReportedFlag(command *cobra.Command, target *bool) {
	command.Flags().BoolVar(target, "as-reported", false,
		"read cross-cell prefixes at the reported positions of a cut, which may divide a transaction, not at its horizon")
}

// selectView applies --as-reported to snapshot.
func (f *snapshotFlags) selectView(snapshot client.Snapshot) client.Snapshot {
	if f.asReported {
		return snapshot.AsReported()
	}
	return snapshot
}

func addReplicaFlag(command *cobra.Command) *string {
	return command.Flags().String("replica", "", "make the replica on `NODE` answer")
}

func parseCutNumber(text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || number == 0 {
		return 0, newUsageError("cut number %q is not a positive integer", text)
	}
	return number, nil
}

// parseTime converts a revision or an RFC 3339 time to Unix microseconds.
func parseTime(text string) (int64, error) {
	microseconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		parsed, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return 0, newUsageError("%q is neither a revision nor an RFC 3339 time such as 2030-01-31T12:00:00Z", text)
		}
		microseconds = parsed.UnixMicro()
	} else if microseconds >= 1e9 && microseconds < 1e14 {
		// As a revision it would be before 1974.
		return 0, newUsageError("%q looks like Unix seconds or milliseconds; give Unix microseconds, or an RFC 3339 time such as 2030-01-31T12:00:00Z", text)
	}
	if microseconds <= 0 {
		return 0, newUsageError("time %q is not after the Unix epoch", text)
	}
	return microseconds, nil
}
