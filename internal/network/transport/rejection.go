package transport

import (
	"bytes"
	"fmt"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Recoveries of the root that miss each other reuse node IDs and revoke each other's certificates, so their nodes may
// complete no handshake. The text of a rejection is therefore followed by a zero byte and the acceptor's recovery IDs,
// if it has any.

// maxRejectionRecoveryCount keeps a rejection below maxHandshakeBytes.
const maxRejectionRecoveryCount = 256

func (l Local) listRecoveryIDs() []directory.RecoveryID {
	if l.GetRecoveryIDs == nil {
		return nil
	}
	return l.GetRecoveryIDs()
}

// appendRejection appends the response to offer, which has failed with cause.
func (l Local) appendRejection(buffer []byte, offer Hello, cause error) []byte {
	buffer = append(buffer, cause.Error()...)
	if ids := l.listRecoveryIDs(); len(ids) > 0 && offer.ClusterID == l.ClusterID {
		buffer = append(buffer, 0)
		for _, id := range ids[max(0, len(ids)-maxRejectionRecoveryCount):] {
			buffer = codec.AppendUint(buffer, uint64(id))
		}
	}
	return buffer
}

// handleRejection returns the error of a dial that has received the result of appendRejection.
func (l Local) handleRejection(rejection []byte) error {
	reason, encodedIDs, _ := bytes.Cut(rejection, []byte{0})
	var ids []directory.RecoveryID
	for reader := codec.NewReader(encodedIDs); reader.HasMore(); {
		if ids = append(ids, directory.RecoveryID(reader.ReadUint())); reader.Err() != nil {
			return fmt.Errorf("handshake rejected: %s: %w", reason, reader.Err())
		}
	}
	// A later recovery of the root has lost the decommissions that none of its survivors had received.
	isOutdated := directory.GetLastRecoveryID(ids).Precedes(directory.GetLastRecoveryID(l.listRecoveryIDs()))
	if string(reason) == errDecommissioned.Error() && !isOutdated {
		return errDecommissioned
	}
	if len(ids) > 0 && l.ObserveRecoveryIDs != nil {
		l.ObserveRecoveryIDs(ids)
	}
	return fmt.Errorf("handshake rejected: %s", reason)
}
