package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func requireRejectedURL(t *testing.T, commandLine string) {
	t.Helper()
	exitCode, _, stderr := runCommandLine(t, strings.ReplaceAll(commandLine, "URL", "gs://bucket/name"))
	if exitCode != exitInvalid || !strings.Contains(stderr, "is a URL") {
		t.Errorf("%s: exit code %d, error %q; expected a rejected URL", commandLine, exitCode, stderr)
	}
	if entries, _ := os.ReadDir("."); len(entries) > 0 {
		t.Fatalf("%s has created %v", commandLine, entries)
	}
}

func TestPathArgumentsRejectURLs(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"backup URL", "backup full --incremental-from URL", "restore URL", "restore URL --check", "import URL", "inspect URL",
		"put key --value-file URL", "txn put-file key URL", "certs ca --dir URL", "certs client name --dir URL",
		"dev --dir URL", "dev heal --dir URL", "init --workload URL", "check --history-file URL", "check --verify URL",
		"bench --workload URL", "bench --workload hot-key --result-file URL", "bench --workload hot-key --cut-sample-file URL",
		"bench merge first URL", "get key --tls-ca URL", "namespace create name --etcd-key URL",
		"server --data-dir URL", "server --link-file URL", "server --config URL",
	} {
		requireRejectedURL(t, commandLine)
	}
}

func TestPathVariablesRejectURLs(t *testing.T) {
	t.Chdir(t.TempDir())
	for variable, commandLine := range map[string]string{"CUTLINE_DATA_DIR": "server", "CUTLINE_CONFIG": "server", "CUTLINE_TLS_KEY": "status"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "gs://bucket/name")
			requireRejectedURL(t, commandLine)
		})
	}
}

// checkPaths finds a flag by its placeholder, so a new flag for a path must have one.
func TestPathFlagsHavePlaceholder(t *testing.T) {
	pathName := regexp.MustCompile(`(^|-)(dir|directory|file|path)$`)
	var visitCommand func(*cobra.Command)
	visitCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if placeholder, _ := pflag.UnquoteUsage(flag); pathName.MatchString(flag.Name) && !isPathPlaceholder(placeholder) {
				t.Errorf("--%s of %s has the placeholder %q; expected FILE or DIRECTORY", flag.Name, command.CommandPath(), placeholder)
			}
		})
		for _, subcommand := range command.Commands() {
			visitCommand(subcommand)
		}
	}
	visitCommand(newRootCommand(new(globalOptions)))
}
