// Package knob reads the parameters of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
)

// Get returns the value of name, or fallback.
func Get(name string, fallback float64) float64 {
	if value, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return value
	}
	return fallback
}
