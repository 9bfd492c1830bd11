// Command messagefloor measures the CPU time that this machine needs for only the I/O of a root
// leader: its messages over loopback TCP and one synced write per cut, without any logic.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	interval = 5 * time.Millisecond
	duration = 4 * time.Second
	// senderCount connections bring 1,600 summaries/s, and each follower acknowledges 200 entries/s.
	senderCount   = 8
	followerCount = 6
	messageBytes  = 512
	// processorCount is the default of tests/cutscale.
	processorCount = 3
)

func main() {
	address := flag.String("leader-address", "", "set in the child process, which runs the peers")
	flag.Parse()
	run := runLeader
	if *address != "" {
		run = func() error { return runPeers(*address) }
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// runPeers returns once the leader has closed a connection. Each peer sends at its own phase of
// the interval, as peers at different distances do.
func runPeers(address string) error {
	closed := make(chan struct{}, senderCount+followerCount)
	for range senderCount + followerCount {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		go func() {
			discardMessages(connection)
			closed <- struct{}{}
		}()
		go func() {
			time.Sleep(rand.N(interval))
			message := make([]byte, messageBytes)
			for range time.Tick(interval) {
				if _, err := connection.Write(message); err != nil {
					return
				}
			}
		}()
	}
	<-closed
	return nil
}

func discardMessages(connection net.Conn) { _, _ = io.Copy(io.Discard, connection) }

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func runLeader() (err error) {
	runtime.GOMAXPROCS(processorCount)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	log, err := os.CreateTemp("", "messagefloor.")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close(), os.Remove(log.Name())) }()
	// The child exits when this process closes its connections by exiting.
	if err := errors.Join(exec.Command(os.Args[0], "-leader-address", listener.Addr().String()).Start(), listener.SetDeadline(time.Now().Add(duration))); err != nil {
		return err
	}
	connections := make([]net.Conn, senderCount+followerCount)
	for index := range connections {
		if connections[index], err = listener.Accept(); err != nil {
			return err
		}
		go discardMessages(connections[index])
	}
	entry, ticks, startedAt, initialCPUTime, cutCount := make([]byte, messageBytes), time.Tick(interval), time.Now(), getCPUTime(), 0
	for ; time.Since(startedAt) < duration; cutCount++ {
		<-ticks
		for _, follower := range connections[:followerCount] {
			if _, err := follower.Write(entry); err != nil {
				return err
			}
		}
		_, writeErr := log.WriteAt(entry, 0)
		if err := errors.Join(writeErr, log.Sync()); err != nil {
			return err
		}
	}
	elapsed := time.Since(startedAt).Seconds()
	fmt.Printf("%.0f%% of a core at %.0f cuts/s\n", 100*(getCPUTime()-initialCPUTime).Seconds()/elapsed, float64(cutCount)/elapsed)
	return nil
}
