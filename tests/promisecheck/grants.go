package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// tenantName is the principal of the open-loop clients under TLS.
const tenantName = "tenant"

// Revocation is an interval, in Unix microseconds, in which all nodes had confirmed that the tenant lacks Prefix.
type Revocation struct {
	Prefix             string
	StartTime, EndTime int64
}

func (c *Cluster) createTenantClient(endpoints []string) *client.Client {
	files := clientTLSFiles
	if c.settings.useTLS {
		path := filepath.Join(c.directory, "certs", "client-"+tenantName)
		files.CertFile, files.KeyFile = path+".crt", path+".key"
	}
	store, err := client.New(client.Config{Endpoints: endpoints, TLS: files})
	requireSuccess(err)
	return store
}

// toggleGrant gives prefix to the tenant for up to 12 s and revokes it for 0.5 s, until ctx ends.
func (c *Cluster) toggleGrant(ctx context.Context, random *rand.Rand, prefix string) {
	// A grant with an unknown outcome could take effect after the next revocation, until its deadline.
	var unknownUntil time.Time
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := c.store.SetGrant(ctx, tenantName, prefix, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE); err != nil {
			unknownUntil = time.Now().Add(c.store.GetTimeout())
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(time.Until(unknownUntil), time.Duration(random.IntN(12000))*time.Millisecond)):
		}
		if c.revokeGrant(ctx, prefix) != nil {
			continue
		}
		revocation := Revocation{Prefix: prefix, StartTime: time.Now().UnixMicro()}
		time.Sleep(500 * time.Millisecond)
		revocation.EndTime = time.Now().UnixMicro()
		c.recorder.updateHistory(func(history *History) { history.Revocations = append(history.Revocations, revocation) })
	}
}

// revokeGrant returns nil if all nodes have confirmed that the tenant lacks prefix.
func (c *Cluster) revokeGrant(ctx context.Context, prefix string) error {
	pendingNodes, err := c.store.DeleteGrant(ctx, tenantName, prefix)
	if err == nil && len(pendingNodes) > 0 {
		err = fmt.Errorf("the nodes %v are pending", pendingNodes)
	}
	if err != nil {
		c.confirmStoppedNodes(ctx)
	}
	return err
}

// requireConfirmedRevocation runs after the faults. Without it, a fault that blocks all later revocations would
// disable checkRevocations unnoticed.
func (c *Cluster) requireConfirmedRevocation() {
	ctx, prefix := context.Background(), openLoopSpace.getShardPrefix(shards[0])
	err := retryUntilSuccess(recoveryTimeout, func() error {
		if _, err := c.store.SetGrant(ctx, tenantName, prefix, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE); err != nil {
			time.Sleep(c.store.GetTimeout()) // The grant could still take effect until then.
			return err
		}
		return c.revokeGrant(ctx, prefix)
	})
	if err != nil {
		c.recorder.addViolation("revocation", "no revocation was confirmed within %v after the faults: %v", recoveryTimeout, err)
		return
	}
	for _, node := range c.nodes {
		tenant := c.createTenantClient([]string{node.endpoint})
		if _, err := tenant.Get(ctx, formatKey(prefix, 0)); !errors.Is(err, client.ErrPermissionDenied) {
			c.recorder.addViolation("revocation", "after the last revocation, a get through %s returned the error %v", node.name, err)
		}
		_ = tenant.Close()
	}
	var revocationCount int
	c.recorder.updateHistory(func(history *History) { revocationCount = len(history.Revocations) })
	if revocationCount == 0 {
		c.recorder.addViolation("revocation", "no revocation was confirmed during the workload")
	}
}

// confirmStoppedNodes follows the runbook for replaced disks, without which no later revocation would be confirmed
// and checked. The next failed revocation repeats a failed call.
func (c *Cluster) confirmStoppedNodes(ctx context.Context) {
	for _, node := range c.nodes {
		if node.hasStoppedPredecessors.Load() {
			_ = c.store.ConfirmNodeStopped(ctx, node.name)
		}
	}
}

// checkRevocations requires that no call of the tenant succeeds within a Revocation of its key.
func (e *CallChecker) checkRevocations() {
	for _, call := range e.Calls {
		var key string
		switch {
		case call.Outcome != outcomeSucceeded:
			continue
		case call.Page != nil: // The administrator reads the pages.
			continue
		case len(call.Puts) > 0:
			key = call.Puts[0].Key
		case len(call.Reads) > 0 && call.Reads[0].IsCurrent: // The administrator reads the snapshots.
			key = call.Reads[0].Keys.Start
		}
		for _, revocation := range e.base.Revocations {
			isWithin := revocation.StartTime < call.CallTime && call.ReturnTime < revocation.EndTime
			if isWithin && strings.HasPrefix(key, revocation.Prefix) {
				e.addViolation("revocation", "%+v succeeded without a grant, during %+v", *call, revocation)
			}
		}
	}
	if !e.base.isQuiet {
		fmt.Printf("revocations=%d\n", len(e.base.Revocations))
	}
}
