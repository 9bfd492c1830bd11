package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/control/provision"
)

const (
	proxyRoundCount      = 3
	proxyBusyCallerCount = 512
	proxyIdleCallCount   = 2000
	proxyPauseDuration   = 4 * time.Second
)

// keyCaller makes a put or a get through one interface.
type keyCaller struct {
	name    string
	callKey func(ctx context.Context, key []byte, isPut bool) error
}

// proxyBenchmark is the state of measureProxy.
type proxyBenchmark struct {
	*environment
	process procfs.Proc
	// callers holds the Go client, the proxy, and unary gRPC to the first node.
	callers []keyCaller
	// connection leads to the proxy.
	connection *grpc.ClientConn
	// watchedRevision precedes the only write that the watches of a flood read.
	watchedRevision int64
}

// measureProxy compares `cutline proxy` with the Go client and with unary calls to a node, which all use the first node.
func measureProxy(ctx context.Context, e *environment) (summary string, err error) {
	if err := e.startCluster(ctx, provision.Plan{}); err != nil {
		return "", err
	}
	address := "unix:" + filepath.Join(e.directory, "proxy.sock")
	command := exec.Command(e.binaryPath, append(e.cluster.ListClientArguments(), "proxy", "--listen", address)...)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, command.Process.Signal(syscall.SIGTERM), command.Wait()) }()
	b := &proxyBenchmark{environment: e}
	if b.process, err = procfs.NewProc(command.Process.Pid); err != nil {
		return "", err
	}
	value := make([]byte, e.valueBytes)
	b.callers = []keyCaller{{"go", func(ctx context.Context, key []byte, isPut bool) (err error) {
		if isPut {
			_, err = e.client.Put(ctx, string(key), value)
		} else if _, err = e.client.Get(ctx, string(key)); cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND {
			return nil
		}
		return err
	}}}
	for _, target := range [][2]string{{"proxy", address}, {"grpc", e.cluster.ListEndpoints()[0]}} {
		connection, err := grpc.NewClient(target[1], grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodecV2(cutlinev1.Codec{})))
		if err != nil {
			return "", err
		}
		defer func() { _ = connection.Close() }() // The measurements have ended.
		b.connection = cmp.Or(b.connection, connection)
		store := cutlinev1.NewStoreClient(connection)
		b.callers = append(b.callers, keyCaller{target[0], func(ctx context.Context, key []byte, isPut bool) (err error) {
			if isPut {
				_, err = store.Put(ctx, &cutlinev1.PutRequest{Key: key, Value: value})
			} else {
				_, err = store.Get(ctx, &cutlinev1.GetRequest{Key: key})
			}
			return err
		}})
	}
	filter, err := regexp.Compile(e.filter)
	if err != nil {
		return "", err
	}
	var results []string
	for _, phase := range []struct {
		name    string
		measure func(context.Context) (string, error)
	}{
		{"memory", b.measureMemory}, {"latency", b.measureLatency}, {"cpu", b.measureCPU}, {"pause", b.measurePauses},
		{"flood", b.measureFloods}, {"memory", b.measureMemory},
	} {
		if filter.MatchString(phase.name) {
			result, err := phase.measure(ctx)
			if err != nil {
				return "", fmt.Errorf("%s: %w", phase.name, err)
			}
			results = append(results, result)
		}
	}
	return strings.Join(results, " "), nil
}

// drawKey spreads the keys over the cells of the default plan.
func (b *proxyBenchmark) drawKey() []byte {
	index := rand.Int64N(b.keyCount)
	return fmt.Appendf(nil, "%c/%08d", '!'+index%('~'-'!'), index)
}

func (b *proxyBenchmark) readProxyUsage() (cpuSeconds, residentMiB float64, err error) {
	stat, err := b.process.Stat()
	return stat.CPUTime(), float64(stat.ResidentMemory()) / (1 << 20), err
}

