package history

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/record"
)

// writeFile merges sources into a durable base or delta, and closes them.
func (h *History) writeFile(content description, sources []source) (checkpoint.File, error) {
	file, err := h.config.Store.CreateFile()
	if err != nil {
		closeSources(sources)
		return checkpoint.File{}, err
	}
	defer file.Abort()
	output := &tableOutput{file: file}
	table := sstable.NewWriter(output, sstable.WriterOptions{
		TableFormat: tableFormat, Comparer: tableComparer, Compression: sstable.NoCompression,
		BlockSize: h.config.BlockBytes, IndexBlockSize: min(indexBlockBytes, h.config.BlockBytes),
	})
	var (
		row      record.Record
		tableKey []byte
	)
	selected := selection{keys: h.config.Range, position: content.revision, isNewestOnly: content.isBase}
	err = mergeSources(sources, selected, func(current *entry) (bool, error) {
		if h.isClosed.Load() {
			return false, checkpoint.ErrClosed
		}
		if content.isBase {
			if err := row.DecodeBody(current.key, current.body); err != nil || row.Deleted {
				return true, err
			}
		}
		tableKey = appendTableKey(tableKey[:0], current.key, current.revision)
		return true, table.Set(tableKey, current.body)
	})
	// Close is needed after a failure too: it ends an idle goroutine of the writer.
	if err = cmp.Or(err, table.Close()); err != nil {
		return checkpoint.File{}, err
	}
	content.footerChecksum = xxh3.Hash(output.footer[:])
	return file.Finish(content.encode())
}

// tableOutput is the objstorage.Writable of a file. writeFile finishes or aborts it.
type tableOutput struct {
	file *checkpoint.FileWriter
	// footer holds the last bytes that were written.
	footer [footerBytes]byte
}

func (o *tableOutput) Write(data []byte) error {
	tail := data[max(len(data)-footerBytes, 0):]
	copy(o.footer[copy(o.footer[:], o.footer[len(tail):]):], tail)
	_, err := o.file.Write(data)
	return err
}

func (*tableOutput) Finish() error { return nil }

func (*tableOutput) Abort() {}
