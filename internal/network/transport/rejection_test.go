package transport

import (
	"errors"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestDialerIgnoresDecommissionByEarlierRecovery(t *testing.T) {
	earlier, later := []directory.RecoveryID{directory.Epoch(1).NewRecoveryID(5)}, []directory.RecoveryID{directory.Epoch(1).NewRecoveryID(6)}
	for _, testCase := range []struct {
		dialerIDs, acceptorIDs []directory.RecoveryID
		isObeyed               bool
	}{{nil, nil, true}, {earlier, earlier, true}, {earlier, later, true}, {later, earlier, false}, {later, nil, false}} {
		var observed []directory.RecoveryID
		dialer := Local{
			GetRecoveryIDs:     func() []directory.RecoveryID { return testCase.dialerIDs },
			ObserveRecoveryIDs: func(ids []directory.RecoveryID) { observed = ids },
		}
		acceptor := Local{GetRecoveryIDs: func() []directory.RecoveryID { return testCase.acceptorIDs }}
		err := dialer.handleRejection(acceptor.appendRejection(nil, Hello{}, errDecommissioned))
		if err == nil || errors.Is(err, errDecommissioned) != testCase.isObeyed || !testCase.isObeyed && !slices.Equal(observed, testCase.acceptorIDs) {
			t.Errorf("the case %+v has the error %v and the observed IDs %v", testCase, err, observed)
		}
	}
}
