package cli

import (
	"os"
	"testing"
)

func TestCheckpointRefusesPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close() //nolint:errcheck // The pipe is not used.
	defer writer.Close() //nolint:errcheck // The pipe is not used.
	if _, err := lockOutputFile(writer); err == nil || getExitCode(err) != exitInvalid {
		t.Errorf("the error is %v; expected one with exit code %d", err, exitInvalid)
	}
}
