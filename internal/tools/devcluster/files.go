package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/network/linkemulation"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/workloads"
)

// DescriptionFileName names the file that describes a running, ready cluster.
const DescriptionFileName = "cluster.json"

const (
	topologyFileName = "topology.json"
	linkFileName     = "links.json"
	lockFileName     = "launcher.lock"
)

// description is the content of DescriptionFileName.
type description struct {
	Endpoints []string `json:"endpoints"`
	Nodes     []Node   `json:"nodes"`
}

// Node describes one node of a cluster.
type Node struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	Zone        string `json:"zone"`
	Endpoint    string `json:"endpoint"`
	PeerAddress string `json:"peer_address"`
	MetricsURL  string `json:"metrics_url"`
	// PID is that of the process that the launcher started last.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
	// Command starts the node again.
	Command []string `json:"command"`

	metricsAddress string
	// host is zero on loopback, and adminFiles is zero without TLS.
	host       Host
	adminFiles certificates.Files
}

// lockDirectory creates clusterDirectory, and excludes other launchers from it
// until unlockDirectory.
func lockDirectory(clusterDirectory string) (*os.File, error) {
	if err := os.MkdirAll(clusterDirectory, 0o755); err != nil {
		return nil, newInvalid("create the cluster directory: %v", err)
	}
	file, err := os.OpenFile(filepath.Join(clusterDirectory, lockFileName), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, newInvalid("a cluster is already running in %s", clusterDirectory)
		}
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// unlockDirectory releases the lock before it closes the file: a child that another goroutine
// is starting inherits the descriptor for a moment, and would keep the lock.
func unlockDirectory(lock *os.File) error {
	return errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())
}

func removeDescription(clusterDirectory string) error {
	if err := os.Remove(filepath.Join(clusterDirectory, DescriptionFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readTopology returns an error that wraps fs.ErrNotExist if clusterDirectory
// holds no cluster.
func readTopology(clusterDirectory string) (stored topology, err error) {
	path := filepath.Join(clusterDirectory, topologyFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return stored, err
	}
	if err = json.Unmarshal(content, &stored); err == nil {
		err = stored.validateSize()
	}
	if err != nil {
		return stored, fmt.Errorf("invalid file %s: %w", path, err)
	}
	return stored, nil
}

// buildConditions returns the link conditions of a cluster without a partition.
func buildConditions(regionCount int, noDelay bool) (linkemulation.Conditions, error) {
	if noDelay {
		return linkemulation.Conditions{}, nil
	}
	conditions, err := linkemulation.DecodeConditions([]byte(workloads.RegionsJSON))
	if err == nil && regionCount > len(conditions.Regions) {
		err = newInvalid("region count is %d, but delays are defined for only %d regions; use --no-delay", regionCount, len(conditions.Regions))
	}
	return conditions, err
}

// Partition isolates the named nodes and regions of the cluster in
// clusterDirectory from its other nodes, for peer traffic. They still reach each
// other. It replaces an earlier partition, and returns once the nodes have had time
// to apply it.
func Partition(clusterDirectory string, names ...string) error {
	stored, err := readTopology(clusterDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return newInvalid("directory %s holds no cluster of `cutline dev`", clusterDirectory)
	} else if err != nil {
		return err
	}
	nodes := stored.listNodes(clusterDirectory)
	first, last := nodes[0], nodes[len(nodes)-1]
	for _, name := range names {
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name || node.Region == name }) {
			return newInvalid("%q is neither a node (%s to %s) nor a region (%s to %s) of the cluster", name, first.Name, last.Name, first.Region, last.Region)
		}
	}
	path := filepath.Join(clusterDirectory, linkFileName)
	conditions, err := linkemulation.ReadFile(path)
	if err != nil {
		return err
	}
	conditions.Isolated = names
	if err := linkemulation.WriteFile(path, conditions); err != nil {
		return err
	}
	time.Sleep(linkemulation.PropagationDelay)
	return nil
}

// Heal ends the partition of the cluster in clusterDirectory, if it has one.
func Heal(clusterDirectory string) error { return Partition(clusterDirectory) }
