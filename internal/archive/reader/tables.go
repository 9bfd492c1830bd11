package reader

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// maxRequestCount bounds the concurrent requests with which a read opens or probes tables.
	maxRequestCount = 16
	// The tables of a piece share pieceChunkBytes, and each holds two chunks of its share.
	pieceChunkBytes              = 16 << 20
	minChunkBytes, maxChunkBytes = 64 << 10, 2 << 20
	maxCachedIndexBytes          = 64 << 20
)

// listTables returns the tables of p that may have versions above after and through p.position.
func (p *piece) listTables(after int64) (tables []*format.Table) {
	for index := range p.Tables {
		if table := &p.Tables[index]; table.Through > after && table.After < p.position {
			tables = append(tables, table)
		}
	}
	return tables
}

// probeTables reads the last byte of each table of pieces, so that a missing or truncated one fails a scan before its first row.
func (r *Reader) probeTables(ctx context.Context, pieces []piece) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxRequestCount)
	for _, probed := range pieces {
		for _, table := range probed.listTables(-1) {
			group.Go(func() error {
				store := probed.region.store
				content, err := store.Get(groupContext, table.Name, table.SizeBytes-1, 1)
				if err == nil && len(content) == 0 {
					err = fmt.Errorf("%s/%s: %w: the object is truncated; expected %d bytes", store.GetURL(), table.Name, codec.ErrCorrupt, table.SizeBytes)
				}
				return r.checkExpiry(ctx, &probed, err)
			})
		}
	}
	return group.Wait()
}

// checkExpiry returns err, the result of a read of source, unless the retention of the archive explains it.
func (r *Reader) checkExpiry(ctx context.Context, source *piece, err error) error {
	if !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latest, _ := source.region.findLatestManifest(ctx); latest != nil && source.position < latest.ExpiredBefore {
		return cutlinev1.Errorf(codeExpired, "the archive retains the keys %v from revision %s on, and no pin keeps revision %s",
			source.Keys, formatRevision(latest.ExpiredBefore), formatRevision(source.position))
	}
	return err
}

// openTables returns readers of listTables(after) that read the blocks of p.Keys ahead. Each suits one pass.
func (p *piece) openTables(ctx context.Context, after int64) ([]*history.ExportedReader, error) {
	tables := p.listTables(after)
	readers := make([]*history.ExportedReader, len(tables))
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for index, table := range tables {
		store := &prefetcher{Store: p.region.store, chunkBytes: min(max(pieceChunkBytes/int64(len(tables)), minChunkBytes), maxChunkBytes)}
		readers[index] = table.NewReader(ctx, store)
		group.Go(func() (err error) {
			if store.offset, store.end, err = readers[index].FindByteRange(p.Keys); err == nil {
				store.fetchNextChunk(ctx, table.Name)
			}
			return err
		})
	}
	return readers, group.Wait()
}

// prefetcher serves ascending reads of one object from chunks, and fetches the next chunk meanwhile.
type prefetcher struct {
	objectstore.Store
	chunkBytes int64
	// content holds the bytes from offset on. No chunk exceeds end.
	content     []byte
	offset, end int64
	// next yields the chunk after content. It is nil after the last one.
	next chan chunk
}

type chunk struct {
	content []byte
	err     error
}

func (p *prefetcher) fetchNextChunk(ctx context.Context, name string) {
	offset := p.offset + int64(len(p.content))
	if p.next = nil; offset >= p.end {
		return
	}
	p.next = make(chan chunk, 1)
	go func(next chan<- chunk) {
		content, err := p.Store.Get(ctx, name, offset, min(p.chunkBytes, p.end-offset))
		next <- chunk{content, err}
	}(p.next)
}

// Get returns bytes that are valid until the next call.
func (p *prefetcher) Get(ctx context.Context, name string, offset, maxBytes int64) ([]byte, error) {
	for p.next != nil && offset >= p.offset && offset+maxBytes > p.offset+int64(len(p.content)) {
		fetched := <-p.next
		if p.next = nil; fetched.err != nil || len(fetched.content) == 0 {
			return nil, fetched.err
		}
		passedBytes := min(offset-p.offset, int64(len(p.content)))
		p.offset += passedBytes
		p.content = append(append(p.content[:0], p.content[passedBytes:]...), fetched.content...)
		p.fetchNextChunk(ctx, name)
	}
	if start := offset - p.offset; start >= 0 && start+maxBytes <= int64(len(p.content)) {
		return p.content[start : start+maxBytes], nil
	}
	return p.Store.Get(ctx, name, offset, maxBytes)
}

// indexCache keeps the readers of tables, and thereby their indexes, because a backup gets two keys for each lease.
type indexCache struct {
	mutex      sync.Mutex
	readers    map[string]*history.ExportedReader
	indexBytes int64
}

// listReaders returns readers of the tables of source. Unless c is nil they outlive ctx, so only the timeout of the
// store ends a request.
func (c *indexCache) listReaders(ctx context.Context, source *piece) (readers []*history.ExportedReader) {
	if c == nil {
		c = new(indexCache)
	} else {
		ctx = context.WithoutCancel(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readers == nil || c.indexBytes > maxCachedIndexBytes {
		c.readers, c.indexBytes = map[string]*history.ExportedReader{}, 0
	}
	for _, table := range source.listTables(-1) {
		if c.readers[table.Name] == nil {
			c.readers[table.Name] = table.NewReader(ctx, source.region.store)
			c.indexBytes += table.IndexBytes
		}
		readers = append(readers, c.readers[table.Name])
	}
	return readers
}
