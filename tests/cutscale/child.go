package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/linkemulation"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// coreCount is the lowest at which aggregator.GetIntervalFactor is 1 for any number of nodes.
const coreCount = 3

func runChild(s settings) error {
	encoded, err := os.ReadFile(filepath.Join(s.workDirectory, directoryName))
	if err != nil {
		return err
	}
	cluster, err := directory.Decode(encoded)
	if err != nil {
		return err
	}
	measured := &process{settings: s, cluster: cluster, model: newWriteModel(s.writeRate)}
	for index, name := range strings.Split(s.childNodes, ",") {
		id, idErr := strconv.Atoi(name)
		listener, listenerErr := net.FileListener(os.NewFile(uintptr(firstExtraFile+index), name))
		if err := errors.Join(idErr, listenerErr); err != nil {
			return err
		}
		logger := slog.New(slog.DiscardHandler)
		mesh := transport.NewMesh(transport.NewTCP(listener, nil, logger), new(executor.Goroutines), logger)
		network, err := delayMessagesToLeader(mesh, cluster, directory.NodeID(id))
		if err != nil {
			return err
		}
		if measured.id = directory.NodeID(id); !cluster.Root.HasNode(measured.id) {
			measured.aggregators = append(measured.aggregators, startSyntheticNode(s, cluster, measured.id, network, measured.model))
		} else if measured.root, err = startRootNode(s, cluster, measured.id, network); err != nil {
			return fmt.Errorf("start the root replica on node %d: %w", id, err)
		}
	}
	fmt.Println("ready")
	var start time.Time
	if err := json.NewDecoder(os.Stdin).Decode(&start); err != nil {
		return err
	}
	time.Sleep(time.Until(start))
	if s.profilePath != "" && measured.id == cluster.Root.Voters[0].GetNode() {
		file, err := os.Create(s.profilePath)
		if err = errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
			return err
		}
	}
	result := measured.measureUntil(start.Add(s.duration))
	pprof.StopCPUProfile()
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// startRootNode returns once the node serves a cut with every cell. Only the first two root
// replicas have a regional peer that validates their clocks, so the first one leads.
func startRootNode(s settings, cluster *directory.Directory, id directory.NodeID, network transport.Network) (*node.Node, error) {
	self, logger := cluster.GetNode(id), slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	var networkErr error
	if id != cluster.Root.Voters[0].GetNode() {
		network, networkErr = linkemulation.Wrap(network, filepath.Join(s.workDirectory, linkFileName), self.Name, logger)
	}
	disk, diskErr := openDisk(s, id)
	if err := errors.Join(networkErr, diskErr); err != nil {
		return nil, err
	}
	if err := disk.Initialize(cluster, node.Tuning{}); err != nil {
		return nil, err
	}
	results := make(chan error, 2)
	started, err := node.Start(node.Config{
		Disk: disk, Executors: new(executor.Goroutines), Clock: clock.System{}, Network: network,
		Random: newRandom(), Logger: logger, CoreCount: coreCount,
		Identity:  &cutlinev1.NodeIdentity{Name: self.Name, Region: self.Region, Zone: self.Zone, PeerAddress: self.PeerAddress},
		OnFailure: func(err error) { panic(err) },
		OnReady: func(ready *node.Node) {
			request := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: 1}}
			ready.Root.GetCut(request, startTimeout, func(_ *cutlinev1.Cut, err error) { results <- err })
		},
	})
	if err != nil {
		return nil, err
	}
	return started, <-results
}
