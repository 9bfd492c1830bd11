package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/model/location"
	"github.com/muralto/cutline/internal/platform/jsonfile"
	"github.com/muralto/cutline/internal/server"
)

// Another process asks the launcher for a node through a request file in the cluster
// directory, which the launcher replaces with a response file.
const (
	requestSuffix       = ".add-node"
	responseSuffix      = ".added"
	requestPollInterval = 100 * time.Millisecond
)

// nodeSpec determines a Node. As a request, it has no Name and Port.
type nodeSpec struct {
	Name   string `json:"name,omitempty"`
	Region string `json:"region"`
	Zone   string `json:"zone"`
	Port   int    `json:"port,omitempty"`
}

type additionResponse struct {
	Node  Node   `json:"node"`
	Error string `json:"error,omitempty"`
}

// AddNode starts a node that joins the cluster, and does not wait until it serves. An empty
// region is the first one. Node i of a region is in zone i mod 3, unless zone is set.
func (c *Cluster) AddNode(region, zone string) (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored, err := readTopology(c.config.Directory)
	if err != nil || c.directoryLock == nil {
		return Node{}, cmp.Or(err, newInvalid("the cluster is stopped"))
	}
	if len(c.config.Hosts) > 0 {
		return Node{}, newInvalid("the cluster has no host for another node")
	}
	all := stored.listNodes(c.config.Directory)
	region = cmp.Or(region, all[0].Region)
	regionIndex := len(listEndpoints(all, []string{region}))
	if !slices.ContainsFunc(all, func(node Node) bool { return node.Region == region }) {
		return Node{}, newInvalid("the cluster has no region %q", region)
	}
	added := nodeSpec{Name: FormatNodeName(region, regionIndex), Region: region, Zone: cmp.Or(zone, fmt.Sprintf("z%d", regionIndex%zoneCount))}
	if err := checkSpelling(slices.DeleteFunc(all, isDecommissioned), added); err != nil {
		return Node{}, err
	}
	if added.Port, err = c.ports.reserveAddedNode(stored); err != nil {
		return Node{}, err
	}
	if err := checkPinning(c.config.FirstCPU, c.config.CPUsPerNode, len(c.nodes)+1); err != nil {
		return Node{}, err
	}
	stored.AddedNodes = append(stored.AddedNodes, added)
	c.nodes = append(c.nodes, added.describeNode(c.config.Directory))
	index := len(c.nodes) - 1
	c.setCommand(index)
	if err = errors.Join(c.issueCertificates(c.nodes[index:]), jsonfile.Write(filepath.Join(c.config.Directory, topologyFileName), stored)); err == nil {
		err = c.startNode(index, c.reportExit)
	}
	if err != nil {
		c.nodes = c.nodes[:index]
		return Node{}, err
	}
	return c.nodes[index], c.writeDescription()
}

// checkSpelling returns the error with which the cluster of members would refuse the zone of added.
func checkSpelling(members []Node, added nodeSpec) error {
	var locations location.Set
	for _, member := range members {
		_ = locations.AddZone(member.Region, member.Zone) // The status warns of a conflict between members.
	}
	if err := locations.AddZone(added.Region, added.Zone); err != nil {
		return newInvalid("%v", err)
	}
	return nil
}

// isDecommissioned reports whether node has left its cluster.
func isDecommissioned(node Node) bool {
	_, err := os.Stat(filepath.Join(node.DataDirectory, server.DecommissionedFileName))
	return err == nil
}

// ServeRequests answers RequestNode until ctx ends.
func (c *Cluster) ServeRequests(ctx context.Context) {
	for ticks := time.Tick(requestPollInterval); ctx.Err() == nil; <-ticks {
		// A directory that cannot be read has no request.
		entries, _ := os.ReadDir(c.config.Directory)
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == requestSuffix {
				c.serveRequest(ctx, filepath.Join(c.config.Directory, entry.Name()))
			}
		}
	}
}

func (c *Cluster) serveRequest(ctx context.Context, path string) {
	var request nodeSpec
	var response additionResponse
	err := takeFile(path, &request)
	if err == nil {
		response.Node, err = c.AddNode(request.Region, request.Zone)
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		err = provision.WaitUntilReady(ctx, []string{response.Node.Endpoint}, c.GetAdminFiles())
	}
	if err != nil {
		response.Error = err.Error()
	}
	if err := jsonfile.Write(path+responseSuffix, response); err != nil {
		c.reportExit(err)
	}
}

// joinTimeout bounds the wait until an added node serves.
const joinTimeout = 30 * time.Second

// takeFile reads and removes the JSON file at path.
func takeFile(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(path), json.Unmarshal(content, value))
}

// RequestNode makes the launcher of the cluster in clusterDirectory call AddNode, and returns
// once the node serves.
func RequestNode(ctx context.Context, clusterDirectory, region, zone string) (Node, error) {
	if _, err := os.Stat(filepath.Join(clusterDirectory, DescriptionFileName)); err != nil {
		return Node{}, newInvalid("no cluster of `cutline dev` is running in %s", clusterDirectory)
	}
	stored, err := readTopology(clusterDirectory)
	if err != nil {
		return Node{}, err
	}
	if region != "" && !slices.ContainsFunc(stored.listNodes(clusterDirectory), func(node Node) bool { return node.Region == region }) {
		return Node{}, newInvalid("the cluster has no region %q", region)
	}
	path := filepath.Join(clusterDirectory, fmt.Sprint(os.Getpid(), requestSuffix))
	if err := jsonfile.Write(path, nodeSpec{Region: region, Zone: zone}); err != nil {
		return Node{}, err
	}
	// The launcher has removed the request unless it never took it.
	defer func() { _ = os.Remove(path) }()
	ctx, cancel := context.WithTimeout(ctx, 2*joinTimeout)
	defer cancel()
	for ticks := time.Tick(requestPollInterval); ctx.Err() == nil; <-ticks {
		var response additionResponse
		if err := takeFile(path+responseSuffix, &response); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil || response.Error == "" {
			return response.Node, err
		}
		return Node{}, errors.New(response.Error)
	}
	return Node{}, fmt.Errorf("the launcher in %s did not answer: %w", clusterDirectory, ctx.Err())
}
