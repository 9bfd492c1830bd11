package cli

import (
	"errors"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// durationTermPattern matches the first number of a duration, and its unit.
var durationTermPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)\s*(\pL+)\s*`)

// durationUnit is multiplier times the unit of time.ParseDuration with symbol.
type durationUnit struct {
	symbol     string
	multiplier time.Duration
}

// findDurationUnit knows no month or year, whose lengths vary. A day has 24 hours.
func findDurationUnit(name string) durationUnit {
	if name == "M" {
		return durationUnit{name, 1} // It could mean months, so time.ParseDuration must reject it.
	}
	switch name = strings.ToLower(name); name {
	case "w", "week", "weeks":
		return durationUnit{"h", 7 * 24}
	case "d", "day", "days":
		return durationUnit{"h", 24}
	case "hr", "hrs", "hour", "hours":
		return durationUnit{"h", 1}
	case "min", "mins", "minute", "minutes":
		return durationUnit{"m", 1}
	case "sec", "secs", "second", "seconds":
		return durationUnit{"s", 1}
	default:
		return durationUnit{name, 1}
	}
}

// parseDuration accepts what time.ParseDuration does, and also days, weeks, words and spaces, as in 30d or "1 hour 30 min".
func parseDuration(text string) (time.Duration, error) {
	text = strings.TrimSpace(text)
	if parsed, err := time.ParseDuration(text); err == nil {
		return parsed, nil
	}
	errInvalid := errors.New("it must be a duration with the units ms, s, m, h, d or w, such as 90s, 1h30m or 30d, and below 292 years")
	var total time.Duration
	for {
		match := durationTermPattern.FindStringSubmatch(text)
		if match == nil {
			return 0, errInvalid
		}
		unit := findDurationUnit(match[2])
		term, err := time.ParseDuration(match[1] + unit.symbol)
		if err != nil || term > (math.MaxInt64-total)/unit.multiplier {
			return 0, errInvalid
		}
		total += term * unit.multiplier
		if text = text[len(match[0]):]; text == "" {
			return total, nil
		}
	}
}

// durationValue makes a duration flag of pflag accept the text of parseDuration.
type durationValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v durationValue) Set(text string) error {
	parsed, err := parseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(parsed.String())
}

// extendDurationFlag gives flag a durationValue if it holds a duration.
func extendDurationFlag(flag *pflag.Flag) {
	if _, isExtended := flag.Value.(durationValue); isExtended || flag.Value.Type() != "duration" {
		return
	}
	flag.Value = durationValue{flag.Value}
	if flag.DefValue == "0s" {
		flag.DefValue = "0" // The help omits only this form of the zero value.
	}
}
