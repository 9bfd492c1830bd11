package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by `make release`, with -ldflags -X.
var releaseVersion string

// describeVersion returns the text of --version. Without releaseVersion it uses the module
// version that the Go toolchain records, which names the commit.
func describeVersion() string {
	var moduleVersion string
	if information, isKnown := debug.ReadBuildInfo(); isKnown {
		moduleVersion = information.Main.Version
	}
	return fmt.Sprintf("%s (%s, %s/%s)", cmp.Or(releaseVersion, moduleVersion, "(devel)"), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
