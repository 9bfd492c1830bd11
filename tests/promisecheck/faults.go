package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/muralto/cutline/client"
)

// Injector runs one fault at a time, and waits for a healthy cluster after each. Lost and old
// disks therefore affect only a minority of each group, as the fault model requires.
type Injector struct {
	*Cluster
	random *rand.Rand
}

// rollbackFault is outside the fault model. It loses acknowledged writes, so the run must fail.
const rollbackFault = "rollback-cluster"

var faultsByName = map[string]func(*Injector){
	"kill-leader":      func(i *Injector) { i.restartNodes(syscall.SIGKILL, i.chooseReplicas()[0]) },
	"kill-root-leader": func(i *Injector) { i.restartNodes(syscall.SIGKILL, i.findRootLeader()) },
	"kill-region": func(i *Injector) {
		i.restartNodes(syscall.SIGKILL, i.listRegionNodes(i.chooseRegion())...)
	},
	"kill-cluster":        func(i *Injector) { i.restartNodes(syscall.SIGKILL, i.nodes...) },
	"graceful-restart":    func(i *Injector) { i.restartNodes(syscall.SIGTERM, i.chooseReplicas()[0]) },
	"pause-leader":        func(i *Injector) { i.pauseNode(i.chooseReplicas()[0]) },
	"pause-root-leader":   func(i *Injector) { i.pauseNode(i.findRootLeader()) },
	"partition-region":    func(i *Injector) { i.partitionNodes(i.chooseRegion()) },
	"partition-leader":    func(i *Injector) { i.partitionNodes(i.chooseReplicas()[0].name) },
	"partial-partition":   (*Injector).breakLink,
	"empty-disk":          func(i *Injector) { i.replaceDisk(false) },
	"old-disk":            func(i *Injector) { i.replaceDisk(true) },
	"empty-disk-majority": func(i *Injector) { i.offerStaleMajority(false) },
	"old-disk-majority":   func(i *Injector) { i.offerStaleMajority(true) },
	"corrupt-disk":        (*Injector).corruptDisk,
	"split":               func(i *Injector) { i.splitCells(3); time.Sleep(time.Second) },
	"move":                func(i *Injector) { i.moveShard(); time.Sleep(time.Second) },
	"decommission":        func(i *Injector) { i.decommissionNode(false) },
	"starve-cpu": func(i *Injector) {
		defer i.starveNode(i.chooseReplicas()[0])()
		time.Sleep(6 * time.Second)
	},
	"combined":                 (*Injector).combineFaults,
	"combined-disk":            (*Injector).combineDiskFault,
	"old-disk-in-place":        (*Injector).revertDiskInPlace,
	"starve-cpu-majority":      (*Injector).starveMajority,
	"crash-loop":               (*Injector).repeatCrashes,
	"interrupted-move":         (*Injector).interruptMove,
	"interrupted-merges":       (*Injector).interruptMerges,
	"old-disk-among-merges":    (*Injector).revertDiskAmongMerges,
	"interrupted-decommission": func(i *Injector) { i.decommissionNode(true) },
	"overload": func(i *Injector) {
		defer i.startOverload()()
		i.splitCells(2)
		time.Sleep(6 * time.Second)
	},
	"overload-crash":       func(i *Injector) { defer i.startOverload()(); i.moveShard(); i.repeatCrashes() },
	"pause-cluster":        func(i *Injector) { i.pauseNodes(i.nodes...) },
	"pause-region":         func(i *Injector) { i.pauseNodes(i.listRegionNodes(i.chooseRegion())...) },
	"short-pauses":         (*Injector).repeatShortPauses,
	"short-stalls":         (*Injector).stallReplicas,
	"flapping-links":       (*Injector).flapLinks,
	"kill-cluster-in-move": (*Injector).killClusterDuringMove,
	"rolling-restart":      (*Injector).restartRegionGracefully,
	"new-addresses":        (*Injector).changePeerAddresses,
	"swapped-addresses":    (*Injector).swapAddresses,
	"partition-minority":   (*Injector).partitionMinority,
	"connections":          (*Injector).disturbConnections,
	"slow-disks":           (*Injector).slowDownDisks,
	"recover-disks":        func(i *Injector) { i.loseMajority(false) },
	"recover-region":       func(i *Injector) { i.loseMajority(true) },
	"recover-root":         func(i *Injector) { i.loseRoot(false) },
	"recover-two-regions":  func(i *Injector) { i.loseRoot(true) },
	"resize-region":        (*Injector).resizeRegion,
	"disturb-pools":        func(i *Injector) { i.disturbPool(i.listMembers()); i.disturbPool(i.listMembers()) },
	rollbackFault:          (*Injector).rollBackCluster,
}

