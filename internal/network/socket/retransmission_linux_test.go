package socket

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func getOption(t *testing.T, connection net.Conn, option int) (value int) {
	raw, err := GetRawConnection(connection)
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option) })
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skipf("the kernel lacks TCP option %d", option)
	}
	if err = errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
	return value
}

func TestBothEndsHaveRetransmissionOptions(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = dialed.Close() }()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	for name, connection := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		if getOption(t, connection, unix.TCP_THIN_LINEAR_TIMEOUTS) != 1 {
			t.Errorf("the %s socket has no linear timeouts", name)
		}
		if microseconds := getOption(t, connection, unix.TCP_RTO_MIN_US); microseconds > 25_000 {
			t.Errorf("the %s socket has a minimum timeout of %d µs; expected %v", name, microseconds, minRetransmissionTimeout)
		}
	}
}
