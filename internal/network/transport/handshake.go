package transport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// The dialer sends protocolMagic and a frame with its hello. The acceptor answers
// with a frame that is empty, or holds the reason for a rejection. Every protocol
// version starts its hello with the version number.
const (
	protocolMagic     = "CUTL"
	protocolVersion   = 2
	maxHandshakeBytes = 4096
	handshakeTimeout  = 2 * time.Second
)

// hello identifies both ends of a connection, as its dialer expects them.
type hello struct {
	clusterID           string
	source, destination directory.NodeID
	lane                Lane
}

func (h hello) encodeHello() []byte {
	frame := codec.AppendBytes(codec.AppendUint(startFrame(nil), protocolVersion), []byte(h.clusterID))
	for _, field := range []uint64{uint64(h.source), uint64(h.destination), uint64(h.lane)} {
		frame = codec.AppendUint(frame, field)
	}
	return append([]byte(protocolMagic), finishFrame(frame)...)
}

func readHello(source io.Reader) (hello, error) {
	var magic [len(protocolMagic)]byte
	if _, err := io.ReadFull(source, magic[:]); err != nil {
		return hello{}, err
	}
	if string(magic[:]) != protocolMagic {
		return hello{}, fmt.Errorf("connection starts with %q, expected %q; this is the peer port, not the client port, and either all nodes use TLS or none", magic[:], protocolMagic)
	}
	payload, err := readHandshakeFrame(source)
	if err != nil {
		return hello{}, err
	}
	return decodeHello(payload)
}

func readHandshakeFrame(source io.Reader) ([]byte, error) {
	return (&frameReader{source: source, limitBytes: maxHandshakeBytes}).readPayload()
}

func decodeHello(payload []byte) (hello, error) {
	reader := codec.NewReader(payload)
	if version := reader.ReadUint(); version != protocolVersion {
		return hello{}, fmt.Errorf("dialer has protocol version %d, but the acceptor supports %d", version, protocolVersion)
	}
	clusterID, source, destination, lane := reader.ReadBytes(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if err := reader.Finish(); err != nil {
		return hello{}, fmt.Errorf("decode handshake: %w", err)
	}
	if source == 0 || max(source, destination) > math.MaxUint32 || lane >= uint64(connectionCount) {
		return hello{}, fmt.Errorf("%w: handshake has source %d, destination %d and lane %d", codec.ErrCorrupt, source, destination, lane)
	}
	return hello{string(clusterID), directory.NodeID(source), directory.NodeID(destination), Lane(lane)}, nil
}

func (h hello) checkDestination(clusterID string, self directory.NodeID) error {
	if h.clusterID != clusterID {
		return fmt.Errorf("dialer belongs to cluster %.64q, but the acceptor belongs to cluster %q", h.clusterID, clusterID)
	}
	if h.destination != self {
		return fmt.Errorf("node %d expected node %d at this address, but the acceptor is node %d", h.source, h.destination, self)
	}
	return nil
}

// offerHandshake performs the dialer's part of the handshake.
func offerHandshake(connection net.Conn, offer hello) error {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(offer.encodeHello()); err != nil {
		return fmt.Errorf("send handshake: %w", err)
	}
	reason, err := readHandshakeFrame(connection)
	if err != nil {
		return fmt.Errorf("read handshake response: %w", err)
	}
	if string(reason) == errDecommissioned.Error() {
		return errDecommissioned
	}
	if len(reason) > 0 {
		return fmt.Errorf("handshake rejected: %s", reason)
	}
	return connection.SetDeadline(time.Time{})
}

// acceptHandshake performs the acceptor's part of the handshake. It accepts any
// source node of clusterID that checkSource does, because a node that has just joined is
// not yet in every copy of the directory.
func acceptHandshake(connection net.Conn, clusterID string, self directory.NodeID, checkSource func(directory.NodeID) error) (hello, error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return hello{}, err
	}
	offer, err := readHello(connection)
	if err == nil {
		// The cluster is checked first, because errDecommissioned would stop a node of another cluster.
		err = cmp.Or(offer.checkDestination(clusterID, self), checkSource(offer.source))
	}
	if err != nil {
		// The reason only improves the dialer's log, so a failure to send it is ignored.
		_, _ = connection.Write(finishFrame(append(startFrame(nil), err.Error()...)))
		return hello{}, err
	}
	_, err = connection.Write(finishFrame(startFrame(nil)))
	return offer, errors.Join(err, connection.SetDeadline(time.Time{}))
}
