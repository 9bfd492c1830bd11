package bulk

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// ErrInexactRestore is the error of a restore that ran to its end, but had to omit or alter a part of the backup.
// Its RestoreResult is valid.
var ErrInexactRestore = errors.New("the restore has finished, but the result differs from the backup")

// deviationList counts what a restore has omitted or altered, by cause. It is safe for concurrent use.
type deviationList struct {
	mutex         sync.Mutex
	byDescription map[string]deviation
}

type deviation struct {
	count int64
	// example names one of the affected keys, leases or settings.
	example string
}

// addDeviation counts one occurrence. description starts with a plural noun.
func (l *deviationList) addDeviation(description, example string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byDescription == nil {
		l.byDescription = map[string]deviation{}
	}
	l.byDescription[description] = deviation{count: l.byDescription[description].count + 1, example: example}
}

// buildError returns nil if l is empty.
func (l *deviationList) buildError() error {
	if description := l.describeDeviations(); description != "" {
		return fmt.Errorf("%w: %s", ErrInexactRestore, description)
	}
	return nil
}

func (l *deviationList) describeDeviations() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var lines []string
	for _, description := range slices.Sorted(maps.Keys(l.byDescription)) {
		found := l.byDescription[description]
		lines = append(lines, fmt.Sprintf("%d %s (such as %.100q)", found.count, description, found.example))
	}
	return strings.Join(lines, "; ")
}
