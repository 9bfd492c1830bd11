package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// resolveSettings returns the flags of the server command that were set, and the warnings.
func resolveSettings(t *testing.T, config string, environment []string, arguments ...string) (settings, warnings string, err error) {
	path := filepath.Join(t.TempDir(), "cutline.toml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	command, _, err := newRootCommand(&globalOptions{}).Find([]string{"server"})
	if err == nil {
		err = command.ParseFlags(arguments)
	}
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	err = applySettings(command.Flags(), append(environment, "CUTLINE_CONFIG="+path), func(variable string) { fmt.Fprintln(&output, variable) })
	for _, name := range []string{"name", "region", "zone", "join", "insecure", "memory-budget", "tls-ca"} {
		if flag := command.Flag(name); flag.Changed {
			settings += fmt.Sprintf("%s=%v ", name, flag.Value)
		}
	}
	return strings.TrimSpace(settings), output.String(), err
}

func TestFlagsOverrideEnvironmentAndFile(t *testing.T) {
	const config = "\ufeffname = 'file'\r\nregion = 'file'\nzone = 'file'\njoin = ['a:1', 'b:2']\ninsecure = true\nmemory_budget = '1KiB'\ntls-ca = 'ca.crt'\n"
	environment := []string{"CUTLINE_NAME=variable", "CUTLINE_REGION=variable", "CUTLINE_ZONE=", "CUTLINE_ENDPOINTS=a:1", "CUTLINE_DATADIR=x", "HOME=/"}
	settings, warnings, err := resolveSettings(t, config, environment, "--name", "flag")
	if expected := "name=flag region=variable zone=file join=[a:1,b:2] insecure=true memory-budget=1024 tls-ca=ca.crt"; err != nil || settings != expected {
		t.Errorf("settings are %q, error %v; expected %q", settings, err, expected)
	}
	if strings.Count(warnings, "\n") != 1 || !strings.Contains(warnings, "CUTLINE_DATADIR") {
		t.Errorf("warnings are %q; expected one about CUTLINE_DATADIR", warnings)
	}
}

func TestUnknownVariableIsLoggedInLogFormat(t *testing.T) {
	t.Setenv("CUTLINE_DATADIR", "x")
	var stdout, stderr bytes.Buffer
	// The server logs its start, and then refuses its empty name.
	RunCommand(t.Context(), []string{"server", "--log-format", "json", "--name", ""}, nil, &stdout, &stderr)
	firstLine, _, _ := strings.Cut(stderr.String(), "\n")
	if !json.Valid([]byte(firstLine)) || !strings.Contains(firstLine, "CUTLINE_DATADIR") {
		t.Errorf("the log is %q; expected a JSON record about CUTLINE_DATADIR first", &stderr)
	}
}

func TestBadSettingIsNamed(t *testing.T) {
	for _, test := range []struct{ config, variable, expected string }{
		{"datadir = 'x'", "", `"datadir" is not a setting`},
		{"[server]\nname = 'x'", "", `"server" is not a setting`},
		{"timeout = '1s'", "", `"timeout" is not a setting`},
		{"data-dir = 'x'\ndata_dir = 'y'", "", `"data-dir" and "data_dir" are the same setting`},
		{"memory-budget = 'much'", "", `setting "memory-budget": invalid argument "much"`},
		{"name = ['a']", "", `setting "name": the value is [a]`},
		{"name = 'a'\nzone = b", "", "line 2"},
		{"", "CUTLINE_INSECURE=maybe", `environment variable CUTLINE_INSECURE: invalid argument "maybe"`},
	} {
		_, _, err := resolveSettings(t, test.config, []string{test.variable})
		if err == nil || getExitCode(err) != exitInvalid || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v; expected %q", err, test.expected)
		}
	}
}

func TestVersionAndCompletion(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"cutline version 0.6 ":    {"--version"},
		`{"release":"0.6",`:       {"version", "--output", "json"},
		"__start_cutline":         {"completion", "bash"},
		"restore\t":               {"__complete", "rest"},
		"text\njson\ncsv\n":       {"__complete", "scan", "--output", ""},
		"debug\ninfo\nwarn\nerro": {"__complete", "server", "--log-level", ""},
	} {
		var stdout, stderr bytes.Buffer
		if exitCode := RunCommand(t.Context(), arguments, nil, &stdout, &stderr); exitCode != exitSuccess || !strings.Contains(stdout.String(), expected) {
			t.Errorf("%q exited %d with %.200q and %q; expected %q", arguments, exitCode, &stdout, &stderr, expected)
		}
	}
}
