package bench

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/experiment"
)

// directMode sends operations to the leader of their cell: 1 selects all operations,
// and 2 only writes. It is off because of the numbers in journal/routing.md.
var directMode = experiment.GetInt("DIRECT", 0)

// directConnection holds one client per node, and routes by the leaders at the start
// of the run. A node forwards an operation whose leader has changed.
type directConnection struct {
	// The embedded client serves cuts, scans and cells without a leader in the region.
	cutlineConnection
	store   *CutlineStore
	region  int
	clients []*client.Client
}

// findLeaderIndexes returns, for each region and cell, the index of the cell's leader
// in the endpoints of the region, or -1.
func findLeaderIndexes(status *cutlinev1.Status, endpoints [][]string) [][]int {
	endpointsByName := map[string]string{}
	for _, node := range status.Nodes {
		endpointsByName[node.Name] = node.Endpoint
	}
	indexes := make([][]int, len(endpoints))
	for region := range endpoints {
		for _, cell := range status.Cells {
			indexes[region] = append(indexes[region], slices.Index(endpoints[region], endpointsByName[cell.Leader]))
		}
	}
	return indexes
}

func (s *CutlineStore) connectDirectly(config client.Config, region, group int) (Connection, error) {
	connection := &directConnection{store: s, region: region}
	for _, endpoint := range s.endpoints[region] {
		config.Endpoints = []string{endpoint}
		connected, err := client.New(config)
		if err != nil {
			return nil, err
		}
		connection.clients = append(connection.clients, connected)
	}
	connection.Client = connection.clients[group%len(connection.clients)]
	return connection, nil
}

func (c *directConnection) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	target := c.Client
	if directMode == 1 || operation.Type.IsWrite() {
		splitKeys := c.store.splitKeys
		cellIndex := sort.Search(len(splitKeys), func(index int) bool { return bytes.Compare(splitKeys[index], operation.Key) > 0 })
		if leaderIndex := c.store.leaderIndexes[c.region][cellIndex]; leaderIndex >= 0 {
			target = c.clients[leaderIndex]
		}
	}
	target.SubmitBorrowing(operation, timeout, done)
}

func (c *directConnection) Close() (err error) {
	for _, connected := range c.clients {
		err = errors.Join(err, connected.Close())
	}
	return err
}
