package tests

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestOnePrincipalCannotExhaustTemporaryPins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	authority := devcluster.GetAuthority(c.directory)
	identity := certificates.Identity{Role: certificates.RoleClient, Name: "reader"}
	_, err := authority.Issue(identity, nil, time.Hour)
	requireNoError(t, err)
	c.runCommand("grant", "set", "reader", "a/", "read").requireExitCode(t, 0)

	store := cutlinev1.NewStoreClient(c.openNodeChannel("r00"))
	asOf := time.Now().UnixMicro()
	var requestCount atomic.Int64
	var workers sync.WaitGroup
	ctx := newContext(t, waitTimeout)
	for range 16 {
		workers.Go(func() {
			for ctx.Err() == nil {
				_, err := store.CreatePin(ctx, &cutlinev1.CreatePinRequest{
					Name: fmt.Sprint(requestCount.Add(1)), Temporary: true, TtlMs: 600_000,
					Snapshot: &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: asOf}},
				})
				if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE {
					return
				}
			}
		})
	}
	workers.Wait()
	requireNoError(t, ctx.Err())
	requireEqual(t, "whether half of the pins were requested", requestCount.Load() > state.MaxTemporaryPinCount/2, true)

	reader, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: authority.GetFiles(identity)})
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	hold, err := reader.HoldSnapshot(t.Context(), client.Prefix("a/"), client.AsOf(asOf))
	requireNoError(t, err)
	hold.Release()
}