// measureMemory returns the resident size of the proxy after a few calls and 15 s without any.
func (b *proxyBenchmark) measureMemory(ctx context.Context) (string, error) {
	for index := range 100 {
		if err := b.callers[1].callKey(ctx, b.drawKey(), index%2 == 0); err != nil {
			return "", err
		}
	}
	sleepUntil(ctx, time.Now().Add(15*time.Second))
	_, residentMiB, err := b.readProxyUsage()
	return fmt.Sprintf("idle_resident_mib=%.1f", residentMiB), err
}

// measureLatency alternates between the interfaces, with 1 ms between the calls.
func (b *proxyBenchmark) measureLatency(ctx context.Context) (string, error) {
	var results []string
	for _, operation := range []string{"get", "put"} {
		durations := make([][]time.Duration, len(b.callers))
		for range proxyIdleCallCount {
			for index, caller := range b.callers {
				time.Sleep(time.Millisecond)
				startTime := time.Now()
				if err := caller.callKey(ctx, b.drawKey(), operation == "put"); err != nil {
					return "", err
				}
				durations[index] = append(durations[index], time.Since(startTime))
			}
		}
		for index, caller := range b.callers {
			slices.Sort(durations[index])
			fmt.Printf("idle %s %-5s p50=%v p99=%v\n", operation, caller.name, durations[index][proxyIdleCallCount/2], durations[index][proxyIdleCallCount*99/100])
		}
		added := durations[1][proxyIdleCallCount/2] - durations[0][proxyIdleCallCount/2]
		results = append(results, fmt.Sprintf("added_%s_ms=%.3f", operation, added.Seconds()*1000))
	}
	return strings.Join(results, " "), nil
}

// runCallers makes as many puts as gets for duration, at rate or, if that is 0, as fast as callerCount callers can.
func (b *proxyBenchmark) runCallers(
	ctx context.Context, caller keyCaller, callerCount int, rate float64, duration time.Duration,
) (callCount int, longestCall time.Duration, err error) {
	endTime := time.Now().Add(duration)
	callCounts, longestCalls := make([]int, callerCount), make([]time.Duration, callerCount)
	var group errgroup.Group
	for index := range callerCount {
		group.Go(func() error {
			for dueTime := time.Now(); ; callCounts[index]++ {
				if rate > 0 {
					dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * float64(callerCount) / rate * float64(time.Second)))
					time.Sleep(min(time.Until(dueTime), time.Until(endTime)))
				}
				startTime := time.Now()
				if !startTime.Before(endTime) {
					return nil
				}
				if err := caller.callKey(ctx, b.drawKey(), rand.IntN(2) == 0); err != nil {
					return err
				}
				longestCalls[index] = max(longestCalls[index], time.Since(startTime))
			}
		})
	}
	err = group.Wait()
	for _, count := range callCounts {
		callCount += count
	}
	return callCount, slices.Max(longestCalls), err
}

// measureCPU saturates each interface. The cost of a call falls with the rate, so it then compares the proxy and the Go
// client with the same random arrivals, at three quarters of the rate that the proxy has reached.
func (b *proxyBenchmark) measureCPU(ctx context.Context) (string, error) {
	duration := b.duration / 5
	measure := func(caller keyCaller, rate float64) (actualRate, nodeMicroseconds float64, err error) {
		initialSeconds, _, initialErr := b.readProxyUsage()
		var callCount int
		nodes, err := b.measureUsage(ctx, func() (err error) {
			callCount, _, err = b.runCallers(ctx, caller, proxyBusyCallerCount, rate, duration)
			return err
		})
		finalSeconds, residentMiB, finalErr := b.readProxyUsage()
		actualRate, nodeMicroseconds = float64(callCount)/duration.Seconds(), nodes.cpuSeconds*1e6/float64(callCount)
		fmt.Printf("busy %-5s paced=%-5t calls_per_s=%.0f node_cpu_us=%.1f proxy_cpu_us=%.1f proxy_resident_mib=%.1f\n",
			caller.name, rate > 0, actualRate, nodeMicroseconds, (finalSeconds-initialSeconds)*1e6/float64(callCount), residentMiB)
		return actualRate, nodeMicroseconds, errors.Join(initialErr, err, finalErr)
	}
	var ratios []string
	for range proxyRoundCount {
		var rate float64
		for _, index := range []int{0, 2, 1} {
			saturatedRate, _, err := measure(b.callers[index], 0)
			if err != nil {
				return "", err
			}
			rate = saturatedRate * 3 / 4
		}
		_, proxyCost, proxyErr := measure(b.callers[1], rate)
		_, clientCost, clientErr := measure(b.callers[0], rate)
		if err := errors.Join(proxyErr, clientErr); err != nil {
			return "", err
		}
		ratios = append(ratios, fmt.Sprintf("%.2f", proxyCost/clientCost))
	}
	return "node_cpu_ratios=" + strings.Join(ratios, ","), nil
}

