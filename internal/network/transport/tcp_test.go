package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	testClusterID = "cluster"
	testTimeout   = 30 * time.Second
)

type receivedMessage struct {
	from    directory.NodeID
	content []byte
}

// testNode is a TCP network with a recording Handler.
type testNode struct {
	*Mesh
	tcp         *TCP
	goroutines  executor.Goroutines
	messages    chan receivedMessage
	disconnects chan directory.NodeID
}

func (n *testNode) HandleMessage(from directory.NodeID, message []byte, _ executor.Loop) {
	n.messages <- receivedMessage{from, bytes.Clone(message)}
}

func (*testNode) HandleChannelFailure(directory.NodeID, Channel, bool) {}

func (n *testNode) HandleDisconnect(peer directory.NodeID) {
	select {
	case n.disconnects <- peer:
	default:
	}
}

func (n *testNode) getAddress() string { return n.tcp.listener.Addr().String() }

func (n *testNode) setPeer(id directory.NodeID, address string) {
	n.SetNodes([]directory.Node{{ID: id, PeerAddress: address}})
}

func openListener(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startNode(t testing.TB, id directory.NodeID, address string) *testNode {
	return startNodeWithStore(t, id, address, nil)
}

func startNodeWithStore(t testing.TB, id directory.NodeID, address string, store *certificates.Store) *testNode {
	logger := slog.New(slog.DiscardHandler)
	node := &testNode{
		tcp:      NewTCP(openListener(t, address), store, logger),
		messages: make(chan receivedMessage, 1<<15), disconnects: make(chan directory.NodeID, 1),
	}
	node.Mesh = NewMesh(node.tcp, &node.goroutines, logger)
	node.Start(Local{ClusterID: testClusterID, ID: id, Loops: executor.NewLoopSet(&node.goroutines, 4)}, node)
	t.Cleanup(func() { _ = node.Close() })
	return node
}

func (n *testNode) Close() error {
	n.Stop()
	defer n.goroutines.Stop()
	return n.tcp.Close()
}

func (n *testNode) dialPeer(t *testing.T, id directory.NodeID) error {
	destination := &n.getPeer(id).description.Load().Node
	return n.tcp.dialPeer(t.Context(), destination, Hello{testClusterID, n.local.ID, id, channelLiveness})
}

// inspectLink runs inspect on the loop of the link to id on channel.
func inspectLink[Result any](n *testNode, id directory.NodeID, channel Channel, inspect func(*link) Result) Result {
	inspected := n.getLink(n.getPeer(id), channel)
	results := make(chan Result)
	inspected.owner.loop.Post(func() { results <- inspect(inspected) })
	return <-results
}

func (n *testNode) getLivenessConnection(id directory.NodeID) *connection {
	return inspectLink(n, id, channelLiveness, func(l *link) *connection { return l.current })
}

func startPair(t testing.TB) (first, second *testNode) {
	first, second = startNode(t, 1, "127.0.0.1:0"), startNode(t, 2, "127.0.0.1:0")
	first.setPeer(2, second.getAddress())
	second.setPeer(1, first.getAddress())
	return first, second
}

func receiveValue[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func checkDelivery(t testing.TB, source, destination *testNode, lane Lane, content string) {
	t.Helper()
	if !source.Send(destination.local.ID, Route{Lane: lane}, nil, []byte(content)) {
		t.Fatalf("Send refused %q", content)
	}
	if actual := receiveValue(t, destination.messages); actual.from != source.local.ID || string(actual.content) != content {
		t.Fatalf("received %q from node %d, expected %q from node %d", actual.content, actual.from, content, source.local.ID)
	}
}

func dialNode(t *testing.T, node *testNode) net.Conn {
	connection, err := net.Dial("tcp", node.getAddress())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senderCount, messageCount = 10, 3000
	first, second := startPair(t)
	var senders sync.WaitGroup
	defer senders.Wait()
	for sender := range senderCount {
		senders.Go(func() {
			route := Route{Lane: Lane(sender) % LaneCount}
			if sender >= int(LaneCount) {
				route.Channel = GetClientChannel(uint8(sender % 2))
			}
			var body []byte
			for index := range messageCount {
				body = strconv.AppendInt(body[:0], int64(index), 10)
				if !first.Send(2, route, []byte{byte(sender)}, body) {
					t.Errorf("Send refused message %d of sender %d", index, sender)
				}
			}
		})
	}
	var nextIndexes [senderCount]int
	for range senderCount * messageCount {
		content := receiveValue(t, second.messages).content
		if expected := strconv.Itoa(nextIndexes[content[0]]); string(content[1:]) != expected {
			t.Fatalf("sender %d: received %q, expected %q", content[0], content[1:], expected)
		}
		nextIndexes[content[0]]++
	}
}

func TestMessageSizeLimit(t *testing.T) {
	first, second := startPair(t)
	body := bytes.Repeat([]byte("01234567"), MaxMessageBytes/8)
	if first.Send(2, Route{Lane: LaneBulk}, []byte{0}, body) {
		t.Fatal("Send accepted MaxMessageBytes + 1")
	}
	if !first.Send(2, Route{Lane: LaneBulk}, body[:3], body[3:]) || !bytes.Equal(receiveValue(t, second.messages).content, body) {
		t.Fatal("a message of MaxMessageBytes was refused or altered")
	}
}

func TestSendRefusesWithoutDestination(t *testing.T) {
	first, second := startPair(t)
	if first.Send(3, Route{Lane: LaneLiveness}, nil, nil) {
		t.Error("Send accepted an unknown peer")
	}
	checkDelivery(t, first, second, LaneLiveness, "before Close")
	if err := first.Close(); err != nil || first.Send(2, Route{Lane: LaneLiveness}, nil, nil) || first.Send(2, Route{Lane: LaneBulk}, nil, nil) {
		t.Errorf("Close returned %v, or Send accepted a message after it", err)
	}
	unstarted := NewMesh(first.tcp, nil, slog.New(slog.DiscardHandler))
	unstarted.SetNodes([]directory.Node{{ID: 2, PeerAddress: second.getAddress()}})
	if unstarted.Send(2, Route{Lane: LaneLiveness}, nil, nil) {
		t.Error("Send accepted a message before Start")
	}
}

func TestQueueIsBoundedAndDroppedAfterFailure(t *testing.T) {
	first, listener := startNode(t, 1, "127.0.0.1:0"), openListener(t, "127.0.0.1:0")
	first.setPeer(2, listener.Addr().String())
	body, queuedBytes := make([]byte, 1<<20), 0
	for first.Send(2, Route{Lane: LaneLiveness}, nil, body) {
		if queuedBytes += len(body); queuedBytes > maxQueueBytes {
			t.Fatalf("%d bytes are queued; the limit is %d", queuedBytes, maxQueueBytes)
		}
	}
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	receiveValue(t, first.disconnects)
	second := startNode(t, 2, listener.Addr().String())
	waitUntil(t, "a message arrives", func() bool {
		first.Send(2, Route{Lane: LaneLiveness}, nil, []byte("new"))
		return len(second.messages) > 0
	})
	if content := receiveValue(t, second.messages).content; string(content) != "new" {
		t.Fatalf("the new process received a message of %d bytes that was queued before the failure", len(content))
	}
}

func TestClosedControlConnectionIsReportedInBothDirections(t *testing.T) {
	for _, closedIndex := range []int{0, 1} {
		first, second := startPair(t)
		checkDelivery(t, first, second, LaneLiveness, "connect")
		nodes := []*testNode{first, second}
		if err := nodes[closedIndex].Close(); err != nil {
			t.Fatal(err)
		}
		if peer := receiveValue(t, nodes[1-closedIndex].disconnects); peer != nodes[closedIndex].local.ID {
			t.Fatalf("disconnect of node %d, expected %d", peer, nodes[closedIndex].local.ID)
		}
	}
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	first, second := startPair(t)
	checkDelivery(t, first, second, LaneClient, "before")
	if err := second.Close(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "Send refuses", func() bool { return !first.Send(2, Route{Lane: LaneClient}, nil, []byte("lost")) })
	second = startNode(t, 2, second.getAddress())
	waitUntil(t, "a message arrives", func() bool {
		first.Send(2, Route{Lane: LaneClient}, nil, []byte("after"))
		return len(second.messages) > 0
	})
	if content := receiveValue(t, second.messages).content; string(content) != "after" || len(first.disconnects) > 0 {
		t.Fatalf("received %q, with %d disconnects for the client lane", content, len(first.disconnects))
	}
}

func TestIdleSenderForgetsFailedDials(t *testing.T) {
	first, second := startPair(t)
	if err := second.Close(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "Send refuses", func() bool { return !first.Send(2, Route{Lane: LaneBulk}, nil, nil) })
	waitUntil(t, "the sender stops dialing", func() bool {
		return inspectLink(first, 2, channelBulk, func(l *link) bool {
			return !l.isDialing && !l.backoffTimer.IsSet() && !l.isFlushScheduled
		})
	})
	checkDelivery(t, first, startNode(t, 2, second.getAddress()), LaneBulk, "first attempt")
}

func TestUnlistedSourceAndChangedAddress(t *testing.T) {
	first, second := startPair(t)
	checkDelivery(t, first, second, LaneLiveness, "old address")
	moved := startNode(t, 2, "127.0.0.1:0")
	first.setPeer(2, moved.getAddress())
	checkDelivery(t, first, moved, LaneLiveness, "new address")
}

func TestHandshakeRejections(t *testing.T) {
	node := startNode(t, 2, "127.0.0.1:0")
	newerVersion := frameHeader{}.finishFrame(codec.AppendUint(startFrame(nil), protocolVersion+1))
	for expected, offer := range map[string][]byte{
		`cluster "other"`:    Hello{"other", 1, 2, channelLiveness}.encodeHello(),
		"expected node 3":    Hello{testClusterID, 1, 3, channelLiveness}.encodeHello(),
		"source 0":           Hello{testClusterID, 0, 2, channelLiveness}.encodeHello(),
		"channel 53":         Hello{testClusterID, 1, 2, channelCount}.encodeHello(),
		"protocol version 3": append([]byte(protocolMagic), newerVersion...),
		`starts with "GET "`: []byte("GET "),
	} {
		connection := dialNode(t, node)
		if _, err := connection.Write(offer); err != nil {
			t.Fatal(err)
		}
		if _, reason, err := readHandshakeFrame(connection); err != nil || !strings.Contains(string(reason), expected) {
			t.Errorf("response is %q, %v; expected a rejection with %q", reason, err, expected)
		}
	}
}

func TestHandshakeAdmitsPreviousReleaseOnlyAtMinimumLevel(t *testing.T) {
	const minimum = directory.MinPeerFeatureLevel
	offer := Hello{testClusterID, 1, 2, channelLiveness}
	for _, test := range []struct {
		mark     int
		level    directory.FeatureLevel
		expected string
	}{
		{0, minimum - 1, "first upgrade all nodes to 0.5"},
		{0, minimum, "upgrade the node"},
		{previousReleaseMark, minimum - 1, "first upgrade all nodes to 0.5"},
		{previousReleaseMark, minimum, ""},
		{previousReleaseMark, minimum + 1, "upgrade the node"},
		{releaseMark, 0, ""},
		{releaseMark + 1, minimum + 1, ""},
	} {
		header, level, expected := frameHeader{receipt: receipt{frameCount: test.mark}}, test.level, test.expected
		earlierHello, earlierResponse := offer.encodeHello(), header.finishFrame(startFrame(nil))
		header.finishFrame(earlierHello[len(protocolMagic):])
		local := Local{ClusterID: testClusterID, ID: 2, GetFeatureLevel: func() directory.FeatureLevel { return level }}
		connectEarlierRelease := func(sent []byte) net.Conn {
			connection, remote := net.Pipe()
			t.Cleanup(func() { _ = connection.Close() })
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			go func() { _, _ = remote.Write(sent) }()
			return connection
		}
		_, acceptErr := acceptHandshake(connectEarlierRelease(earlierHello), local, func(directory.NodeID) error { return nil })
		for _, err := range []error{acceptErr, offerHandshake(connectEarlierRelease(earlierResponse), local, offer)} {
			if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
				t.Errorf("at level %d the mark %d has the error %v; expected %q", level, test.mark, err, expected)
			}
		}
	}
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	first, second := startPair(t)
	checkDelivery(t, first, second, LaneLiveness, "before")
	connection := dialNode(t, second)
	if err := offerHandshake(connection, Local{}, Hello{testClusterID, 1, 2, channelLiveness}); err != nil {
		t.Fatal(err)
	}
	frame := buildFrame("damaged")
	frame[len(frame)-1]++
	if _, err := connection.Write(frame); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read returned %v, expected EOF", err)
	}
	checkDelivery(t, first, second, LaneLiveness, "after")
	if count := len(first.disconnects) + len(second.disconnects); count > 0 {
		t.Fatalf("%d disconnects were reported", count)
	}
}

