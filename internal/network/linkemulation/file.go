package linkemulation

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/jsonfile"
)

const maxRoundTripMilliseconds = 60_000

// Conditions is the content of a link file.
type Conditions struct {
	// Regions names the rows and columns of RoundTripMilliseconds. Traffic from or
	// to any other region is not delayed.
	Regions               []string    `json:"regions"`
	RoundTripMilliseconds [][]float64 `json:"round_trip_ms"`
	// Isolated names nodes and regions. Their nodes reach each other, but no other
	// node, in either direction.
	Isolated []string `json:"isolated,omitempty"`
	// NodeDelayMilliseconds is added to what a node sends, by its name.
	NodeDelayMilliseconds map[string]uint16 `json:"node_delay_ms,omitempty"`
}

// DecodeConditions parses and validates the content of a link file.
func DecodeConditions(content []byte) (Conditions, error) {
	var conditions Conditions
	if err := json.Unmarshal(content, &conditions); err != nil {
		return Conditions{}, err
	}
	regionCount := len(conditions.Regions)
	if rowCount := len(conditions.RoundTripMilliseconds); rowCount != regionCount {
		return Conditions{}, fmt.Errorf("round_trip_ms has %d rows for %d regions", rowCount, regionCount)
	}
	for index, row := range conditions.RoundTripMilliseconds {
		if len(row) != regionCount || slices.Min(row) < 0 || slices.Max(row) > maxRoundTripMilliseconds {
			return Conditions{}, fmt.Errorf("row %d of round_trip_ms is %v; it must have %d values from 0 to %d",
				index, row, regionCount, maxRoundTripMilliseconds)
		}
	}
	return conditions, nil
}

// ReadFile returns the conditions in the link file at path.
func ReadFile(path string) (Conditions, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Conditions{}, fmt.Errorf("read link file: %w", err)
	}
	conditions, err := DecodeConditions(content)
	if err != nil {
		return Conditions{}, fmt.Errorf("invalid link file %s: %w", path, err)
	}
	return conditions, nil
}

// WriteFile atomically replaces the link file at path.
func WriteFile(path string, conditions Conditions) error { return jsonfile.Write(path, conditions) }

// GetOneWayDelay returns half of the round trip between two regions.
func (c Conditions) GetOneWayDelay(fromRegion, toRegion string) time.Duration {
	row, column := slices.Index(c.Regions, fromRegion), slices.Index(c.Regions, toRegion)
	if row < 0 || column < 0 {
		return 0
	}
	return time.Duration(c.RoundTripMilliseconds[row][column] / 2 * float64(time.Millisecond))
}

func (c Conditions) isIsolated(node directory.Node) bool {
	return slices.Contains(c.Isolated, node.Name) || slices.Contains(c.Isolated, node.Region)
}
