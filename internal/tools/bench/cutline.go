package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/executor"
)

// CutlineStore is the driver of a Cutline cluster.
type CutlineStore struct {
	// endpoints holds the client endpoints of each region, with the regions in the
	// order of their names.
	endpoints [][]string
	splitKeys [][]byte
	// ClientConfig holds the settings of all clients, other than their endpoints and limits.
	ClientConfig client.Config
	clusterID    string
}

// NewCutlineStore returns a driver for the cluster with status. Workload region i is
// the cluster's region with the i-th name in sorted order.
func NewCutlineStore(status *cutlinev1.Status, regionCount int) (*CutlineStore, error) {
	endpointsByRegion := map[string][]string{}
	for _, node := range status.Nodes {
		endpointsByRegion[node.Region] = append(endpointsByRegion[node.Region], node.Endpoint)
	}
	names := slices.Sorted(maps.Keys(endpointsByRegion))
	if len(names) < regionCount {
		return nil, fmt.Errorf("the workload has %d regions, but the cluster has only %v; pass --regions %d", regionCount, names, len(names))
	}
	store := &CutlineStore{clusterID: status.ClusterId}
	for _, name := range names {
		store.endpoints = append(store.endpoints, endpointsByRegion[name])
	}
	for _, cell := range status.Cells {
		if len(cell.Start) > 0 {
			store.splitKeys = append(store.splitKeys, cell.Start)
		}
	}
	return store, nil
}

// ListSplitKeys returns the boundaries between cells.
func (s *CutlineStore) ListSplitKeys() [][]byte { return s.splitKeys }

// Connect returns a client that knows only the nodes of region.
func (s *CutlineStore) Connect(region, group int) (Connection, error) {
	return s.ConnectOnLoop(region, group, nil)
}

// ConnectOnLoop implements LoopConnector.
func (s *CutlineStore) ConnectOnLoop(region, group int, loop executor.Loop) (Connection, error) {
	config := s.ClientConfig
	config.ClusterID = s.clusterID
	// The run bounds the outstanding operations itself.
	config.Endpoints, config.MaxOutstanding = orderEndpoints(s.endpoints[region], group), maxInFlight
	connected, err := client.NewOnLoop(config, loop)
	if err != nil {
		return nil, err
	}
	return cutlineConnection{connected, &config}, nil
}

// orderEndpoints spreads groups evenly over their first endpoint, and the groups of
// one node evenly over their standby.
func orderEndpoints(endpoints []string, group int) []string {
	ordered := rotateLeft(endpoints, group)
	if len(ordered) > 1 {
		copy(ordered[1:], rotateLeft(ordered[1:], group/len(ordered)))
	}
	return ordered
}

func rotateLeft(endpoints []string, distance int) []string {
	return slices.Concat(endpoints[distance%len(endpoints):], endpoints[:distance%len(endpoints)])
}

// cutlineConnection implements Connection, CutReader and RowLoader.
type cutlineConnection struct {
	*client.Client
	config *client.Config
}

var (
	_ CutReader = cutlineConnection{}
	_ RowLoader = cutlineConnection{}
)

// LoadRows uses a client of its own, which has the timeout of a load.
func (c cutlineConnection) LoadRows(
	ctx context.Context, rowSets []iter.Seq2[[]byte, []byte], reportProgress func(rowCount uint64),
) (revision int64, err error) {
	config := *c.config
	config.Timeout = stallTimeout
	loader, err := client.New(config)
	if err != nil {
		return 0, err
	}
	result, err := bulk.WriteRowSets(ctx, loader, rowSets, bulk.WriteOptions{
		ReportProgress: func(progress bulk.Progress) { reportProgress(uint64(progress.RowCount)) },
	})
	reportProgress(uint64(result.RowCount))
	return loader.GetHighestRevision(), errors.Join(err, loader.Close())
}

func (c cutlineConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	c.SubmitBorrowing(operation, timeout, done)
}

func (c cutlineConnection) WaitForCut(ctx context.Context, key []byte, revision int64) error {
	_, err := c.Client.WaitForCut(ctx, string(key), revision)
	return err
}

func (c cutlineConnection) FindCutAfter(ctx context.Context, instant time.Time, revision int64) (uint64, error) {
	cut, err := c.FindCut(ctx, max(instant.UnixMicro(), revision))
	return cut.Number, err
}

func (c cutlineConnection) FindCutBefore(ctx context.Context, instant time.Time) (uint64, error) {
	cut, err := c.FindCutSealedBy(ctx, instant.UnixMicro())
	return cut.Number, err
}

func convertRange(keys keyspace.Range) client.Range {
	return client.Between(string(keys.Start), string(keys.End))
}

func (c cutlineConnection) KeepCut(keys keyspace.Range, cut uint64) (release func()) {
	return c.KeepSnapshot(convertRange(keys), client.AtCut(cut), time.Second)
}

func (c cutlineConnection) DivideCut(
	ctx context.Context, keys keyspace.Range, cut uint64, partCount int,
) ([]keyspace.Range, error) {
	parts, err := bulk.DivideCut(ctx, c.Client, convertRange(keys), cut, partCount)
	ranges := make([]keyspace.Range, len(parts))
	for index, part := range parts {
		ranges[index] = keyspace.Range{Start: []byte(part.Start), End: []byte(part.End)}
	}
	return ranges, err
}

func (c cutlineConnection) Scan(ctx context.Context, keys keyspace.Range, cut uint64, visit func(key, value []byte)) error {
	return c.ScanBorrowing(ctx, convertRange(keys), client.AtCut(cut), func(row *cutlinev1.Row) bool {
		visit(row.Key, row.Value)
		return true
	}, client.WithoutPin())
}
