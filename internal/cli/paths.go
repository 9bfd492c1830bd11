package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/muralto/cutline/internal/platform/localpath"
)

// isPathPlaceholder reports whether word, from the usage of a command or a flag, stands for local paths.
func isPathPlaceholder(word string) bool {
	word = strings.Trim(word, "[].")
	return word == "FILE" || word == "DIRECTORY"
}

// checkPaths rejects a URL in each flag and argument of command whose usage names it FILE or DIRECTORY.
func checkPaths(command *cobra.Command, arguments []string) (err error) {
	checkPath := func(name, path string) {
		if urlErr := localpath.RejectURL(path); urlErr != nil {
			err = cmp.Or(err, newUsageError("%s: %v", name, urlErr))
		}
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); isPathPlaceholder(placeholder) {
			checkPath("--"+flag.Name, flag.Value.String())
		}
	})
	placeholders := strings.Fields(command.Use)[1:]
	for index, argument := range arguments {
		// The last placeholder can repeat, as in "merge FILE...".
		if index = min(index, len(placeholders)-1); index >= 0 && isPathPlaceholder(placeholders[index]) {
			checkPath(strings.Trim(placeholders[index], "[]."), argument)
		}
	}
	return err
}
