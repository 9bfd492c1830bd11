// Package experiment reads the settings of speed experiments from the environment.
package experiment

import (
	"os"
	"strconv"
)

// GetInt returns the value of the variable EXPERIMENT_name, or fallback.
func GetInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("EXPERIMENT_" + name)); err == nil {
		return value
	}
	return fallback
}
