// Package experiment holds temporary switches for the measurements of journal/equal-loops.md.
package experiment

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var values atomic.Pointer[map[string]int]

// Get returns the value of name in the file $CUTLINE_EXPERIMENT, which holds NAME=VALUE words, or 0.
func Get(name string) int { return (*values.Load())[name] }

func init() {
	path := os.Getenv("CUTLINE_EXPERIMENT")
	readValues(path)
	if path != "" {
		go func() {
			for range time.Tick(20 * time.Millisecond) {
				readValues(path)
			}
		}()
	}
}

func readValues(path string) {
	content, _ := os.ReadFile(path)
	parsed := make(map[string]int)
	for _, word := range strings.Fields(string(content)) {
		name, value, _ := strings.Cut(word, "=")
		parsed[name], _ = strconv.Atoi(value)
	}
	values.Store(&parsed)
}
