//go:build linux

package testbed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	tunControlPath = "/dev/net/tun"
	interfaceName  = "testbed"
	// interfaceQueueLength is the number of packets that a host can send while its forwarder is not running.
	interfaceQueueLength = 20_000
	// Host number i has the address 198.18.0.(i+1).
	maxHostCount = 254
)

// Host is a network namespace whose only interface besides loopback is a TUN device.
type Host struct {
	// Address is the IP address of the TUN device.
	Address   netip.Addr
	index     int
	namespace *os.File
	// device is the non-blocking file descriptor of the TUN device.
	device int
}

func getHostAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, 0, byte(index + 1)})
}

// newHost creates a namespace, unless usesOwnNamespace selects that of this process.
func newHost(index, mtu int, usesOwnNamespace bool) (*Host, error) {
	host := &Host{Address: getHostAddress(index), index: index, device: -1}
	err := runOnDisposableThread(func() (err error) {
		if !usesOwnNamespace {
			if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
				return fmt.Errorf("create a network namespace: %w", err)
			}
		}
		if host.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		if err := host.openDevice(); err != nil {
			return fmt.Errorf("create a TUN device: %w", err)
		}
		return runCommand(fmt.Sprintf("link set lo up\naddress add %v/24 dev %s\nlink set %[2]s mtu %d txqueuelen %d up\n",
			host.Address, interfaceName, mtu, interfaceQueueLength), "ip", "-batch", "-")
	})
	if err != nil {
		host.closeFiles()
		return nil, err
	}
	return host, nil
}

// runOnDisposableThread lets action change the namespaces of its thread, which no other goroutine uses afterwards.
func runOnDisposableThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() {
			// The main thread cannot exit, and /proc/self shows its namespaces.
			defer runtime.UnlockOSThread()
			result <- runOnDisposableThread(action)
			return
		}
		result <- action()
	}()
	return <-result
}

// openDevice enables checksum offloading, so that no host computes or verifies TCP checksums.
func (h *Host) openDevice() (err error) {
	if h.device, err = unix.Open(tunControlPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return err
	}
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	return errors.Join(unix.IoctlIfreq(h.device, unix.TUNSETIFF, request), unix.IoctlSetInt(h.device, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM))
}

// GetCommandPrefix returns the arguments that make a command run on h. The command keeps the process ID.
func (h *Host) GetCommandPrefix() []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), h.namespace.Fd())}
}

func (h *Host) closeFiles() {
	_ = unix.Close(h.device) // Neither file has buffered data.
	_ = h.namespace.Close()
}
