package access

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

var (
	// ErrNotTrusted ends a connection whose certificate was valid during the handshake.
	ErrNotTrusted = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
		"the certificate of this connection has expired, or its authority is no longer trusted")
	errNoRules = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node is starting or leaving, or does not belong to a cluster yet (see cutline init, which needs the certificate of the client \"admin\")")
)

// Guard holds what the callers of one node share.
type Guard struct {
	// Certificates holds the node's own certificate, and the trusted authorities.
	Certificates *certificates.Store
	getDirectory func() *directory.Directory
	getElapsed   func() time.Duration
	logger       *slog.Logger

	deniedCount, limitedCount, rejectedCount atomic.Uint64
	loggedSecond                             atomic.Int64

	mutex sync.Mutex
	// ids maps the names of the first len(ids) principals of the cluster with clusterID, in rootEpoch.
	clusterID string
	rootEpoch directory.Epoch
	ids       map[string]uint32
	// accounts has one entry for each identity that has connected.
	accounts map[certificates.Identity]*account
}

// NewGuard returns nil if store is nil. getDirectory returns nil while the node has no
// directory; only the built-in administrator has rights then. getElapsed reads a monotonic clock.
func NewGuard(store *certificates.Store, getDirectory func() *directory.Directory, getElapsed func() time.Duration, logger *slog.Logger) *Guard {
	if store == nil {
		return nil
	}
	return &Guard{
		Certificates: store, getDirectory: getDirectory, getElapsed: getElapsed, logger: logger,
		accounts: map[certificates.Identity]*account{},
	}
}

// GetCertificates returns nil if g is nil.
func (g *Guard) GetCertificates() *certificates.Store {
	if g == nil {
		return nil
	}
	return g.Certificates
}

// findPrincipalID returns 0 if current does not name identity.
func (g *Guard) findPrincipalID(identity certificates.Identity, current *directory.Directory) uint32 {
	if identity.Role != certificates.RoleClient {
		return 0
	}
	if identity.Name == cutlinev1.AdminPrincipal {
		return directory.AdminPrincipalID
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ids == nil || g.clusterID != current.ClusterID || g.rootEpoch != current.Root.GetEpoch() {
		g.clusterID, g.rootEpoch, g.ids = current.ClusterID, current.Root.GetEpoch(), map[string]uint32{}
	}
	for index := len(g.ids); index < len(current.Access.Principals); index++ {
		g.ids[current.Access.Principals[index].Name] = current.Access.GetID(index)
	}
	if id := g.ids[identity.Name]; current.Access.GetPrincipal(id) != nil {
		return id
	}
	return 0
}

// Caller is the other side of one connection.
type Caller struct {
	guard    *Guard
	identity certificates.Identity
	issuedAt int64
	// clusterID is the cluster that the certificate names, or "".
	clusterID string
	account   *account
	// Trusted ends once the caller's certificate is no longer trusted.
	Trusted context.Context
	rights  atomic.Pointer[Rights]
	// ungrantedInputBytes is the part of this connection in that of account, whose mutex guards it.
	ungrantedInputBytes int
}

// OpenCaller returns the caller behind a connection with state. ctx must end with the connection.
// The certificate of a decommissioned node is PERMISSION_DENIED.
func (g *Guard) OpenCaller(ctx context.Context, state tls.ConnectionState) (*Caller, error) {
	identity, err := certificates.GetPeerIdentity(state)
	if err != nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "%v", err)
	}
	if err := g.Certificates.CheckPeerRevocation(state); err != nil {
		g.rejectedCount.Add(1)
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v", err)
	}
	if !g.Certificates.IsPeerTrusted(state) {
		return nil, ErrNotTrusted
	}
	opened := &Caller{guard: g, identity: identity, Trusted: g.Certificates.WatchPeer(ctx, state)}
	opened.issuedAt = certificates.GetIssueTime(state.VerifiedChains[0][0])
	opened.clusterID = certificates.GetClusterID(state.VerifiedChains[0][0])
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.accounts[identity] == nil {
		g.accounts[identity] = new(account)
	}
	opened.account = g.accounts[identity]
	return opened, nil
}

// GetIssueTime returns certificates.GetIssueTime of the caller's certificate, or 0 if c is nil.
func (c *Caller) GetIssueTime() int64 {
	if c == nil {
		return 0
	}
	return c.issuedAt
}

// HasRules reports whether the node knows its current grants. g may be nil.
func (g *Guard) HasRules() bool { return g == nil || g.getDirectory() != nil }

// GetRights returns the rights under the node's current rules.
func (c *Caller) GetRights() *Rights {
	if c == nil {
		return nil
	}
	// The directory is read second, so it is at least as new as the stored rights.
	rights := c.rights.Load()
	current := c.guard.getDirectory()
	if current == nil {
		current = new(directory.Directory)
		rights := newRights(c.identity, c.guard.findPrincipalID(c.identity, current), &current.Access)
		rights.failure = errNoRules
		return rights
	}
	if failure := c.checkCertificateCluster(current); failure != nil {
		// The caller has no identity here.
		rights := newRights(certificates.Identity{}, 0, new(directory.Access))
		rights.failure = failure
		return rights
	}
	// Below directory.FeatureLevelStrictApply, two epochs can have the same version.
	if rights == nil || rights.version != current.Access.Version || rights.rootEpoch != current.Root.GetEpoch() {
		previous := rights
		rights = newRights(c.identity, c.guard.findPrincipalID(c.identity, current), &current.Access)
		rights.rootEpoch = current.Root.GetEpoch()
		rights.countRevocations(previous)
		if !c.rights.CompareAndSwap(previous, rights) {
			return c.GetRights()
		}
	}
	return rights
}

// RecordFailure counts err if it is a denial, and returns it as an error that may be nil.
func (c *Caller) RecordFailure(err *cutlinev1.Error) error {
	if err == nil {
		return nil
	}
	if err.Code == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		c.guard.deniedCount.Add(1)
	}
	return err
}

// RecordRejection counts a connection that did not authenticate, and logs at most one per second.
func (g *Guard) RecordRejection(address string, cause error) {
	totalCount := g.rejectedCount.Add(1)
	if second := int64(g.getElapsed()/time.Second) + 1; g.loggedSecond.Swap(second) != second {
		g.logger.Warn("rejected a client connection", "address", address, "error", cause, "total_count", totalCount)
	}
}

// Counts holds the numbers of failures since the start.
type Counts struct {
	// Denied requests lacked a grant, and Limited ones exceeded a rate limit.
	Denied, Limited uint64
	// Rejected is the number of client connections that did not authenticate.
	Rejected uint64
}

// GetCounts returns the numbers of failures.
func (g *Guard) GetCounts() Counts {
	return Counts{Denied: g.deniedCount.Load(), Limited: g.limitedCount.Load(), Rejected: g.rejectedCount.Load()}
}
