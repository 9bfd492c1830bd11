package transport

import (
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

var (
	earlierRecoveryIDs = []directory.RecoveryID{directory.Epoch(1).NewRecoveryID(5)}
	laterRecoveryIDs   = []directory.RecoveryID{directory.Epoch(1).NewRecoveryID(6)}
)

// runRejectedHandshake returns the IDs that each end has observed, and the error of the dialer.
func runRejectedHandshake(
	dialerIDs, acceptorIDs []directory.RecoveryID, checkSource func(directory.NodeID) error,
) (dialerObserved, acceptorObserved []directory.RecoveryID, _ error) {
	newLocal := func(id directory.NodeID, ids []directory.RecoveryID, observed *[]directory.RecoveryID) Local {
		return Local{
			ClusterID: testClusterID, ID: id,
			GetRecoveryIDs:     func() []directory.RecoveryID { return ids },
			ObserveRecoveryIDs: func(received []directory.RecoveryID) { *observed = received },
		}
	}
	dialed, accepted := net.Pipe()
	closed := make(chan error)
	go func() {
		_, _ = acceptHandshake(accepted, newLocal(2, acceptorIDs, &acceptorObserved), checkSource)
		closed <- accepted.Close()
	}()
	err := offerHandshake(dialed, newLocal(1, dialerIDs, &dialerObserved), Hello{testClusterID, 1, 2, channelLiveness})
	err = errors.Join(err, dialed.Close(), <-closed)
	return dialerObserved, acceptorObserved, err
}

func TestDialerIgnoresDecommissionByEarlierRecovery(t *testing.T) {
	earlier, later := earlierRecoveryIDs, laterRecoveryIDs
	for _, testCase := range []struct {
		dialerIDs, acceptorIDs []directory.RecoveryID
		isObeyed               bool
	}{{nil, nil, true}, {earlier, earlier, true}, {earlier, later, true}, {later, earlier, false}, {later, nil, false}} {
		observed, believed, err := runRejectedHandshake(testCase.dialerIDs, testCase.acceptorIDs, func(directory.NodeID) error { return errDecommissioned })
		if err == nil || errors.Is(err, errDecommissioned) != testCase.isObeyed || !testCase.isObeyed && !slices.Equal(observed, testCase.acceptorIDs) {
			t.Errorf("the case %+v has the error %v and the observed IDs %v", testCase, err, observed)
		}
		if believed != nil {
			t.Errorf("the acceptor of the case %+v has observed the IDs %v of a revoked dialer", testCase, believed)
		}
	}
}

func TestAcceptorObservesRecoveryOfDialerWhoseIDBelongsToAnotherNode(t *testing.T) {
	_, observed, err := runRejectedHandshake(laterRecoveryIDs, earlierRecoveryIDs, func(source directory.NodeID) error {
		if source != 0 {
			return errors.New("the certificate names another node")
		}
		return nil
	})
	if err == nil || !slices.Equal(observed, laterRecoveryIDs) {
		t.Errorf("the handshake has the error %v, and the acceptor has observed %v; expected %v", err, observed, laterRecoveryIDs)
	}
}
