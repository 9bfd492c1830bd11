package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestDurationsParseAsPeopleWriteThem(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{
		"0": 0, "-1s": -time.Second, "1h30m": 90 * time.Minute, "250µs": 250 * time.Microsecond, "30d": 30 * day, "2w": 14 * day,
		"1d12h": 36 * time.Hour, "1.5d": 36 * time.Hour, " 30 Days ": 30 * day, "1 hour 30 min": 90 * time.Minute, "1H": time.Hour,
	} {
		if actual, err := parseDuration(text); err != nil || actual != expected {
			t.Errorf("%q is %v, and the error is %v; expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "30", "d", "1M", "1mo", "1y", "1,5d", "1d12", "1d-1h", "200000d", "100000d100000d"} {
		if actual, err := parseDuration(text); err == nil {
			t.Errorf("%q is %v; expected an error", text, actual)
		}
	}
}

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	flagCount := 0
	var visitCommand func(*cobra.Command)
	visitCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			kind := flag.Value.Type()
			if kind != "duration" && kind != "seconds" && !strings.Contains(flag.Usage, "`DURATION`") && !strings.Contains(flag.Usage, "an age") {
				return
			}
			flagCount++
			if err := flag.Value.Set("1d"); err != nil || kind == "duration" && flag.Value.String() != "24h0m0s" {
				t.Errorf("--%s 1d of %s has the value %v, and the error %v", flag.Name, command.CommandPath(), flag.Value, err)
			}
		})
		for _, subcommand := range command.Commands() {
			visitCommand(subcommand)
		}
	}
	visitCommand(newRootCommand(new(globalOptions)))
	if flagCount == 0 {
		t.Error("no flag holds a duration")
	}
}

func TestServerRefusesSizeThatLacksItsUnit(t *testing.T) {
	for _, flag := range []string{"--memory-budget", "--disk-reserve"} {
		// The listener is invalid too, so that no node starts if the size is accepted.
		exitCode, _, stderr := runCommandLine(t, "server --name n --region r --zone z --listen none --data-dir "+t.TempDir()+" "+flag+" 48")
		if exitCode != exitInvalid || !strings.Contains(stderr, flag+" is 48 bytes") {
			t.Errorf("%s 48: exit code %d, error %q", flag, exitCode, stderr)
		}
	}
}
