package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// historyLine is one line of an encoded History. Exactly one field is set.
type historyLine struct {
	Operation    *Operation      `json:"operation,omitempty"`
	SnapshotRead *SnapshotRead   `json:"snapshot_read,omitempty"`
	Cut          *CutObservation `json:"cut,omitempty"`
	Pin          *Pin            `json:"pin,omitempty"`
	Window       *Window         `json:"window,omitempty"`
	Feed         *Feed           `json:"feed,omitempty"`
	Ledger       *Ledger         `json:"ledger,omitempty"`
	Leases       *LeaseHistory   `json:"leases,omitempty"`
	Trailer      *historyTrailer `json:"trailer,omitempty"`
}

// historyTrailer is the last line, so that a truncated file is detected.
type historyTrailer struct {
	Retention    time.Duration `json:"retention_ns"`
	Failures     []string      `json:"failures,omitempty"`
	Recoveries   []*Recovery   `json:"recoveries,omitempty"`
	HasTransfers bool          `json:"has_transfers,omitempty"`
}

// Encode writes the history as JSON, one event per line.
func (h *History) Encode(writer io.Writer) error {
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	var err error
	encodeLine := func(line historyLine) {
		if err == nil {
			err = encoder.Encode(line)
		}
	}
	for _, operation := range h.Operations {
		encodeLine(historyLine{Operation: operation})
	}
	for _, read := range h.SnapshotReads {
		encodeLine(historyLine{SnapshotRead: read})
	}
	for _, cut := range h.Cuts {
		encodeLine(historyLine{Cut: cut})
	}
	for _, pin := range h.Pins {
		encodeLine(historyLine{Pin: pin})
	}
	for _, window := range h.Windows {
		encodeLine(historyLine{Window: window})
	}
	for _, feed := range h.Feeds {
		encodeLine(historyLine{Feed: feed})
	}
	for _, ledger := range h.Ledgers {
		encodeLine(historyLine{Ledger: ledger})
	}
	encodeLine(historyLine{Leases: &h.Leases})
	encodeLine(historyLine{Trailer: &historyTrailer{
		Retention: h.Retention, Failures: h.Failures, Recoveries: h.Recoveries, HasTransfers: h.HasTransfers,
	}})
	if err != nil {
		return err
	}
	return buffered.Flush()
}

// DecodeHistory reads what Encode wrote.
func DecodeHistory(reader io.Reader) (*History, error) {
	history := &History{}
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	for lineNumber := 1; ; lineNumber++ {
		var line historyLine
		err := decoder.Decode(&line)
		switch {
		case errors.Is(err, io.EOF):
			return nil, fmt.Errorf("history is truncated: no trailer after %d lines", lineNumber-1)
		case err != nil:
			return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
		case line.Operation != nil:
			history.Operations = append(history.Operations, line.Operation)
		case line.SnapshotRead != nil:
			history.SnapshotReads = append(history.SnapshotReads, line.SnapshotRead)
		case line.Cut != nil:
			history.Cuts = append(history.Cuts, line.Cut)
		case line.Pin != nil:
			history.Pins = append(history.Pins, line.Pin)
		case line.Window != nil:
			history.Windows = append(history.Windows, line.Window)
		case line.Feed != nil:
			history.Feeds = append(history.Feeds, line.Feed)
		case line.Ledger != nil && len(line.Ledger.Accounts) > 0:
			history.Ledgers = append(history.Ledgers, line.Ledger)
		case line.Leases != nil:
			history.Leases = *line.Leases
		case line.Trailer == nil:
			return nil, fmt.Errorf("history line %d holds no event", lineNumber)
		case slices.Contains(line.Trailer.Recoveries, nil):
			return nil, fmt.Errorf("history line %d holds an empty recovery", lineNumber)
		case decoder.More():
			return nil, fmt.Errorf("history continues after the trailer in line %d", lineNumber)
		default:
			history.Retention, history.Failures = line.Trailer.Retention, line.Trailer.Failures
			history.Recoveries = line.Trailer.Recoveries
			history.HasTransfers = line.Trailer.HasTransfers
			return history, nil
		}
	}
}

// formatEvent returns event as it appears in an encoded History.
func formatEvent(event any) string {
	encoded, err := json.Marshal(event)
	if err != nil {
		panic(fmt.Sprintf("event %+v has no JSON encoding: %v", event, err))
	}
	return string(encoded)
}
