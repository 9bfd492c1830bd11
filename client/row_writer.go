package client

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// RowWriter sends many row batches concurrently. A batch goes directly to the leader of its cell if that
// node's advertised address is in Config.Endpoints, which saves one transfer of its bytes. It waits while
// its node has as many bytes in flight as that node can take. Package bulk is built on it.
//
// Cells and leaders are only hints, because every node accepts every batch. A RowWriter is safe for
// concurrent use.
type RowWriter struct {
	client *Client
	keys   Range
	// gateway takes the batches that have no route to their leader.
	gateway *rowRoute

	mutex sync.Mutex
	// cells is in key order, and never empty.
	cells []locatedCell
	// leaderRoutes holds the routes that have been used, by address. It is nil after Close.
	leaderRoutes map[string]*rowRoute
}

type locatedCell struct {
	// end is empty for the last cell.
	end string
	// leader is one of Config.Endpoints, or empty.
	leader string
}

// OpenRowWriter returns a RowWriter that knows the cells of keys. The caller must close it.
func (c *Client) OpenRowWriter(ctx context.Context, keys Range) (*RowWriter, error) {
	w := &RowWriter{client: c, keys: keys, gateway: newRowRoute(c), leaderRoutes: map[string]*rowRoute{}}
	if err := w.RefreshCells(ctx); err != nil {
		return nil, err
	}
	return w, nil
}

// RefreshCells fetches the cells and their leaders again. After an error the previous ones stay in use.
func (w *RowWriter) RefreshCells(ctx context.Context) error {
	cells, err := w.locateLeaders(ctx)
	if err != nil && !errors.Is(err, ErrRefused) {
		// The caller has no grant for some of the keys.
		cells, err = w.listCells(ctx)
	}
	if err != nil {
		return err
	}
	if len(cells) == 0 {
		cells = []locatedCell{{}}
	}
	cells[len(cells)-1].end = ""
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cells = cells
	return nil
}

func (w *RowWriter) locateLeaders(ctx context.Context) (cells []locatedCell, err error) {
	request := &cutlinev1.LocateCellsRequest{Range: w.keys.buildMessage()}
	response, err := callUnary[cutlinev1.LocateCellsResponse](
		ctx, w.client, cutlinev1.Bulk_LocateCells_FullMethodName, request)
	for _, location := range response.GetCells() {
		cell := locatedCell{end: string(location.End)}
		// Behind a tunnel, an address that is not configured may lead to another cluster, which would
		// then receive the rows.
		if slices.Contains(w.client.config.Endpoints, location.LeaderEndpoint) {
			cell.leader = location.LeaderEndpoint
		}
		cells = append(cells, cell)
	}
	return cells, err
}

func (w *RowWriter) listCells(ctx context.Context) (cells []locatedCell, err error) {
	ranges, err := w.client.ListCellRanges(ctx, w.keys)
	for _, keys := range ranges {
		cells = append(cells, locatedCell{end: keys.End})
	}
	return cells, err
}

// FindCell returns the index of the cell of key among the known ones, and its end, which is empty for the last.
func (w *RowWriter) FindCell(key []byte) (index int, end string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index = w.findCellIndex(key)
	return index, w.cells[index].end
}

// findCellIndex requires the mutex.
func (w *RowWriter) findCellIndex(key []byte) int {
	return sort.Search(len(w.cells)-1, func(index int) bool { return string(key) < w.cells[index].end })
}

// CountLeaders returns the number of nodes to which w has sent batches as leaders.
func (w *RowWriter) CountLeaders() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.leaderRoutes)
}

// WriteRowBatch is Client.WriteRowBatch. Only ctx limits the time for which batch waits to be sent. From then on
// it is retried for the longest time that a request can last, about 55 s, whatever Config.Timeout is.
func (w *RowWriter) WriteRowBatch(ctx context.Context, batch []byte, options ...WriteOption) (RowBatchResult, error) {
	// The Client of a route has not seen the revisions of w.client, after which the rows must be ordered.
	options = append(slices.Clip(options), func(settings *writeSettings) {
		settings.AfterRevision = max(settings.AfterRevision, w.client.GetHighestRevision())
	})
	result, err := w.selectRoute(getFirstKey(batch)).writeBatch(ctx, batch, options)
	w.client.observeRevision(result.Revision)
	w.client.ownWrites.recordRows(batch, result.Revision)
	return result, err
}

func (w *RowWriter) selectRoute(key []byte) *rowRoute {
	w.client.mutex.Lock()
	isClientClosed := w.client.isClosed
	w.client.mutex.Unlock()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	leader := w.cells[w.findCellIndex(key)].leader
	if leader == "" || w.leaderRoutes == nil || isClientClosed {
		return w.gateway
	}
	if w.leaderRoutes[leader] == nil {
		pinned, err := w.client.newPinnedClient(leader)
		if err != nil {
			return w.gateway // The TLS files are being replaced.
		}
		w.leaderRoutes[leader] = newRowRoute(pinned)
	}
	return w.leaderRoutes[leader]
}

// newPinnedClient returns a Client for the cluster of c that uses address, one of Config.Endpoints, unless that node fails.
func (c *Client) newPinnedClient(address string) (*Client, error) {
	config := c.config
	index := slices.Index(config.Endpoints, address)
	config.Endpoints = slices.Concat([]string{address}, config.Endpoints[:index], config.Endpoints[index+1:])
	pinned, err := New(config)
	if err != nil {
		return nil, err
	}
	pinned.cluster = c.cluster
	pinned.endpoints[0].isPinned = true
	return pinned, nil
}

// Close closes the connections to the leaders, and fails the batches that are in flight on them.
func (w *RowWriter) Close() (err error) {
	w.mutex.Lock()
	routes := w.leaderRoutes
	w.leaderRoutes = nil
	w.mutex.Unlock()
	for _, route := range routes {
		err = errors.Join(err, route.client.Close())
	}
	return err
}
