package grpcapi

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestKnownBugInvalidTxnCostsNoRateLimitUnits(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: 1}}})
	store := cutlinev1.NewStoreClient(f.openClientChannel("service"))
	for range 100 {
		_, err := store.Txn(t.Context(), new(cutlinev1.TxnRequest))
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INVALID)
	}
}
