package cli

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

var shellWordPattern = regexp.MustCompile(`^[A-Za-z0-9_@%+=:,./-]+$`)

// addCorrectedCommand returns refusal, followed by the command that names the silent nodes unless request has done so.
func addCorrectedCommand(
	ctx context.Context, refusal error, store *client.Client, request *cutlinev1.RecoverRequest, flags *pflag.FlagSet,
) error {
	planned, err := store.Recover(ctx, &cutlinev1.RecoverRequest{Target: request.Target, AllowEmpty: request.AllowEmpty, Sources: request.Sources})
	isPlanned := func(group *cutlinev1.GroupRecovery) bool {
		return group.State == cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED
	}
	if err != nil || !slices.ContainsFunc(planned.Groups, isPlanned) ||
		slices.Equal(planned.SilentNodes, slices.Sorted(slices.Values(request.StoppedNodes))) {
		return refusal
	}
	return fmt.Errorf("%w. %s", refusal, formatAcceptance(planned, flags))
}

// formatAcceptance returns the instruction for carrying out planned, which ends with the command. That keeps flags.
func formatAcceptance(planned *cutlinev1.RecoverResponse, flags *pflag.FlagSet) string {
	words := []string{"cutline", "recover"}
	flags.Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			value = strings.Join(list.GetSlice(), ",")
		}
		switch {
		case flag.Name == "accept-data-loss" || flag.Name == "stopped":
		case flag.NoOptDefVal == "":
			words = append(words, "--"+flag.Name, quoteShellWord(value))
		case value == flag.NoOptDefVal:
			words = append(words, "--"+flag.Name)
		default:
			words = append(words, "--"+flag.Name+"="+quoteShellWord(value))
		}
	})
	words = append(words, "--accept-data-loss")
	if len(planned.SilentNodes) == 0 {
		return "To accept that, run: " + strings.Join(words, " ")
	}
	words = append(words, "--stopped", quoteShellWord(strings.Join(planned.SilentNodes, ",")))
	return "Make sure that the nodes after --stopped are stopped for good, and not only cut off. Then run: " +
		strings.Join(words, " ")
}

// quoteShellWord returns text as one word of a shell. The result has only printable ASCII characters.
func quoteShellWord(text string) string {
	if shellWordPattern.MatchString(text) {
		return text
	}
	isSpecial := func(character rune) bool { return character < ' ' || character > '~' || character == '\'' }
	if !strings.ContainsFunc(text, isSpecial) {
		return "'" + text + "'"
	}
	var quoted strings.Builder
	for _, character := range []byte(text) {
		if isSpecial(rune(character)) || character == '\\' {
			fmt.Fprintf(&quoted, `\%03o`, character)
		} else {
			quoted.WriteByte(character)
		}
	}
	return "$'" + quoted.String() + "'"
}
