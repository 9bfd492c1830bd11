// Package devcluster runs a cluster on loopback, with one process per node. It is
// the launcher behind `cutline dev`, and the fault injection API of multi-process
// tests.
//
// No node outlives the process that started it. A node that exits is not
// restarted. The methods of a Cluster are safe for concurrent use.
package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/network/linkemulation"
	"github.com/muralto/cutline/internal/platform/jsonfile"
)

// Cluster is a running cluster.
type Cluster struct {
	config Config
	// environment is the same for all nodes, so that added ones are of equal size.
	environment []string

	mutex sync.Mutex
	// directoryLock is nil after Stop.
	directoryLock *os.File
	ports         PortReservation
	nodes         []Node
	processes     map[string]*process
}

// Start creates or restarts the cluster in config.Directory. It returns once the
// cluster is ready and DescriptionFileName is written. ctx limits only the start;
// the caller must call Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	directoryLock, err := lockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, directoryLock: directoryLock, processes: make(map[string]*process)}
	cluster.config.Plan.TLS = cluster.GetAdminFiles()
	if err = cluster.prepareDirectory(); err == nil {
		err = cluster.startNodes(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

// prepareDirectory sets nodes. It records a new topology only after every check
// has passed, so that a corrected second attempt is not bound to it.
func (c *Cluster) prepareDirectory() error {
	config := c.config
	if err := removeDescription(config.Directory); err != nil {
		return err
	}
	selected, err := readTopology(config.Directory)
	if err == nil {
		c.reportProgress("Restarting the cluster in %s: %v. Its topology, cells and retention do not change.", config.Directory, selected)
	} else if errors.Is(err, fs.ErrNotExist) {
		selected = topology{BasePort: config.BasePort, RegionCount: config.RegionCount, NodesPerRegion: config.NodesPerRegion}
		err = selected.validateSize()
	}
	if err != nil {
		return err
	}
	conditions, err := buildConditions(selected.RegionCount, config.NoDelay)
	if err != nil {
		return err
	}
	if err := errors.Join(checkPinning(config.FirstCPU, config.CPUsPerNode, selected.countNodes()), c.ports.reserveInitialNodes(&selected)); err != nil {
		return err
	}
	c.nodes = selected.listNodes(config.Directory)
	// The added nodes have joined, so the plan does not apply to them.
	if err := errors.Join(assignHosts(c.nodes, config.Hosts), checkPlan(config.Plan, c.nodes[:len(c.nodes)-len(selected.AddedNodes)])); err != nil {
		return err
	}
	c.nodes = slices.DeleteFunc(c.nodes, isDecommissioned)
	c.environment = append(buildEnvironment(config.CPUsPerNode, len(c.nodes)), config.Environment...)
	for index := range c.nodes {
		c.setCommand(index)
	}
	return errors.Join(
		c.issueCertificates(c.nodes),
		linkemulation.WriteFile(filepath.Join(config.Directory, linkFileName), conditions),
		jsonfile.Write(filepath.Join(config.Directory, topologyFileName), selected))
}

func (c *Cluster) setCommand(index int) {
	node := &c.nodes[index]
	if node.Command = buildCommand(c.config, c.nodes, index); c.config.UsesTLS {
		node.MetricsURL = "https://" + node.metricsAddress + "/metrics"
		node.adminFiles = c.GetAdminFiles()
	}
}

// startNodes fails as soon as a node exits before the cluster is ready.
func (c *Cluster) startNodes(ctx context.Context) error {
	startCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for index, node := range c.nodes {
		err := c.startNode(index, func(reason error) {
			if startCtx.Err() != nil {
				c.reportExit(reason)
				return
			}
			cancel(fmt.Errorf("%w, and ends with:\n%s", reason, ReadLogTail(node.LogFile)))
		})
		if err != nil {
			return err
		}
	}
	err := c.initializeNodes(startCtx)
	if err == nil || errors.Is(err, provision.ErrAlreadyInitialized) {
		err = provision.WaitUntilReady(startCtx, c.ListEndpoints(), c.config.Plan.TLS)
	}
	if err == nil && c.config.UsesTLS && (c.config.Plan.IsForRestore || len(c.config.Hosts) > 0) {
		err = c.bindAdminCertificate(startCtx)
	}
	switch {
	case startCtx.Err() != nil && ctx.Err() == nil:
		return context.Cause(startCtx)
	case err != nil:
		return fmt.Errorf("%w (the logs are in %s)", err, c.config.Directory)
	}
	return c.writeDescription()
}

func (c *Cluster) initializeNodes(ctx context.Context) error {
	if len(c.config.InitArguments) == 0 {
		return provision.Initialize(ctx, c.ListEndpoints(), c.config.Plan)
	}
	arguments := slices.Concat([]string{"init"}, c.config.InitArguments, c.ListClientArguments())
	if output, err := exec.CommandContext(ctx, c.config.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s init: %w: %s", c.config.Binary, err, bytes.TrimSpace(output))
	}
	return nil
}

// startNode and writeDescription require mutex once Start has returned.
func (c *Cluster) startNode(index int, onExit func(error)) error {
	node := &c.nodes[index]
	started, err := startProcess(*node, c.environment, onExit)
	if err == nil {
		c.processes[node.Name], node.PID = started, started.command.Process.Pid
	}
	return err
}

func (c *Cluster) writeDescription() error {
	return jsonfile.Write(filepath.Join(c.config.Directory, DescriptionFileName), description{listEndpoints(c.nodes, nil), c.nodes})
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(c.config.Plan.Progress, format+"\n", arguments...)
}

func (c *Cluster) reportExit(reason error) { c.reportProgress("Warning: %v", reason) }

// ListNodes returns the initial nodes, by region, then the added ones.
func (c *Cluster) ListNodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// ListEndpoints returns the client endpoints of the named nodes and regions, or of
// all nodes if there is no name.
func (c *Cluster) ListEndpoints(names ...string) []string { return listEndpoints(c.ListNodes(), names) }

func listEndpoints(nodes []Node, names []string) (endpoints []string) {
	for _, node := range nodes {
		if len(names) == 0 || slices.Contains(names, node.Name) || slices.Contains(names, node.Region) {
			endpoints = append(endpoints, node.Endpoint)
		}
	}
	return endpoints
}

// IsRunning reports whether the named node has a process, paused or not.
func (c *Cluster) IsRunning(name string) bool {
	found, err := c.findProcess(name)
	return err == nil && found.isRunning()
}

// KillNode sends SIGKILL to the named node, and returns once it has exited.
func (c *Cluster) KillNode(name string) error { return c.endProcess(name, (*process).killAndWait) }

// StopNode stops the named node gracefully, and returns once it has exited.
func (c *Cluster) StopNode(name string) error { return c.endProcess(name, (*process).stopAndWait) }

// PauseNode sends SIGSTOP to the named node.
func (c *Cluster) PauseNode(name string) error { return c.sendSignal(name, syscall.SIGSTOP) }

// ResumeNode sends SIGCONT to the named node.
func (c *Cluster) ResumeNode(name string) error { return c.sendSignal(name, syscall.SIGCONT) }

// RestartNode kills the named node if it is running, and starts it again. It does
// not wait until the node serves.
func (c *Cluster) RestartNode(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.nodes, func(node Node) bool { return node.Name == name })
	if index < 0 || c.directoryLock == nil {
		return newUnknownNodeError(name)
	}
	c.processes[name].killAndWait()
	if err := c.startNode(index, c.reportExit); err != nil {
		return err
	}
	return c.writeDescription()
}

// Partition isolates the named nodes and regions; see the function Partition.
func (c *Cluster) Partition(names ...string) error { return Partition(c.config.Directory, names...) }

// Heal ends the partition.
func (c *Cluster) Heal() error { return Heal(c.config.Directory) }

// Stop removes DescriptionFileName and stops every node. The data remains. A
// second call has no effect.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directoryLock == nil {
		return nil
	}
	err := removeDescription(c.config.Directory)
	var stops sync.WaitGroup
	for _, running := range c.processes {
		stops.Go(running.stopAndWait)
	}
	stops.Wait()
	c.ports.Release()
	err = errors.Join(err, unlockDirectory(c.directoryLock))
	c.directoryLock, c.processes = nil, nil
	return err
}

func (c *Cluster) findProcess(name string) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.processes[name]; found != nil {
		return found, nil
	}
	return nil, newUnknownNodeError(name)
}

func (c *Cluster) endProcess(name string, end func(*process)) error {
	found, err := c.findProcess(name)
	if err == nil {
		end(found)
	}
	return err
}

func (c *Cluster) sendSignal(name string, signal syscall.Signal) error {
	found, err := c.findProcess(name)
	if err != nil {
		return err
	}
	if err := found.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to node %s: %w", signal, name, err)
	}
	return nil
}

func newUnknownNodeError(name string) error {
	return newInvalid("the cluster is stopped or has no node %q", name)
}
