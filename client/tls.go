package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// TLSFiles names the PEM files of mutual TLS: CAFile, CertFile and KeyFile.
type TLSFiles = certificates.Files

// GetCertificates returns the store of the TLS files of the Client, or nil without TLS.
func (r Relay) GetCertificates() *certificates.Store { return r.client.certificates }

// dialFrames connects to address, with TLS unless store is nil.
func dialFrames(ctx context.Context, address string, store *certificates.Store) (net.Conn, error) {
	plain, err := socket.Dial(ctx, address)
	if err != nil || store == nil {
		return plain, err
	}
	_ = store.Reload() // The previous files stay in use.
	secured, err := socket.StartTLS(ctx, plain, tls.Client, store.NewClientConfig(address, "", frames.Protocol))
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return secured, nil
}

// recordRejection notes whether err, the end of a connection to target, is a failure to
// authenticate. If that holds for every endpoint and no node has ever responded, the settings
// are wrong, and the waiting calls fail at once. Later, a rotation may be in progress.
func (c *Client) recordRejection(target *endpoint, err error) {
	target.isRejected = certificates.IsRejection(err)
	if failure := c.findRejection(); failure != nil {
		c.failBacklogs(endOfTime, func(pending *call) { c.failCall(pending, failure) })
	}
}

// findRejection returns nil unless every endpoint has only ever failed to authenticate.
func (c *Client) findRejection() *cutlinev1.Error {
	if c.hasAuthenticated || slices.ContainsFunc(c.endpoints, func(target *endpoint) bool { return !target.isRejected }) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "%s", c.connectionError)
}
