package certificates

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is how often WatchFiles reads the files.
const ReloadInterval = 250 * time.Millisecond

// Store holds the last consistent version of Files. It is safe for concurrent use.
type Store struct {
	files Files
	// requiredHost, unless it is empty, is a host that every version of the certificate names.
	requiredHost string
	current      atomic.Pointer[credentials]
	revoked      atomic.Pointer[revocationList]
	isRejecting  atomic.Bool
	clock        wallClock
	// mutex serializes changes of current and revoked.
	mutex sync.Mutex
}

// Load returns the Store of a client, or nil if files is not set.
func Load(files Files) (*Store, error) { return loadStore(&Store{files: files}) }

// LoadNode returns the Store of the node with name that clients reach at host, or nil if
// files is not set.
func LoadNode(files Files, name, host string) (*Store, error) {
	store, err := loadStore(&Store{files: files, requiredHost: host})
	if expected := (Identity{RoleNode, name}); store != nil && store.GetIdentity() != expected {
		return nil, fmt.Errorf("%s is the certificate of %v, not of %v", files.CertFile, store.GetIdentity(), expected)
	}
	return store, err
}

func loadStore(store *Store) (*Store, error) {
	if !store.files.IsSet() {
		return nil, nil
	}
	store.revoked.Store(newRevocationList(nil))
	if err := store.Reload(); err != nil {
		return nil, err
	}
	return store, nil
}

// Reload reads the files again. After an error the previous version stays in use.
func (s *Store) Reload() error {
	contents, err := s.files.readContents()
	if err != nil {
		return err
	}
	return s.applyContents(contents)
}

func (s *Store) applyContents(contents fileContents) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current.Load()
	if previous != nil && previous.contents == contents {
		return nil
	}
	next, err := s.files.parseContents(contents)
	if err != nil {
		return err
	}
	if previous != nil && next.identity != previous.identity {
		return fmt.Errorf("%s is now the certificate of %v, not of %v", s.files.CertFile, next.identity, previous.identity)
	}
	if s.requiredHost != "" && next.identity.Role == RoleNode {
		if err := next.certificate.Leaf.VerifyHostname(s.requiredHost); err != nil {
			return fmt.Errorf("%s does not name the advertised host %s: %w", s.files.CertFile, s.requiredHost, err)
		}
	}
	// A renewal without the incarnation would disconnect the node.
	if err := s.checkRevocation(next.certificate.Leaf); err != nil {
		return fmt.Errorf("%s: %w", s.files.CertFile, err)
	}
	s.current.Store(next)
	if previous != nil {
		close(previous.replaced)
	}
	return nil
}

// WatchFiles reloads the files until ctx ends. It takes only contents that two consecutive
// reads have returned, because a list of authorities that is being written can be valid.
// It also makes WatchPeer follow steps of the wall clock.
func (s *Store) WatchFiles(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(ReloadInterval)
	defer ticker.Stop()
	var lastContents fileContents
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		s.clock.signalExpiries()
		contents, err := s.files.readContents()
		if contents != lastContents {
			lastContents = contents
			continue
		}
		previous := s.current.Load()
		if err == nil {
			err = s.applyContents(contents)
		}
		if wasRejecting := s.isRejecting.Swap(err != nil); err != nil && !wasRejecting {
			logger.Warn("the TLS files are not usable; the previous ones stay in use", "error", err)
		} else if current := s.current.Load(); current != previous {
			logger.Info("reloaded the TLS files", "expiry", s.GetExpiry(), "authority_count", len(current.authorities))
		}
	}
}

// IsRejectingFiles reports whether WatchFiles cannot use what the files now hold.
func (s *Store) IsRejectingFiles() bool { return s.isRejecting.Load() }

// GetIdentity returns the subject of the certificate, which a reload never changes.
func (s *Store) GetIdentity() Identity { return s.current.Load().identity }

// GetAuthorityCount returns the number of trusted authorities.
func (s *Store) GetAuthorityCount() int { return len(s.current.Load().authorities) }

// GetExpiry returns when the certificate, or the authority that signed it, expires.
func (s *Store) GetExpiry() time.Time {
	current := s.current.Load()
	return current.getExpiry(current.chains)
}

// GetReloadSignal returns a channel that is closed when the present version is replaced.
func (s *Store) GetReloadSignal() <-chan struct{} { return s.current.Load().replaced }

// GetPeerExpiry returns until when the other side of a connection is trusted. That is the
// zero time if its authority has been removed, or its certificate is revoked.
func (s *Store) GetPeerExpiry(state tls.ConnectionState) time.Time {
	if s.IsPeerRevoked(state) {
		return time.Time{}
	}
	return s.current.Load().getExpiry(state.VerifiedChains)
}

// IsPeerTrusted reports whether the other side of a connection is still trusted.
func (s *Store) IsPeerTrusted(state tls.ConnectionState) bool {
	return s.clock.readTime().Before(s.GetPeerExpiry(state))
}

// WatchPeer returns a context that ends with ctx, or once the other side of a connection is
// no longer trusted.
func (s *Store) WatchPeer(ctx context.Context, state tls.ConnectionState) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			reloaded := s.GetReloadSignal()
			revocationsReplaced := s.revoked.Load().replaced
			expiry := s.GetPeerExpiry(state)
			remaining := expiry.Sub(s.clock.readTime())
			if remaining <= 0 {
				return
			}
			select {
			case <-reloaded:
			case <-revocationsReplaced:
			case <-s.clock.getExpirySignal(expiry):
			case <-time.After(remaining):
			case <-ctx.Done():
			}
		}
	}()
	return ctx
}

func (c *credentials) newConfig(protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: protocols,
		// A resumed session would outlive a change of the client's certificate.
		SessionTicketsDisabled: true,
		// A message is of no use until all of it has arrived.
		DynamicRecordSizingDisabled: true,
	}
}

// NewServerConfig returns a configuration that follows reloads, and accepts the certificate
// of any node or client. protocols are its application protocols.
func (s *Store) NewServerConfig(protocols ...string) *tls.Config {
	// Connections share a configuration, because each write reads it.
	var shared atomic.Pointer[tls.Config]
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current, config := s.current.Load(), shared.Load()
		if config == nil || config.ClientCAs != current.pool {
			config = current.newServerConfig(protocols)
			shared.Store(config)
		}
		return config, nil
	}}
}

func (c *credentials) newServerConfig(protocols []string) *tls.Config {
	config := c.newConfig(protocols)
	config.Certificates, config.ClientAuth, config.ClientCAs = []tls.Certificate{c.certificate}, tls.RequireAndVerifyClientCert, c.pool
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if _, err := GetPeerIdentity(state); err != nil {
			return err
		}
		return c.generations.checkCertificate(state.VerifiedChains[0][0])
	}
	return config
}

// NewClientConfig returns the configuration of one connection to the node at address, which
// must have nodeName unless that is empty.
func (s *Store) NewClientConfig(address, nodeName string, protocols ...string) *tls.Config {
	current := s.current.Load()
	config := current.newConfig(protocols)
	config.RootCAs = current.pool
	// By default a certificate of an authority that the node does not list is withheld, which hides the cause.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current.certificate, nil }
	config.ServerName, _, _ = net.SplitHostPort(address) // Without a name the handshake fails.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if s.IsPeerRevoked(state) {
			return ErrRevoked
		}
		if err := CheckNode(state, nodeName); err != nil {
			return err
		}
		return current.generations.checkCertificate(state.VerifiedChains[0][0])
	}
	return config
}
