package transport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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

// The frame count in the header of a handshake frame marks the release of its sender, because the hello has no room
// for another field. Releases up to 0.3 send 0. Every release with protocolVersion accepts a higher mark than its own.
const (
	// previousReleaseMark is that of releases 0.4 and 0.5.
	previousReleaseMark = 1
	releaseMark         = 2
)

var handshakeHeader = frameHeader{receipt: receipt{frameCount: releaseMark}}

// checkRelease returns an error unless the sender of a handshake frame with header may share the cluster of l.
//
// A sender with previousReleaseMark runs release 0.5 if the cluster has enabled exactly directory.MinPeerFeatureLevel:
// all nodes have advertised that level, and release 0.4 stops at such a directory.
func (l Local) checkRelease(header frameHeader, sender directory.NodeID) error {
	if header.frameCount >= releaseMark {
		return nil
	}
	switch level := l.GetFeatureLevel(); {
	case level < directory.MinPeerFeatureLevel:
		return fmt.Errorf("node %d runs an earlier release than node %d, and the cluster has feature level %d; a rolling upgrade needs "+
			"level %d, so first upgrade all nodes to %s, or stop all nodes and upgrade them together",
			sender, l.ID, level, directory.MinPeerFeatureLevel, cutlinev1.MinPeerRelease)
	case level > directory.MinPeerFeatureLevel || header.frameCount < previousReleaseMark:
		return fmt.Errorf("the cluster has enabled feature level %d, which the release of node %d lacks; upgrade the node to release %s",
			level, sender, cutlinev1.Release)
	default:
		return nil
	}
}

// Hello identifies both ends of a connection, as its dialer expects them.
type Hello struct {
	ClusterID           string
	Source, Destination directory.NodeID
	Channel             Channel
}

func (h Hello) encodeHello() []byte {
	frame := codec.AppendBytes(codec.AppendUint(startFrame(nil), protocolVersion), []byte(h.ClusterID))
	for _, field := range []uint64{uint64(h.Source), uint64(h.Destination), uint64(h.Channel)} {
		frame = codec.AppendUint(frame, field)
	}
	return append([]byte(protocolMagic), handshakeHeader.finishFrame(frame)...)
}

func readHello(source io.Reader) (Hello, frameHeader, error) {
	var magic [len(protocolMagic)]byte
	if _, err := io.ReadFull(source, magic[:]); err != nil {
		return Hello{}, frameHeader{}, err
	}
	if string(magic[:]) != protocolMagic {
		return Hello{}, frameHeader{}, fmt.Errorf("connection starts with %q, expected %q; this is the peer port, "+
			"not the client port, and either all nodes use TLS or none", magic[:], protocolMagic)
	}
	header, payload, err := readHandshakeFrame(source)
	if err != nil {
		return Hello{}, header, err
	}
	offer, err := decodeHello(payload)
	return offer, header, err
}

// readHandshakeFrame reads no byte beyond the frame, because a loop reads the rest of the connection.
func readHandshakeFrame(source io.Reader) (header frameHeader, payload []byte, err error) {
	frame := make([]byte, frameHeaderBytes+maxHandshakeBytes)
	if _, err := io.ReadFull(source, frame[:frameHeaderBytes]); err != nil {
		return header, nil, err
	}
	frameBytes, err := parseFrameSize(frame, maxHandshakeBytes)
	if err != nil {
		return header, nil, err
	}
	if _, err := io.ReadFull(source, frame[frameHeaderBytes:frameBytes]); err != nil {
		return header, nil, err
	}
	return parseFrame(frame, maxHandshakeBytes)
}

func decodeHello(payload []byte) (Hello, error) {
	reader := codec.NewReader(payload)
	if version := reader.ReadUint(); version != protocolVersion {
		return Hello{}, fmt.Errorf("dialer has protocol version %d, but the acceptor supports %d", version, protocolVersion)
	}
	clusterID, source, destination, channel := reader.ReadBytes(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if err := reader.Finish(); err != nil {
		return Hello{}, fmt.Errorf("decode handshake: %w", err)
	}
	hasValidNodes := source != 0 && source != destination && max(source, destination) <= math.MaxUint32
	if !hasValidNodes || channel == 0 || channel >= uint64(channelCount) {
		return Hello{}, fmt.Errorf("%w: handshake has source %d, destination %d and channel %d", codec.ErrCorrupt, source, destination, channel)
	}
	return Hello{string(clusterID), directory.NodeID(source), directory.NodeID(destination), Channel(channel)}, nil
}

// CheckDestination returns an error unless the dialer expects the node local.
func (h Hello) CheckDestination(local Local) error {
	clusterID, self := local.ClusterID, local.ID
	if h.ClusterID != clusterID {
		return fmt.Errorf("dialer belongs to cluster %.64q, but the acceptor belongs to cluster %q", h.ClusterID, clusterID)
	}
	if h.Destination != self {
		return fmt.Errorf("node %d expected node %d at this address, but the acceptor is node %d", h.Source, h.Destination, self)
	}
	return nil
}

// offerHandshake performs the dialer's part of the handshake.
func offerHandshake(connection net.Conn, local Local, offer Hello) error {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(offer.encodeHello()); err != nil {
		return fmt.Errorf("send handshake: %w", err)
	}
	header, reason, err := readHandshakeFrame(connection)
	if err != nil {
		return fmt.Errorf("read handshake response: %w", err)
	}
	if len(reason) > 0 {
		return local.handleRejection(connection, reason)
	}
	if err := local.checkRelease(header, offer.Destination); err != nil {
		return err
	}
	return connection.SetDeadline(time.Time{})
}

// acceptHandshake performs the acceptor's part of the handshake. It accepts any
// source node of the cluster that checkSource does, because a node that has just joined is
// not yet in every copy of the directory. For the source 0, checkSource accepts any node that is not revoked.
func acceptHandshake(connection net.Conn, local Local, checkSource func(directory.NodeID) error) (Hello, error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return Hello{}, err
	}
	offer, header, err := readHello(connection)
	if err == nil {
		// The cluster is checked first, because errDecommissioned would stop a node of another cluster.
		err = cmp.Or(offer.CheckDestination(local), checkSource(offer.Source), local.checkRelease(header, offer.Source))
	}
	if err != nil {
		local.rejectOffer(connection, offer, err, checkSource(0) == nil)
		return Hello{}, err
	}
	_, err = connection.Write(handshakeHeader.finishFrame(startFrame(nil)))
	return offer, errors.Join(err, connection.SetDeadline(time.Time{}))
}
