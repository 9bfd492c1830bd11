package history

import (
	"io"
	"sync"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// stateWriter receives the caller's state. A small state is part of the manifest. A
// large one is a file of its own, which later manifest updates need not rewrite.
type stateWriter struct {
	config        *Config
	bypassesCache bool
	inline        []byte
	file          *checkpoint.FileWriter
}

var stateWriterPool = sync.Pool{New: func() any { return new(stateWriter) }}

func (w *stateWriter) Write(data []byte) (_ int, err error) {
	if w.file == nil {
		if len(w.inline)+len(data) <= w.config.MaxInlineStateBytes {
			w.inline = append(w.inline, data...)
			return len(data), nil
		}
		if w.file, err = w.config.Store.CreateFile(); err != nil {
			return 0, err
		}
		if w.bypassesCache {
			w.file.BypassCache()
		}
		if _, err := w.file.Write(w.inline); err != nil {
			return 0, err
		}
	}
	return w.file.Write(data)
}

// writeState returns state either as bytes for the manifest, which belong to writer, or as one durable file.
func (h *History) writeState(state io.WriterTo, writer *stateWriter) (inline []byte, _ []checkpoint.File, err error) {
	*writer = stateWriter{config: &h.config, bypassesCache: h.bypassesCache.Load(), inline: writer.inline[:0]}
	_, err = state.WriteTo(writer)
	if writer.file == nil {
		return writer.inline, nil, err
	}
	defer writer.file.Abort()
	if err != nil {
		return nil, nil, err
	}
	file, err := writer.file.Finish(nil)
	return nil, []checkpoint.File{file}, err
}

// isStateFile reports whether file holds the caller's state. Bases and deltas have
// descriptions.
func isStateFile(file checkpoint.File) bool { return len(file.Description) == 0 }

// ReadState returns the caller's state as of the last successful flush. The result
// must not be modified.
func (h *History) ReadState() ([]byte, error) {
	version := h.config.Store.Acquire()
	defer version.Release()
	files, err := decodeLayout(version.Manifest, h.layout.Load())
	if err != nil {
		return nil, err
	}
	if files.stateFile == nil {
		return files.inlineState, nil
	}
	return version.ReadFile(files.stateFile.Number)
}

// GetStateBytes returns the size of the caller's state as of the last successful flush.
func (h *History) GetStateBytes() int { return int(h.stateBytes.Load()) }

// setLayout publishes files.
func (h *History) setLayout(files *layout) {
	stateBytes := int64(len(files.inlineState))
	if files.stateFile != nil {
		stateBytes = files.stateFile.Size
	}
	h.stateBytes.Store(stateBytes)
	h.layout.Store(files)
}
