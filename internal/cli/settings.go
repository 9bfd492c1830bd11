package cli

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"

	"github.com/muralto/cutline/internal/platform/localpath"
)

const (
	variablePrefix = "CUTLINE_"
	configFlag     = "config"
)

// clientOnlyFlags are inherited by the server command, but are no settings of a node.
var clientOnlyFlags = []string{"endpoints", "timeout", "output", "help"}

// applySettings sets each flag that the command line omits from its environment variable,
// or else from the TOML file that configFlag names. An unknown variable is only passed
// to reportUnknown, because orchestrators derive such names from the name of a service.
func applySettings(flags *pflag.FlagSet, environment []string, reportUnknown func(variable string)) error {
	for _, assignment := range slices.Sorted(slices.Values(environment)) {
		variable, value, _ := strings.Cut(assignment, "=")
		name, hasPrefix := strings.CutPrefix(variable, variablePrefix)
		if !hasPrefix || value == "" {
			continue
		}
		switch flag := findSetting(flags, strings.ToLower(name)); {
		case flag == nil:
			reportUnknown(variable)
		case flag.Changed || slices.Contains(clientOnlyFlags, flag.Name):
		default:
			if err := flags.Set(flag.Name, value); err != nil {
				return newUsageError("environment variable %s: %v", variable, err)
			}
		}
	}
	if path := flags.Lookup(configFlag).Value.String(); path != "" {
		if err := applyConfigFile(flags, path); err != nil {
			return newUsageError("configuration file %s: %v", path, err)
		}
	}
	return nil
}

// findSetting returns the flag with name, in which an underscore stands for a hyphen, or nil.
func findSetting(flags *pflag.FlagSet, name string) *pflag.Flag {
	return flags.Lookup(strings.ReplaceAll(name, "_", "-"))
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	if err := localpath.RejectURL(path); err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	if err := toml.Unmarshal(content, &settings); err != nil {
		return err
	}
	namesByFlag := map[*pflag.Flag]string{}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		flag := findSetting(flags, name)
		if flag == nil || flag.Name == configFlag || slices.Contains(clientOnlyFlags, flag.Name) {
			return fmt.Errorf("%q is not a setting; the settings are the flags of `cutline server --help`, at the top level", name)
		}
		if other := namesByFlag[flag]; other != "" {
			return fmt.Errorf("%q and %q are the same setting", other, name)
		}
		namesByFlag[flag] = name
		text, err := formatSetting(flag, settings[name])
		if err == nil && !flag.Changed {
			err = flags.Set(flag.Name, text)
		}
		if err != nil {
			return fmt.Errorf("setting %q: %w", name, err)
		}
	}
	return nil
}

// formatSetting returns a TOML value as the argument of flag.
func formatSetting(flag *pflag.Flag, value any) (text string, err error) {
	_, isList := flag.Value.(pflag.SliceValue)
	switch typed := value.(type) {
	case string, bool, int64, float64:
		return fmt.Sprint(typed), nil
	case []any:
		if isList {
			return strings.Join(convertAll(typed, func(element any) string {
				text, elementErr := formatSetting(flag, element)
				err = cmp.Or(err, elementErr)
				return text
			}), ","), err
		}
	}
	return "", fmt.Errorf("the value is %v; expected a %s", value, flag.Value.Type())
}
