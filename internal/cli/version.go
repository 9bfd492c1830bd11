package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// releaseVersion is set by `make release`, with -ldflags -X.
var releaseVersion string

// describeVersion returns cutlinev1.Release and the identity of the build. Without releaseVersion that is the module
// version that the Go toolchain records, which names the commit.
func describeVersion() string {
	var moduleVersion string
	if information, isKnown := debug.ReadBuildInfo(); isKnown {
		moduleVersion = information.Main.Version
	}
	build := cmp.Or(releaseVersion, moduleVersion, "unknown")
	return fmt.Sprintf("%s (build %s, %s, %s/%s)", cutlinev1.Release, build, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the release of this program", Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error {
		version := describeVersion()
		return options.printResult(object{{"release", cutlinev1.Release}, {"version", version}}, "cutline version "+version)
	}
	return command
}