// newUnbatchedCaller returns a caller of the proxy whose puts are fenced, and whose gets are scans at the latest cut. The
// Go client sends both over gRPC. The lock lasts until ctx ends.
func (b *proxyBenchmark) newUnbatchedCaller(ctx context.Context) (keyCaller, error) {
	stream, err := cutlinev1.NewProxyClient(b.connection).HoldLock(ctx, &cutlinev1.HoldLockRequest{Key: []byte("lock")})
	if err != nil {
		return keyCaller{}, err
	}
	held, err := stream.Recv()
	store := cutlinev1.NewStoreClient(b.connection)
	return keyCaller{"fenced_or_scan", func(ctx context.Context, key []byte, isPut bool) error {
		if isPut {
			ctx = metadata.AppendToOutgoingContext(ctx,
				cutlinev1.FenceKeyHeader, string(held.Token.Key), cutlinev1.FenceRevisionHeader, strconv.FormatInt(held.Token.Revision, 10))
			_, err := store.Put(ctx, &cutlinev1.PutRequest{Key: key, FenceLease: held.Token.Lease})
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		scan, err := store.Scan(ctx, &cutlinev1.ScanRequest{Range: &cutlinev1.KeyRange{Prefix: key}})
		if err == nil {
			_, err = scan.Recv()
		}
		return err
	}}, err
}

// measurePauses pauses each node in turn under -rate calls/s, and returns the longest call of the proxy in each pause.
func (b *proxyBenchmark) measurePauses(ctx context.Context) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unbatched, err := b.newUnbatchedCaller(ctx)
	if err != nil {
		return "", err
	}
	callers, rates := []keyCaller{b.callers[0], b.callers[1], unbatched}, []float64{b.rate / 2, b.rate / 2, 100}
	var longestCalls []string
	for _, node := range b.cluster.ListNodes() {
		if err := b.waitForPreferredLeaders(ctx); err != nil {
			return "", err
		}
		var group errgroup.Group
		durations := make([]time.Duration, len(callers))
		for index, caller := range callers {
			group.Go(func() (err error) {
				_, durations[index], err = b.runCallers(ctx, caller, 32, rates[index], proxyPauseDuration+3*time.Second)
				return err
			})
		}
		sleepUntil(ctx, time.Now().Add(time.Second))
		pauseErr := b.cluster.PauseNode(node.Name)
		sleepUntil(ctx, time.Now().Add(proxyPauseDuration))
		if err := errors.Join(pauseErr, b.cluster.ResumeNode(node.Name), group.Wait()); err != nil {
			return "", err
		}
		for index, caller := range callers {
			fmt.Printf("pause %s %-14s longest=%v\n", node.Name, caller.name, durations[index])
		}
		longestCalls = append(longestCalls, fmt.Sprint(max(durations[1], durations[2]).Milliseconds()))
	}
	return "longest_paused_call_ms=" + strings.Join(longestCalls, ","), nil
}
