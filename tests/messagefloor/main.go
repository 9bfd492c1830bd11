// Command messagefloor measures the CPU time that this machine needs for only the I/O of a root
// leader: its messages over loopback TCP and its synced writes, without any logic. Like the leader,
// it reads the connections of other regions once per cut.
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

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/clock"
)

const (
	interval = 5 * time.Millisecond
	duration = 4 * time.Second
	// senderCount connections bring 200 messages/s each: 1,600 summaries and the acknowledgements
	// of four voters. The first is from the leader's region.
	senderCount   = 12
	followerCount = 6
	cutsPerSync   = 7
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
	for index := range senderCount + followerCount {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		go func() {
			discardMessages(connection)
			closed <- struct{}{}
		}()
		if index >= senderCount {
			continue
		}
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
	senders, followers, err := acceptPeers(listener)
	if err != nil {
		return err
	}
	go discardMessages(senders[0])
	entry, buffer, alarm := make([]byte, messageBytes), make([]byte, 32<<10), clock.NewKernelAlarm()
	startedAt, initialCPUTime, cutCount := time.Now(), getCPUTime(), 0
	for ; time.Since(startedAt) < duration; cutCount++ {
		alarm.Set(interval - time.Since(startedAt)%interval)
		alarm.Wait()
		for _, sender := range senders[1:] {
			if _, err := sender.ReadAvailable(buffer); err != nil {
				return err
			}
		}
		for _, follower := range followers {
			if len(follower.WriteAvailable(entry)) > 0 {
				return errors.New("a follower does not read its entries")
			}
		}
		if cutCount%cutsPerSync == 0 {
			_, writeErr := log.WriteAt(entry, 0)
			if err := errors.Join(writeErr, log.Sync()); err != nil {
				return err
			}
		}
	}
	elapsed := time.Since(startedAt).Seconds()
	fmt.Printf("%.0f%% of a core at %.0f cuts/s\n", 100*(getCPUTime()-initialCPUTime).Seconds()/elapsed, float64(cutCount)/elapsed)
	return nil
}

// acceptPeers makes all senders but the first quiet.
func acceptPeers(listener net.Listener) (senders []*socket.ReadSocket, followers []*socket.NonBlockingWriter, _ error) {
	for index := range senderCount + followerCount {
		connection, err := listener.Accept()
		if err == nil && index < senderCount {
			senders = append(senders, socket.NewReadSocket(connection))
			err = senders[index].SetQuiet(index > 0)
		} else if err == nil {
			followers = append(followers, socket.NewNonBlockingWriter(connection))
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return senders, followers, nil
}
