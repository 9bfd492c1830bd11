// Command cutscale measures the report path at more cells than one machine can host. The root
// replicas and the aggregators are production code on TCP, with the delays of the reference
// regions; the cells are synthetic. It prints one line of JSON.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/aggregator"
	"github.com/muralto/cutline/workloads"
)

const (
	startTimeout   = 2 * time.Minute
	directoryName  = "directory"
	linkFileName   = "links.json"
	firstExtraFile = 3
)

// settings holds the flags.
type settings struct {
	cellCount, nodesPerRegion, writeRate, processorCount int
	warmup, duration                                     time.Duration
	tuning                                               aggregator.Tuning
	profilePath                                          string
	// A child process runs childNodes, with its files in workDirectory.
	workDirectory, childNodes string
}

func parseFlags() (s settings) {
	flag.IntVar(&s.cellCount, "cells", 2400, "the number of synthetic cells")
	flag.IntVar(&s.nodesPerRegion, "nodes-per-region", 40, "nodes in each of six regions, at least 5")
	flag.IntVar(&s.writeRate, "write-rate", 1250, "writes/s of each cell")
	flag.IntVar(&s.processorCount, "processors", 3, "GOMAXPROCS of each root replica and measured aggregator")
	flag.DurationVar(&s.warmup, "warmup", 3*time.Second, "reports before the measured time")
	flag.DurationVar(&s.duration, "duration", 10*time.Second, "the measured time")
	flag.IntVar(&s.tuning.FanIn, "fan-in", 0, "senders of one aggregator; 0 selects the default")
	flag.IntVar(&s.tuning.MinRoundedCellCount, "min-rounded-cells", 0, "positions are exact below this number of cells; 0 selects the default")
	flag.StringVar(&s.profilePath, "cpu-profile", "", "write a CPU profile of the root leader to this file")
	flag.StringVar(&s.workDirectory, "work-directory", "", "set in a child process")
	flag.StringVar(&s.childNodes, "child-nodes", "", "set in a child process")
	flag.Parse()
	return s
}

func main() {
	s, run := parseFlags(), runParent
	if s.childNodes != "" {
		run = runChild
	}
	if s.nodesPerRegion < 5 || s.cellCount < regionCount*classCount || s.writeRate < 1 || s.writeRate > 1e5 || s.tuning.FanIn < 0 || s.tuning.FanIn == 1 || s.duration <= 0 {
		fmt.Fprintf(os.Stderr, "The flags are %q; expected at least 5 nodes per region, %d cells, a fan-in of 2, a write rate from 1 to 100000 and a positive duration.\n", os.Args[1:], regionCount*classCount)
		os.Exit(2)
	}
	if err := run(s); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// child is a process that runs some nodes. It writes a line once they run, reads the start of
// the measured time, writes its measurement, and exits when its input ends.
type child struct {
	nodes   []directory.NodeID
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func runParent(s settings) (err error) {
	if s.workDirectory, err = os.MkdirTemp("", "cutscale."); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(s.workDirectory)) }()
	listeners := make([]*net.TCPListener, regionCount*s.nodesPerRegion)
	for index := range listeners {
		if listeners[index], err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			return err
		}
	}
	cluster, err := buildDirectory(s, listeners)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(s.workDirectory, directoryName), cluster.Encode(), 0o600),
		os.WriteFile(filepath.Join(s.workDirectory, linkFileName), []byte(workloads.RegionsJSON), 0o600)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout+s.warmup+s.duration)
	var children []*child
	defer func() {
		cancel()
		for _, stopped := range children {
			_ = stopped.command.Wait() // It was killed.
		}
	}()
	for _, nodes := range groupByProcess(cluster) {
		started, err := startChild(ctx, s, nodes, listeners)
		if err != nil {
			return err
		}
		children = append(children, started)
	}
	measurements, err := collectMeasurements(s, children)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(summarizeMeasurements(s, cluster, measurements))
}

func startChild(ctx context.Context, s settings, nodes []directory.NodeID, listeners []*net.TCPListener) (_ *child, err error) {
	var names []string
	var files []*os.File
	for _, id := range nodes {
		file, err := listeners[id-1].File()
		if err != nil {
			return nil, err
		}
		names, files = append(names, strconv.Itoa(int(id))), append(files, file)
	}
	arguments := append([]string{"-work-directory", s.workDirectory, "-child-nodes", strings.Join(names, ",")}, os.Args[1:]...)
	started := &child{nodes: nodes, command: exec.CommandContext(ctx, os.Args[0], arguments...)}
	processorCount := s.processorCount
	if len(nodes) > 1 {
		processorCount = 3 + len(nodes)/64
	}
	started.command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", processorCount))
	started.command.ExtraFiles, started.command.Stderr = files, os.Stderr
	if started.input, err = started.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := started.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	started.output = bufio.NewReader(output)
	return started, started.command.Start()
}

// collectMeasurements returns the measurement of each child by its first node.
func collectMeasurements(s settings, children []*child) (map[directory.NodeID]measurement, error) {
	for _, starting := range children {
		if _, err := starting.output.ReadString('\n'); err != nil {
			return nil, fmt.Errorf("wait for the process of node %d: %w", starting.nodes[0], err)
		}
	}
	start := time.Now().Add(s.warmup)
	for _, running := range children {
		if err := json.NewEncoder(running.input).Encode(start); err != nil {
			return nil, err
		}
	}
	measurements := make(map[directory.NodeID]measurement)
	for _, running := range children {
		var received measurement
		if err := json.NewDecoder(running.output).Decode(&received); err != nil {
			return nil, fmt.Errorf("read the measurement of node %d: %w", running.nodes[0], err)
		}
		measurements[running.nodes[0]] = received
	}
	return measurements, nil
}
