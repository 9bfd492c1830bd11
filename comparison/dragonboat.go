package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/spf13/cobra"

	"github.com/muralto/cutline/internal/tools/bench"
)

const (
	tickMilliseconds       = 100
	electionTicks          = 10
	dragonboatStartTimeout = time.Minute
	// trafficStartDelay lets every process prepare its generator after the load.
	trafficStartDelay = time.Second
)

// dragonboatDriver runs one replica of every group, and one part of the generator, in
// this process. Process i is replica i+1, and leads the groups whose index is congruent
// to i modulo the number of processes.
type dragonboatDriver struct {
	addresses       []string
	nodeIndex       int
	directory       string
	logStore        string
	groupsPerLeader int
	workerCount     uint64
}

func (d *dragonboatDriver) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&d.addresses, "raft-addresses", nil, "Raft address of each process, as `HOST:PORT,...` (required)")
	flags.IntVar(&d.nodeIndex, "node-index", 0, "index of this process in --raft-addresses")
	flags.StringVar(&d.directory, "data-dir", "", "new `DIRECTORY` that all processes share (required)")
	flags.StringVar(&d.logStore, "log-store", "tan", "Raft log store: tan or pebble")
	flags.IntVar(&d.groupsPerLeader, "groups-per-process", 4, "number of Raft groups that each process leads")
	flags.Uint64Var(&d.workerCount, "workers", 4, "number of step workers, apply workers and Pebble log shards")
}

func (d *dragonboatDriver) validateFlags(options bench.Options) error {
	switch {
	case d.nodeIndex < 0 || d.nodeIndex >= len(d.addresses):
		return fmt.Errorf("--node-index is %d, but --raft-addresses has %d elements", d.nodeIndex, len(d.addresses))
	case d.directory == "":
		return errors.New("--data-dir is required")
	case d.logStore != "tan" && d.logStore != "pebble":
		return fmt.Errorf("--log-store is %q; it must be tan or pebble", d.logStore)
	case d.groupsPerLeader < 1 || d.workerCount < 1:
		return fmt.Errorf("--groups-per-process is %d and --workers is %d; both must be at least 1", d.groupsPerLeader, d.workerCount)
	case options.ProcessCount > 1 || options.SkipLoad || options.LoadOnly || !options.StartAt.IsZero():
		return errors.New("--process-count, --skip-load, --load-only and --start-at do not apply: the driver coordinates its processes")
	}
	return nil
}

func (d *dragonboatDriver) runBench(ctx context.Context, options bench.Options) (*bench.Result, error) {
	if err := d.validateFlags(options); err != nil {
		return nil, err
	}
	options.ProcessIndex, options.ProcessCount = d.nodeIndex, len(d.addresses)
	host, err := d.newHost()
	if err != nil {
		return nil, fmt.Errorf("start Dragonboat: %w", err)
	}
	defer host.Close()
	if err := d.startGroups(ctx, host); err != nil {
		return nil, err
	}
	connection := newDragonboatConnection(host, newGroupRouter(options.ProcessCount, d.groupsPerLeader, options.Workload.RegionCount))
	result, err := runPhases(ctx, sharedStore{connection}, options, barrier{d.directory, options.ProcessIndex, options.ProcessCount})
	return result, errors.Join(err, connection.Close())
}

// runPhases runs the load and the traffic in step with the other processes.
func runPhases(ctx context.Context, store bench.Store, options bench.Options, processes barrier) (*bench.Result, error) {
	loadOptions := options
	loadOptions.LoadOnly = true
	load, err := bench.Run(ctx, store, loadOptions)
	if err != nil {
		return nil, err
	}
	loadEnd, err := processes.waitForProcesses(ctx, "loaded")
	if err != nil {
		return nil, err
	}
	options.SkipLoad, options.StartAt = true, loadEnd.Add(trafficStartDelay)
	result, err := bench.Run(ctx, store, options)
	if err != nil {
		return nil, err
	}
	result.LoadedKeyCount, result.LoadDuration = load.LoadedKeyCount, load.LoadDuration
	// The outstanding requests of the other processes need this replica.
	_, err = processes.waitForProcesses(ctx, "finished")
	return result, err
}

func (d *dragonboatDriver) newHost() (*dragonboat.NodeHost, error) {
	for _, name := range []string{"config", "dragonboat", "logdb", "pebblekv", "raft", "raftpb", "registry", "rsm", "tan", "transport"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	expert := config.GetDefaultExpertConfig()
	expert.Engine.ExecShards, expert.Engine.ApplyShards, expert.LogDB.Shards = d.workerCount, d.workerCount, d.workerCount
	if d.logStore == "tan" {
		expert.LogDBFactory = tan.Factory
	}
	return dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir:    filepath.Join(d.directory, fmt.Sprintf("replica-%d", d.nodeIndex)),
		RaftAddress:    d.addresses[d.nodeIndex],
		RTTMillisecond: tickMilliseconds,
		Expert:         expert,
	})
}

// startGroups returns once every group has its designated leader.
func (d *dragonboatDriver) startGroups(ctx context.Context, host *dragonboat.NodeHost) error {
	members := map[uint64]string{}
	for index, address := range d.addresses {
		members[getID(index)] = address
	}
	groupCount := d.groupsPerLeader * len(members)
	for group := range groupCount {
		err := host.StartReplica(members, false, newMapMachine, config.Config{
			ShardID: getID(group), ReplicaID: getID(d.nodeIndex), ElectionRTT: electionTicks, HeartbeatRTT: 1, CheckQuorum: true, PreVote: true,
		})
		if err != nil {
			return fmt.Errorf("start group %d: %w", group, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, dragonboatStartTimeout)
	defer cancel()
	var transferErr error
	err := waitUntil(ctx, func() bool {
		isBalanced := true
		for group := range groupCount {
			expectedLeader := getID(group % len(members))
			leader, _, isKnown, err := host.GetLeaderID(getID(group))
			if err == nil && isKnown && leader == expectedLeader {
				continue
			}
			isBalanced = false
			if leader == getID(d.nodeIndex) {
				transferErr = host.RequestLeaderTransfer(getID(group), expectedLeader)
			}
		}
		return isBalanced
	})
	if err != nil {
		return fmt.Errorf("balance the leaders of %d groups: %w", groupCount, errors.Join(err, transferErr))
	}
	return nil
}

// getID converts the index of a process or a group to a Dragonboat ID, which is not 0.
func getID(index int) uint64 { return uint64(index) + 1 }
