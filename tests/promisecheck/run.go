package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/muralto/cutline/client"
)

// recordHistory runs a cluster in directory with the workload and the faults of settings.
func recordHistory(settings *Settings, directory string) (*History, error) {
	firstPort, releasePorts, err := reservePortBlock(settings.basePort, 3*settings.countNodes())
	if err != nil {
		return nil, err
	}
	defer releasePorts()
	settings.basePort = firstPort
	recorder := createRecorder()
	recorder.history.UsesRecovery = settings.usesRecovery
	recorder.logEvent("starting the cluster in %s", directory)
	if settings.useTLS {
		createCertificates(settings, directory)
	}
	cluster := createCluster(settings, directory, recorder)
	defer stopNodes(syscall.SIGKILL, slices.Concat(cluster.nodes, cluster.spareNodes)...)
	if err := cluster.initializeNodes(); err != nil {
		return nil, err
	}
	if err := cluster.createRules(); err != nil {
		return nil, err
	}
	var archive *client.Archive
	if settings.usesArchive {
		if archive, err = cluster.createArchives(); err != nil {
			return nil, err
		}
	}

	observers := &Observers{Workload: &Workload{Cluster: cluster}}
	var streams, workers, bench sync.WaitGroup
	streamContext, stopStreams := context.WithCancel(context.Background())
	defer stopStreams()
	workerContext, stopWorkers := context.WithCancel(context.Background())
	observers.startStreams(streamContext, &streams)
	observers.startWorkers(workerContext, &workers)
	observers.startReaders(workerContext, &workers)
	observers.workloadStartTime = time.Now().UnixMicro()
	if !settings.usesRecovery {
		observers.startSpaceStreams(streamContext, &streams)
	}
	observers.startRangeReaders(workerContext, &workers)
	if settings.usesArchive {
		observers.startArchiveReader(workerContext, &workers, archive)
	}
	if settings.usesReverts() {
		observers.startReverts(workerContext, &workers)
	}
	observers.startActors(workerContext, &workers)
	observers.startOpenLoopClients(workerContext, &workers)
	if settings.benchRate > 0 {
		bench.Go(func() { cluster.runBench(streamContext) })
	}
	backups := make(chan *Backup, 1)
	if settings.usesRestore {
		go func() { backups <- cluster.takeBackup(streamContext) }()
	}
	time.Sleep(5 * time.Second)

	interruptContext, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt)
	faultContext, stopFaults := context.WithTimeout(interruptContext, settings.duration)
	injector := &Injector{cluster, cluster.createRandom(0)}
	go func() {
		for random := cluster.createRandom(1); faultContext.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if !cluster.awaitsHealth.Load() {
				cluster.proxy.disturbPipes(random, "", 400)
			}
		}
	}()
	injector.injectFaults(faultContext, strings.Split(settings.faults, ","))
	cluster.hasEndedFaults.Store(true)
	stopFaults()
	stopSignals()
	time.Sleep(time.Second)
	observers.isStopping.Store(true)
	stopWorkers()
	workers.Wait()

	recorder.logEvent("reading the final state")
	time.Sleep(7 * time.Second) // This exceeds the timeout of each write, and each TTL.
	finalContext, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	if err := observers.readFinalState(finalContext); err != nil {
		recorder.addViolation("recovery", "%v", err)
		cancel()
	}
	context.AfterFunc(finalContext, stopStreams)
	streams.Wait()
	if settings.retention < defaultRetention {
		observers.useStreamsAsReference()
	}
	stopStreams()
	bench.Wait()
	if settings.useTLS {
		cluster.requireConfirmedRevocation()
	}
	if settings.usesArchive {
		if err := observers.checkFinalArchive(archive); err != nil {
			recorder.addViolation("archive", "%v", err)
		}
	}
	if settings.usesRestore {
		if err := observers.restoreBackup(<-backups); err != nil {
			recorder.addViolation("restore", "%v", err)
		}
	}
	recorder.logEvent("checking the history")
	return &recorder.history, nil
}

// runBench runs `cutline bench` as background load on other keys, and reports its wrong answers.
func (c *Cluster) runBench(ctx context.Context) {
	command := createCommand(ctx, c.settings.binary, "bench", "--endpoints", strings.Join(listEndpoints(c.nodes), ","),
		"--workload", "control-plane", "--regions", strconv.Itoa(len(regionNames)), "--keys", benchKeyCount, "--warmup", "0",
		"--rate", strconv.Itoa(c.settings.benchRate), "--duration", strconv.Itoa(int(c.settings.duration.Seconds())))
	output, runError := command.CombinedOutput()
	requireSuccess(os.WriteFile(filepath.Join(c.directory, "bench.log"), output, 0o644))
	var result struct {
		RequestCount     int `json:"request_count"`
		ErrorCount       int `json:"error_count"`
		WrongAnswerCount int `json:"wrong_answer_count"`
	}
	decodeError := json.NewDecoder(bytes.NewReader(output[bytes.LastIndex(output, []byte("\n{"))+1:])).Decode(&result)
	c.recorder.logEvent("bench: %+v, error %v", result, errors.Join(runError, decodeError))
	if result.WrongAnswerCount > 0 {
		c.recorder.addViolation("bench", "cutline bench received %d wrong answers; see bench.log", result.WrongAnswerCount)
	}
}
