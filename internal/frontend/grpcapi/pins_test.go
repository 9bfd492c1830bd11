package grpcapi

import (
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// collectedBackend has collected every snapshot, while its root would still accept a pin.
type collectedBackend struct {
	*fakeBackend
	pinCount atomic.Int64
}

func (*collectedBackend) CheckPinHistory(_ *cutlinev1.CreatePinRequest, _ time.Duration, done func(error)) {
	done(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "a cell has collected the snapshot"))
}

func (b *collectedBackend) CreatePinAs(_ uint32, _ *cutlinev1.CreatePinRequest, _ time.Duration, done func(*cutlinev1.Pin, error)) {
	b.pinCount.Add(1)
	done(new(cutlinev1.Pin), nil)
}

func TestCreatePinRefusesCollectedHistory(t *testing.T) {
	backend := &collectedBackend{fakeBackend: new(fakeBackend)}
	f := startGuardedServer(t, backend.fakeBackend)
	f.setBackend(&storeBackend{keys: backend, root: backend, streams: f.store.Load().streams})
	request := &cutlinev1.CreatePinRequest{Range: &cutlinev1.KeyRange{Prefix: []byte("own/")}}
	_, err := cutlinev1.NewStoreClient(f.openClientChannel("service")).CreatePin(t.Context(), request)
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_EXPIRED)
	if count := backend.pinCount.Load(); count != 0 {
		t.Fatalf("the root has received %d pins; expected 0", count)
	}
}
