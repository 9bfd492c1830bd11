package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestTuneForRegionSelectsReno(t *testing.T) {
	for _, initial := range []string{"bbr", "cubic"} {
		t.Run(initial, func(t *testing.T) {
			descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = unix.Close(descriptor) }()
			if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, initial); err != nil {
				t.Skipf("this process cannot select %s: %v", initial, err)
			}
			(&Conn{descriptor: descriptor}).TuneForRegion()
			if name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
				t.Errorf("the congestion control is %q, with the error %v; expected reno", name, err)
			}
		})
	}
}
