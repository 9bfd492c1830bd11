package frames

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/socket"
)

func encodeMessage(message []byte) []byte {
	frame := append(StartMessage(nil), message...)
	FinishMessage(frame)
	return frame
}

// parseChunks returns the messages in data, which it parses chunkSize bytes at a time.
func parseChunks(newParser func(func([]byte) error) *Parser, data []byte, chunkSize int) (messages []string, err error) {
	parser := newParser(func(message []byte) error {
		messages = append(messages, string(message))
		return nil
	})
	var chunks []io.Reader
	for chunk := range slices.Chunk(data, chunkSize) {
		chunks = append(chunks, bytes.NewReader(chunk))
	}
	err = parser.ReadAll(io.MultiReader(chunks...))
	if errors.Is(err, io.EOF) {
		return messages, nil
	}
	return messages, err
}

// requireBoundedBuffer parses data chunkSize bytes at a time. The buffer of the incomplete frame must stay
// proportional to the received bytes, whatever length its header announces.
func requireBoundedBuffer(t *testing.T, newParser func(func([]byte) error) *Parser, data []byte, chunkSize int) {
	// Two collections empty the pool, which may hold the buffer of a larger input.
	runtime.GC()
	runtime.GC()
	parser := newParser(func([]byte) error { return nil })
	var incomplete socket.Buffer
	receivedBytes := 0
	for chunk := range slices.Chunk(data, chunkSize) {
		err := parser.parseAfter(&incomplete, chunk)
		receivedBytes += len(chunk)
		if capacity := cap(incomplete.GetBytes()); capacity > 4*max(receivedBytes, HeaderBytes) {
			t.Fatalf("the buffer has a capacity of %d bytes after an input of %d", capacity, receivedBytes)
		}
		if err != nil {
			return
		}
	}
}

func TestMessagesSurviveAnySplit(t *testing.T) {
	expected := []string{"", "a", strings.Repeat("b", cutlinev1.MaxBatchBytes), "", "c"}
	data := []byte(Preface)
	for _, message := range expected {
		data = append(data, encodeMessage([]byte(message))...)
	}
	for _, chunkSize := range []int{3, 7, 4096, len(data)} {
		requireBoundedBuffer(t, NewRequestParser, data, chunkSize)
		if messages, err := parseChunks(NewRequestParser, data, chunkSize); err != nil || !slices.Equal(messages, expected) {
			t.Errorf("chunks of %d bytes give %d messages and the error %v", chunkSize, len(messages), err)
		}
	}
}

func TestErrorFrameEndsResponses(t *testing.T) {
	frame := EncodeError(errors.New("scripted"))
	if _, err := parseChunks(NewResponseParser, frame, 1); cutlinev1.FindError(err).GetMessage() != "scripted" {
		t.Errorf("a client gets the error %v", err)
	}
	if _, err := parseChunks(NewRequestParser, append([]byte(Preface), frame...), 1); !strings.Contains(fmt.Sprint(err), "frame kind") {
		t.Errorf("a server gets the error %v", err)
	}
}

func FuzzParser(f *testing.F) {
	f.Add(slices.Concat(encodeMessage([]byte("a")), encodeMessage(nil), EncodeError(errors.New("e"))), uint8(1))
	f.Add([]byte{'M', 0, 0x40, 0, 0, 1}, uint8(0))
	f.Add([]byte{'M', 0xff, 0xff, 0xff, 0xff}, uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		requireBoundedBuffer(t, NewResponseParser, data, int(chunkSize)+1)
		whole, wholeErr := parseChunks(NewResponseParser, data, len(data)+1)
		split, splitErr := parseChunks(NewResponseParser, data, int(chunkSize)+1)
		var encoded []byte
		for _, message := range whole {
			encoded = append(encoded, encodeMessage([]byte(message))...)
		}
		if !slices.Equal(whole, split) || fmt.Sprint(wholeErr) != fmt.Sprint(splitErr) || !bytes.HasPrefix(data, encoded) {
			t.Fatalf("at once: %q, %v; in chunks: %q, %v", whole, wholeErr, split, splitErr)
		}
	})
}

func TestAnnouncedLengthAllocatesNothing(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := parseChunks(NewResponseParser, []byte{'M', 0, 0x40, 0, 0, 1}, 1)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err != nil || allocatedBytes > maxReadBytes {
		t.Fatalf("a header that announces 4 MiB allocated %d bytes, and gave the error %v", allocatedBytes, err)
	}
}
