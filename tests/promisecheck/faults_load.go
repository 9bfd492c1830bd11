package main

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// starveNode pins node and 12 busy loops to one CPU until restoreAffinity is called.
func (i *Injector) starveNode(node *Node) (restoreAffinity func()) {
	var allCPUs, oneCPU unix.CPUSet
	requireSuccess(unix.SchedGetaffinity(0, &allCPUs))
	cpu := 0
	for !allCPUs.IsSet(cpu) {
		cpu++
	}
	oneCPU.Set(cpu)
	i.recorder.logEvent("  starve %s on CPU %d", node.name, cpu)
	var busyLoops []*exec.Cmd
	for range 12 {
		command := createCommand(context.Background(), "sh", "-c", "while :; do :; done")
		requireSuccess(command.Start())
		setAffinity(command.Process.Pid, &oneCPU)
		busyLoops = append(busyLoops, command)
	}
	setAffinity(node.process.Pid, &oneCPU)
	return func() {
		for _, command := range busyLoops {
			_ = command.Process.Kill()
			_ = command.Wait()
		}
		if node.isRunning() {
			setAffinity(node.process.Pid, &allCPUs)
		}
	}
}

func (i *Injector) starveMajority() {
	for _, node := range i.chooseReplicas()[:2] {
		defer i.starveNode(node)()
	}
	time.Sleep(10 * time.Second)
}

// setAffinity sets the CPUs of all threads of processID.
func setAffinity(processID int, cpus *unix.CPUSet) {
	var numbers []string
	for cpu := 0; len(numbers) < cpus.Count(); cpu++ {
		if cpus.IsSet(cpu) {
			numbers = append(numbers, strconv.Itoa(cpu))
		}
	}
	command := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(numbers, ","),
		strconv.Itoa(processID))
	if err := command.Run(); err != nil {
		fmt.Printf("set the affinity of process %d to CPUs %v: %v\n", processID, numbers, err)
	}
}

// startOverload keeps 30,000 operations outstanding on each node of one region, until stopOverload is
// called. They go to the checked cells and change nothing: gets, and puts whose condition fails.
func (i *Injector) startOverload() (stopOverload func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	shard := chooseElement(i.random, shards[:len(regionNames)])
	i.recorder.logEvent("  overload %s", shard.region)
	value := make([]byte, 64)
	for _, node := range i.listRegionNodes(shard.region)[:3] {
		running.Go(func() {
			store := createClient([]string{node.endpoint}, false)
			defer func() { _ = store.Close() }()
			semaphore := make(chan struct{}, 30000)
			var keys [][]byte
			for index := range 4 * registerCount {
				prefix := shard.prefix
				if index >= 3*registerCount {
					prefix = shards[len(regionNames)].prefix
				}
				keys = append(keys, fmt.Appendf(nil, "%sregister/%d", prefix, index%registerCount))
			}
			for index := 0; ctx.Err() == nil; index++ {
				semaphore <- struct{}{}
				key := keys[index%len(keys)]
				operation := &cutlinev1.Operation{
					Type: cutlinev1.OperationType_OPERATION_TYPE_GET,
					Key:  append(key[:len(key):len(key)], '!'),
				}
				isPut := index%5 < 2
				if isPut {
					operation = &cutlinev1.Operation{
						Type:       cutlinev1.OperationType_OPERATION_TYPE_PUT,
						Key:        key,
						Value:      value,
						IfRevision: new(int64(1)),
					}
				}
				store.SubmitBorrowing(operation, 2*time.Second, func(result *cutlinev1.Result) {
					if result.Error == nil && (isPut || result.Row != nil) {
						i.recorder.addViolation("api", "overload operation {%v} has the impossible result {%v}", operation, result)
					}
					<-semaphore
				})
			}
		})
	}
	return func() { cancel(); running.Wait() }
}