// injectFaults runs shuffled rounds of faultNames until ctx ends or the cluster fails to recover.
// Each fault starts within 1.5 s of a change of voters.
func (i *Injector) injectFaults(ctx context.Context, faultNames []string) {
	voterRandom := i.createRandom(2)
	for {
		for _, index := range i.random.Perm(len(faultNames)) {
			if ctx.Err() != nil {
				return
			}
			episode := Episode{Fault: faultNames[index], StartTime: i.recorder.getElapsed()}
			i.recorder.logEvent("fault %s", episode.Fault)
			i.changeVoters(voterRandom)
			time.Sleep(time.Duration(voterRandom.IntN(1500)) * time.Millisecond)
			faultsByName[episode.Fault](i)
			i.isolateNodes()
			i.startNodes(i.nodes...)
			time.Sleep(time.Second)
			i.awaitsHealth.Store(true)
			err := retryUntilSuccess(recoveryTimeout, i.checkHealth)
			i.awaitsHealth.Store(false)
			episode.EndTime = i.recorder.getElapsed()
			i.recorder.updateHistory(func(history *History) { history.Episodes = append(history.Episodes, episode) })
			if err != nil {
				i.recorder.addViolation("recovery", "the cluster is unhealthy %v after the end of fault %s: %v",
					recoveryTimeout, episode.Fault, err)
				return
			}
		}
	}
}

func (i *Injector) sleepBetween(minimumMilliseconds, maximumMilliseconds int) {
	time.Sleep(
		time.Duration(minimumMilliseconds+i.random.IntN(maximumMilliseconds-minimumMilliseconds)) * time.Millisecond)
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (i *Injector) chooseRegion() string { return chooseElement(i.random, regionNames) }

// chooseReplicas returns the nodes of the cell of a random probe key, the leader first.
func (i *Injector) chooseReplicas() []*Node {
	key := chooseElement(i.random, shards[:len(regionNames)]).prefix + chooseElement(i.random, probeSuffixes)
	status, _ := getStatus(i.store)
	for _, cell := range status.GetCells() {
		if client.Between(string(cell.Start), string(cell.End)).Contains(key) &&
			len(cell.Replicas) == i.settings.replicaCount &&
			slices.Contains(cell.Replicas, cell.Leader) {
			index := slices.Index(cell.Replicas, cell.Leader)
			var nodes []*Node
			for _, name := range slices.Concat(cell.Replicas[index:], cell.Replicas[:index]) {
				nodes = append(nodes, i.findNode(name))
			}
			return nodes
		}
	}
	return i.listRegionNodes(i.chooseRegion())[:i.settings.replicaCount]
}

func (i *Injector) findRootLeader() *Node {
	status, _ := getStatus(i.store)
	if node := i.findNode(status.GetRoot().GetLeader()); node != nil {
		return node
	}
	return i.nodes[0]
}

// combineFaults overlaps moves, splits, kills, pauses and partitions, with one starved node.
func (i *Injector) combineFaults() {
	defer i.starveNode(chooseElement(i.random, i.nodes))()
	defer signalNodes(syscall.SIGCONT, i.nodes...)
	i.moveShard()
	for range 20 {
		i.sleepBetween(50, 900)
		node := chooseElement(i.random, i.nodes)
		switch i.random.IntN(9) {
		case 0, 1:
			i.recorder.logEvent("  kill %s", node.name)
			stopNodes(syscall.SIGKILL, node)
		case 2:
			i.recorder.logEvent("  pause %s", node.name)
			signalNodes(syscall.SIGSTOP, node)
		case 3:
			names := []string{chooseElement(i.random, []string{node.name, node.region}), chooseElement(i.random, i.nodes).name}
			i.recorder.logEvent("  isolate %v", names)
			i.isolateNodes(names...)
		case 4:
			i.splitCells(2)
		case 5:
			i.moveShard()
		case 6:
			i.recorder.logEvent("  heal all links")
			i.isolateNodes()
		default:
			i.recorder.logEvent("  resume and restart all nodes")
			signalNodes(syscall.SIGCONT, i.nodes...)
			i.startNodes(i.nodes...)
		}
	}
}
