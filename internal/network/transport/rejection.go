package transport

import (
	"bytes"
	"fmt"
	"net"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Recoveries of the root that miss each other reuse node IDs and revoke each other's certificates, so their nodes may
// complete no handshake. The text of a rejection is therefore followed by a zero byte and the acceptor's recovery IDs,
// if it has any. The dialer then replies with its own, because the acceptor may know no running node to dial.

// maxRejectionRecoveryCount keeps a rejection below maxHandshakeBytes.
const maxRejectionRecoveryCount = 256

func (l Local) listRecoveryIDs() []directory.RecoveryID {
	if l.GetRecoveryIDs == nil {
		return nil
	}
	return l.GetRecoveryIDs()
}

func (l Local) appendRecoveryIDs(buffer []byte) []byte {
	ids := l.listRecoveryIDs()
	for _, id := range ids[max(0, len(ids)-maxRejectionRecoveryCount):] {
		buffer = codec.AppendUint(buffer, uint64(id))
	}
	return buffer
}

func decodeRecoveryIDs(encoded []byte) (ids []directory.RecoveryID, _ error) {
	for reader := codec.NewReader(encoded); reader.HasMore(); {
		if ids = append(ids, directory.RecoveryID(reader.ReadUint())); reader.Err() != nil {
			return nil, reader.Err()
		}
	}
	return ids, nil
}

// rejectOffer responds to offer, which has failed with cause. isMember tells whether the dialer has proved to be some node
// of the cluster. The dialer repeats its offer, so a failure is ignored.
func (l Local) rejectOffer(connection net.Conn, offer Hello, cause error, isMember bool) {
	rejection := append(startFrame(nil), cause.Error()...)
	hasIDs := len(l.listRecoveryIDs()) > 0 && offer.ClusterID == l.ClusterID
	if hasIDs {
		rejection = l.appendRecoveryIDs(append(rejection, 0))
	}
	if _, err := connection.Write(handshakeHeader.finishFrame(rejection)); err != nil || !hasIDs || !isMember {
		return
	}
	if _, reply, err := readHandshakeFrame(connection); err == nil {
		if ids, _ := decodeRecoveryIDs(reply); len(ids) > 0 {
			l.ObserveRecoveryIDs(ids)
		}
	}
}

// handleRejection returns the error of a dial that has received rejection from rejectOffer.
func (l Local) handleRejection(connection net.Conn, rejection []byte) error {
	reason, encodedIDs, _ := bytes.Cut(rejection, []byte{0})
	ids, err := decodeRecoveryIDs(encodedIDs)
	if err != nil {
		return fmt.Errorf("handshake rejected: %s: %w", reason, err)
	}
	// A later recovery of the root has lost the decommissions that none of its survivors had received.
	isOutdated := directory.GetLastRecoveryID(ids).Precedes(directory.GetLastRecoveryID(l.listRecoveryIDs()))
	if string(reason) == errDecommissioned.Error() && !isOutdated {
		return errDecommissioned
	}
	if len(ids) > 0 && l.ObserveRecoveryIDs != nil {
		_, _ = connection.Write(handshakeHeader.finishFrame(l.appendRecoveryIDs(startFrame(nil)))) // The next dial repeats it.
		l.ObserveRecoveryIDs(ids)
	}
	return fmt.Errorf("handshake rejected: %s", reason)
}
