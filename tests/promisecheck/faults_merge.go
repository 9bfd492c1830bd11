package main

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/muralto/cutline/client"
)

// repeatMerges splits and merges cells at keyCount keys in turn, until stop is called.
func (i *Injector) repeatMerges(keyCount int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var operators sync.WaitGroup
	for range keyCount {
		key := i.chooseSplitKey()
		stores := []*client.Client{chooseElement(i.random, i.nodes).store, chooseElement(i.random, i.nodes).store}
		operators.Go(func() {
			mergeCount := 0
			var lastError error
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, err := stores[0].SplitCell(ctx, key)
				if err == nil {
					_, err = stores[1].MergeCell(ctx, key)
				}
				if err == nil {
					mergeCount++
				} else if ctx.Err() == nil {
					lastError = err
				}
			}
			i.recorder.logEvent("  %d merges at %s: last error %v", mergeCount, key, lastError)
		})
	}
	return func() {
		cancel()
		operators.Wait()
	}
}

// interruptMerges keeps so many merges in progress that each short fault meets several of their steps.
func (i *Injector) interruptMerges() {
	defer i.repeatMerges(16)()
	for range 3 {
		i.sleepBetween(2000, 4000)
		node := chooseElement(i.random, i.nodes)
		nodes := chooseElement(i.random, [][]*Node{{node}, {node}, i.listRegionNodes(node.region), i.nodes})
		switch i.random.IntN(4) {
		case 0:
			i.restartNodes(syscall.SIGKILL, nodes...)
		case 1:
			i.pauseNodes(nodes...)
		case 2:
			i.partitionNodes(chooseElement(i.random, []string{node.name, node.region}))
		default:
			i.breakLink()
		}
	}
}

// revertDiskAmongMerges restarts a node on a disk with replicas of cells that were absorbed meanwhile.
func (i *Injector) revertDiskAmongMerges() {
	defer i.repeatMerges(16)()
	i.sleepBetween(2000, 4000)
	i.replaceDisk(true)
}
