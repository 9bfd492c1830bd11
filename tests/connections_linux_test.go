package tests

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	descriptorLimit = 1024
	// http2Preface ends with an empty SETTINGS frame.
	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

// openIdleConnections sends greeting on connectionCount connections to one port of each node.
func (c *testCluster) openIdleConnections(portName, greeting string, connectionCount int) (closeConnections func()) {
	var sockets []net.Conn
	closeConnections = func() {
		for _, socket := range sockets {
			_ = socket.Close()
		}
	}
	c.t.Cleanup(closeConnections)
	for _, node := range c.ListNodes() {
		metricsURL, err := url.Parse(node.MetricsURL)
		requireNoError(c.t, err)
		addresses := map[string]string{"client": node.Endpoint, "peer": node.PeerAddress, "metrics": metricsURL.Host}
		for range connectionCount {
			socket, err := net.DialTimeout("tcp", addresses[portName], waitTimeout)
			requireNoError(c.t, err)
			sockets = append(sockets, socket)
			_, _ = socket.Write([]byte(greeting)) // The node may have refused the connection.
		}
	}
	return closeConnections
}

func TestIdleConnectionsLeaveDescriptorsForStorageAndPeers(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, portName, greeting string
		usesTLS, refusesClients  bool
	}{
		{name: "frames", portName: "client", greeting: frames.Preface, refusesClients: true},
		{name: "grpc", portName: "client", greeting: http2Preface, refusesClients: true},
		{name: "silent", portName: "client"},
		{name: "incomplete_tls_handshake", portName: "client", greeting: "\x16", usesTLS: true},
		{name: "peer", portName: "peer"},
		{name: "http_keep_alive", portName: "metrics", greeting: "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n"},
		{name: "silent_https", portName: "metrics", usesTLS: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := startCluster(t, devcluster.Config{UsesTLS: testCase.usesTLS})
			c.waitUntilReplicated()
			for _, node := range c.ListNodes() {
				limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
				requireNoError(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &limit, nil))
			}
			closeConnections := c.openIdleConnections(testCase.portName, testCase.greeting, descriptorLimit+100)
			// These writes need new WAL segments and history files.
			for index := range 80 {
				_, err := c.client.Put(newContext(t, waitTimeout), fmt.Sprint(index%4), make([]byte, cutlinev1.MaxValueBytes))
				requireNoError(t, err)
			}
			c.requireAllRunning()
			for _, node := range c.ListNodes() {
				if strings.Contains(string(readFile(t, node.LogFile)), "too many open files") {
					t.Fatalf("node %s ran out of file descriptors; see %s", node.Name, node.LogFile)
				}
				series := fmt.Sprintf("cutline_dropped_connections_total{port=%q}", testCase.portName)
				c.waitForSeries(node.Name, series, isPositive)
			}

			// A restarted node needs new connections to and from the others.
			restarted := c.listNames()[2]
			c.killNodes(restarted)
			c.restartNodes(restarted)
			c.waitForHTTPStatus(restarted, "/readyz?replicas", http.StatusOK)
			if testCase.refusesClients && !*usesTLS {
				// c.client frees a slot if it has closed a connection since the port became full.
				closeFurtherConnections := c.openIdleConnections(testCase.portName, testCase.greeting, 4)
				runBinary(t, "put", "refused", "1", "--endpoints", c.ListEndpoints()[0], "--timeout", refusalTimeout.String()).
					requireExitCode(t, 5)
				closeConnections()
				closeFurtherConnections()
			}
			c.requireUnharmed()
			c.runCommand("get", "refused").requireExitCode(t, 3)
		})
	}
}
