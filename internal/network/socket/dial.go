package socket

import (
	"context"
	"net"
)

// Dial opens a TCP connection with the options of setRetransmissionOptions.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: setRetransmissionOptions}
	return dialer.DialContext(ctx, "tcp", address)
}

// Listen returns a TCP listener whose connections inherit the options of setRetransmissionOptions.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: setRetransmissionOptions}
	// Go listens with Multipath TCP by default, and such a socket rejects those options.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}