func TestSilentPeerTimesOut(t *testing.T) {
	for name, operation := range map[string]func(net.Conn) error{
		"offer": func(connection net.Conn) error { return offerHandshake(connection, Local{}, Hello{}) },
		"accept": func(connection net.Conn) error {
			_, err := acceptHandshake(connection, Local{}, func(directory.NodeID) error { return nil })
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			local, _ := net.Pipe()
			if err := operation(local); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s returned %v, expected a timeout", name, err)
			}
		})
	}
}

func TestWarningsAreRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := limitedLogger{logger: slog.New(slog.NewTextHandler(&output, nil)), limits: make(map[string]warningLimit)}
		for range 11 {
			logger.logWarning("repeated")
			time.Sleep(warningInterval / 10)
		}
		if strings.Count(output.String(), "\n") != 2 || !strings.Contains(output.String(), "suppressed_count=9") {
			t.Fatalf("log is %q", output.String())
		}
	})
}

// BenchmarkSend reports the time per message, with windowSize messages in flight.
func BenchmarkSend(b *testing.B) {
	for _, windowSize := range []int{1, 16, 1024} {
		b.Run(fmt.Sprintf("window=%d", windowSize), func(b *testing.B) {
			first, second := startPair(b)
			body, inFlightCount := make([]byte, 256), 0
			b.ReportAllocs()
			for b.Loop() {
				if !first.Send(2, Route{Lane: LaneLiveness}, nil, body) {
					b.Fatal("Send refused a message")
				}
				if inFlightCount++; inFlightCount == windowSize {
					<-second.messages
					inFlightCount--
				}
			}
		})
	}
}
