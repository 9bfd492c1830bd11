package cli

import (
	"bytes"
	"encoding/json"
	"log"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinesOfLibrariesBecomeFewRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		library := log.New(&libraryLogWriter{logger: slog.New(slog.NewJSONHandler(&output, nil))}, "", 0)
		for range 2 {
			for range 1000 {
				library.Print("first line\nsecond line")
			}
			time.Sleep(time.Hour)
		}
		recordCount := 0
		for line := range bytes.Lines(output.Bytes()) {
			if recordCount++; !json.Valid(line) {
				t.Errorf("line %q is no JSON", line)
			}
		}
		if recordCount != 2*maxLibraryRecordCount {
			t.Errorf("the log has %d records; expected %d", recordCount, 2*maxLibraryRecordCount)
		}
	})
}
