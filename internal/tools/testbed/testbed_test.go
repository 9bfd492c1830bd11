//go:build linux

package testbed

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The tests of this file check lower bounds of durations and upper bounds of CPU time, which a busy machine cannot break.

func TestMain(m *testing.M) {
	if CheckRequirements() == nil {
		if err := Isolate(); err != nil {
			panic(err)
		}
	}
	os.Exit(m.Run())
}

func skipWithoutRequirements(t *testing.T) {
	t.Helper()
	if err := CheckRequirements(); err != nil {
		t.Skip(err)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenOnHost(t *testing.T, host *Host) (socket *net.UDPConn) {
	t.Helper()
	requireNoError(t, runOnDisposableThread(func() (err error) {
		if err := unix.Setns(int(host.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host.Address, 0)))
		return err
	}))
	t.Cleanup(func() { _ = socket.Close() })
	requireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	return socket
}

func sendDatagram(t *testing.T, sender, receiver *net.UDPConn, content string) {
	t.Helper()
	_, err := sender.WriteTo([]byte(content), receiver.LocalAddr())
	requireNoError(t, err)
}

// checkDelivery requires that the next datagram of receiver is the one that it sends, after at least minDelay.
func checkDelivery(t *testing.T, sender, receiver *net.UDPConn, minDelay time.Duration) {
	t.Helper()
	const expected = "delivered"
	sentAt, buffer := time.Now(), make([]byte, 100)
	sendDatagram(t, sender, receiver, expected)
	byteCount, err := receiver.Read(buffer)
	requireNoError(t, err)
	if actual, delay := string(buffer[:byteCount]), time.Since(sentAt); actual != expected || delay < minDelay {
		t.Fatalf("received %q after %v; expected %q after at least %v", actual, delay, expected, minDelay)
	}
}

func TestNetworkDelaysDropsAndCountsPackets(t *testing.T) {
	skipWithoutRequirements(t)
	network, err := NewNetwork(NetworkConfig{HostCount: 3, RoundTrip: 50 * time.Millisecond, MTU: 1500, ThreadCount: 2, IncludesCaller: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, network.Close()) }()
	hosts := network.ListHosts()
	first, second, third := listenOnHost(t, hosts[0]), listenOnHost(t, hosts[1]), listenOnHost(t, hosts[2])
	caller := listenOnHost(t, network.hosts[len(hosts)])
	const minDelay = 20*time.Millisecond - maxCompensation
	checkDelivery(t, first, second, minDelay)

	network.ImpairLink(hosts[0], hosts[1], Impairment{Delay: 200 * time.Millisecond})
	checkDelivery(t, second, first, 200*time.Millisecond+minDelay)

	network.ImpairLink(hosts[0], hosts[1], Impairment{LossShare: 1})
	sendDatagram(t, first, second, "discarded")
	// The forwarder reads the packets of a host in order, so it has then decided about the previous one.
	checkDelivery(t, first, third, minDelay)
	network.ImpairLink(hosts[0], hosts[1], Impairment{})
	checkDelivery(t, first, second, minDelay)

	checkDelivery(t, caller, first, 0)
	checkDelivery(t, first, caller, 0)
	const packetBytes = 20 + 8 + 9
	if traffic := network.GetTraffic(); traffic.PacketCount != 5 || traffic.ByteCount != 5*packetBytes {
		t.Errorf("the traffic is %+v; expected 5 packets of %d bytes", traffic, packetBytes)
	}
}

// startGatedScript starts a shell that runs script once the returned function is called, which waits for its exit.
func startGatedScript(t *testing.T, script string) (command *exec.Cmd, runScript func()) {
	t.Helper()
	command = exec.CommandContext(t.Context(), "sh", "-c", "read line; "+script)
	command.Stderr = t.Output()
	gate, err := command.StdinPipe()
	requireNoError(t, errors.Join(err, command.Start()))
	return command, func() { requireNoError(t, errors.Join(gate.Close(), command.Wait())) }
}

func checkLimitCreated(t *testing.T, limit *Limit, err error) {
	t.Helper()
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		t.Skip(err)
	}
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, limit.Lift())
		checkAbsent(t, limit.directory)
	})
}

func checkAbsent(t *testing.T, path string) {
	t.Helper()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s remains, with error %v", path, err)
	}
}

func TestLimitCapsCPUTime(t *testing.T) {
	skipWithoutRequirements(t)
	command, runScript := startGatedScript(t, `i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done`)
	limit, err := LimitCPU(command.Process.Pid, 0.1)
	checkLimitCreated(t, limit, err)
	startedAt := time.Now()
	runScript()
	elapsed, cpuTime := time.Since(startedAt), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	if cpuTime > elapsed/5 {
		t.Errorf("the process used %v of CPU time in %v; expected about a tenth", cpuTime, elapsed)
	}
}

func TestLimitCapsDiskWrites(t *testing.T) {
	skipWithoutRequirements(t)
	directory := filepath.Join(t.TempDir(), "disk")
	disk, err := MountDisk(directory)
	requireNoError(t, err)
	t.Cleanup(func() {
		requireNoError(t, disk.Close())
		checkAbsent(t, directory)
	})
	initialBytes, err := disk.ReadWrittenBytes()
	requireNoError(t, err)
	command, runScript := startGatedScript(t, "dd if=/dev/zero of="+directory+"/file bs=64k count=16 oflag=direct,dsync status=none")
	limit, err := disk.LimitWrites(command.Process.Pid, 1<<20)
	checkLimitCreated(t, limit, err)
	startedAt := time.Now()
	runScript()
	if elapsed := time.Since(startedAt); elapsed < 700*time.Millisecond {
		t.Errorf("writing 1 MiB at 1 MiB/s took %v", elapsed)
	}
	finalBytes, err := disk.ReadWrittenBytes()
	if writtenBytes := finalBytes - initialBytes; err != nil || writtenBytes < 1<<20 || writtenBytes > 4<<20 {
		t.Errorf("the disk has written %d bytes, with error %v; expected 1 MiB and the journal", writtenBytes, err)
	}
}
