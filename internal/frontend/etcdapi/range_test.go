package etcdapi

import (
	"context"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const largeRowCount = maxRangeBytes/cutlinev1.MaxValueBytes + 20

// largeRangeBackend has largeRowCount rows of the largest size, each in a page of its own.
type largeRangeBackend struct{ *fakeBackend }

func formatLargeRowKey(index int) []byte { return fmt.Appendf(nil, "k/%04d", index) }

func (largeRangeBackend) ReadPages(
	_ context.Context, keys keyspace.Range, _ int64, _ bool, handlePage func(*replica.Page) error,
) error {
	value := make([]byte, cutlinev1.MaxValueBytes)
	for index := range largeRowCount {
		if key := formatLargeRowKey(index); keys.Contains(key) {
			page := &replica.Page{Rows: []*cutlinev1.Row{{Key: key, Value: value}}, RowCount: 1, NextKey: formatLargeRowKey(index + 1)}
			if err := handlePage(page); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestOversizedPageEndsEarlyWithMore(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		service := newService(largeRangeBackend{newFakeBackend(nil)})
		request := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), Revision: 1}
		if _, err := service.Range(t.Context(), request); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("the range without a limit ended with %v", err)
		}
		request.Limit = 10_000
		rowCount := 0
		for hasMore := true; hasMore; {
			page, err := service.Range(t.Context(), request)
			if err != nil || page.Count != int64(largeRowCount-rowCount) {
				t.Fatalf("the page after %d rows has the count %d and the error %v", rowCount, page.GetCount(), err)
			}
			for _, row := range page.Kvs {
				if expected := formatLargeRowKey(rowCount); string(row.Key) != string(expected) {
					t.Fatalf("row %d has the key %q", rowCount, row.Key)
				}
				rowCount++
			}
			request.Key, hasMore = append(formatLargeRowKey(rowCount-1), 0), page.More
		}
		if heldBytes := service.heldBytes.Load(); rowCount != largeRowCount || heldBytes != 0 {
			t.Errorf("the pages have %d of %d rows, and leave heldBytes at %d", rowCount, largeRowCount, heldBytes)
		}
	})
}
