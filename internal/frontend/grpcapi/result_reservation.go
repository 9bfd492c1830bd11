package grpcapi

import (
	"context"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// resultReservation counts the result of a get or a list from the callback of the backend until its response is encoded.
// A backend can finish thousands of reads before the goroutine of any of them runs.
type resultReservation struct {
	account *connectionAccount
	method  string

	mutex         sync.Mutex
	reservedBytes int
	isReleased    bool
}

type resultReservationKey struct{}

func isListMethod(method string) bool {
	return method == cutlinev1.Store_List_FullMethodName || method == cutlinev1.Ranges_ListRange_FullMethodName
}

// newResultReservation returns nil for a method that has none.
func newResultReservation(ctx context.Context, method string) (context.Context, *resultReservation) {
	if method != cutlinev1.Store_Get_FullMethodName && !isListMethod(method) {
		return ctx, nil
	}
	reservation := &resultReservation{account: &getConnectionAccounts(ctx).unary, method: method}
	return context.WithValue(ctx, resultReservationKey{}, reservation), reservation
}

// reserveResult returns an error if the call of ctx must discard result.
func reserveResult(ctx context.Context, result any) error {
	r, exists := ctx.Value(resultReservationKey{}).(*resultReservation)
	message, hasSize := result.(interface{ SizeVT() int })
	if !exists || !hasSize {
		return nil
	}
	sizeBytes := message.SizeVT()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReleased || sizeBytes < minAccountedResponseBytes {
		return nil
	}
	if r.account.isFull() {
		return newUnsentResponsesError(r.method)
	}
	r.reservedBytes += sizeBytes
	r.account.addBytes(sizeBytes)
	return nil
}

// isAdmitted reports whether the result has passed the limit of the connection. r may be nil.
func (r *resultReservation) isAdmitted() bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reservedBytes > 0
}

// releaseBytes ends r, which may be nil.
func (r *resultReservation) releaseBytes() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReleased = true; r.reservedBytes > 0 {
		r.account.addBytes(-r.reservedBytes)
	}
}
